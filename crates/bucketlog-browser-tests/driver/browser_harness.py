"""Runs pages from loopback in a Chromium whose profile survives restarts."""

import contextlib
import functools
import http.server
import os
import shutil
import signal
import sys
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from playwright.sync_api import BrowserContext, Error, Page, Playwright, sync_playwright

CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]
TIMEOUT_MS = 180_000
# A panic leaves the promise of its call pending, so the page's error event ends the wait.
RUN_SCRIPT = """async ([body, parameters, timeoutMs]) => {
  const failure = new Promise((_, reject) => {
    addEventListener("error", (event) => reject(event.error));
    setTimeout(() => reject(new Error(`no result within ${timeoutMs} ms`)), timeoutMs);
  });
  const AsyncFunction = (async () => {}).constructor;
  return await Promise.race([failure, new AsyncFunction("parameters", body)(parameters)]);
}"""


class QuietHandler(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_: Any) -> None:
        pass


class Tab:
    def __init__(self, page: Page, origin: str) -> None:
        self.page = page
        self.origin = origin
        page.on("console", lambda message: print(message.text) if "panicked" in message.text else None)
        page.set_default_timeout(TIMEOUT_MS)
        page.goto(origin)

    def run_script(self, body: str, *parameters: Any) -> Any:
        """Runs `body` as an async function with the array `parameters`."""
        return self.page.evaluate(RUN_SCRIPT, [body, list(parameters), TIMEOUT_MS])

    def assert_failure(self, body: str, expected_text: str) -> None:
        message = self.run_script(f"try {{ {body} }} catch (error) {{ return error.message }}")
        assert expected_text in (message or ""), f"{body}: expected {expected_text!r}, actual {message!r}"

    def send_storage_command(self, name: str, **parameters: Any) -> None:
        self.page.context.new_cdp_session(self.page).send(f"Storage.{name}", {"origin": self.origin, **parameters})


class Browser:
    def __init__(self, playwright: Playwright, profile_directory: Path, origin: str) -> None:
        self.playwright = playwright
        self.profile_directory = profile_directory
        self.origin = origin
        self.context = self.launch_chromium()

    def launch_chromium(self) -> BrowserContext:
        executable = shutil.which("chromium") or sys.exit("chromium is not on PATH")
        return self.playwright.chromium.launch_persistent_context(
            self.profile_directory, executable_path=executable, args=CHROMIUM_ARGUMENTS
        )

    @contextlib.contextmanager
    def start_other_browser(self) -> Iterator["Browser"]:
        """Yields a browser for the same origin, with its own storage."""
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
            browser = Browser(self.playwright, Path(profile), self.origin)
            with contextlib.closing(browser.context):
                yield browser

    def open_tab(self) -> Tab:
        return Tab(self.context.new_page(), self.origin)

    def list_process_ids(self) -> list[int]:
        assert self.context.browser is not None
        processes = self.context.browser.new_browser_cdp_session().send("SystemInfo.getProcessInfo")["processInfo"]
        return [process["id"] for process in processes]

    def kill_and_restart(self) -> None:
        """Kills every process of this browser, so that none can flush anything."""
        for process_id in self.list_process_ids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL)
        with contextlib.suppress(Error):
            self.context.close()
        self.context = self.launch_chromium()


@contextlib.contextmanager
def serve_directory(directory: Path) -> Iterator[str]:
    """Yields the origin."""
    handler = functools.partial(QuietHandler, directory=str(directory))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextlib.contextmanager
def start_browser(origin: str) -> Iterator[Browser]:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile, sync_playwright() as playwright:
        browser = Browser(playwright, Path(profile), origin)
        try:
            yield browser
        finally:
            browser.context.close()
