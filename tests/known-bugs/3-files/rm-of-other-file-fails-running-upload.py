"""While a WebDAV upload waits for its client, another device stores a small file and removes it with `rm`.

CONTROL=1 omits the `rm`.
"""
# Race: the bug needs an order of events that depends on the machine's speed.

import base64
import contextlib
import http.client
import os
import re
import sys
import time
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
    cluster.run_cli("init", "--recover", profile="second", stdin=phrase.encode())
    port, contents = start_webdav(cluster), os.urandom(8 << 20)

    def generate_body():
        yield contents[: 6 << 20]
        time.sleep(5)
        cluster.run_cli("put", "-", "scratch.txt", profile="second", stdin=b"unrelated")
        if not IS_CONTROL:
            cluster.run_cli("rm", "scratch.txt", profile="second")
        yield contents[6 << 20 :]

    status, _, body = send_request(port, "PUT", "/video", generate_body())
    if status != 201:
        return f"the PUT got {status}, expected 201: {body.decode().strip()}"
    assert send_request(port, "GET", "/video")[2] == contents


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
