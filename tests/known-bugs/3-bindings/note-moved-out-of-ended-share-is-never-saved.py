"""A member moves an open note into its vault, and the owner ends its access. CONTROL=1 keeps the access."""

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
    laptop = await sign_in_device(cluster, phrase, "laptop")
    member_phrase = cluster.run_json("init", profile="member")["recovery_phrase"]
    member = await sign_in_device(cluster, member_phrase, "member")
    await member.write_file("trip/note", b"first")
    invitation = await member.share_folder("trip", laptop.get_identity(), bucketlog.Access.WRITE)
    await laptop.accept_share(invitation, "trip", None)
    document = await laptop.open_document("trip/note")
    await laptop.rename_tree("trip/note", "private-note")
    if not IS_CONTROL:
        await member.unshare_folder("trip", laptop.get_identity())
    await document.set_contents(b"second")
    try:
        await asyncio.wait_for(laptop.wait_until_saved("/"), 60)
    except bucketlog.BucketlogError.Refused as error:
        return f"the edit of {[edit.path for edit in laptop.get_status().failed_edits]} fails: {error}"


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
