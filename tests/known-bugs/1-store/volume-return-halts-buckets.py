"""O8: if providers save one write of a new bucket without their data volumes, their old buckets halt for good.

CONTROL=1 makes the same start without volumes, but creates no bucket meanwhile.
"""

import time

from harness.disks import IS_CONTROL, Cluster, run_main, wait_until


def run_test(cluster):
    def restart_providers(change_directory):
        for name in cluster.providers:
            assert cluster.stop_node(name) == 0
        for name in cluster.providers:
            change_directory(cluster.get_directory(name))
            cluster.start_node(name)
        wait_until(lambda: all(map(cluster.is_healthy, cluster.providers)), 10)

    def mount_volume(directory):
        (directory / "data").rename(directory / "hidden")
        (directory / "volume").rename(directory / "data")

    cluster.start_nodes()
    cluster.run_cli("init")
    cluster.run_cli("append", "-", data=b"saved on the volumes")
    time.sleep(2)
    restart_providers(lambda directory: (directory / "data").rename(directory / "volume"))
    if not IS_CONTROL:
        cluster.run_cli("init", profile="other", check=False)
        cluster.run_cli("append", "-", data=b"another user's write", profile="other", check=False)
    time.sleep(2)
    restart_providers(mount_volume)
    for attempt in range(3):
        result = cluster.run_cli("append", "-", data=b"attempt %d" % attempt, check=False)
        if result.returncode == 0:
            return True, "the old bucket takes writes with the volumes mounted"
    return False, f"the old bucket takes no writes with the volumes mounted: {result.stderr.decode().strip()[:200]!r}"


run_main(Cluster(), run_test)
