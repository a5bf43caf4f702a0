#!/usr/bin/env python3
"""Runs `bucketlog-bench` with rate-limited bulk disks or links, and prints how much of each limit a copy has used.

A bulk disk is a loop device with ext4, which a cgroup limits to the 150 operations and 200 MB a second of a hard disk.
A link limit applies to all that a provider sends from its port, which includes what its peers copy. It needs root.

    rate_limits.py --disks 4 -- scenario repair --bucket-entries 16 --provider-setting move_window_bytes=67108864
    rate_limits.py --link-mbit 1000 -- scenario migration --scale 2
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any, NamedTuple

DISK_IOPS = 150
DISK_BYTES_PER_SECOND = 200 * 10**6
DISK_BYTES = 64 << 30
READ_BACK_SPEED_FACTOR = 1000
SECTOR_BYTES = 512
SAMPLE_INTERVAL_SECONDS = 0.2
CGROUP_V1_ROOT = Path("/sys/fs/cgroup/blkio")


class Sample(NamedTuple):
    unix_seconds: float
    # The reads, read bytes, writes and written bytes of each disk.
    disks: list[tuple[int, int, int, int]]
    # The bytes that each provider has sent.
    links: list[int]


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def create_disk(stack: ExitStack, image_path: Path, mount_path: Path) -> Path:
    """Returns the new disk's directory in sysfs."""
    with image_path.open("wb") as file:
        file.truncate(DISK_BYTES)
    device = run_command("losetup", "--find", "--show", "--direct-io=on", image_path)
    stack.callback(run_command, "losetup", "--detach", device)
    run_command("mkfs.ext4", "-q", "-T", "largefile4", "-J", "size=16", "-E", "lazy_itable_init=0", device)
    mount_path.mkdir(parents=True)
    run_command("mount", "-o", "noatime", device, mount_path)
    stack.callback(run_command, "umount", "--lazy", mount_path)
    return Path("/sys/block", Path(device).name)


def limit_disks(disks: list[Path], cgroup: Path, factor: int) -> None:
    """Limits each disk to `factor` times the rates of a hard disk."""
    limits = {"iops": DISK_IOPS * factor, "bps": DISK_BYTES_PER_SECOND * factor}
    for disk, direction, (unit, limit) in itertools.product(disks, ("read", "write"), limits.items()):
        number = (disk / "dev").read_text().strip()
        if cgroup.parent == CGROUP_V1_ROOT:
            (cgroup / f"blkio.throttle.{direction}_{unit}_device").write_text(f"{number} {limit}")
        else:
            (cgroup / "io.max").write_text(f"{number} {direction[0]}{unit}={limit}")


def limit_links(cluster_path: Path, megabits_per_second: int) -> None:
    nodes = json.loads(cluster_path.read_text())
    ports = [node["address"].rpartition(":")[2] for node in nodes if node["name"].startswith("provider")]
    run_command(*["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"])
    for number, port in enumerate(ports, 1):
        for command in (
            f"class add dev lo parent 1: classid 1:{number} htb rate {megabits_per_second}mbit burst 1m quantum 65536",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:{number}",
        ):
            run_command("tc", *command.split())


def take_sample(disks: list[Path]) -> Sample:
    fields = [list(map(int, (disk / "stat").read_text().split())) for disk in disks]
    lines = map(str.split, run_command(*["tc", "-s", "class", "show", "dev", "lo"]).splitlines())
    return Sample(
        time.time(),
        [(row[0], row[2] * SECTOR_BYTES, row[4], row[6] * SECTOR_BYTES) for row in fields],
        [int(words[1]) for words in lines if words[:1] == ["Sent"]],
    )


def get_period(report: dict[str, Any]) -> tuple[float, float]:
    """Returns the start and the end of the repair, the migration or else the load, in seconds from the load's start."""
    if repair := report.get("repair"):
        destruction_seconds = repair["destruction_us"] / 1e6
        return destruction_seconds + repair["start_seconds"], destruction_seconds + repair["activated_seconds"]
    if migration := report.get("migration"):
        return migration["start_us"] / 1e6, migration["start_us"] / 1e6 + migration["total_seconds"]
    return 0, report["timeline"][-1]["time_s"]


