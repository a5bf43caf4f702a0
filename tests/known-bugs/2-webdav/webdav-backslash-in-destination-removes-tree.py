"""A `MOVE` onto the source's parent must change nothing if `Destination` ends with a backslash. CONTROL=1 uses a slash."""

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
    parent = "Photos"
    (device,) = create_devices(root, "laptop")
    for path in [f"{parent}/cover.jpg", f"{parent}/import/first.jpg"]:
        device.run_json("put", "-", path, stdin=path.encode())
    expected_paths = device.list_paths()
    with WebDavServer(root, device) as server:
        destination = server.url + parent + ("/" if IS_CONTROL else "\\")
        status, _ = server.send_request("MOVE", f"{parent}/import", headers={"Destination": destination})
    paths = device.list_paths()
    return [] if paths == expected_paths else [f"MOVE answered {status}, and changed {expected_paths} to {paths}"]


if __name__ == "__main__":
    sys.exit(main(run_scenario))
