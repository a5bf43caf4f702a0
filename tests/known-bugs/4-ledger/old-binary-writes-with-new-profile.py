"""Runs the first release's `append` on a profile that this release has written.

CONTROL=1 runs this release's `append` instead.
"""

from harness.ledger import IS_CONTROL, run_main


def run_test(network):
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    network.run_json("append", "-", input="first")
    previous_size = network.run_json("head")["size"]
    result = network.run_command(
        "append", "-", input="second", executable="bucketlog" if IS_CONTROL else "bucketlog-678d78e"
    )
    print(result.stderr, end="")
    added_count = network.run_json("head")["size"] - previous_size
    is_correct = (
        (result.returncode, added_count) == (0, 1) if IS_CONTROL else result.returncode != 0 and added_count == 0
    )
    return is_correct, f"`append` exited {result.returncode}, and the bucket grew by {added_count}"


run_main(run_test)
