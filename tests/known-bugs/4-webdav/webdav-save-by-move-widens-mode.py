"""Saving a private file over WebDAV must not make it readable by others. CONTROL=1 saves it with a plain PUT."""

import base64
import contextlib
import http.client
import re
import sys
import traceback

from harness.sdk import IS_CONTROL, Child, Cluster


def start_webdav(cluster, profile="owner"):
    """Returns the server's port."""
    password_file = cluster.directory / "password"
    password_file.write_text("secret\n")
    command = ["bucketlog", "--json", "--profile", cluster.directory / profile, "serve", "webdav"]
    server = Child(cluster, "webdav", *command, "--listen", "127.0.0.1:0", "--password-file", password_file)
    return int(re.search(r":(\d+)/", server.wait_for_line("http://"))[1])


def send_request(port, method, path, body=None, headers=None):
    """Returns the status, the headers and the body."""
    authorization = {"Authorization": "Basic " + base64.b64encode(b"bucketlog:secret").decode()}
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=90)) as connection:
        connection.request(method, path, body, authorization | (headers or {}))
        response = connection.getresponse()
        return response.status, response.headers, response.read()


def run_scenario(cluster, phrase):
    local_file = cluster.directory / "synchronized" / "passwords"
    local_file.parent.mkdir()
    local_file.write_text("old")
    local_file.chmod(0o600)
    cluster.run_json("sync", local_file.parent, profile="owner")
    port = start_webdav(cluster)
    assert send_request(port, "PUT", "/passwords" if IS_CONTROL else "/passwords.tmp", b"new")[0] < 300
    if not IS_CONTROL:
        assert send_request(port, "MOVE", "/passwords.tmp", None, {"Destination": "/passwords"})[0] == 204
    cluster.run_json("sync", local_file.parent, profile="owner")
    if (mode := local_file.stat().st_mode & 0o777) != 0o600:
        return f"the synchronized file has mode {mode:o}, expected 600"


if __name__ == "__main__":
    try:
        with Cluster() as cluster:
            phrase = cluster.run_json("init", profile="owner")["recovery_phrase"]
            failure = run_scenario(cluster, phrase)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {failure}" if failure else "correct")
    sys.exit(1 if failure else 0)
