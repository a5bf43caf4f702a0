"""`sync` finds an open note moved out of its shared folder, renamed and changed. CONTROL=1 leaves it unchanged."""

import asyncio
import importlib
import os
import sys
import tempfile
import traceback
import zipfile
from pathlib import Path

from harness.sdk import IS_CONTROL, Cluster


def import_wheel(directory):
    """Imports the Python binding that `bindings/uniffi/build.sh` has built."""
    [wheel] = Path(os.environ.get("WHEEL_DIRECTORY", "bindings/uniffi/dist")).glob("bucketlog-*.whl")
    zipfile.ZipFile(wheel).extractall(directory)
    sys.path.insert(0, str(directory))
    return importlib.import_module("bucketlog")


def open_network(cluster, name, timeout_ms=None):
    return bucketlog.Network(cluster.network.read_text(), str(cluster.directory / f"state-{name}"), timeout_ms)


async def sign_in_device(cluster, phrase, name, timeout_ms=None):
    network = open_network(cluster, name, timeout_ms)
    return await network.sign_in(await network.enroll_device(phrase, name))


def read_saved_files(cluster, profile="owner"):
    """Returns the saved contents by path, as the command line reads them."""
    output_directory = Path(tempfile.mkdtemp(dir=cluster.directory)) / "files"
    cluster.run_cli("get", "/", output_directory, profile=profile)
    files = (path for path in sorted(output_directory.rglob("*")) if path.is_file())
    return {str(path.relative_to(output_directory)): path.read_bytes() for path in files}


async def share_directory(cluster, owner, path, member_name):
    phrase = cluster.run_json("init", profile=member_name)["recovery_phrase"]
    member = await sign_in_device(cluster, phrase, member_name)
    invitation = await owner.share_folder(path, member.get_identity(), bucketlog.Access.WRITE)
    await member.accept_share(invitation, path, None)
    return member


async def run_scenario(cluster, phrase):
    laptop, phone = [await sign_in_device(cluster, phrase, name) for name in ("laptop", "phone")]
    await laptop.write_file("trip/note", b"text")
    await share_directory(cluster, laptop, "trip", "member")
    document, local = await laptop.open_document("trip/note"), cluster.directory / "local"
    cluster.run_cli("sync", local, profile="owner")
    (local / "trip/note").rename(local / "diary")
    if not IS_CONTROL:
        (local / "diary").write_bytes(b"changed")
    cluster.run_cli("sync", local, profile="owner")
    await document.set_contents(b"secret")
    try:
        await laptop.wait_until_saved("/")
    except Exception as error:
        if "out of its shared folder" not in str(error):
            raise
    files = read_saved_files(cluster, "member")
    if b"secret" in files.values():
        return f"the member reads {files}"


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
