"""Tests a client and a vault in Chromium, against a local cluster and its command line.

Usage: check_vault.py MODULE_DIRECTORY BUCKETLOG_EXECUTABLE
"""

import contextlib
import json
import os
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path
from typing import Any
from urllib.parse import parse_qs, urlsplit

from browser_harness import Browser, Tab, start_browser
from websockets.exceptions import ConnectionClosed
from websockets.sync.server import ServerConnection, serve

OFFLINE_NOTE_COUNT = 20
LARGE_FILE_BYTES = 12 << 20


class Relay:
    """Passes the bytes of each WebSocket to one of `addresses`, and injects network faults."""

    def __init__(self, addresses: set[str]) -> None:
        self.addresses = addresses
        self.is_online = True
        self.connections: list[ServerConnection] = []
        # These stay open and pass no bytes, as after a change of the device's network.
        self.silent_connections: list[ServerConnection] = []
        self.server = serve(self.serve_connection, "127.0.0.1", 0, compression=None, ping_interval=None)
        self.url = f"ws://127.0.0.1:{self.server.socket.getsockname()[1]}/relay"
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def set_online(self, is_online: bool) -> None:
        self.is_online = is_online
        while self.connections and not is_online:
            self.connections.pop().close()

    def serve_connection(self, connection: ServerConnection) -> None:
        assert connection.request is not None
        (address,) = parse_qs(urlsplit(connection.request.path).query)["address"]
        if address not in self.addresses or not self.is_online:
            return
        self.connections.append(connection)
        host, port = address.rsplit(":", 1)
        with contextlib.suppress(OSError, ConnectionClosed), socket.create_connection((host, int(port))) as node:
            threading.Thread(target=self.pass_responses, args=(node, connection), daemon=True).start()
            for message in connection:
                assert isinstance(message, bytes)
                if connection not in self.silent_connections:
                    node.sendall(message)

    def pass_responses(self, node: socket.socket, connection: ServerConnection) -> None:
        with contextlib.suppress(OSError, ConnectionClosed):
            while response := node.recv(1 << 16):
                if connection not in self.silent_connections:
                    connection.send(response)
        if connection not in self.silent_connections:
            connection.close()


class Network:
    """A cluster with one user's command line and a relay."""

    def __init__(self, executable: str, home: Path) -> None:
        self.executable = executable
        self.home = home

    def start_nodes(self) -> None:
        cluster = self.get_json("cluster", "up", "--providers", "3", "--ledger-nodes", "1")
        self.genesis = Path(cluster["network"]).read_text()
        self.phrase = self.get_json("init")["recovery_phrase"]
        self.relay = Relay({node["address"] for node in cluster["nodes"]})

    def run_command(self, *arguments: str) -> bytes:
        environment = {"HOME": str(self.home), "PATH": os.environ["PATH"], "BUCKETLOG_TIMEOUT": "60s"}
        return subprocess.check_output([self.executable, *arguments], env=environment, cwd=self.home)

    def get_json(self, *arguments: str) -> Any:
        return json.loads(self.run_command("--json", *arguments))

    def put_file(self, name: str, contents: bytes) -> None:
        (self.home / name).write_bytes(contents)
        self.get_json("put", name, name)

    def open_device(self, tab: Tab) -> Tab:
        parameters = (self.genesis, self.phrase, self.relay.url)
        tab.run_script("globalThis.device = await tests.Device.open(...parameters)", *parameters)
        return tab


def check_full_quota(browser: Browser, network: Network) -> None:
    tab = browser.open_tab()
    tab.send_storage_command("overrideQuotaForOrigin", quotaSize=1 << 20)
    network.open_device(tab)
    tab.assert_failure("await device.queue_random_note('too-large', 2 << 20)", "the local storage is full")
    assert tab.run_script("return device.flush_queue()") == 0
    assert network.get_json("ls")["files"] == []