def print_usage(report: dict[str, Any], samples: list[Sample], megabits_per_second: int) -> None:
    times = [report["start_unix_ms"] / 1000 + seconds for seconds in get_period(report)]
    first, last = (min(samples, key=lambda sample: abs(sample.unix_seconds - target)) for target in times)
    seconds = last.unix_seconds - first.unix_seconds
    figures = {key: report[key] for key in ("saved_p99_ms", "saved_max_ms", "unsaved_count", "violation_count")}
    figures |= report.get("repair") or report.get("migration") or {}
    print(", ".join(f"{key} {value:.1f}".removesuffix(".0") for key, value in figures.items()))
    # The disks of a destroyed provider do not count.
    disks = [
        [(end - start) / seconds for start, end in zip(*pair, strict=True)]
        for pair in zip(first.disks, last.disks, strict=True)
        if pair[0] != pair[1]
    ]
    if disks:
        reads, read_bytes, writes, written_bytes = (sum(column) / len(disks) for column in zip(*disks, strict=True))
        share = max((reads + writes) / DISK_IOPS, (read_bytes + written_bytes) / DISK_BYTES_PER_SECOND)
        print(
            f"each of {len(disks)} disks, per second: {reads:.1f} reads of {read_bytes / 1e6:.1f} MB, "
            f"{writes:.1f} writes of {written_bytes / 1e6:.1f} MB, {share:.0%} of its limit"
        )
    links = [(end - start) * 8e-6 / seconds for start, end in zip(first.links, last.links, strict=False)]
    if links:
        print("links:", ", ".join(f"{rate / megabits_per_second:.0%}" for rate in links))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bench", default="target/release/bucketlog-bench")
    parser.add_argument("--dir", default="/var/tmp", help="the parent of the nodes' directories")
    parser.add_argument("--image-dir", default="/dev/shm", help="the parent of the disks' images, on another device")
    parser.add_argument("--providers", type=int, default=6)
    parser.add_argument("--disks", type=int, default=0, help="the bulk disks of each provider")
    parser.add_argument("--link-mbit", type=int, default=0, help="the rate at which each provider sends")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    parser.add_argument("arguments", nargs="+", help="the command and the options of bucketlog-bench")
    options = parser.parse_args()
    if not options.in_namespace:
        os.execvp("unshare", ["unshare", "--mount", "--net", sys.executable, __file__, "--in-namespace", *sys.argv[1:]])
    run_command(*["ip", "link", "set", "lo", "up"])
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.dir)))
        images = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=options.image_dir)))
        cgroup = (CGROUP_V1_ROOT if CGROUP_V1_ROOT.exists() else CGROUP_V1_ROOT.parent) / f"bucketlog-{os.getpid()}"
        cgroup.mkdir()
        stack.callback(cgroup.rmdir)
        disks = [
            create_disk(stack, images / f"{provider}-{index}.image", root / f"provider-{provider}/{index}")
            for provider in range(options.providers)
            for index in range(options.disks)
        ]
        limit_disks(disks, cgroup, 1)
        command: list[str | Path] = ["sh", "-c", 'echo $$ > "$0" && exec "$@"', cgroup / "cgroup.procs", options.bench]
        command += [*options.arguments, "--json", "--dir", root, "--providers", str(options.providers)]
        report_file = stack.enter_context((root / "report.json").open("w+"))
        log_path = root / "progress.log"
        command += ["--bulk-disks", root] if disks else []
        process = subprocess.Popen(command, stdout=report_file, stderr=stack.enter_context(log_path.open("w")))
        stack.callback(process.wait)
        stack.callback(process.terminate)
        log_file, samples, has_links = stack.enter_context(log_path.open()), [take_sample(disks)], False
        while process.returncode is None:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            process.poll()
            sys.stderr.write(progress := log_file.read())
            # The links are not limited while the buckets are filled. Nothing is limited while they are read back.
            if options.link_mbit and not has_links and "saved/s" in progress:
                limit_links(next(root.glob("*/cluster.json")), options.link_mbit)
                has_links = True
            samples.append(take_sample(disks))
            if "checking" in progress:
                limit_disks(disks, cgroup, READ_BACK_SPEED_FACTOR)
                if has_links:
                    run_command("tc", "qdisc", "del", "dev", "lo", "root")
        report_file.seek(0)
        if text := report_file.read():
            print_usage(json.loads(text), samples, options.link_mbit)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
