#!/usr/bin/env python3
"""Times `bucketlog put`, `get` and `append` over an emulated link, against plain TLS on the same link.

Usage: sudo cli_links.py BUCKETLOG KBIT_PER_SECOND ROUND_TRIP_MS MEGABYTES cubic|bbr

The link delays IP packets between two network namespaces, and drops those that exceed a queue of 200 ms. So, unlike
`bucketlog-bench links`, it includes TCP's congestion control. It requires Linux, `ip` and `openssl`.
"""

import ctypes
import fcntl
import math
import os
import queue
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

QUEUE_SECONDS = 0.2
NOTE_BYTES = 4096
# The longest upload beside which new processes save notes.
MAX_BACKGROUND_BYTES = 3_000_000
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
IPV4_WITHOUT_OPTIONS = 0x45
TCP_SYN = b"\x02"
TLS_ADDRESS = ("127.0.0.1", 443)


class Link:
    """Both directions of the link. `byte_count` includes IP headers and dropped packets."""

    def __init__(self, bits_per_second: float, round_trip: float) -> None:
        self.bits_per_second = bits_per_second
        self.round_trip = round_trip
        self.byte_count = 0
        self.dropped_byte_count = 0
        self.connection_count = 0

    def start_direction(self, source: int, destination: int) -> None:
        packets: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def receive_packets() -> None:
            idle_time = 0.0
            while True:
                packet, now = os.read(source, 2048), time.monotonic()
                self.byte_count += len(packet)
                self.connection_count += packet[0] == IPV4_WITHOUT_OPTIONS and packet[33:34] == TCP_SYN
                if idle_time < now + QUEUE_SECONDS:
                    idle_time = max(idle_time, now) + 8 * len(packet) / self.bits_per_second
                    packets.put((idle_time + self.round_trip / 2, packet))
                else:
                    self.dropped_byte_count += len(packet)

        def deliver_packets() -> None:
            while True:
                arrival_time, packet = packets.get()
                time.sleep(max(0.0, arrival_time - time.monotonic()))
                os.write(destination, packet)

        for function in (receive_packets, deliver_packets):
            threading.Thread(target=function, daemon=True).start()


def run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def enter_namespace(address: str, congestion_control: str) -> int:
    """Moves the calling thread to a new network namespace whose default route is the returned TUN device."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("cannot create a network namespace; run this as root")
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"link0", IFF_TUN_NO_PI))
    # The local cluster's addresses are 127.0.0.1, which Linux routes only with this setting.
    Path("/proc/sys/net/ipv4/conf/link0/route_localnet").write_text("1")
    Path("/proc/sys/net/ipv4/tcp_no_metrics_save").write_text("1")
    run_command("ip", "address", "add", address, "dev", "link0")
    run_command("ip", "link", "set", "link0", "up", "txqueuelen", "10000")
    run_command("ip", "route", "add", "default", "dev", "link0", "congctl", congestion_control)
    return device


def serve_tls(listener: socket.socket, certificate: Path) -> None:
    """Reads a request length and a response length from each connection, and then transfers that many bytes."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate)
    while True:
        with context.wrap_socket(listener.accept()[0], server_side=True) as stream, stream.makefile("rb") as reader:
            request_length, response_length = struct.unpack("QQ", reader.read(16))
            reader.read(request_length)
            stream.sendall(bytes(response_length))


def call_tls(certificate: Path, request_length: int, response_length: int) -> None:
    context = ssl.create_default_context(cafile=certificate)
    connection = socket.create_connection(TLS_ADDRESS)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with context.wrap_socket(connection, server_hostname="baseline") as stream, stream.makefile("rb") as reader:
        stream.sendall(struct.pack("QQ", request_length, response_length) + bytes(request_length))
        assert len(reader.read(response_length)) == response_length


def measure_commands(program: Path, link: Link, device: ThreadPoolExecutor, length: int) -> None:
    certificate = Path("certificate.pem")
    key_options = ["-newkey", "ed25519", "-nodes", "-subj", "/CN=baseline", "-addext", "subjectAltName=DNS:baseline"]
    run_command("openssl", "req", "-x509", "-batch", *key_options, "-keyout", certificate, "-out", certificate)
    threading.Thread(target=serve_tls, args=(socket.create_server(TLS_ADDRESS), certificate), daemon=True).start()
    for name, file_length in (("photo", length), ("note", NOTE_BYTES)):
        Path(name).write_bytes(os.urandom(file_length))
    run_command(program, "init")
    run_command(program, "put", "note")

    def measure_call(function: Callable[..., None], *arguments: object) -> tuple[float, int]:
        start_time, start_count = time.monotonic(), link.byte_count
        device.submit(function, *arguments).result()
        return time.monotonic() - start_time, link.byte_count - start_count

    for arguments, lengths in ((["put", "photo"], (length, 1)), (["get", "photo", "copy"], (0, length))):
        link.dropped_byte_count = 0
        tls_seconds, tls_bytes = measure_call(call_tls, certificate, *lengths)
        tls_loss, link.dropped_byte_count, link.connection_count = link.dropped_byte_count / tls_bytes, 0, 0
        seconds, byte_count = measure_call(run_command, program, *arguments)
        print(
            f"{arguments[0]}: {seconds:.1f} s, time {seconds / (tls_seconds + 2 * link.round_trip):.3f}x,"
            f" bytes {byte_count / tls_bytes:.3f}x, connections {link.connection_count},"
            f" dropped {link.dropped_byte_count / byte_count:.1%} (plain TLS: {tls_seconds:.1f} s, {tls_loss:.1%})"
        )
    assert Path("copy").read_bytes() == Path("photo").read_bytes()

    for command in ("put", "append"):
        Path("photo").write_bytes(os.urandom(min(length, MAX_BACKGROUND_BYTES)))
        upload = device.submit(lambda: subprocess.Popen([program, "put", "photo"], stdout=subprocess.DEVNULL)).result()
        times: list[float] = []
        while upload.poll() is None:
            Path("note").write_bytes(os.urandom(NOTE_BYTES))
            try:
                times.append(measure_call(run_command, program, command, "note")[0])
            except subprocess.CalledProcessError:
                times.append(math.inf)
        assert upload.returncode == 0
        median = sorted(times)[len(times) // 2]
        print(
            f"{command} of {len(times)} notes during a put: p50 {median:.2f} s, max {max(times):.2f} s,"
            f" {sum(seconds > 1 for seconds in times)} above 1 s, {times.count(math.inf)} failed"
        )


def main() -> None:
    if len(sys.argv) != 6:
        sys.exit(__doc__)
    program = Path(sys.argv[1]).resolve()
    link = Link(1000 * float(sys.argv[2]), float(sys.argv[3]) / 1000)
    os.environ.update(BUCKETLOG_NETWORK="cluster/network.json", BUCKETLOG_PROFILE="profile")
    # The pool's only thread, and each process that it starts, is on the device's side of the link.
    with tempfile.TemporaryDirectory(dir="/var/tmp") as directory, ThreadPoolExecutor(1) as device:
        os.chdir(directory)
        server_end = enter_namespace("10.0.0.1", sys.argv[5])
        device_end = device.submit(enter_namespace, "10.0.0.2", sys.argv[5]).result()
        run_command("ip", "link", "set", "lo", "up")
        link.start_direction(server_end, device_end)
        link.start_direction(device_end, server_end)
        try:
            run_command(program, "cluster", "up", "--dir", "cluster", "--providers", "3")
            measure_commands(program, link, device, int(1e6 * float(sys.argv[4])))
        finally:
            run_command(program, "cluster", "down", "--dir", "cluster")


if __name__ == "__main__":
    main()
