"""A record that is saved after `rm` has closed one of its packs must have no effect on a device of release d96856e.

CONTROL=1 omits the `rm`.
"""

import contextlib
import json
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
import time

from harness.files import IS_CONTROL, HarnessError, create_devices, main, write_file

# Only the record of the interrupted `put` is sent in a piece of this length.
MIN_DELAYED_BYTES = 8000
TIMEOUT_SECONDS = 60
is_delaying, has_delayed_request, is_released = (threading.Event() for _ in range(3))


def copy_bytes(source, destination):
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            if len(data) >= MIN_DELAYED_BYTES and is_delaying.is_set():
                has_delayed_request.set()
                is_released.wait()
                destination.sendall(data)
                time.sleep(TIMEOUT_SECONDS)
            else:
                destination.sendall(data)
        destination.shutdown(socket.SHUT_WR)


def forward_connections(listener, port):
    while True:
        with contextlib.suppress(OSError):
            sockets = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            for pair in (sockets, sockets[::-1]):
                threading.Thread(target=copy_bytes, args=pair, daemon=True).start()


def restart_behind_proxies(directory):
    subprocess.run(["bucketlog", "cluster", "down", "--dir", directory], check=True, capture_output=True)
    for node in json.loads((directory / "cluster.json").read_text()):
        shutil.rmtree(directory / "nodes" / node["name"] / "data")
        path = directory / "nodes" / node["name"] / "provider.toml"
        if not path.exists():
            continue
        listener, port = socket.create_server(("127.0.0.1", 0)), int(node["address"].split(":")[1])
        setting = f'advertised_address = "127.0.0.1:{listener.getsockname()[1]}"'
        path.write_text(re.sub("advertised_address = .*", setting, path.read_text()))
        threading.Thread(target=forward_connections, args=(listener, port), daemon=True).start()
    subprocess.run(["bucketlog", "cluster", "up", "--dir", directory], check=True, capture_output=True)


def run_scenario(root):
    restart_behind_proxies(root / "cluster")
    device, old_device = create_devices(root, "upgraded", "old")
    old_device.prefix[0] = "bucketlog-d96856e"
    directory, contents = root / "notes", bytes(100_000)
    for path in (root / "original", directory / "copy"):
        write_file(path, contents)
    device.run_json("put", root / "original")

    # The names make the record long.
    for _ in range(100):
        write_file(directory / os.urandom(120).hex(), b"")
    is_delaying.set()
    process = device.start_command("put", directory)
    is_delayed = has_delayed_request.wait(TIMEOUT_SECONDS)
    process.kill()
    process.wait()
    is_delaying.clear()
    if not IS_CONTROL:
        device.run_json("rm", "original")

    size, deadline = device.run_json("head")["size"], time.monotonic() + TIMEOUT_SECONDS
    is_released.set()
    while device.run_json("head")["size"] == size:
        if not is_delayed or time.monotonic() > deadline:
            raise HarnessError("the interrupted record was not saved")
    actual, expected = len(old_device.list_paths()), len(device.list_paths())
    return [] if actual == expected else [f"the old device lists {actual} paths, and the upgraded one {expected}"]


sys.exit(main(run_scenario))
