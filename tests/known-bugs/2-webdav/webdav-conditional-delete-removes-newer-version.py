"""A PUT and a DELETE with the same If-Match run concurrently, so at most one may succeed.

CONTROL=1 sends the DELETE after the answer to the PUT.
"""

import base64
import contextlib
import http.client
import re
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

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


# Race: the PUT must be saved between the DELETE's precondition and its removal.
ATTEMPT_COUNT = 100


def run_scenario(cluster, phrase):
    port, lost_count = start_webdav(cluster), 0
    with ThreadPoolExecutor() as executor:
        for index in range(ATTEMPT_COUNT):
            path = f"/file-{index}"
            condition = {"If-Match": send_request(port, "PUT", path, b"old")[1]["ETag"]}
            put = executor.submit(send_request, port, "PUT", path, b"new", condition)
            put.result() if IS_CONTROL else time.sleep(index % 20 * 0.0003)
            delete_status = send_request(port, "DELETE", path, None, condition)[0]
            statuses = (put.result()[0], delete_status, send_request(port, "GET", path)[0])
            lost_count += statuses == (204, 204, 404)
    if lost_count:
        return f"in {lost_count} of {ATTEMPT_COUNT} attempts, a DELETE with the old ETag removed a confirmed PUT"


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
