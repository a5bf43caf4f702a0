"""Runs litmus, rclone and restic against `serve webdav` of a local cluster. It needs those three Debian packages.

Usage: check_clients.py BUCKETLOG_EXECUTABLE
"""

import json
import os
import random
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PASSWORD = "a password for the test"
NAMES = ["empty", "a b/100% #1?.txt", "a b/naïve+&'<x>.md", *(f"notes/{index % 7}/{index}.md" for index in range(60))]


class Machine:
    """A home directory with a cluster, a profile, and rclone's remote `vault:`."""

    def __init__(self, executable: str, home: Path) -> None:
        self.executable = executable
        self.home = home
        self.environment = {
            "HOME": str(home),
            "PATH": os.environ["PATH"],
            "LC_ALL": "C.UTF-8",
            "BUCKETLOG_TIMEOUT": "120s",
            "RCLONE_CONFIG": "",
            # A retry would hide a failed request.
            "RCLONE_RETRIES": "1",
            "RCLONE_LOW_LEVEL_RETRIES": "1",
            "RESTIC_REPOSITORY": "rclone:vault:backup",
            "RESTIC_PASSWORD": "restic",
            "TESTS": "basic copymove locks",
        }

    def run_command(self, *command: str) -> str:
        print("==>", *command, flush=True)
        result = subprocess.run(command, cwd=self.home, env=self.environment, check=False, stdout=subprocess.PIPE)
        output = result.stdout.decode(errors="replace")
        assert result.returncode == 0, f"{command} exited {result.returncode}:\n{output}"
        return output

    def configure_remote(self, url: str) -> None:
        password = self.run_command("rclone", "obscure", PASSWORD).strip()
        settings = {"TYPE": "webdav", "URL": url, "VENDOR": "owncloud", "USER": "bucketlog", "PASS": password}
        self.environment |= {f"RCLONE_CONFIG_VAULT_{key}": value for key, value in settings.items()}


def create_tree(root: Path) -> None:
    generator = random.Random(1)
    for name, length in [*zip(NAMES, range(0, 10**6, 2000), strict=False), ("large", 20 << 20)]:
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(generator.randbytes(length))


def check_litmus(machine: Machine, url: str) -> None:
    output = machine.run_command("litmus", "--keep-going", url, "bucketlog", PASSWORD)
    print(*(line for line in output.splitlines() if "summary" in line or "WARNING" in line), sep="\n")
    # That test of `locks` sets a custom property, which the server does not support.
    failures = re.findall(r"(\w+)\.* FAIL \((\w+)[^\n]*?(501)?[^\d\n]*\)", output)
    assert failures == [("owner_modify", "PROPPATCH", "501")] * 3, output
    assert re.findall(r"(\d+) tests run: \d+ passed, (\d+) failed", output) == [
        ("16", "0"),
        ("13", "0"),
        ("41", "3"),
    ], output


def check_rclone(machine: Machine) -> None:
    def synchronize_tree(copy: str) -> None:
        machine.run_command("rclone", "sync", "tree", "vault:tree")
        machine.run_command("rclone", "check", "--download", "tree", "vault:tree")
        machine.run_command(machine.executable, "get", "tree", copy)
        machine.run_command("diff", "--recursive", "tree", copy)

    synchronize_tree("first-copy")
    edited = machine.home / "tree" / NAMES[1]
    edited.write_bytes(edited.read_bytes()[::-1])
    os.utime(edited, (1_000_000_000, 1_000_000_000))
    (machine.home / "tree" / NAMES[2]).unlink()
    synchronize_tree("second-copy")
    machine.run_command("rclone", "move", "vault:tree", "vault:moved")
    machine.run_command("rclone", "copy", "vault:moved", "download")
    machine.run_command("diff", "--recursive", "tree", "download")


def check_restic(machine: Machine) -> None:
    for arguments in ["init", "backup tree", "backup download", "forget --keep-last 1 --group-by host --prune"]:
        machine.run_command("restic", *arguments.split())
    machine.run_command("restic", "check", "--read-data")
    machine.run_command("restic", "restore", "latest", "--target", "restored")
    machine.run_command("diff", "--recursive", "tree", "restored/download")


def check_clients(machine: Machine) -> None:
    machine.run_command(machine.executable, "init")
    (machine.home / "password").write_text(PASSWORD)
    create_tree(machine.home / "tree")
    command = [machine.executable, "--json", "serve", "webdav", "--listen=127.0.0.1:0", "--password-file=password"]
    with subprocess.Popen(command, cwd=machine.home, env=machine.environment, stdout=subprocess.PIPE) as server:
        try:
            assert server.stdout
            url = json.loads(server.stdout.readline())["url"]
            machine.configure_remote(url)
            check_litmus(machine, url)
            check_rclone(machine)
            check_restic(machine)
        finally:
            server.terminate()
    assert server.returncode == 0, f"the server exited {server.returncode}"


def main() -> None:
    with tempfile.TemporaryDirectory() as home:
        machine = Machine(str(Path(sys.argv[1]).resolve()), Path(home))
        try:
            machine.run_command(machine.executable, "cluster", "up", "--providers=3", "--ledger-nodes=1", "--relays=0")
            check_clients(machine)
        finally:
            machine.run_command(machine.executable, "cluster", "down")


if __name__ == "__main__":
    main()
