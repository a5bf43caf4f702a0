"""A local cluster, one user's command line, and the links between a browser and the cluster's relays."""

import contextlib
import json
import os
import queue
import signal
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from browser_harness import TIMEOUT_MS, Browser, Tab

# It has the global `network`, and helpers for the global `session`.
OPEN_NETWORK = """
  globalThis.sdk = await import("/index.js");
  globalThis.network = await sdk.openNetwork(parameters[0]);
  globalThis.readText = async (path) =>
    new TextDecoder().decode(await (await session.openDocument(path)).getContents());
  globalThis.setText = async (path, text) => (await session.openDocument(path)).setContents(text);
  globalThis.waitForState = async (path, state) => {
    for await (const { changed } of session.watchDocuments(path)) {
      if (changed.some((document) => document.state === state)) return;
    }
  };
"""


class Link:
    """A TCP proxy on loopback that stands for the browser's network."""

    def __init__(self, url: str) -> None:
        self.port = urlsplit(url).port
        self.is_online = True
        self.round_trip_seconds = 0.0
        # New connections pass their HTTP upgrade and nothing after it.
        self.drops_new_traffic = False
        self.sockets: list[socket.socket] = []
        # These stay open and pass no bytes, as after a change of the device's network.
        self.silent_sockets: set[socket.socket] = set()
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"ws://127.0.0.1:{self.listener.getsockname()[1]}/relay"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def set_online(self, is_online: bool) -> None:
        self.is_online = is_online
        while self.sockets and not is_online:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)

    def silence_connections(self) -> None:
        self.silent_sockets.update(self.sockets)

    def accept_connections(self) -> None:
        while True:
            threading.Thread(target=self.serve_connection, args=(self.listener.accept()[0],), daemon=True).start()

    def serve_connection(self, client: socket.socket) -> None:
        with client, contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.port)) as relay:
            self.sockets += [client, relay]
            # The TCP handshake
            time.sleep(self.round_trip_seconds)
            if self.is_online:
                responses = threading.Thread(target=self.pass_bytes, args=(relay, client), daemon=True)
                responses.start()
                self.pass_bytes(client, relay)
                responses.join()

    def pass_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
        drops_traffic = self.drops_new_traffic

        def receive_packets() -> None:
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 18):
                    packets.put((time.monotonic() + self.round_trip_seconds / 2, data))
            packets.put((0, b""))

        threading.Thread(target=receive_packets, daemon=True).start()
        with contextlib.suppress(OSError):
            while (packet := packets.get())[1]:
                time.sleep(max(0, packet[0] - time.monotonic()))
                if source not in self.silent_sockets:
                    destination.sendall(packet[1])
                if drops_traffic and packet[1].endswith(b"\r\n\r\n"):
                    self.silent_sockets.add(source)
        if source not in self.silent_sockets:
            with contextlib.suppress(OSError):
                destination.shutdown(socket.SHUT_RDWR)


class Cluster:
    def __init__(self, executable: str, home: Path) -> None:
        self.executable = os.path.abspath(executable)
        self.home = home
        self.environment = {"HOME": str(home), "PATH": os.environ["PATH"], "BUCKETLOG_TIMEOUT": "120s"}

    def start_nodes(self, provider_count: int) -> None:
        # A bucket's leader stays the same during a test.
        options = ["--providers", str(provider_count), "--ledger-nodes", "1", "--window", "24h"]
        status = self.get_json("cluster", "up", *options)
        self.network_file = Path(status["network"])
        self.relay_urls = [relay["url"] for relay in status["relays"]]
        self.links = [Link(url) for url in self.relay_urls]

    def create_owner(self) -> None:
        self.phrase = self.get_json("init")["recovery_phrase"]

    def run_command(self, *arguments: str, stdin: bytes = b"") -> bytes:
        return subprocess.check_output([self.executable, *arguments], env=self.environment, cwd=self.home, input=stdin)

    def get_json(self, *arguments: str) -> Any:
        return json.loads(self.run_command("--json", *arguments))

    def put_file(self, path: str, contents: bytes) -> None:
        local_path = self.home / "uploads" / path
        local_path.parent.mkdir(parents=True, exist_ok=True)
        local_path.write_bytes(contents)
        self.get_json("put", str(local_path), path)

    def read_file(self, path: str) -> bytes:
        return self.run_command("get", path, "-")

    def verify_file(self, contents: bytes) -> str:
        return self.run_command("verify", "-", stdin=contents).decode()

    def get_process_id(self, name: str) -> int:
        """`name` is a node's name or ID, or a relay's name."""
        status = self.get_json("cluster", "status")
        return int(
            next(item["pid"] for item in status["nodes"] + status["relays"] if name in (item["name"], item.get("id")))
        )

    def count_relayed_bytes(self) -> int:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        urls = [f"{relay['http_url']}/metrics" for relay in self.get_json("cluster", "status")["relays"]]
        pages = [opener.open(url).read() for url in urls]
        return sum(int(page.split(b"\nbucketlog_relay_forwarded_bytes_total ")[1].split()[0]) for page in pages)

    def kill_process(self, name: str) -> None:
        os.kill(self.get_process_id(name), signal.SIGKILL)

    @contextlib.contextmanager
    def pause_processes(self, names: list[str]) -> Iterator[None]:
        process_ids = [self.get_process_id(name) for name in names]
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)

    def set_online(self, is_online: bool) -> None:
        for link in self.links:
            link.set_online(is_online)

    def get_network_options(self) -> dict[str, Any]:
        relays = [link.url for link in self.links]
        return {"genesis": self.network_file.read_text(), "relays": relays, "timeoutMs": 60_000}

    def open_network(self, tab: Tab, **options: Any) -> Tab:
        tab.run_script(OPEN_NETWORK, self.get_network_options() | options)
        return tab

    def open_session(self, browser: Browser, **options: Any) -> Tab:
        tab = self.open_network(browser.open_tab(), **options)
        tab.run_script("globalThis.session = await network.signIn(parameters[0])", self.phrase)
        return tab


@contextlib.contextmanager
def start_cluster(executable: str, provider_count: int = 3) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as home:
        cluster = Cluster(executable, Path(home))
        try:
            cluster.start_nodes(provider_count)
            yield cluster
        finally:
            cluster.run_command("cluster", "down")


def wait_until(description: str, is_reached: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_MS / 1000
    while not is_reached():
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.1)
