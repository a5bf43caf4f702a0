"""Two devices that each append 200 small blobs a second, with a round trip of 1.5 s, must have them saved.

With CONTROL=1 there is one device.
"""

import os
import queue
import socket
import sys
import threading
import time
import traceback

from harness.sdk import IS_CONTROL, Child, Cluster, start_thread

ONE_WAY_DELAY = float(os.environ.get("ROUND_TRIP_SECONDS", 1.5)) / 2


class Link:
    """A TCP proxy whose connections share `bits_per_second` in each direction."""

    def __init__(self, bits_per_second):
        self.bits_per_second, self.free_times, self.lock = bits_per_second, [0, 0], threading.Lock()
        self.listener = self.create_socket()
        self.listener.bind(("127.0.0.1", 0))
        self.listener.listen()
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        start_thread(self.accept_connections)

    def create_socket(self):
        new_socket = socket.socket()
        new_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return new_socket

    def accept_connections(self):
        while True:
            start_thread(self.serve_connection, self.listener.accept()[0])

    def serve_connection(self, client):
        port, server = client.makefile("rb", buffering=0).readline().split(b":")[1], self.create_socket()
        server.connect(("127.0.0.1", int(port)))
        for direction, (source, target) in enumerate([(client, server), (server, client)]):
            packets = queue.Queue()
            start_thread(self.read_packets, source, direction, packets)
            start_thread(self.write_packets, source, target, packets)

    def read_packets(self, source, direction, packets):
        try:
            while data := source.recv(65536):
                with self.lock:
                    start_time = max(self.free_times[direction], time.monotonic() - 0.05)
                    end_time = self.free_times[direction] = start_time + 8 * len(data) / self.bits_per_second
                packets.put((end_time + ONE_WAY_DELAY, data))
                time.sleep(max(0, end_time - time.monotonic()))
        finally:
            packets.put(None)

    def write_packets(self, source, target, packets):
        try:
            for arrival_time, data in iter(packets.get, None):
                time.sleep(max(0, arrival_time - time.monotonic()))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)
        finally:
            source.close()
            target.close()


def run_test():
    with Cluster() as cluster:
        programs = [
            Child(cluster, f"device {index}", "two-writers-block-appends", cluster.network, Link(10**9).address)
            for index in range(1 if IS_CONTROL else 2)
        ]
        counts = [tuple(map(int, program.wait_for_line("^result", 120).split()[1:])) for program in programs]
        return not any(map(any, counts)), f"failed appends per device (of 9,000 under load, of 5 afterwards): {counts}"


if __name__ == "__main__":
    try:
        is_correct, message = run_test()
    except Exception as error:
        traceback.print_exc()
        print(f"HARNESS ERROR: {error}")
        sys.exit(2)
    print(("PASS: " if is_correct else "BUG: ") + message)
    sys.exit(0 if is_correct else 1)
