#!/usr/bin/env python3
"""Records where one host's time goes during a run on several hosts. report.py merges the records.

Start it on every host at about the same time, with the same --run name and --coordinator:

    record.py --run d1 --host a --coordinator z:7300 --host-count 3           # on z, which does nothing else
    record.py --run d1 --host provider-0 --coordinator z:7300 --pid-file provider-0.pid --trace-file provider-0.csv
    record.py --run d1 --host generator-0 --coordinator z:7300 -- bucketlog-bench run --network network.json --rate 1000

Each host reports its stage to the coordinator ten times a second. The reply has the coordinator's clock, which gives
the host's clock offset and round-trip time, and the start time of the load once every generator is prepared. That time
is written to WORK_DIR/RUN.start on every host, so that a script can time its faults by it. The record is
OUTPUT_DIR/RUN.HOST.json.xz. `hosts.py start --trace-dir` makes a provider write its trace file.
"""

import argparse
import collections
import contextlib
import json
import lzma
import math
import os
import random
import socket
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

PREPARING, PREPARED, FINISHED = range(3)
START_DELAY_SECONDS = 3
PROBE_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 1
# The coordinator repeats its last reply for this long, because datagrams can be lost.
LINGER_SECONDS = 1.5
# A latency of L microseconds is counted in bin floor(log(L) * BINS_PER_LOG), so a bin is 2% wide.
BINS_PER_LOG = 50
# The hexadecimal form of SAMPLED_BYTE_LIMIT in crates/bucketlog-bench/src/node/trace.rs.
SAMPLED_HASH_LIMIT = "04"
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
DISK_FIELDS = {"reads": 3, "read_sectors": 5, "writes": 7, "written_sectors": 9, "write_ms": 10, "busy_ms": 12}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--run", required=True, help="the same name on all hosts")
    parser.add_argument("--host", required=True, help="ROLE-N, where ROLE is provider, ledger or generator")
    parser.add_argument("--coordinator", required=True, help="HOST:PORT")
    parser.add_argument("--host-count", type=int, help="makes this host the coordinator of that many others")
    parser.add_argument("--pid-file", type=Path, help="of this host's node")
    parser.add_argument("--metrics-port", type=int, default=7401, help="of this host's node")
    parser.add_argument("--trace-file", type=Path, help="of this host's provider; it is emptied")
    parser.add_argument("--work-dir", type=Path, default=Path("."), help="receives a generator's history and log")
    parser.add_argument("--output-dir", type=Path, default=Path("."))
    parser.add_argument(
        "--timeout", type=float, default=1800, help="seconds, setup included, after which a generator is killed"
    )
    parser.add_argument("generator", nargs="*", help="a bucketlog-bench command with --network")
    return parser.parse_args()


def run_coordinator(arguments: argparse.Namespace, port: int) -> None:
    stages: dict[str, int] = {}
    start_time, deadline = 0, time.monotonic() + arguments.timeout
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("0.0.0.0", port))
        server.settimeout(PROBE_INTERVAL_SECONDS)
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                datagram, address = server.recvfrom(1024)
                run, host, stage, send_time = json.loads(datagram)
                if run != arguments.run:
                    continue
                stages[host] = stage
                lowest_stage = min(stages.values()) if len(stages) == arguments.host_count else PREPARING
                if lowest_stage >= PREPARED and not start_time:
                    start_time = int(time.time()) + START_DELAY_SECONDS
                if lowest_stage == FINISHED:
                    deadline = min(deadline, time.monotonic() + LINGER_SECONDS)
                server.sendto(json.dumps([send_time, time.time(), start_time, lowest_stage]).encode(), address)
    print(f"start time {start_time}, {len(stages)} hosts, {sum(s != FINISHED for s in stages.values())} unfinished")


