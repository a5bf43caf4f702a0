"""Drives the web explorer of a local cluster in Chromium.

Usage: explorer.py BUCKETLOG_EXECUTABLE [SCREENSHOT_DIRECTORY]
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from playwright.sync_api import Locator, Page, expect, sync_playwright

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
        # The test provokes these statuses.
        if "status of 4" not in text and "status of 503" not in text:
            self.problems.append(f"console: {text}")

    def record_request(self, url: str) -> None:
        if not url.startswith(self.base_url):
            self.problems.append(f"request: {url}")

    def open_section(self, name: str) -> None:
        self.page.get_by_role("navigation").get_by_role("link", name=name).click()
        expect(self.page.get_by_role("heading", level=1)).to_have_text(name)

    def reload_until_visible(self, locator: Locator) -> None:
        deadline = time.monotonic() + TIMEOUT_MS / 1000
        while not locator.is_visible():
            assert time.monotonic() < deadline, f"{locator} did not appear"
            time.sleep(0.25)
            self.page.reload()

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


def check_overview(visitor: Visitor, client: Client) -> None:
    visitor.page.goto(visitor.base_url)
    expect(visitor.page.get_by_text("No provider has anchored")).to_be_visible()
    client.run_command("append", "-", stdin=b"note")
    # The page reloads by itself, and one write is enough for a rate above 0.
    expect(visitor.page.locator("#anchors tbody tr").first).to_be_visible()
    expect(visitor.page.locator(".statistic dd").first).to_have_text(re.compile(r"^0\.0[1-9]$"))
    expect(visitor.page.locator('rect[height="100"]').first).to_be_attached()
    visitor.page.get_by_role("link", name="Pause").click()
    expect(visitor.page.get_by_text("Reloading is paused")).to_be_visible()
    expect(visitor.page.locator("#nodes .badge.good")).to_have_count(5)
    expect(visitor.page.get_by_role("status")).to_have_count(0)
    visitor.check_layout("overview")


def check_providers(visitor: Visitor, client: Client, node: Any) -> None:
    config_file = Path(node["data_directory"]).with_name("provider.toml")
    client.run_command("provider", "offer", "--config", str(config_file), "--region", MARKUP)
    visitor.open_section("Providers")
    expect(visitor.page.locator("tbody tr")).to_have_count(5)
    expect(visitor.page.locator(f'[id="{node["id"]}"] bdi')).to_have_text(MARKUP)
    visitor.page.get_by_title(node["id"]).click()
    assert visitor.page.evaluate("getSelection().toString()") == node["id"]
    visitor.check_layout("providers")


def check_bucket(visitor: Visitor, client: Client, providers: list[str]) -> str:
    """Returns the URL of the bucket's page."""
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
    expect(page.locator(".cause")).to_have_text(["Migration by the owner", "Creation"])
    return page.url


