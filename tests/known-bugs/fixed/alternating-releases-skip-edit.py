"""If release d96856e and this one alternate `put` with one profile, each run stores the edit or fails.

CONTROL=1 runs only this release.
"""

import sys

from harness.files import IS_CONTROL, Device, create_devices, main, write_file


def run_scenario(root):
    device, reader = create_devices(root, "laptop", "reader")
    old_device, violations = Device(root, "laptop"), []
    if not IS_CONTROL:
        old_device.prefix[0] = "bucketlog-d96856e"
    expected = None
    for index, (writer, contents) in enumerate([(device, b"first"), (old_device, b"second")] * 2):
        write_file(root / "notes" / "plan", contents)
        exit_code = writer.run_command("put", root / "notes", "notes").returncode
        expected = contents if exit_code == 0 or writer is device else expected
        if (actual := reader.run_command("get", "notes/plan", "-").stdout) != expected:
            violations.append(f"put {index} of {contents!r} exited {exit_code}, and the bucket has {actual!r}")
    return violations


if __name__ == "__main__":
    sys.exit(main(run_scenario))
