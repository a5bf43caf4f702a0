"""`--json` must print valid JSON that preserves a file name, whatever characters the name has.

CONTROL=1 uses a plain name.
"""

import json

from harness.archives import IS_CONTROL, ROOT, Cluster, Device, main


def run_scenario():
    device = Device(Cluster(), "desktop")
    device.run_json("init")
    (ROOT / "tree").mkdir()
    failures = []
    for name in ["plain"] if IS_CONTROL else ["a\u202bb", "c\x7fd"]:
        (ROOT / "tree" / name).write_bytes(b"contents")
        device.run_command("put", "tree", "tree")
        output = device.run_command("--json", "ls", "tree").stdout
        try:
            if name not in json.dumps(json.loads(output), ensure_ascii=False):
                failures.append(f"`ls --json` lacks name={name!a}")
        except ValueError as error:
            failures.append(f"`ls --json` is invalid with name={name!a}: {error}")
        (ROOT / "tree" / name).unlink()
    return failures


main(run_scenario)