def check_verification(visitor: Visitor, client: Client) -> None:
    page = visitor.page
    proof = client.run_command("prove", "0")
    for _ in range(2):
        client.run_command("append", "-", stdin=os.urandom(900_000))
    client.run_command("export", str(client.home / "archive"))
    archive = (client.home / "archive").read_bytes()
    visitor.open_section("Verify")
    for content, expected in [
        (proof.replace(b'"index": 0', b'"index": 1'), "The file is not valid"),
        (json.dumps({"format": MARKUP}).encode(), "<img src=x"),
        (b"x" * ((1 << 20) + 8192), "exceeds the limit of 1048576"),
        (archive, "The file is valid"),
        (archive[:-1], "The file is not valid"),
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
    expect(page.get_by_role("status")).to_contain_text("The pasted text is valid")

    page.get_by_label("File").set_input_files({"name": "file", "mimeType": "text/plain", "buffer": proof})
    page.get_by_label("Or its text").fill(proof.decode().replace('"index": 0', '"index": 1'))
    page.get_by_role("button", name="Verify").click()
    expect(page.locator(".notice h2")).to_have_text(["The file is valid", "The pasted text is not valid"])
    visitor.check_layout("verify-both")

    (client.home / "archive").write_bytes(archive + bytes((64 << 20) - len(archive)))
    page.get_by_label("File").set_input_files(client.home / "archive")
    page.get_by_role("button", name="Verify").click()
    expect(page.get_by_role("status")).to_contain_text("It exceeds 64 MiB")


def check_verdict(visitor: Visitor, client: Client, provider_id: str) -> None:
    page = visitor.page
    visitor.open_section("Verdicts")
    expect(page.get_by_text("has issued no verdict")).to_be_visible()
    client.run_command("cluster", "stop", provider_id)
    client.run_command("audit", "--evidence-dir", str(client.home / "evidence"), expected_code=3)
    page.reload()
    row = page.locator("tbody tr").filter(has_text=provider_id).first
    expect(row).to_contain_text("storage challenge")
    expect(row).to_contain_text("It was offline")
    visitor.check_layout("verdicts")
    with page.expect_download() as download:
        row.get_by_role("link", name="Download").click()
    (own_file,) = (client.home / "evidence").iterdir()
    for evidence_file in (own_file, download.value.path()):
        visitor.open_section("Verify")
        page.get_by_label("File").set_input_files(evidence_file)
        page.get_by_role("button", name="Verify").click()
        expect(page.get_by_role("status")).to_contain_text(f"Provider {provider_id} failed a storage challenge")
    visitor.check_layout("evidence")
    visitor.open_section("Providers")
    expect(page.locator(f'[id="{provider_id}"]').get_by_title("It was offline")).to_be_visible()
    visitor.check_layout("track-record")


def check_epoch_causes(visitor: Visitor, client: Client, bucket_url: str, exiting_node: Any) -> None:
    """One primary is stopped already."""
    visitor.page.goto(bucket_url)
    active_epoch = visitor.page.locator("tr", has=visitor.page.locator(".badge.good"))
    visitor.reload_until_visible(active_epoch.filter(has_text="Repair, replacing"))
    client.run_command("provider", "exit", "--config", exiting_node["config_file"])
    visitor.reload_until_visible(active_epoch.filter(has_text=f"Exit of {exiting_node['id']}"))


def check_outages(visitor: Visitor, client: Client) -> None:
    page = visitor.page
    primaries = client.get_json("head")["providers"]
    for offline_count, state in enumerate(["degraded", "unavailable", "unavailable"], start=1):
        client.run_command("cluster", "stop", primaries.pop())
        visitor.reload_until_visible(page.get_by_text(f"{offline_count} of 3 primaries offline"))
        expect(page.locator(".badge").first).to_have_text(state)
    visitor.check_layout("bucket-outage")
    page.goto(visitor.base_url + "/?paused")
    for running_count, text in [(4, "2 more failures"), (3, "One more failure"), (2, "cannot answer now")]:
        client.run_command("cluster", "stop", f"ledger-{running_count}")
        visitor.reload_until_visible(page.get_by_text(f"Only {running_count} of 5 ledger nodes"))
        visitor.reload_until_visible(page.get_by_text(text))
        expect(page.get_by_text("unreachable")).to_have_count(5 - running_count)
        visitor.check_layout(f"ledger-with-{running_count}-nodes")


def start_cluster(client: Client) -> None:
    """Starts a cluster whose repairs begin soon after a challenge's deadline. Only a new ledger reads that delay."""
    cluster = client.get_json("cluster", "up", "--providers", "5")
    client.run_command("cluster", "down")
    genesis = json.loads(Path(cluster["network"]).read_text())
    genesis["market"]["repair_delay_ms"] = 55_000
    Path(cluster["network"]).write_text(json.dumps(genesis))
    for node in cluster["nodes"]:
        shutil.rmtree(node["data_directory"])
        Path(node["data_directory"]).with_name("ledger.bootstrap").touch()
    client.run_command("cluster", "up")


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
        bucket_url = check_bucket(visitor, client, provider_ids[1:4])
        check_verification(visitor, client)
        check_verdict(visitor, client, provider_ids[3])
        check_epoch_causes(visitor, client, bucket_url, providers[1])
        check_outages(visitor, client)
        assert not visitor.problems, visitor.problems


def main() -> None:
    chromium = shutil.which("chromium")
    if chromium is None:
        sys.exit("chromium is not on PATH")
    with tempfile.TemporaryDirectory() as home:
        client = Client(sys.argv[1], Path(home))
        try:
            start_cluster(client)
            check_explorer(client, chromium, Path(sys.argv[2]) if len(sys.argv) > 2 else None)
        finally:
            client.run_command("cluster", "down")
    print("the explorer passed")


if __name__ == "__main__":
    main()