def probe_coordinator(client: socket.socket, arguments: argparse.Namespace, stage: int) -> tuple[list[float], int, int]:
    """Returns [time, round trip, clock offset], the load's start time or 0, and the lowest stage of all hosts."""
    send_time = time.time()
    client.send(json.dumps([arguments.run, arguments.host, stage, send_time]).encode())
    while (reply := json.loads(client.recv(1024)))[0] != send_time:
        pass
    round_trip = time.time() - send_time
    probe = [round(send_time, 2), round(round_trip, 5), round(send_time + round_trip / 2 - reply[1], 5)]
    return probe, reply[2], reply[3]


def list_threads(process_id: int | None) -> list[tuple[Path, str, list[str]]]:
    """Returns each thread's directory, its name without a number, and the fields of its stat file after the name."""
    threads = []
    for directory in Path(f"/proc/{process_id}/task").glob("*"):
        with contextlib.suppress(OSError, ValueError):
            name, fields = (directory / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            threads.append((directory, name.rstrip("-0123456789"), fields.split()))
    return threads


def sample_waits(process_id: int | None, counts: collections.Counter[str]) -> None:
    """Counts the kernel function in which each worker and the journal's sync thread waits."""
    for directory, name, fields in list_threads(process_id):
        if name in {"worker", "store-sync"}:
            with contextlib.suppress(OSError):
                wait = {"R": "runnable", "D": "disk"}.get(fields[0]) or (directory / "wchan").read_text()
                counts[f"wait.{name}.{'runnable' if wait == '0' else wait}"] += 1


def sample_machine() -> dict[str, float]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    values = {f"cpu.{state}": count / TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks, strict=True)}
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    disk = max(disks, key=lambda fields: int(fields[DISK_FIELDS["written_sectors"]]))
    values |= {f"disk.{name}": int(disk[index]) for name, index in DISK_FIELDS.items()}
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, *fields = line.replace(":", " ").split()
        values |= {f"net.{name}.sent_bytes": int(fields[8]), f"net.{name}.sent_packets": int(fields[9])}
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    return values | {"net.retransmissions": int(counts[names.index("RetransSegs")])}


def sample_process(process_id: int | None) -> dict[str, float]:
    values: dict[str, float] = collections.defaultdict(float)
    with contextlib.suppress(OSError):
        fields = Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split()
        values["process.user"], values["process.system"] = (int(ticks) / TICKS_PER_SECOND for ticks in fields[11:13])
        values["process.rss_bytes"] = int(fields[21]) * os.sysconf("SC_PAGE_SIZE")
    for directory, name, fields in list_threads(process_id):
        with contextlib.suppress(OSError):
            values[f"thread.{name}.run_queue"] += int((directory / "schedstat").read_text().split()[1]) / 1e9
        values[f"thread.{name}.user"] += int(fields[11]) / TICKS_PER_SECOND
        values[f"thread.{name}.system"] += int(fields[12]) / TICKS_PER_SECOND
    return {name: round(value, 3) for name, value in values.items()}


def fetch_metrics(port: int) -> dict[str, float]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{port}/metrics", timeout=0.5) as response:
        lines = (line.rsplit(" ", 1) for line in response.read().decode().splitlines() if line and line[0] != "#")
        return {name.replace("bucketlog_", "metric.", 1): float(value) for name, value in lines if "{" not in name}
    return {}


