"""A MOVE of a directory must not answer 201 if an earlier edit stays behind. CONTROL=1 waits for each edit."""

# Race: the edit must be saved between the refresh and the record of the move.

import base64
import concurrent.futures
import contextlib
import http.client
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
    cluster.run_json("init", "--recover", profile="editor", stdin=phrase.encode())
    mover_port, editor_port, attempt_count = start_webdav(cluster), start_webdav(cluster, "editor"), 40
    statuses = []
    with concurrent.futures.ThreadPoolExecutor() as executor:
        for index in range(attempt_count):
            assert send_request(mover_port, "MKCOL", f"/source-{index}/")[0] == 201
            assert send_request(mover_port, "PUT", f"/source-{index}/file", b"old")[0] == 201
            edit = executor.submit(send_request, editor_port, "PUT", f"/source-{index}/file", b"new")
            if IS_CONTROL:
                edit.result()
            time.sleep(index * 0.0005)
            headers = {"Destination": f"/destination-{index}/"}
            statuses.append(send_request(mover_port, "MOVE", f"/source-{index}/", None, headers)[0])
            edit.result()
    versions = {item["path"]: item["version"] for item in cluster.run_json("ls", "/", profile="owner")["files"]}
    # A lower version number shows that the edit was saved before the move.
    partial_count = sum(
        status == 201 and versions.get(f"source-{index}/file", 1 << 60) < versions[f"destination-{index}/file"]
        for index, status in enumerate(statuses)
    )
    if partial_count:
        return f"{partial_count} of {attempt_count} MOVEs got 201, and left an earlier edit at the source"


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
