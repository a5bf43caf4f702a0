"""200 notes are queued while no session saves them. CONTROL=1 uses create_document instead of open_document."""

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
    def get_read_count():
        return int(Path("/proc/self/io").read_text().split("syscr:")[1].split()[0])

    laptop = await sign_in_device(cluster, phrase, "laptop")
    await laptop.write_file("other", b"other")
    laptop.end_session()
    start_count, read_counts = get_read_count(), []
    for index in range(200):
        path = f"note-{index}"
        document = laptop.create_document(path) if IS_CONTROL else await laptop.open_document(path)
        await document.set_contents(bytes(4000))
        read_counts.append(get_read_count() - start_count)
    if read_counts[199] > 20 * read_counts[19] + 1000:
        return f"20 notes took {read_counts[19]} read calls, and 200 notes took {read_counts[199]}"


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
