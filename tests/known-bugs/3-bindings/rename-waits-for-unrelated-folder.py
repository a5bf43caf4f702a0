"""The rename of a private note must not wait for an unrelated folder's outage. CONTROL=1 queues no edit there."""

import asyncio
import importlib
import signal
import sys
import time
import traceback
import zipfile
from pathlib import Path

from harness.sdk import IS_CONTROL, Cluster


def import_wheel(directory):
    """Imports the Python binding that `bindings/uniffi/build.sh` has built."""
    [wheel] = Path("bindings/uniffi/dist").glob("bucketlog-*.whl")
    zipfile.ZipFile(wheel).extractall(directory)
    sys.path.insert(0, str(directory))
    return importlib.import_module("bucketlog")


def open_network(cluster, name, timeout_ms=None):
    return bucketlog.Network(cluster.network.read_text(), str(cluster.directory / f"state-{name}"), timeout_ms)


async def sign_in_device(cluster, phrase, name, timeout_ms=None):
    network = open_network(cluster, name, timeout_ms)
    return await network.sign_in(await network.enroll_device(phrase, name))


async def run_scenario(cluster, phrase):
    laptop = await sign_in_device(cluster, phrase, "laptop")
    vault_providers = cluster.run_json("head", profile="owner")["providers"]
    providers = [node for node in cluster.nodes if node["role"] == "provider" and node["id"] not in vault_providers]
    cluster.run_json("init", "--providers", ",".join(node["id"] for node in providers), profile="other")
    cluster.run_json("put", "-", "club/list", profile="other", stdin=b"list")
    invitation = cluster.run_json("share", "club", laptop.get_identity(), profile="other")["invitation"]
    await laptop.accept_share(invitation, "club", None)
    await laptop.write_file("trip/note", b"first")
    identity = cluster.run_json("identity", profile="other")["identity"]
    await laptop.share_folder("trip", identity, bucketlog.Access.WRITE)
    note, unrelated = await laptop.open_document("trip/note"), await laptop.open_document("club/list")
    await laptop.rename_tree("trip/note", "note")
    cluster.signal_nodes(signal.SIGKILL, [node["name"] for node in providers])
    if not IS_CONTROL:
        await unrelated.set_contents(b"queued")
    await note.set_contents(b"second")
    start_time = time.monotonic()
    await laptop.rename_tree("note", "final")
    seconds = time.monotonic() - start_time
    print(f"rename_tree took {seconds:.1f} s")
    if seconds > 8:
        return f"rename_tree of a private note took {seconds:.1f} s"


if __name__ == "__main__":
    try:
        with Cluster(provider_count=6) as cluster:
            bucketlog = import_wheel(cluster.directory / "wheel")
            phrase = cluster.run_json("init", profile="owner")["recovery_phrase"]
            failure = asyncio.run(run_scenario(cluster, phrase))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {failure}" if failure else "correct")
    sys.exit(1 if failure else 0)
