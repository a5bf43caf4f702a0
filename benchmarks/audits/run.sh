#!/usr/bin/env bash
# Audits random buckets while 4 providers are faulty, and prints the report's figures on audits.
# Usage: run.sh BENCH_EXECUTABLE [PROVIDER_COUNT [BUCKET_COUNT [WRITES_PER_SECOND]]]
# The clients' audits start 35 s after the faults, so a verdict within 65 s is the result of the peers' audits.
set -uo pipefail
"$1" run --providers "${2:-60}" --buckets "${3:-30000}" --rate "${4:-10000}" --blob-size 64..256 \
  --warm-up 50s --duration 30s --audit-rate 10 --read-back-limit 2000 --faults "$(dirname "$0")/faults.csv" --json |
  python3 -c '
import json, sys
report = json.load(sys.stdin)
audits = report["audits"]
for counts in [audits["healthy"], audits["healthy_with_faulty_peer"], *audits["faulty"].values()]:
    counts["reason"] = counts.get("reason", "")[-110:]
keys = ["saved_per_second", "saved_p99_ms", "unsaved_count", "violation_count", "false_evidence_count", "audits"]
summary = {key: report[key] for key in keys} | {"violations": str(report["violations"])[:300]}
print(json.dumps(summary))'
