"""A stream of unknown length exceeds the quota of 20 MiB. CONTROL=1 announces its length."""

import asyncio
import contextlib
import importlib
import os
import sys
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
    cluster.run_cli("fund", "--lower", "--quota", "20MiB", "--writes", "1GiB", profile="owner")
    session = await sign_in_device(cluster, phrase, "laptop")
    await asyncio.sleep(2)
    writer = session.create_file("video", None, 60 << 20 if IS_CONTROL else None)
    with contextlib.suppress(bucketlog.BucketlogError.LimitExceeded):
        for _ in range(60):
            await writer.write_chunk(os.urandom(1 << 20))
            await asyncio.sleep(0.15)
        await writer.finish_file()
        raise AssertionError("60 MiB fit in the quota")
    del writer
    for method in (session.discard_edits, session.delete_tree):
        with contextlib.suppress(bucketlog.BucketlogError.NotFound):
            await method("video")
    await asyncio.sleep(10)
    assert await session.list_documents("/") == []
    try:
        await (await session.open_document("note.md")).set_contents(os.urandom(1_000_000))
        await session.wait_until_saved("/")
        await session.write_file("photo", os.urandom(10 << 20))
    except bucketlog.BucketlogError.LimitExceeded as error:
        return f"a vault without files refuses writes: {error}"


if __name__ == "__main__":
    try:
        with Cluster() as cluster:
            bucketlog = import_wheel(cluster.directory / "wheel")
            phrase = cluster.run_json("init", profile="owner")["recovery_phrase"]
            failure = asyncio.run(run_scenario(cluster, phrase))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {failure}" if failure else "correct")
    sys.exit(1 if failure else 0)
