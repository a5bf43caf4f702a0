"""One damaged update record on the last primary must not keep its later, intact entries from a salvage.

CONTROL=1 leaves the record intact.
"""

import re
import signal
import struct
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
                locations += [(path, start)] * (data[start + 36 : start + 41] == b"\0\1\0\0\0")
    path, start = locations[index]
    data = bytearray(path.read_bytes())
    data[start + 41 : start + 49] = bytes(byte ^ 0xFF for byte in data[start + 41 : start + 49])
    path.write_bytes(data)


def run_test():
    with Cluster(provider_count=3) as cluster:
        bucket = bytes.fromhex(cluster.get_json("owner", "init")["bucket"])
        for index in range(ENTRY_COUNT):
            cluster.get_json("owner", "append", "-", stdin=b"entry %d" % index)
        time.sleep(1.5)
        cluster.kill_nodes(0, 1, 2, signal_number=signal.SIGTERM)
        if not IS_CONTROL:
            damage_update(cluster.get_directory(0) / "data", bucket, 4)
        cluster.start_nodes(0, should_wait=False)
        time.sleep(3)
        cluster.get_json("owner", "export", "archive", "--salvage", "--allow-missing")
        result = cluster.run_command("owner", "--archive", "archive", "read", ENTRY_COUNT - 1)
        return result.stdout.startswith(b"entry"), f"a read of a later entry: {cluster.describe_result(result)[:300]}"


run_main(run_test)
