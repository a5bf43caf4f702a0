"""A WebDAV `MOVE` that the server refuses must leave its destination unchanged.

CONTROL=1 sends `Overwrite: F`, so the server refuses before it removes anything.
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


def run_scenario(root):
    (owner,), (member,) = create_devices(root, "owner"), create_devices(root, "member")
    owner.run_json("put", "-", "Team/report.txt", stdin=b"shared report")
    owner.run_json("put", "-", "Upload/report.txt", stdin=b"new report")
    member.run_json("put", "-", "Private/report.txt", stdin=b"private report")
    identity = member.run_json("identity")["identity"]
    member.run_json("accept", owner.run_json("share", "Team", identity, "--read-only")["invitation"], "Team")
    violations = []
    # The first source is in a read-only folder. The second destination is the user's own shared folder.
    for device, source, destination in [(member, "Team/report.txt", "Private/report.txt"), (owner, "Upload", "Team")]:
        earlier_paths = device.list_paths()
        with WebDavServer(root, device) as server:
            headers = {"Destination": server.url + destination, "Overwrite": "F" if IS_CONTROL else "T"}
            status, _ = server.send_request("MOVE", source, headers=headers)
        removed_paths = sorted(set(earlier_paths) - set(device.list_paths()))
        if status not in (201, 204) and removed_paths:
            violations.append(f"MOVE of {source} to {destination} failed with {status}, but removed {removed_paths}")
    return violations


if __name__ == "__main__":
    sys.exit(main(run_scenario))
