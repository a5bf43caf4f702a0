"""Multi-bit damage to one bucket's update record must not stop the provider for its other buckets.

The script flips 14 bits whose CRC-32 syndrome equals that of one bit. CONTROL=1 flips 13 of them.
"""

import os
import re
import struct
import time
import zlib

from harness.migration import IS_CONTROL, Cluster, run_main

UPDATE_KIND = 4
# The reflected CRC-32 polynomial without its lowest bit.
DAMAGE_MASK = 0x1DB710600 if IS_CONTROL else 0x1DB710640
CHECKPOINT_SIZE_OFFSET = 136


def find_last_update(data_directory, bucket):
    """Returns the file and body offset of the last update record that appends one entry to `bucket`."""
    locations = []
    for path in data_directory.rglob("*"):
        if path.is_file() and "index" not in str(path.relative_to(data_directory)):
            with open(path, "rb") as file:
                data = file.read(4 << 20)
            for start in (match.start() for match in re.compile(re.escape(bucket)).finditer(data, 16)):
                word, checksum = struct.unpack_from("<II", data, start - 16)
                body = data[start : start + word % (1 << 28)]
                if word >> 28 == UPDATE_KIND and zlib.crc32(body) == checksum and body[36:41] == b"\0\1\0\0\0":
                    locations.append((path, start))
    return locations[-1]


def run_test():
    with Cluster(provider_count=3) as cluster:
        bucket = bytes.fromhex(cluster.get_json("owner", "init")["bucket"])
        cluster.get_json("other", "init")
        cluster.get_json("other", "append", "-", stdin=b"other")
        for index in range(4):
            cluster.get_json("owner", "append", "-", stdin=b"entry %d" % index)
        time.sleep(1.5)
        cluster.kill_nodes(0)
        path, start = find_last_update(cluster.get_directory(0) / "data", bucket)
        with open(path, "r+b") as file:
            original = int.from_bytes(os.pread(file.fileno(), 5, start + CHECKPOINT_SIZE_OFFSET), "little")
            os.pwrite(file.fileno(), (original ^ DAMAGE_MASK).to_bytes(5, "little"), start + CHECKPOINT_SIZE_OFFSET)
        exit_codes = []
        for index in range(4, 7):
            cluster.start_nodes(0, should_wait=False)
            time.sleep(2)
            cluster.get_json("owner", "append", "-", stdin=b"entry %d" % index)
            time.sleep(3)
            exit_codes.append(cluster.processes["provider-0"].poll())
            if exit_codes[-1] is None:
                break
        print(set(re.findall(r"panicked at .*\n.*|error: .*", (cluster.get_directory(0) / "node.log").read_text())))
        result = cluster.run_command("other", "--timeout", "5s", "read", 0, "--provider", cluster.ids[0])
        return (
            result.stdout == b"other",
            f"the provider's exit codes are {exit_codes}; a read of another bucket from it exits {result.returncode}",
        )


run_main(run_test)
