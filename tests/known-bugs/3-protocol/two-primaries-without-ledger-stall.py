"""W5: three connected primaries save writes while two of them cannot reach the ledger. CONTROL=1 cuts all three from it."""

import subprocess
import time

from harness.links import IS_CONTROL, run_main, start_proxied_cluster


def run_test(cluster):
    proxies = list(start_proxied_cluster(cluster, "2s").values())
    command = ["two-primaries-without-ledger-stall", cluster.network]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as load:
        if (line := load.stdout.readline().strip()) != "ready":
            raise RuntimeError(line)
        for proxy in proxies if IS_CONTROL else proxies[:2]:
            proxy.close_connections()
        # No round is open when the partition starts, or for 10 s afterwards.
        time.sleep(10)
        output = load.communicate("start\n", timeout=90)[0]
    return load.returncode if load.returncode in (0, 1) else 2, output


run_main(run_test)
