"""A chunked PUT is longer than its X-Expected-Entity-Length, and never ends. CONTROL=1 omits that header."""

import base64
import contextlib
import http.client
import re
import socket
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
    port = start_webdav(cluster)
    assert send_request(port, "PUT", "/file", b"old contents")[0] == 201
    headers = ["Host: localhost", "Transfer-Encoding: chunked"]
    headers += ["Authorization: Basic " + base64.b64encode(b"bucketlog:secret").decode()]
    headers += [] if IS_CONTROL else ["X-Expected-Entity-Length: 5"]
    with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
        connection.sendall("\r\n".join(["PUT /file HTTP/1.1", *headers, "", "5", "12345", "3", "678", ""]).encode())
        time.sleep(1)
        connection.shutdown(socket.SHUT_WR)
        status_line = connection.recv(1000).decode().partition("\r\n")[0]
    if (contents := send_request(port, "GET", "/file")[2]) != b"old contents":
        return f"the PUT got {status_line!r}, and the file has {contents}, expected b'old contents'"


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
