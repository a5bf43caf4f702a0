"""Measures the npm package in Chromium and the relay, on a local cluster. It prints one JSON object per measurement.

Usage: measure_package.py BUCKETLOG_EXECUTABLE AUTOSAVE_EXAMPLE [MEASUREMENT...]
"""

import contextlib
import gzip
import json
import os
import resource
import socket
import ssl
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from browser_harness import serve_directory
from check_package import PACKAGE_DIRECTORY
from cluster_harness import OPEN_NETWORK, Cluster, start_cluster
from plain_browser import PlainTab, start_plain_tab
from websockets.client import ClientProtocol
from websockets.frames import Frame
from websockets.uri import parse_uri

ROUND_TRIP_SECONDS = (0.1, 0.4)
AUTOSAVE_COUNT = 300
FILE_MIB = 200
IDLE_CONNECTION_COUNT = 2000
# They have one address, for which the relay allows 16 connections to a node.
BUSY_BROWSER_COUNT = 12
# Returns the milliseconds from each edit of a 4 KiB note until it is saved.
TIME_AUTOSAVES = """
  const [count, pauseMs] = parameters;
  const [note, changes, times] = [await session.openDocument("note"), session.watchDocuments("note").getReader(), []];
  await changes.read();
  for (let index = 0; index < count; index++) {
    const startTime = performance.now();
    await note.setContents(crypto.getRandomValues(new Uint8Array(4096)));
    while ((await changes.read()).value.changed[0].state !== "saved");
    times.push(performance.now() - startTime);
    await new Promise((end) => setTimeout(end, pauseMs));
  }
  return times;
"""

Result = dict[str, float]


def read_memory_bytes(process_id: int, field: str = "RssAnon") -> int:
    try:
        lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    except OSError:
        return 0
    return next((int(line.split()[1]) << 10 for line in lines if line.startswith(field)), 0)


def read_cpu_seconds(process_id: int) -> float:
    return sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")) / 1e9


@contextlib.contextmanager
def open_session(origin: str, cluster: Cluster, has_own_bucket: bool = False) -> Iterator[PlainTab]:
    """Yields a new browser that uses the first relay directly."""
    with start_plain_tab(origin) as tab:
        tab.run_script(OPEN_NETWORK, cluster.get_network_options() | {"relays": cluster.relay_urls[:1]})
        call = "signUp(network.generatePhrase())" if has_own_bucket else "signIn(parameters[0])"
        tab.run_script(f"globalThis.session = await network.{call}", cluster.phrase)
        yield tab


def measure_size(_origin: str, _cluster: Cluster) -> Result:
    files = [path for path in (PACKAGE_DIRECTORY / "dist").rglob("*") if path.suffix in (".js", ".wasm")]
    return {"gzip_bytes": sum(len(gzip.compress(path.read_bytes())) for path in files)}


def measure_round_trips(origin: str, cluster: Cluster) -> Result:
    """The difference between two links excludes local work. TLS to the relay would add one to the first save."""
    with open_session(origin, cluster) as tab:
        tab.run_script(TIME_AUTOSAVES, 2, 0)
        near, far = (time_saves(tab, cluster, seconds) for seconds in ROUND_TRIP_SECONDS)
    difference_ms = (ROUND_TRIP_SECONDS[1] - ROUND_TRIP_SECONDS[0]) * 1000
    return {name: (far[name] - near[name]) / difference_ms for name in near}


def time_saves(tab: PlainTab, cluster: Cluster, round_trip_seconds: float) -> Result:
    for link in cluster.links:
        link.round_trip_seconds = round_trip_seconds
    tab.reload_page()
    tab.run_script(OPEN_NETWORK, cluster.get_network_options())
    script = f"""
      const signInTime = performance.now();
      globalThis.session = await network.signIn(parameters[2]);
      const signInMs = performance.now() - signInTime;
      const times = await (async () => {{ {TIME_AUTOSAVES} }})();
      return [signInMs + times[0], ...times.slice(1)];
    """
    times = tab.run_script(script, 6, 100, cluster.phrase)
    return {"first_save": times[0], "later_save": statistics.median(times[1:])}


def measure_autosave(origin: str, cluster: Cluster) -> Result:
    relay_id = cluster.get_process_id("relay-0")
    with open_session(origin, cluster) as tab:
        tab.run_script(TIME_AUTOSAVES, 20, 0)
        start_seconds = read_cpu_seconds(relay_id)
        times = tab.run_script(TIME_AUTOSAVES, AUTOSAVE_COUNT, 20)
        relay_seconds = read_cpu_seconds(relay_id) - start_seconds
    command = [sys.argv[2], str(cluster.network_file), str(cluster.home / "native"), str(AUTOSAVE_COUNT)]
    return {
        "chromium_p50_ms": statistics.median(times),
        "native_p50_ms": float(subprocess.check_output(command)),
        "relay_cpu_us_per_save": relay_seconds / AUTOSAVE_COUNT * 1e6,
    }


