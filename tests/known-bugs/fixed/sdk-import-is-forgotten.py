"""After an SDK import of a bucket that the first release imported, recovery selects bucket 0.

CONTROL=1 leaves out the SDK's import. It needs the program of sdk-import-is-forgotten.rs on PATH.
"""

from pathlib import Path

from harness.ledger import IS_CONTROL, require_value, run_main


def run_test(network):
    def put_file(name):
        Path(network.directory, name).write_text(name)
        network.run_json("put", name, name)

    def list_recovered_paths(profile):
        network.run_json("init", "--recover", profile=profile, input=phrase)
        return [line.split()[-1] for line in network.run_command("ls", profile=profile).stdout.splitlines()[1:]]

    network.executable = "bucketlog-678d78e"
    network.create_nodes(ledger_count=1)
    nodes = network.ledger_nodes + network.providers
    network.start_nodes(nodes)
    phrase = network.run_json("init")["recovery_phrase"]
    put_file("earlier")
    network.run_json("export", "first.archive")
    network.run_json("import", "first.archive")
    put_file("later")
    for node in nodes:
        node.stop_process()
    network.executable = "bucketlog"
    network.start_nodes(nodes)

    expected = list_recovered_paths("second")
    require_value(expected == ["earlier", "later"], f"recovery before the import lists {expected}")
    network.run_json("export", "second.archive")
    if not IS_CONTROL:
        result = network.run_command("network.json", "profile", "second.archive", executable="sdk-import-is-forgotten")
        print(require_value(result.stdout.strip(), result.stderr))
    actual = list_recovered_paths("third")
    exit_code = network.run_command("append", "-", profile="third", input="entry").returncode
    return actual == expected, f"a recovered device lists {actual}, expected {expected}; its append exits {exit_code}"


run_main(run_test)
