"""Two devices PUT one path through their own servers, while another client polls the first server.

CONTROL=1 sends the second PUT after the answer to the first.
"""

import base64
import contextlib
import http.client
import re
import sys
import tempfile
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.sdk import IS_CONTROL, Child, Cluster


def read_saved_files(cluster, profile="owner"):
    """Returns the saved contents by path, as the command line reads them."""
    output_directory = Path(tempfile.mkdtemp(dir=cluster.directory)) / "files"
    cluster.run_cli("get", "/", output_directory, profile=profile)
    files = (path for path in sorted(output_directory.rglob("*")) if path.is_file())
    return {str(path.relative_to(output_directory)): path.read_bytes() for path in files}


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


# Race: a poll must replay the other device's write before the PUT's response is built.
def run_scenario(cluster, phrase):
    cluster.run_cli("init", "--recover", profile="second", stdin=phrase.encode())
    port, other_port, is_finished = start_webdav(cluster), start_webdav(cluster, "second"), threading.Event()

    def poll_server():
        while not is_finished.is_set():
            send_request(port, "PROPFIND", "/", None, {"Depth": "0"})

    with ThreadPoolExecutor() as executor, contextlib.ExitStack() as stack:
        stack.callback(is_finished.set)
        for _ in range(2):
            executor.submit(poll_server)
        for index in range(500):
            path = f"/file-{index}"
            put = executor.submit(send_request, port, "PUT", path, b"first device")
            if IS_CONTROL:
                put.result()
            other_etag = send_request(other_port, "PUT", path, b"second device")[1]["ETag"]
            etag = put.result()[1]["ETag"]
            if etag == other_etag and send_request(port, "GET", path)[2] == b"second device":
                status = send_request(port, "PUT", path, b"first device, edited", {"If-Match": etag})[0]
                files = read_saved_files(cluster).items()
                contents = [contents for name, contents in files if name.split(" ")[0] == path[1:]]
                return (
                    f"attempt {index}: the PUT of b'first device' returned the ETag of b'second device'; "
                    f"a PUT with that If-Match got {status}, expected 412, and left {contents}"
                )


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
