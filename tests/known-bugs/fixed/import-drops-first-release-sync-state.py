"""A device last synchronized with 678d78e. After the upgrade, and before its next `sync`, the owner imports a current archive.

That `sync` must apply the device's own edit and deletion without a conflict. CONTROL=1 omits the import.
"""

from pathlib import Path

from harness.ledger import IS_CONTROL, run_main


def run_test(network):
    root = Path(network.directory)
    files = root / "files"
    files.mkdir()
    network.executable = "bucketlog-678d78e"
    network.create_nodes(ledger_count=1)
    nodes = network.ledger_nodes + network.providers
    network.start_nodes(nodes)
    network.run_json("init")
    for text in ["first", "second version"]:
        for name in ["kept", "edited", "deleted", "reverted"]:
            (files / name).write_text(text)
        network.run_json("sync", files, "tree")

    for node in nodes:
        node.stop_process()
    network.executable = "bucketlog"
    network.start_nodes(nodes)
    if not IS_CONTROL:
        network.run_json("export", "vault.archive")
        network.run_json("import", "vault.archive")
    (files / "deleted").unlink()
    (files / "edited").write_text("third")
    (files / "reverted").write_text("first")
    network.run_json("sync", files, "tree")
    network.run_json("get", "tree", "output")
    actual = {path.name: path.read_text() for path in sorted((root / "output").iterdir())}
    return actual == {"edited": "third", "kept": "second version", "reverted": "first"}, f"the bucket has {actual}"


run_main(run_test)
