"""One primary is dead, one always answers `CatchingUp`, and one is intact. `export --salvage` must use the intact one.

The second has a truncated log. Its full disk prevents catch-up, and a blocked `mkdir` stalls its salvage index.
Needs strace. CONTROL=1 does not block `mkdir`.
"""

import re
import shutil
import signal
import struct
import subprocess
import time

from harness.migration import IS_CONTROL, Cluster, run_main

UPDATE_KIND = 4
ENTRY_COUNT = 20


def damage_update(data_directory, bucket, index):
    """Inverts 8 bytes of the entry ID in update `index`, among those that append one entry to `bucket`."""
    locations = []
    for path in sorted((data_directory / "journal").iterdir()):
        data = path.read_bytes()
        for start in (match.start() for match in re.compile(re.escape(bucket)).finditer(data, 16)):
            if struct.unpack_from("<I", data, start - 16)[0] >> 28 == UPDATE_KIND:
                # The flags of an update with entries and without info.
                locations += [(path, start)] * (data[start + 34] & 0x8C == 0x88)
    path, start = locations[index]
    data = bytearray(path.read_bytes())
    data[start + 48 : start + 56] = bytes(byte ^ 0xFF for byte in data[start + 48 : start + 56])
    path.write_bytes(data)
    shutil.rmtree(data_directory / "journal-parity", ignore_errors=True)


def run_test():
    with Cluster(provider_count=3) as cluster:
        bucket = bytes.fromhex(cluster.get_json("owner", "init")["bucket"])
        for index in range(ENTRY_COUNT):
            cluster.get_json("owner", "append", "-", stdin=b"entry %d" % index)
        time.sleep(1.5)
        cluster.kill_nodes(0, 1, 2, signal_number=signal.SIGTERM)
        damage_update(cluster.get_directory(0) / "data", bucket, 4)
        config_file = cluster.get_directory(0) / "provider.toml"
        config_file.write_text(f"min_free_bytes = {1 << 60}\n{config_file.read_text()}")
        cluster.start_nodes(0, should_wait=False)
        time.sleep(3)
        calls = "mkdir,mkdirat"
        injection = f"inject={calls}:delay_enter={'1us' if IS_CONTROL else '300s'}"
        options = ["-f", "-qq", "-o", "/dev/null", "-e", f"trace={calls}", "-e", injection]
        tracer = subprocess.Popen(["strace", *options, "-p", str(cluster.processes[cluster.get_name(0)].pid)])
        try:
            time.sleep(1)
            cluster.start_nodes(1)
            deadline = time.monotonic() + 20
            while time.monotonic() < deadline:
                result = cluster.run_command("owner", "export", "archive", "--salvage")
                if result.returncode == 0:
                    return True, "the salvage succeeded"
                time.sleep(2)
        finally:
            tracer.kill()
        assert b"catching up" in result.stderr, cluster.describe_result(result)
        return False, f"export --salvage failed for 20 s: {cluster.describe_result(result)}"


run_main(run_test)
