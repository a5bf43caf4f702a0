"""A record that is saved after its successor must have no effect on a device of release d96856e.

The bucket's quota leaves no room to pad the log. CONTROL=1 keeps the default quota.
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

QUOTA_BYTES = 256 << 10
# Only the record with the interrupted edit is sent in a piece of this length.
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
    genesis = json.loads((directory / "network.json").read_text())
    genesis["market"]["initial_plan"] |= {} if IS_CONTROL else {"quota_bytes": QUOTA_BYTES}
    (directory / "network.json").write_text(json.dumps(genesis))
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
    directory = root / "notes"
    write_file(directory / "note", b"first")
    device.run_json("sync", directory)

    write_file(directory / "note", os.urandom(12_000))
    is_delaying.set()
    process = device.start_command("sync", directory)
    is_delayed = has_delayed_request.wait(TIMEOUT_SECONDS)
    process.kill()
    process.wait()
    is_delaying.clear()
    write_file(directory / "note", b"confirmed")
    device.run_json("sync", directory)

    size, deadline = device.run_json("head")["size"], time.monotonic() + TIMEOUT_SECONDS
    is_released.set()
    while device.run_json("head")["size"] == size:
        if not is_delayed or time.monotonic() > deadline:
            raise HarnessError("the interrupted record was not saved")
    old_device.run_json("gc")
    paths = device.list_paths()
    return [] if paths == ["note"] else [f"after the old device's `gc`, the upgraded one lists {paths}"]


sys.exit(main(run_scenario))
