"""Another device imports the bucket while a WebDAV client holds an exclusive lock. CONTROL=1 omits the import."""

import base64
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


LOCK_BODY = b'<lockinfo xmlns="DAV:"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>'


def run_scenario(cluster, phrase):
    cluster.run_cli("init", "--recover", profile="second", stdin=phrase.encode())
    port = start_webdav(cluster)
    assert send_request(port, "PUT", "/file", b"old")[0] == 201
    status, headers, _ = send_request(port, "LOCK", "/file", LOCK_BODY, {"Timeout": "Second-3600"})
    assert status == 200 and send_request(port, "PUT", "/file", b"without the token")[0] == 423
    if not IS_CONTROL:
        cluster.run_cli("export", cluster.directory / "archive", profile="second")
        cluster.run_cli("import", cluster.directory / "archive", profile="second")
    for _ in range(20):
        if (other_status := send_request(port, "PUT", "/file", b"without the token")[0]) != 503:
            break
        time.sleep(0.5)
    holder_status = send_request(port, "PUT", "/file", b"with the token", {"If": f"({headers['Lock-Token']})"})[0]
    if (other_status, holder_status) != (423, 204):
        return f"PUT without the token got {other_status}, expected 423; with it {holder_status}, expected 204"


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
