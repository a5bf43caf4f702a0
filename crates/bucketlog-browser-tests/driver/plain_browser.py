"""Runs a page in Chromium without Playwright, for measurements.

Playwright records network traffic, which copies every WebSocket message through the browser process as text.
"""

import contextlib
import json
import os
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from browser_harness import CHROMIUM_ARGUMENTS, RUN_SCRIPT, TIMEOUT_MS
from cluster_harness import wait_until
from websockets.sync.client import ClientConnection, connect


class PlainTab:
    """The only tab of a browser. No DevTools domain is enabled for it."""

    def __init__(self, connection: ClientConnection, origin: str) -> None:
        self.connection = connection
        self.origin = origin
        self.session: dict[str, str] = {}
        targets = self.send_command("Target.getTargets")["targetInfos"]
        target_id = next(target["targetId"] for target in targets if target["type"] == "page")
        self.session = self.send_command("Target.attachToTarget", targetId=target_id, flatten=True)
        self.reload_page()

    def send_command(self, method: str, **parameters: Any) -> Any:
        session = {} if method.startswith("SystemInfo.") else self.session
        self.connection.send(json.dumps({"id": 1, "method": method, "params": parameters, **session}))
        while "id" not in (reply := json.loads(self.connection.recv(TIMEOUT_MS / 1000))):
            pass
        assert "error" not in reply and "exceptionDetails" not in reply["result"], reply
        return reply["result"]

    def reload_page(self) -> None:
        self.send_command("Page.navigate", url=self.origin)

    def run_script(self, body: str, *parameters: Any) -> Any:
        """Runs `body` as an async function with the array `parameters`."""
        expression = f"({RUN_SCRIPT})({json.dumps([body, parameters, TIMEOUT_MS])})"
        reply = self.send_command("Runtime.evaluate", expression=expression, awaitPromise=True, returnByValue=True)
        return reply["result"].get("value")

    def select_file(self, path: Path) -> None:
        """Sets the global `input` to a file input that has `path`."""
        expression = "globalThis.input = Object.assign(document.createElement('input'), { type: 'file' })"
        element = self.send_command("Runtime.evaluate", expression=expression)["result"]
        self.send_command("DOM.setFileInputFiles", objectId=element["objectId"], files=[str(path)])

    def list_process_ids(self) -> list[int]:
        return [process["id"] for process in self.send_command("SystemInfo.getProcessInfo")["processInfo"]]


@contextlib.contextmanager
def start_plain_tab(origin: str) -> Iterator[PlainTab]:
    """Starts a browser with a new profile."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        options = ["--headless", "--no-sandbox", "--remote-debugging-port=0", f"--user-data-dir={profile}"]
        command = ["chromium", *CHROMIUM_ARGUMENTS, *options, "--disable-component-update", "about:blank"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True) as process:
            try:
                port_file = Path(profile, "DevToolsActivePort")
                wait_until("Chromium listens", lambda: port_file.exists() and "\n" in port_file.read_text())
                port, path = port_file.read_text().split()
                with connect(f"ws://127.0.0.1:{port}{path}", proxy=None, ping_interval=None) as connection:
                    yield PlainTab(connection, origin)
            finally:
                os.killpg(process.pid, signal.SIGKILL)
