"""After release 0.3 has accepted the loss of a history page, an outdated device must not upload a file that `rm` deleted.

CONTROL=1 uses the archive of the same commands without the loss.
"""

import sys
import tarfile
from pathlib import Path

from harness.files import IS_CONTROL, Device, HarnessError, main

FIXTURE_PATH = Path(__file__).resolve().parents[3] / "crates/bucketlog/tests/data/accepted-history-loss.tar.gz"


def run_scenario(root):
    with tarfile.open(FIXTURE_PATH) as fixture:
        fixture.extractall(root)
    device, directory = Device(root, "desktop"), root / "Documents"
    phrase = (root / "phrase").read_bytes()
    device.run_json("import", root / "stored.archive", stdin=phrase)
    device.run_json("sync", directory, "Documents")
    device.run_json("import", root / ("intact.archive" if IS_CONTROL else "lost.archive"), "--roll-back", stdin=phrase)
    if not (directory / "secret").exists() or "Documents/secret" in device.list_paths():
        raise HarnessError("Documents/secret must be in the directory, and not in the bucket")
    result = device.run_command("sync", directory, "Documents")
    if "Documents/secret" in device.list_paths():
        return [f"sync exited {result.returncode} and uploaded Documents/secret, which rm had deleted"]
    is_refused = (
        result.returncode == 1 and b"may have been deleted" in result.stderr and (directory / "secret").exists()
    )
    is_expected = result.returncode == 0 if IS_CONTROL else is_refused
    return [] if is_expected else [f"sync exited {result.returncode}: {result.stderr.decode()}"]


if __name__ == "__main__":
    sys.exit(main(run_scenario))
