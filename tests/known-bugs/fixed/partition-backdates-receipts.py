"""Providers whose clocks are slow backdate receipts while they cannot reach the ledger, so an honored one gets a verdict.

It needs faketime, nft, strace and unshare. CONTROL=1 omits the clock error. OFFSET sets it (default -60 s).
"""

# Race: the receipt must be overdue by the client's clock when `dispute` runs.

import json
import os
import subprocess
import sys
import time

from harness.migration import IS_CONTROL, Cluster, run_main

PROVIDER_GROUP = 5000


def run_test():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with Cluster(provider_count=3) as cluster:
        library = subprocess.check_output(["faketime", "-m", "-f", "+0", "printenv", "LD_PRELOAD"], text=True).strip()
        offset = "+0" if IS_CONTROL else os.environ.get("OFFSET", "-60")
        environment = {"LD_PRELOAD": library, "FAKETIME": offset, "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        cluster.kill_nodes(0, 1, 2)
        cluster.start_nodes(0, 1, 2, environment=environment, group=PROVIDER_GROUP)
        cluster.get_json("owner", "init")
        cluster.get_json("owner", "append", "-", stdin=b"first")
        time.sleep(3)
        port = cluster.nodes["ledger-0"]["address"].split(":")[1]
        rule = f"meta skgid {PROVIDER_GROUP} tcp dport {port} reject with tcp reset"
        table = f"table inet faults {{\nchain output {{\ntype filter hook output priority 0;\n{rule}\n}}\n}}\n"
        subprocess.run(["nft", "-f", "-"], input=table.encode(), check=True)
        time.sleep(40)
        path = cluster.directory / "receipt.json"
        while not path.exists():
            cluster.get_json("owner", "append", "-", "--receipt", path, stdin=b"second")
        leader = cluster.ids.index(json.loads(path.read_text())["receipt"]["proposal"]["proposer"])
        path.unlink()
        # The client stores a receipt only if its append times out.
        followers = [index for index in range(3) if index != leader]
        delay = ["strace", "-fqq", "-o", os.devnull, "-e", "trace=fdatasync", "-e", "inject=fdatasync:delay_enter=2s"]
        tracer = subprocess.Popen(delay + [f"-p{cluster.processes[f'provider-{index}'].pid}" for index in followers])
        time.sleep(0.5)
        start_time = time.time()
        result = cluster.run_command("owner", "--timeout", "1s", "append", "-", "--receipt", path, stdin=b"honored")
        tracer.terminate()
        tracer.wait()
        assert result.returncode == 4 and path.exists(), f"no receipt: {cluster.describe_result(result)}"
        subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)
        age = start_time - json.loads(path.read_text())["receipt"]["proposal"]["time_ms"] / 1000
        time.sleep(8)
        size = cluster.get_json("owner", "head")["size"]
        assert cluster.run_command("owner", "read", size - 1).stdout == b"honored"
        duration = time.time() - start_time
        result = cluster.get_json("owner", "dispute")
        message = f"saved within {duration:.0f} s, receipt backdated by {age:.0f} s; `dispute` gives {result}"
        for item in result["evidence"]:
            message += f"; `verify` gives {cluster.get_json('owner', 'verify', item['file'])}"
        return not result["evidence"], cluster.replace_ids(message)


if sys.argv[1:] != ["--in-namespace"]:
    os.execvp("unshare", ["unshare", "-n", sys.executable, __file__, "--in-namespace"])
run_main(run_test)
