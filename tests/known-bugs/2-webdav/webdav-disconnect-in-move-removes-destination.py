"""A MOVE whose client disconnects must replace its destination or leave it. CONTROL=1 waits for each response."""

# Race: the disconnect must fall between the two steps.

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
    port, request_count, missing_count = start_webdav(cluster), 20, 0
    authorization = base64.b64encode(b"bucketlog:secret").decode()
    for index in range(request_count):
        assert send_request(port, "PUT", f"/source-{index}", b"new")[0] == 201
        assert send_request(port, "PUT", f"/destination-{index}", b"old")[0] == 201
        lines = [f"MOVE /source-{index} HTTP/1.1", "Host: localhost", f"Authorization: Basic {authorization}"]
        lines += [f"Destination: /destination-{index}", "Content-Length: 0", "", ""]
        with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
            connection.sendall("\r\n".join(lines).encode())
            time.sleep(index * 0.001)
            if IS_CONTROL:
                connection.recv(1000)
        time.sleep(0.2)
    time.sleep(2)
    for index in range(request_count):
        missing_count += send_request(port, "GET", f"/destination-{index}")[0] == 404
    if missing_count:
        return f"{missing_count} of {request_count} destinations are missing after a disconnect"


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