def summarize_history(path: Path) -> dict[str, Any]:
    """Counts the latencies of each kind of operation by the second of their start, and lists the traced writes."""
    histograms: dict[str, collections.Counter[int]] = collections.defaultdict(collections.Counter)
    saved_counts: collections.Counter[int] = collections.Counter()
    writes, devices, last_end_us = [], set(), 0
    with path.open() as file:
        for line in map(json.loads, file):
            start_us, end_us, is_append = line["start_us"], line["end_us"], line["op"] == "append"
            if end_us == 0 or line["op"] in {"receive", "audit", "migrate"}:
                continue
            kinds = ["write" if is_append else "read"]
            if line["result"] not in {"ok", "empty"}:
                kinds = ["failed"]
            elif is_append:
                if (device := (line["bucket"], line["device"])) not in devices:
                    devices.add(device)
                    kinds.append("first_write")
                saved_counts[end_us // 10**6] += 1
                if line["blob_hash"] < SAMPLED_HASH_LIMIT:
                    writes.append([line["blob_hash"][:16], start_us, line.get("submit_us", start_us), end_us, kinds])
            latency_bin = int(math.log(max(end_us - start_us, 1)) * BINS_PER_LOG)
            for kind in kinds:
                histograms[f"{kind}.{start_us // 10**6}"][latency_bin] += 1
            last_end_us = max(last_end_us, end_us)
    return {"histograms": histograms, "saved_counts": saved_counts, "writes": writes, "last_end_us": last_end_us}


def record_host(arguments: argparse.Namespace, client: socket.socket) -> dict[str, Any]:
    start_file, history_file, log_file, report_file = (
        arguments.work_dir / f"{arguments.run}.{suffix}" for suffix in ["start", "history", "log", "report"]
    )
    start_file.unlink(missing_ok=True)
    record: dict[str, Any] = {"host": arguments.host, "launch_time": time.time(), "samples": [], "probes": []}
    generator, stage, lowest_stage, next_sample_time = None, FINISHED, PREPARING, 0
    if arguments.generator:
        with log_file.open("w") as log, report_file.open("w") as report:
            command = [*arguments.generator, "--json", "--start-file", start_file, "--history", history_file]
            generator, stage = subprocess.Popen(command, stdout=report, stderr=log), PREPARING
    wait_counts: collections.Counter[str] = collections.Counter()
    while lowest_stage != FINISHED and time.time() < record["launch_time"] + arguments.timeout:
        process_id = generator.pid if generator else int(arguments.pid_file.read_text())
        if generator and stage != FINISHED and generator.poll() is not None:
            stage, record["exit_time"] = FINISHED, time.time()
        elif stage == PREPARING and "prepared;" in log_file.read_text():
            stage, record["prepared_time"] = PREPARED, time.time()
        with contextlib.suppress(OSError):
            probe, start_time, lowest_stage = probe_coordinator(client, arguments, stage)
            record["probes"].append(probe)
            if start_time and "start_time" not in record:
                record["start_time"] = start_time
                start_file.write_text(str(start_time))
        if time.time() >= next_sample_time:
            sample = {"time": time.time(), **sample_machine(), **sample_process(process_id), **wait_counts}
            record["samples"].append(sample | ({} if generator else fetch_metrics(arguments.metrics_port)))
            next_sample_time = int(time.time()) + 1
        # The random interval keeps the samples from following a periodic step.
        time.sleep(random.uniform(0, 2 * PROBE_INTERVAL_SECONDS))
        sample_waits(process_id, wait_counts)
    if generator:
        generator.kill()
        record |= {"exit_code": generator.wait(), "log": log_file.read_text()}
        record["report"] = json.loads(report_file.read_text() or "{}")
        record |= summarize_history(history_file) if history_file.exists() else {}
    return record


def main() -> None:
    arguments = parse_arguments()
    host, port = arguments.coordinator.rsplit(":", 1)
    if arguments.host_count:
        run_coordinator(arguments, int(port))
        return
    if arguments.trace_file:
        arguments.trace_file.write_text("")
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.connect((host, int(port)))
        client.settimeout(PROBE_TIMEOUT_SECONDS)
        record = record_host(arguments, client)
    processor = Path("/proc/cpuinfo").read_text()
    record |= {"core_count": os.cpu_count(), "has_avx512": "avx512ifma" in processor}
    record["trace"] = arguments.trace_file.read_text() if arguments.trace_file else ""
    with lzma.open(arguments.output_dir / f"{arguments.run}.{arguments.host}.json.xz", "wt", preset=2) as file:
        json.dump(record, file)


if __name__ == "__main__":
    main()
