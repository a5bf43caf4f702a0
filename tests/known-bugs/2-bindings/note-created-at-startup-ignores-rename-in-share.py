"""A new note must follow its directory within a shared folder, and out of it. CONTROL=1 lists the documents first."""

import asyncio
import importlib
import sys
import tempfile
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


def read_saved_files(cluster, profile="owner"):
    """Returns the saved contents by path, as the command line reads them."""
    output_directory = Path(tempfile.mkdtemp(dir=cluster.directory)) / "files"
    cluster.run_cli("get", "/", output_directory, profile=profile)
    files = (path for path in sorted(output_directory.rglob("*")) if path.is_file())
    return {str(path.relative_to(output_directory)): path.read_bytes() for path in files}


async def run_scenario(cluster, phrase):
    device_key = await open_network(cluster, "laptop").enroll_device(phrase, "laptop")
    laptop = await open_network(cluster, "laptop").sign_in(device_key)
    member_phrase = cluster.run_json("init", profile="member")["recovery_phrase"]
    member = await sign_in_device(cluster, member_phrase, "member")
    await laptop.write_file("trip/drafts/plan", b"plan")
    invitation = await laptop.share_folder("trip", member.get_identity(), bucketlog.Access.WRITE)
    await member.accept_share(invitation, "trip", None)
    laptop.end_session()
    laptop = await open_network(cluster, "laptop").sign_in(device_key)
    if IS_CONTROL:
        await laptop.list_documents("/")
    document = laptop.create_document("trip/drafts/note")
    await laptop.rename_tree("trip/drafts", "trip/old")
    await laptop.rename_tree("trip/old", "private")
    await document.set_contents(b"secret")
    await laptop.wait_until_saved("/")
    files = read_saved_files(cluster, "member")
    if b"secret" in files.values():
        return f"the member reads {files}, and the owner has {read_saved_files(cluster)}"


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
