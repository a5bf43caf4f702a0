"""A device on a bucket that d96856e has replaced is stranded once that bucket is deleted.

CONTROL=1 runs both earlier imports with the current release.
"""

from harness.ledger import IS_CONTROL, run_main


def run_test(network):
    def import_bucket(name):
        network.run_json("export", name)
        return network.run_json("import", name)["bucket"]

    network.executable = "bucketlog" if IS_CONTROL else "bucketlog-d96856e"
    network.create_nodes(ledger_count=1)
    nodes = network.ledger_nodes + network.providers
    network.start_nodes(nodes)
    created = network.run_json("init")
    network.run_json("append", "-", input="entry")
    replaced_bucket = import_bucket("first.archive")
    network.run_json("init", "--recover", profile="idle", input=created["recovery_phrase"])
    network.run_json("delete-bucket", created["bucket"])
    import_bucket("second.archive")
    for node in nodes:
        node.stop_process()
    network.executable = "bucketlog"
    network.start_nodes(nodes)
    network.run_json("switch")
    network.run_json("delete-bucket", replaced_bucket)
    result = network.run_command("read", 0, profile="idle")
    return result.stdout == "entry", f"the idle device's read exits {result.returncode}: {result.stderr.strip()}"


run_main(run_test)
