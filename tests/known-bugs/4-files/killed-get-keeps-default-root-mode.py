"""A first `get` of a directory with mode 775 is killed and repeated. CONTROL=1 leaves out the killed attempt."""

# Race: the kill must precede the end of a download of 60 MiB.

import os
import stat
import sys
import time

from harness.files import IS_CONTROL, HarnessError, create_devices, main, write_file


def run_scenario(root):
    os.umask(0o022)
    (device,) = create_devices(root, "laptop")
    input_directory, output_directory = root / "input", root / "output"
    write_file(input_directory / "large.bin", os.urandom(60 << 20))
    input_directory.chmod(0o775)
    device.run_json("put", input_directory, "shared")
    if not IS_CONTROL:
        process = device.start_command("get", "shared", output_directory)
        while not any(output_directory.glob(".bucketlog-partial-*")) and process.poll() is None:
            time.sleep(0.001)
        process.kill()
        if process.wait() >= 0:
            raise HarnessError("`get` ended before the kill")
    device.run_json("get", "shared", output_directory)
    mode = stat.S_IMODE(output_directory.stat().st_mode)
    return [] if mode == 0o775 else [f"the repeated `get` exited 0, and the root has mode {mode:o} instead of 775"]


sys.exit(main(run_scenario))
