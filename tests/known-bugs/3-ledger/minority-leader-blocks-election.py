"""One of five ledger nodes is down, and the leader loses its links to two of the three followers.

The three followers reach each other and every client. CONTROL=1 cuts the leader's link to the third follower too.
"""

import contextlib
import signal
import socket
import threading
import time

from harness.ledger import IS_CONTROL, replace_text, require_value, run_main, wait_until


class Proxy:
    """Relays TCP connections to `target_address`. While `is_blocked` is set, it relays no bytes."""

    def __init__(self, address, target_address):
        def parse_address(text):
            return (text.split(":")[0], int(text.split(":")[1]))

        self.address, self.target, self.is_blocked = address, parse_address(target_address), False
        self.listener = socket.create_server(parse_address(address))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            client = self.listener.accept()[0]
            try:
                server = socket.create_connection(self.target)
            except OSError:
                client.close()
                continue
            for source, destination in [(client, server), (server, client)]:
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.relay_bytes, args=(source, destination), daemon=True).start()

    def relay_bytes(self, source, destination):
        try:
            while data := source.recv(65536):
                while self.is_blocked:
                    time.sleep(0.05)
                destination.sendall(data)
        except OSError:
            pass
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def create_proxies(network):
    """Routes each ordered pair of ledger nodes through its own proxy. Clients and providers connect directly."""
    proxies = {}
    for source in network.ledger_nodes:
        for target in network.ledger_nodes:
            if source is not target:
                proxy = proxies[source, target] = Proxy(network.allocate_address(), target.address)
                replace_text(f"{source.directory}/network.json", f'"{target.address}"', f'"{proxy.address}"')
    return proxies


def run_test(network):
    network.create_nodes()
    proxies = create_proxies(network)
    network.start_nodes(network.ledger_nodes)
    network.start_nodes(network.providers)
    network.run_json("init")
    leader = network.find_leader()
    stopped, *followers = [node for node in network.ledger_nodes if node is not leader]
    stopped.stop_process(signal.SIGKILL)
    network.run_json("account", "transfer", network.providers[0].operator, "1")
    require_value(network.find_leader() is leader, "the leader changed")
    for follower in followers if IS_CONTROL else followers[:2]:
        proxies[leader, follower].is_blocked = proxies[follower, leader].is_blocked = True

    start_time = time.monotonic()

    def is_transfer_committed():
        return network.run_command("account", "transfer", network.providers[0].operator, "1").returncode == 0

    is_working = wait_until(is_transfer_committed, 45)
    duration = time.monotonic() - start_time
    for node in [leader] + followers:
        print(
            node.name,
            "health",
            node.fetch_page("/health")[0],
            "term",
            node.get_metric("ledger_term"),
            "is_leader",
            node.get_metric("ledger_is_leader"),
            "is_voter",
            node.get_metric("ledger_is_voter"),
        )
    if is_working:
        return True, f"a transaction committed {duration:.1f} s after the partition"
    return False, f"three connected voters of five committed no transaction in {duration:.0f} s"


run_main(run_test)
