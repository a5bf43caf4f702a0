# Race: the trigger must arrive during one step of a running command.
"""A save that renames `.bucketlogignore` for less than 0.5 s must not make `sync` upload ignored files.

CONTROL=1 uses an ignore file that is stored and is in the synchronized directory, with the same save.
"""

import sys
import time

from harness.files import IS_CONTROL, create_devices, main, write_file

SAVE_SECONDS = 0.3


def run_scenario(root):
    (device,) = create_devices(root, "laptop")
    violations = []
    for name, rules, is_outer in [("self-ignored", b".*\n", False), ("enclosing", b".env\n", True)]:
        if IS_CONTROL:
            rules, is_outer = b".env\n", False
        project = root / name / "project"
        ignore_file = (project.parent if is_outer else project) / ".bucketlogignore"
        write_file(project / "main.c", b"code")
        write_file(project / ".env", b"secret")
        write_file(ignore_file, rules)
        assert f"{name}/.env" not in device.run_json("sync", project, name)["uploaded"]
        ignore_file.rename(ignore_file.with_name(".bucketlogignore~"))
        process = device.start_command("sync", project, name)
        time.sleep(SAVE_SECONDS)
        write_file(ignore_file, rules)
        process.communicate()
        if f"{name}/.env" in device.list_paths():
            violations.append(f"sync uploaded {name}/.env and exited {process.returncode}")
    return violations


if __name__ == "__main__":
    sys.exit(main(run_scenario))
