"""678d78e collects the versions that an idle device has. After the upgrade, the owner imports a current archive.

The idle device has no edits, so its `sync` must add nothing to the bucket. CONTROL=1 omits the import.
"""

from pathlib import Path

from harness.ledger import IS_CONTROL, run_main


def run_test(network):
    root = Path(network.directory)

    def sync_device(name):
        (root / f"{name}-files").mkdir(exist_ok=True)
        network.run_json("sync", f"{name}-files", "tree", profile=name)
        return root / f"{name}-files"

    network.executable = "bucketlog-678d78e"
    network.create_nodes(ledger_count=1)
    nodes = network.ledger_nodes + network.providers
    network.start_nodes(nodes)
    phrase = network.run_json("init", profile="laptop")["recovery_phrase"]
    network.run_json("init", "--recover", input=phrase, profile="idle")
    files = root / "laptop-files"
    files.mkdir()
    for name in ["kept", "edited", "deleted"]:
        (files / name).write_text(name)
    sync_device("laptop")
    sync_device("idle")
    for name in ["edited", "deleted"]:
        (files / name).write_text("second version")
    sync_device("laptop")
    (files / "deleted").unlink()
    sync_device("laptop")
    network.run_json("gc", "--keep", 0, profile="laptop")

    for node in nodes:
        node.stop_process()
    network.executable = "bucketlog"
    network.start_nodes(nodes)
    if not IS_CONTROL:
        network.run_json("export", "vault.archive", profile="laptop")
        network.run_json("import", "vault.archive", profile="laptop")
    sync_device("idle")
    actual = sorted(path.name for path in sync_device("laptop").iterdir() if path.is_file())
    return actual == ["edited", "kept"], f"the other device has {actual}"


run_main(run_test)