def check_notes(browser: Browser, network: Network) -> None:
    network.put_file("note", b"from the command line")
    tab = network.open_device(browser.open_tab())
    assert tab.run_script("return device.read_note('note')") == "from the command line"
    assert tab.run_script("await device.queue_note('note', 'from the browser'); return device.flush_queue()") == 1
    assert network.run_command("get", "note", "-") == b"from the browser"

    tab.run_script("globalThis.change = device.receive_change()")
    network.put_file("live", b"live")
    assert tab.run_script("await change; return device.read_note('live')") == "live"

    (network.home / "proof.json").write_text(tab.run_script("return device.prove_last_entry()"))
    network.get_json("verify", "proof.json")


def check_session(browser: Browser, network: Network) -> None:
    tab = browser.open_tab()
    parameters = (network.genesis, network.phrase, network.relay.url)
    tab.run_script("globalThis.session = await tests.Session.sign_in(...parameters)", *parameters)
    network.relay.set_online(False)
    tab.run_script("await session.set_text('session-note', 'text')")
    network.relay.set_online(True)
    tab.run_script("await session.wait_until_saved('session-note')")
    assert network.run_command("get", "session-note", "-") == b"text"
    network.put_file("other-note", b"text")
    tab.run_script("await session.wait_until_saved('other-note')")
    assert tab.run_script("return session.count_passed_audits()") == 3


def check_large_file(browser: Browser, network: Network) -> None:
    contents = os.urandom(LARGE_FILE_BYTES)
    network.put_file("large", contents)
    tab = network.open_device(browser.open_tab())
    tab.run_script("await device.copy_file('large', 'copy'); await device.delete_file('large')")
    assert network.run_command("get", "copy", "-") == contents.translate(bytes(range(255, -1, -1)))
    assert "large" not in [file["path"] for file in network.get_json("ls")["files"]]


def check_silent_ledger_connection(browser: Browser, network: Network) -> None:
    tab = network.open_device(browser.open_tab())
    assert tab.run_script("return device.count_providers(60000)") == 3
    network.relay.silent_connections = list(network.relay.connections)
    # A cancelled call resets its HTTP/2 stream, and the next one outlasts the connection.
    assert tab.run_script("return device.count_providers(4000)") is None
    assert tab.run_script("return device.count_providers(60000)") == 3


def check_offline_edits(browser: Browser, network: Network) -> None:
    tab = network.open_device(browser.open_tab())
    assert tab.run_script("return device.read_note('offline/0')") is None
    network.relay.set_online(False)
    for index in range(OFFLINE_NOTE_COUNT):
        tab.run_script("await device.queue_note(...parameters)", f"offline/{index}", f"text {index}")
    browser.kill_and_restart()

    tabs = [network.open_device(browser.open_tab()) for _ in range(2)]
    assert tabs[1].run_script("return device.read_note('offline/0')") == "text 0"
    network.run_command("cluster", "stop", "provider-0")
    network.relay.set_online(True)
    for tab in tabs:
        tab.run_script("globalThis.flush = device.flush_queue()")
    assert sum(tab.run_script("return flush") for tab in tabs) >= OFFLINE_NOTE_COUNT
    assert tabs[0].run_script("return device.flush_queue()") == 0
    paths = [version["path"] for version in network.get_json("history", "offline")["versions"]]
    assert sorted(paths) == ["offline", *sorted(f"offline/{index}" for index in range(OFFLINE_NOTE_COUNT))], paths
    assert network.run_command("get", "offline/7", "-") == b"text 7"


def main() -> None:
    checks = (
        check_full_quota,
        check_notes,
        check_session,
        check_large_file,
        check_silent_ledger_connection,
        check_offline_edits,
    )
    with tempfile.TemporaryDirectory() as home:
        network = Network(os.path.abspath(sys.argv[2]), Path(home))
        try:
            network.start_nodes()
            for check in checks:
                with start_browser(Path(sys.argv[1]), Path(home) / check.__name__) as browser:
                    check(browser, network)
                print(f"{check.__name__} passed")
        finally:
            network.run_command("cluster", "down")


if __name__ == "__main__":
    main()
