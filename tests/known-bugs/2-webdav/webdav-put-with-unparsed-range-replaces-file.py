"""A PUT with a Content-Range must not replace the whole file (RFC 9110, 14.5). CONTROL=1 sends `bytes 0-2/10`."""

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
    port = start_webdav(cluster)
    assert send_request(port, "PUT", "/file", b"0123456789")[0] == 201
    # Resumable upload clients send this header without a body to ask for the stored length.
    body, header = (b"012", "bytes 0-2/10") if IS_CONTROL else (b"", "bytes */10")
    status = send_request(port, "PUT", "/file", body, {"Content-Range": header})[0]
    if (contents := send_request(port, "GET", "/file")[2]) != b"0123456789":
        return f"the PUT with Content-Range {header!r} got {status}, and the file has {contents}"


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
