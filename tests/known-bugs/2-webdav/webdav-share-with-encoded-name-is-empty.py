"""WebDAV must serve the current files of a shared folder whose path needs percent-encoding.

CONTROL=1 names the folder `FamilyTrip` instead of `Family Trip`.
"""

import base64
import http.client
import json
import subprocess
import sys
from urllib.parse import quote, urlsplit

from harness.files import IS_CONTROL, HarnessError, create_devices, main

PASSWORD = "test-password"


class WebDavServer:
    """Runs `serve webdav` for the profile of `device` during a `with` block."""

    def __init__(self, root, device):
        password_file = root / "password"
        password_file.write_text(PASSWORD)
        options = ["--listen", "127.0.0.1:0", "--password-file", password_file]
        command = [*device.prefix, "--json", "serve", "webdav", *options]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

    def __enter__(self):
        output = ""
        while not output.rstrip().endswith("}"):
            line = self.process.stdout.readline()
            if not line:
                raise HarnessError(f"serve webdav exited {self.process.wait()}")
            output += line
        self.url = json.loads(output)["url"]
        return self

    def __exit__(self, *_):
        self.process.terminate()
        self.process.wait()

    def send_request(self, method, path, body=None, headers=None):
        """Percent-encodes `path`, and returns the response's status and body."""
        credentials = base64.b64encode(f"bucketlog:{PASSWORD}".encode()).decode()
        connection = http.client.HTTPConnection(urlsplit(self.url).netloc, timeout=60)
        connection.request(
            method, "/" + quote(path), body, {"Authorization": f"Basic {credentials}", **(headers or {})}
        )
        response = connection.getresponse()
        result = response.status, response.read()
        connection.close()
        return result


def run_rclone(root, server, *arguments):
    obscured_password = subprocess.check_output(["rclone", "obscure", PASSWORD], text=True).strip()
    config_file = root / "rclone.conf"
    config_file.write_text(
        f"[vault]\ntype = webdav\nurl = {server.url}\nvendor = owncloud\nuser = bucketlog\npass = {obscured_password}\n"
    )
    command = ["rclone", "--config", config_file, "--cache-dir", root / "rclone-cache", *arguments]
    return subprocess.run(command, capture_output=True, timeout=60).returncode


def run_scenario(root):
    folder = "FamilyTrip" if IS_CONTROL else "Family Trip"
    (owner,), (member,) = create_devices(root, "owner"), create_devices(root, "member")
    owner.run_json("put", "-", f"{folder}/plan.txt", stdin=b"version 1")
    invitation = owner.run_json("share", folder, member.run_json("identity")["identity"])["invitation"]
    member.run_json("accept", invitation, folder)
    mirror_directory = root / "mirror"
    member.run_json("get", folder, mirror_directory)
    violations = []
    with WebDavServer(root, member) as server:
        status, _ = server.send_request("GET", f"{folder}/plan.txt")
        if status != 200:
            violations.append(f"GET of a stored file answered {status}")
        exit_code = run_rclone(root, server, "sync", f"vault:{folder}", mirror_directory)
        if not (mirror_directory / "plan.txt").exists():
            violations.append(f"rclone sync exited {exit_code} and deleted the local copy of plan.txt")
        # A write opens the folder's bucket, after which reads return its state at that time.
        if server.send_request("PUT", f"{folder}/note.txt", b"note")[0] != 201:
            raise HarnessError("PUT of note.txt failed")
        owner.run_json("put", "-", f"{folder}/plan.txt", stdin=b"version 2")
        response = server.send_request("GET", f"{folder}/plan.txt")
        if response != (200, b"version 2"):
            violations.append(f"GET returned {response} after version 2 was saved")
    return violations


if __name__ == "__main__":
    sys.exit(main(run_scenario))
