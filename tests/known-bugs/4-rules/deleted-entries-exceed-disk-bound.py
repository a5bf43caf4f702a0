"""D7: under steady writes and deletions, a provider's directory must stay below twice the live bytes.

CONTROL=1 ends the load when the deletions begin.
"""

# Race: the directory crosses the bound at about the end of the load.

import subprocess

from harness.migration import IS_CONTROL, Cluster, run_main

BUCKET_COUNT, LIVE_BLOB_COUNT, BLOB_BYTES = 20, 1000, 4096


def run_test():
    with Cluster(provider_count=3) as cluster:
        options = f"--buckets {BUCKET_COUNT} --max-live-blobs {LIVE_BLOB_COUNT} --blob-size {BLOB_BYTES}..{BLOB_BYTES}"
        options += f" --rate 1500 --duration {15 if IS_CONTROL else 100}s"
        command = ["bucketlog-bench", "run", "--network", cluster.network, *options.split()]
        subprocess.run(command, capture_output=True, check=False)
        # Compaction removes files while `du` runs, which makes it exit 1.
        usage = subprocess.run(["du", "-sB1", cluster.get_directory(0) / "data"], capture_output=True, check=False)
        ratio = int(usage.stdout.split()[0]) / (BUCKET_COUNT * LIVE_BLOB_COUNT * BLOB_BYTES)
        assert ratio > 1, "the load did not fill the buckets"
        return ratio < 2, f"disk use per live byte: {ratio:.2f}"


run_main(run_test)
