"""A flipped bit lowers `data/start-count`. The journal is intact, so the provider must start. CONTROL=1 flips none."""

from pathlib import Path

from harness.ledger import IS_CONTROL, run_main, wait_until


def run_test(network):
    network.create_nodes(ledger_count=1)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    network.run_json("append", "-", input="first entry")
    provider = network.providers[0]
    provider.stop_process()
    for path in [] if IS_CONTROL else Path(provider.directory).glob("data/start-count"):
        contents = path.read_bytes()
        path.write_bytes(bytes([contents[0] & (contents[0] - 1)]) + contents[1:])
    provider.start_process()
    wait_until(lambda: provider.is_healthy() or not provider.is_running(), 30)
    last_line = Path(provider.directory, "node.log").read_text().splitlines()[-1]
    return provider.is_healthy(), f"the provider's exit code is {provider.process.poll()}: {last_line}"


run_main(run_test)
