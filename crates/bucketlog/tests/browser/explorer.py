"""Drives the web explorer of a local cluster in Chromium.

Usage: explorer.py BUCKETLOG_EXECUTABLE [SCREENSHOT_DIRECTORY]
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from playwright.sync_api import Page, Route, expect, sync_playwright

TIMEOUT_MS = 60_000
MARKUP = '<img src=x onerror=alert(1)>"&amp;'
CHROMIUM_ARGUMENTS = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-sync"]


class Client:
    def __init__(self, executable: str, home: Path) -> None:
        self.executable = executable
        self.home = home

    def run_command(self, *arguments: str, stdin: bytes = b"", expected_code: int = 0) -> bytes:
        environment = {"HOME": str(self.home), "PATH": os.environ["PATH"], "BUCKETLOG_TIMEOUT": "60s"}
        command = [self.executable, *arguments]
        result = subprocess.run(command, input=stdin, env=environment, check=False, stdout=subprocess.PIPE)
        assert result.returncode == expected_code, f"{arguments} exited {result.returncode}"
        return result.stdout

    def get_json(self, *arguments: str) -> Any:
        return json.loads(self.run_command("--json", *arguments))


class Visitor:
    """A browser page that records console errors, dialogs and requests to other hosts."""

    def __init__(self, page: Page, base_url: str, screenshot_directory: Path | None) -> None:
        self.page = page
        self.base_url = base_url
        self.screenshot_directory = screenshot_directory
        self.problems: list[str] = []
        page.on("dialog", lambda dialog: self.problems.append(f"dialog: {dialog.message}"))
        page.on("console", lambda message: self.record_console_message(message.text))
        page.on("request", lambda request: self.record_request(request.url))

    def record_console_message(self, text: str) -> None:
        # The test provokes the 4xx statuses.
        if "status of 4" not in text:
            self.problems.append(f"console: {text}")

    def record_request(self, url: str) -> None:
        if not url.startswith(self.base_url):
            self.problems.append(f"request: {url}")

    def open_section(self, name: str) -> None:
        self.page.get_by_role("navigation").get_by_role("link", name=name).click()
        expect(self.page.get_by_role("heading", level=1)).to_have_text(name)

    def check_layout(self, name: str) -> None:
        """Checks that the page has no injected element and fits a desktop and a phone."""
        expect(self.page.locator("script, img")).to_have_count(0)
        for width in (390, 1280):
            self.page.set_viewport_size({"width": width, "height": 720})
            self.page.emulate_media(color_scheme="dark" if width == 390 else "light")
            page_width = self.page.locator("html").evaluate("element => element.scrollWidth")
            assert page_width <= width, f"{name} is {page_width} px wide in a viewport of {width} px"
            if self.screenshot_directory:
                self.page.screenshot(path=self.screenshot_directory / f"{name}-{width}.png", full_page=True)


def remove_reload(route: Route) -> None:
    response = route.fetch()
    route.fulfill(response=response, body=response.text().replace('http-equiv="refresh"', ""))


def check_overview(visitor: Visitor, client: Client) -> None:
    visitor.page.goto(visitor.base_url)
    expect(visitor.page.get_by_text("No provider has anchored")).to_be_visible()
    for _ in range(20):
        client.run_command("append", "-", stdin=b"note")
    # The page reloads by itself.
    expect(visitor.page.locator("tbody tr").first).to_be_visible()
    expect(visitor.page.locator('rect[height="100"]').first).to_be_attached()
    # A reload would interrupt the layout check.
    visitor.page.route(visitor.base_url + "/", remove_reload, times=1)
    expect(visitor.page.locator("meta[http-equiv=refresh]")).to_have_count(0)
    visitor.check_layout("overview")


def check_providers(visitor: Visitor, client: Client, node: Any) -> None:
    config_file = Path(node["data_directory"]).with_name("provider.toml")
    client.run_command("provider", "offer", "--config", str(config_file), "--region", MARKUP)
    visitor.open_section("Providers")
    expect(visitor.page.locator("tbody tr")).to_have_count(4)
    expect(visitor.page.locator(f'[id="{node["id"]}"] bdi')).to_have_text(MARKUP)
    visitor.check_layout("providers")


def check_bucket(visitor: Visitor, client: Client, providers: list[str]) -> None:
    page = visitor.page
    client.run_command("migrate", "--to", ",".join(providers))
    client.run_command("append", "-", stdin=b"note")
    status = client.get_json("status", "--publish")
    visitor.open_section("Buckets")
    for text, expected in [
        (MARKUP, "not a bucket ID"),
        ("0" * 64, "no such bucket"),
        (f" {status['bucket'].upper()} ", "Start of the epoch"),
    ]:
        page.get_by_role("searchbox").fill(text)
        page.get_by_role("button", name="Show").click()
        expect(page.get_by_text(expected)).to_be_visible()
        expect(page.get_by_role("searchbox")).to_have_value(text)
        visitor.check_layout("bucket")
    expect(page.locator(".badge")).to_have_text(["active", "sealed"])
    expect(page.get_by_title(status["checkpoint"]["root"])).to_be_visible()


def check_verification(visitor: Visitor, client: Client) -> None:
    page = visitor.page
    proof = client.run_command("prove", "0")
    visitor.open_section("Verify")
    for content, expected in [
        (proof.replace(b'"index": 0', b'"index": 1'), "The file is not valid"),
        (json.dumps({"format": MARKUP}).encode(), "<img src=x"),
        (b"x" * ((1 << 20) + 8192), "It exceeds 1048576 bytes"),
        (b"", "Choose a file"),
        (proof, "The file is valid"),
    ]:
        page.get_by_label("File").set_input_files({"name": "file", "mimeType": "text/plain", "buffer": content})
        page.get_by_role("button", name="Verify").click()
        expect(page.get_by_role("status")).to_contain_text(expected)
        visitor.check_layout("verify")
    visitor.open_section("Verify")
    page.get_by_label("Or its text").fill(client.run_command("continuity").decode())
    page.get_by_role("button", name="Verify").click()
    expect(page.get_by_role("status")).to_contain_text("The file is valid")


def check_verdict(visitor: Visitor, client: Client, provider_id: str) -> None:
    page = visitor.page
    visitor.open_section("Verdicts")
    expect(page.get_by_text("has issued no verdict")).to_be_visible()
    client.run_command("cluster", "stop", provider_id)
    client.run_command("audit", "--evidence-dir", str(client.home / "evidence"), expected_code=3)
    page.reload()
    expect(page.locator("tbody tr").filter(has_text=provider_id[:12]).first).to_contain_text("storage challenge")
    visitor.check_layout("verdicts")
    visitor.open_section("Verify")
    (evidence_file,) = (client.home / "evidence").iterdir()
    page.get_by_label("File").set_input_files(evidence_file)
    page.get_by_role("button", name="Verify").click()
    expect(page.get_by_role("status")).to_contain_text(f"Provider {provider_id} failed a storage challenge")
    visitor.check_layout("evidence")


def check_explorer(client: Client, chromium: str, screenshot_directory: Path | None) -> None:
    nodes = client.get_json("cluster", "status")["nodes"]
    providers = [node for node in nodes if node["role"] == "provider"]
    base_url = next(node["http_url"] for node in nodes if node["role"] == "ledger")
    provider_ids = [node["id"] for node in providers]
    client.run_command("init", "--providers", ",".join(provider_ids[:3]))
    expect.set_options(timeout=TIMEOUT_MS)
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=chromium, args=CHROMIUM_ARGUMENTS)
        visitor = Visitor(browser.new_page(), base_url, screenshot_directory)
        check_overview(visitor, client)
        check_providers(visitor, client, providers[0])
        check_bucket(visitor, client, provider_ids[1:])
        check_verification(visitor, client)
        check_verdict(visitor, client, provider_ids[3])
        assert not visitor.problems, visitor.problems


def main() -> None:
    chromium = shutil.which("chromium")
    if chromium is None:
        sys.exit("chromium is not on PATH")
    with tempfile.TemporaryDirectory() as home:
        client = Client(sys.argv[1], Path(home))
        try:
            client.run_command("cluster", "up", "--providers", "4", "--ledger-nodes", "1")
            check_explorer(client, chromium, Path(sys.argv[2]) if len(sys.argv) > 2 else None)
        finally:
            client.run_command("cluster", "down")
    print("the explorer passed")


if __name__ == "__main__":
    main()
