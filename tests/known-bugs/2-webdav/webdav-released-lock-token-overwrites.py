"""A PUT whose If header names a released lock must get 412 (RFC 4918, 10.4). CONTROL=1 keeps the lock."""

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
    lock_body = (
        b'<?xml version="1.0"?><D:lockinfo xmlns:D="DAV:"><D:lockscope><D:exclusive/></D:lockscope>'
        b"<D:locktype><D:write/></D:locktype></D:lockinfo>"
    )
    assert send_request(port, "PUT", "/file", b"base")[0] == 201
    token = send_request(port, "LOCK", "/file", lock_body)[1]["Lock-Token"]
    if not IS_CONTROL:
        # The first editor's lock ends with the server.
        cluster.children[0].kill_process()
        port = start_webdav(cluster)
    second_status = send_request(port, "PUT", "/file", b"second editor")[0]
    first_status = send_request(port, "PUT", "/file", b"first editor", {"If": f"({token})"})[0]
    files = cluster.read_files("owner")
    if second_status < 300 and "second editor" not in files.values():
        return f"the PUT with a lock token of the previous server got {first_status}, expected 412; files: {files}"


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
