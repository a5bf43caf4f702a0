"""A successful COPY of a directory must copy all of it. CONTROL=1 has a regular file in place of the link."""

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
    source_directory = cluster.directory / "tree"
    source_directory.mkdir()
    (source_directory / "file").write_text("contents")
    if IS_CONTROL:
        (source_directory / "link").write_text("contents")
    else:
        (source_directory / "link").symlink_to("file")
    cluster.run_json("put", source_directory, "tree", profile="owner")
    status = send_request(start_webdav(cluster), "COPY", "/tree/", None, {"Destination": "/copy/"})[0]
    paths = [item["path"] for item in cluster.run_json("ls", "/", profile="owner")["files"]]
    if status in (201, 204) and "copy/link" not in paths:
        return f"COPY got {status}, and copy/link is missing: {paths}"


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
