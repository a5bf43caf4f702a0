"""A client locks a file and saves it while another client's upload is running. CONTROL=1 starts that upload later."""

import base64
import contextlib
import http.client
import re
import sys
import tempfile
import threading
import time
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


LOCK_BODY = b'<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>'


def run_scenario(cluster, phrase):
    port, may_finish = start_webdav(cluster), threading.Event()
    assert send_request(port, "PUT", "/file", b"old")[0] == 201

    def generate_body():
        yield b"without "
        may_finish.wait(10)
        yield b"the token"

    with ThreadPoolExecutor() as executor:
        if not IS_CONTROL:
            upload = executor.submit(send_request, port, "PUT", "/file", generate_body())
            time.sleep(1)
        status, headers, _ = send_request(port, "LOCK", "/file", LOCK_BODY, {"Timeout": "Second-3600"})
        if status == 423:
            return None
        assert status == 200
        assert send_request(port, "PUT", "/file", b"with the token", {"If": f"({headers['Lock-Token']})"})[0] == 204
        may_finish.set()
        if IS_CONTROL:
            upload = executor.submit(send_request, port, "PUT", "/file", b"without the token")
        upload_status = upload.result()[0]
    if (contents := send_request(port, "GET", "/file")[2]) != b"with the token":
        return f"the locked file has {contents}, and that PUT got {upload_status}; files={read_saved_files(cluster)}"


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
