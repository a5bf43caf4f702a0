#!/usr/bin/env bash
# Prints the providers' CPU time with many providers on one machine. A rate of 1 shows the cost of an idle provider.
# Usage: run.sh BENCH_EXECUTABLE PROVIDER_COUNT BUCKET_COUNT WRITES_PER_SECOND
set -euo pipefail
"$1" run --providers "$2" --ledger-nodes 1 --buckets "$3" --rate "$4" --provider-setting threads=1 \
  --generator-threads 4 --warm-up 15s --duration 20s --json |
  python3 -c '
import json, sys
report, provider_count = json.load(sys.stdin), int(sys.argv[1])
provider_us = report["server_cpu_us_per_write"] - report["ledger_cpu_us_per_write"]
keys = ["saved_per_second", "saved_p99_ms", "unsaved_count", "server_cpu_us_per_write", "ledger_cpu_us_per_write"]
summary = {key: round(report[key], 1) for key in keys}
summary["provider_cpu_percent"] = round(provider_us * report["saved_per_second"] / provider_count / 1e4, 2)
summary["provider_rss_mb"] = report["provider_rss_bytes"] // provider_count // 10**6
print(*sys.argv[1:], json.dumps(summary))' "${@:2}"