def measure_busy_relay(origin: str, cluster: Cluster) -> Result:
    """Each browser has its own bucket, and saves without a pause."""
    with contextlib.ExitStack() as stack:
        tabs = [stack.enter_context(open_session(origin, cluster, True)) for _ in range(BUSY_BROWSER_COUNT)]
        for tab in tabs:
            tab.run_script(TIME_AUTOSAVES, 2, 0)
        relay_id = cluster.get_process_id("relay-0")
        start_time, start_seconds = time.monotonic(), read_cpu_seconds(relay_id)
        for tab in tabs:
            tab.run_script(f"globalThis.saves = (async () => {{ {TIME_AUTOSAVES} }})()", AUTOSAVE_COUNT, 0)
        save_count = sum(len(tab.run_script("return saves")) for tab in tabs)
        return {
            "saves_per_second": save_count / (time.monotonic() - start_time),
            "relay_cpu_us_per_save": (read_cpu_seconds(relay_id) - start_seconds) / save_count * 1e6,
        }


def measure_large_file(origin: str, cluster: Cluster) -> Result:
    """The added memory is the peak of the private memory of all of Chromium's processes, above its start."""
    (cluster.home / "large").write_bytes(os.urandom(FILE_MIB << 20))
    result = {}
    for name, script in (
        ("upload", "await session.writeFile('large', input.files[0])"),
        ("download", "await (await session.openFile('large')).stream.pipeTo(new WritableStream())"),
    ):
        with open_session(origin, cluster) as tab:
            tab.select_file(cluster.home / "large")
            tab.run_script("await session.prepareWrite()")
            time.sleep(2)
            process_ids = tab.list_process_ids()
            start_cpu_seconds = sum(map(read_cpu_seconds, process_ids))
            start_bytes = cluster.count_relayed_bytes()
            seconds, added_bytes = run_sampled(process_ids, lambda: tab.run_script(script))  # noqa: B023
            result[f"{name}_cpu_seconds"] = sum(map(read_cpu_seconds, process_ids)) - start_cpu_seconds
        result[f"{name}_mb_per_second"] = (FILE_MIB << 20) / 1e6 / seconds
        result[f"{name}_added_mb"] = added_bytes / 1e6
        result[f"{name}_relayed_mb"] = (cluster.count_relayed_bytes() - start_bytes) / 1e6
    return result


def run_sampled(process_ids: list[int], operation: Callable[[], object]) -> tuple[float, int]:
    """Returns the duration in seconds, and the most bytes that the processes have added meanwhile."""
    samples, completion = [sum(map(read_memory_bytes, process_ids))], threading.Event()

    def sample_memory() -> None:
        while not completion.wait(0.05):
            samples.append(sum(map(read_memory_bytes, process_ids)))

    threading.Thread(target=sample_memory, daemon=True).start()
    start_time = time.monotonic()
    operation()
    completion.set()
    return time.monotonic() - start_time, max(samples) - samples[0]


def measure_idle_connections(_origin: str, cluster: Cluster) -> Result:
    """Each connection has exchanged the first messages of TLS with a provider, and comes from an address of its own."""
    relay_id = cluster.get_process_id("relay-0")
    address = next(
        node["address"] for node in cluster.get_json("cluster", "status")["nodes"] if node["role"] == "provider"
    )
    connections = [open_idle_connection(cluster.relay_urls[0], address, index) for index in range(100)]
    start_bytes = read_memory_bytes(relay_id)
    connections += [
        open_idle_connection(cluster.relay_urls[0], address, 100 + index) for index in range(IDLE_CONNECTION_COUNT)
    ]
    descriptor_count = len(os.listdir(f"/proc/{relay_id}/fd"))
    assert descriptor_count >= 2 * len(connections), f"the relay has only {descriptor_count} descriptors"
    return {"relay_bytes_per_connection": (read_memory_bytes(relay_id) - start_bytes) / IDLE_CONNECTION_COUNT}


def open_idle_connection(relay_url: str, address: str, index: int) -> socket.socket:
    uri = parse_uri(f"{relay_url}/?address={address}")
    connection = socket.create_connection(
        (uri.host, uri.port), source_address=(f"127.1.{index // 250}.{index % 250 + 1}", 0)
    )
    websocket = ClientProtocol(uri)
    websocket.send_request(websocket.connect())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls, is_complete = context.wrap_bio(incoming, outgoing), False
    while not is_complete:
        connection.sendall(b"".join(websocket.data_to_send()))
        data = connection.recv(1 << 16)
        assert data, "the relay has closed the connection"
        websocket.receive_data(data)
        incoming.write(b"".join(event.data for event in websocket.events_received() if isinstance(event, Frame)))
        with contextlib.suppress(ssl.SSLWantReadError):
            tls.do_handshake()
            is_complete = True
        websocket.send_binary(outgoing.read())
    connection.sendall(b"".join(websocket.data_to_send()))
    return connection


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with serve_directory(PACKAGE_DIRECTORY / "dist") as origin:
        for name in sys.argv[3:] or ["size", "round_trips", "autosave", "busy_relay", "large_file", "idle_connections"]:
            with start_cluster(sys.argv[1]) as cluster:
                cluster.create_owner()
                result = globals()[f"measure_{name}"](origin, cluster)
            values = {key: round(value, 1) for key, value in result.items()}
            print(json.dumps({"measurement": name, **values, "load_average": round(os.getloadavg()[0])}), flush=True)


if __name__ == "__main__":
    main()
