"""A WebDAV lock must end after the timeout that the server has granted.

CONTROL=1 sends no `LOCK`.
"""

import base64
import http.client
import json
import re
import subprocess
import sys
import time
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


LOCK_BODY = (
    b'<?xml version="1.0"?><D:lockinfo xmlns:D="DAV:"><D:lockscope><D:exclusive/></D:lockscope>'
    b"<D:locktype><D:write/></D:locktype></D:lockinfo>"
)
GRACE_SECONDS = 20


def run_scenario(root):
    (device,) = create_devices(root, "laptop")
    device.run_json("put", "-", "docs/report.odt", stdin=b"version 1")
    with WebDavServer(root, device) as server:
        timeout_seconds = 0
        if not IS_CONTROL:
            status, body = server.send_request("LOCK", "docs/report.odt", LOCK_BODY, {"Timeout": "Second-2"})
            granted_timeout = re.search(rb"Second-(\d+)", body)
            if status != 200 or not granted_timeout:
                raise HarnessError(f"LOCK answered {status}: {body!r}")
            timeout_seconds = int(granted_timeout[1])
        # The lock's holder has crashed, so it sends no refresh and no UNLOCK.
        deadline = time.monotonic() + timeout_seconds + GRACE_SECONDS
        while time.monotonic() < deadline:
            if server.send_request("PUT", "docs/report.odt", b"version 2")[0] == 204:
                return []
            time.sleep(1)
        statuses = {
            "PUT": server.send_request("PUT", "docs/report.odt", b"version 2")[0],
            "LOCK": server.send_request("LOCK", "docs/report.odt", LOCK_BODY)[0],
            "DELETE of the parent": server.send_request("DELETE", "docs")[0],
        }
    return [f"{GRACE_SECONDS} s after the expiry of a lock of {timeout_seconds} s, the statuses are {statuses}"]


if __name__ == "__main__":
    sys.exit(main(run_scenario))
