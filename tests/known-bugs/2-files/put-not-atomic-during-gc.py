"""A `put` must become visible in one version, also while another device runs `rm`.

CONTROL=1 omits the `rm`.
"""

import os
import signal
import sys

from harness.files import (
    IS_CONTROL,
    HarnessError,
    create_devices,
    main,
    write_file,
)


def run_scenario(root):
    laptop, desktop = create_devices(root, "laptop", "desktop")
    site, logo = root / "site", os.urandom(200_000)
    write_file(root / "draft-logo.png", logo)
    desktop.run_json("put", root / "draft-logo.png", "draft-logo.png")
    write_file(site / "index.html", b"<img src=logo-1.png>")
    write_file(site / "logo-1.png", os.urandom(200_000))
    first_version = laptop.run_json("put", site, "site")["version"]

    (site / "logo-1.png").unlink()
    write_file(site / "index.html", b"<img src=logo-2.png>")
    write_file(site / "logo-2.png", logo)
    write_file(site / "video.mp4", os.urandom(150_000_000))
    process = laptop.start_command("--json", "put", site, "site")
    try:
        while process.poll() is None and desktop.run_json("head")["size"] < first_version + 5:
            pass
        # The pause stands for the duration of an upload on a slow link.
        process.send_signal(signal.SIGSTOP)
        if "site/video.mp4" in desktop.list_paths():
            raise HarnessError("put finished before SIGSTOP")
        if not IS_CONTROL:
            desktop.run_json("rm", "draft-logo.png")
    finally:
        process.send_signal(signal.SIGCONT)
        output = process.communicate()
    print(f"put exited {process.returncode}: {output}")

    history = desktop.run_json("history", "site")["versions"]
    violations = []
    for version in sorted({item["version"] for item in history if item["version"] > first_version}):
        paths = [item["path"] for item in desktop.run_json("ls", "site", "--version", version)["files"]]
        if paths != ["site/index.html", "site/logo-2.png", "site/video.mp4"]:
            violations.append(f"version {version} exposes a part of the put: {paths}")
    return violations


if __name__ == "__main__":
    sys.exit(main(run_scenario))
