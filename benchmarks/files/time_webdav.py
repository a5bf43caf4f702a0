#!/usr/bin/env python3
"""Times rclone through `serve webdav` beside `put` and `get`. See README.md in this directory."""

import argparse
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from compare_restic import MIB, REPOSITORY, time_command


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-mib", type=int, default=400, help="of the large file")
    parser.add_argument("--file-count", type=int, default=1000, help="of the files of 4 KiB")
    parser.add_argument("--bucketlog", type=Path, default=REPOSITORY / "target/release/bucketlog")
    parser.add_argument("--dir", type=Path, help="the parent of the temporary directory")
    return parser.parse_args()


def time_transfers(options: argparse.Namespace, root: Path, bucketlog: list[str], url: str) -> None:
    password = subprocess.check_output(["rclone", "obscure", "password"], text=True).strip()
    rclone = ["rclone", "--config=", f"--webdav-url={url}", "--webdav-user=bucketlog", f"--webdav-pass={password}"]
    rclone += ["--webdav-vendor=owncloud", "copy"]
    source, copy = root / "source", root / "copy"
    for name, file_count, file_bytes in [("large", 1, options.file_mib * MIB), ("small", options.file_count, 4096)]:
        for system, upload, download in [
            ("bucketlog", [*bucketlog, "put", source, name], [*bucketlog, "get", name, copy]),
            ("rclone", [*rclone, source, f":webdav:{name}-2"], [*rclone, f":webdav:{name}-2", copy]),
        ]:
            # Each upload has new contents, because the bucket stores a chunk once.
            source.mkdir()
            for index in range(file_count):
                (source / str(index)).write_bytes(os.urandom(file_bytes))
            os.sync()
            times = [time_command(command).wall_seconds for command in [upload, download]]
            subprocess.run(["diff", "--recursive", "--brief", source, copy], check=True)
            print(f"{name} {system}: up {times[0]:.2f} s, down {times[1]:.2f} s")
            shutil.rmtree(source)
            shutil.rmtree(copy)


def main() -> None:
    options = parse_options()
    with tempfile.TemporaryDirectory(dir=options.dir) as directory:
        root = Path(directory)
        bucketlog = [str(options.bucketlog), "--json", f"--network={root}/cluster/network.json", f"--profile={root}/a"]
        (root / "password").write_text("password")
        try:
            subprocess.check_output([*bucketlog, "cluster", "up", f"--dir={root}/cluster"])
            subprocess.check_output([*bucketlog, "init"])
            command = [*bucketlog, "serve", "webdav", "--listen=127.0.0.1:0", f"--password-file={root}/password"]
            with subprocess.Popen(command, stdout=subprocess.PIPE) as server:
                try:
                    assert server.stdout
                    time_transfers(options, root, bucketlog, json.loads(server.stdout.readline())["url"])
                    status = Path(f"/proc/{server.pid}/status").read_text().splitlines()
                    print("server", *(line for line in status if line.startswith("VmHWM")))
                finally:
                    server.terminate()
        finally:
            subprocess.check_output([*bucketlog, "cluster", "down", f"--dir={root}/cluster"])


if __name__ == "__main__":
    main()
