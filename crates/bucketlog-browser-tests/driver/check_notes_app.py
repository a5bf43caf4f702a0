"""Uses the notes app in Chromium as a person does, beside the command line and during faults.

Usage: check_notes_app.py BUCKETLOG_EXECUTABLE [SCREENSHOT_DIRECTORY]
"""

import contextlib
import json
import os
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from browser_harness import TIMEOUT_MS, Browser, Tab, start_browser
from cluster_harness import Cluster, start_cluster, wait_until
from playwright.sync_api import Locator, Page, expect

SERVER_SCRIPT = Path(__file__).resolve().parents[3] / "examples/notes-app/dist/server.js"
MARKUP = "<img src=x onerror=document.title='run'><b>bold"
PHONE_VIEWPORT_WIDTH = 360


class App:
    """The app's server, and the texts that each note has had, in order."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.texts: dict[str, list[str]] = {}
        self.port = "0"

    def start_server(self, *options: str) -> str:
        relay_options = [f"--relay={link.url}" for link in self.cluster.links]
        command = ["node", str(SERVER_SCRIPT), "--bucketlog", self.cluster.executable, "--port", self.port]
        self.server = subprocess.Popen(
            [*command, *options, *relay_options], env=self.cluster.environment, stdout=subprocess.PIPE, text=True
        )
        assert self.server.stdout is not None
        origin = str(next(line for line in self.server.stdout if "http://" in line).split()[-1])
        self.port = origin.rsplit(":", 1)[1]
        return origin

    def stop_server(self) -> None:
        self.server.kill()
        self.server.wait()

    def add_note(self, page: Page, title: str) -> None:
        page.get_by_label("Title of a new note").fill(title)
        page.keyboard.press("Enter")
        self.texts[title] = [""]
        expect(page.get_by_role("heading", name=title)).to_be_visible()

    def edit_note(self, page: Page, title: str, text: str) -> None:
        """Returns once the edit is in the browser's queue."""
        self.expect_text(page, title).fill(text)
        self.texts[title].append(text)
        # The app leaves a note only after it has stored the text.
        page.evaluate("location.hash = ''")
        expect(page.locator("#editor")).to_be_hidden()

    def expect_text(self, page: Page, title: str) -> Locator:
        find_note(page, title).click()
        expect(page.locator("#title")).to_have_text(title)
        expect(page.locator("#text")).to_be_editable()
        expect(page.locator("#text")).to_have_value(self.texts[title][-1])
        return page.locator("#text")

    def edit_and_save(self, page: Page, title: str, text: str) -> None:
        self.edit_note(page, title, text)
        expect_state(page, title, "Saved")

    def put_note(self, title: str, text: str) -> None:
        self.cluster.get_json("sync", "directory", "notes")
        (self.cluster.home / "directory" / f"{title}.md").write_text(text)
        self.cluster.get_json("sync", "directory", "notes")
        self.texts.setdefault(title, []).append(text)

    def assert_history(self) -> None:
        """Each edit has exactly one version, and there is no conflict copy."""
        actual: dict[str, list[str]] = {}
        for version in self.cluster.get_json("history", "notes")["versions"]:
            if version["path"] != "notes":
                contents = self.cluster.run_command("get", version["path"], "-", "--version", str(version["version"]))
                actual.setdefault(version["path"], []).append(contents.decode())
        assert actual == {f"notes/{title}.md": texts for title, texts in self.texts.items()}, (actual, self.texts)


def find_note(page: Page, title: str) -> Locator:
    return page.get_by_role("link").filter(has=page.get_by_text(title, exact=True))


def expect_state(page: Page, title: str, state: str) -> None:
    expect(find_note(page, title).locator(".state")).to_have_text(state)


def click_button(scope: Page | Locator, name: str) -> None:
    scope.get_by_role("button", name=name, exact=True).first.click()


def download_file(page: Page, scope: Page | Locator, button_name: str) -> bytes:
    with page.expect_download() as download:
        click_button(scope, button_name)
    return download.value.path().read_bytes()


def take_screenshots(page: Page, name: str) -> None:
    """Also checks that nothing is wider than a phone."""
    for width, height in ((PHONE_VIEWPORT_WIDTH, 740), (1280, 720)):
        page.set_viewport_size({"width": width, "height": height})
        is_wide = "(element) => element.scrollWidth > element.clientWidth"
        assert not page.evaluate(f"[...document.querySelectorAll('html, dialog[open]')].some({is_wide})"), name
        if len(sys.argv) > 2:
            page.screenshot(path=Path(sys.argv[2]) / f"{name}-{width}.png")


def open_app(browser: Browser) -> Tab:
    tab = browser.open_tab()
    tab.page.on("dialog", lambda dialog: dialog.accept())
    return tab


def sign_up_by_keyboard(app: App, page: Page) -> None:
    expect(page.get_by_role("button", name="Create an account")).to_be_visible()
    take_screenshots(page, "welcome")
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    expect(page.get_by_role("button", name="I have written them down")).to_be_focused()
    phrase = page.locator("#new-phrase").inner_text()
    page.keyboard.press("Enter")
    expect(page.get_by_role("button", name="Storage")).to_be_visible()
    app.cluster.run_command("init", "--recover", stdin=phrase.encode())
    assert app.cluster.get_json("manager")["delegation"] is not None
    page.get_by_label("Title of a new note").focus()
    page.keyboard.type("Plan\n")
    expect(page.locator("#text")).to_be_focused()
    expect(page.locator("#state")).to_have_text("Saved")
    page.keyboard.insert_text("Typed without a mouse")
    wait_until("the autosave is saved", lambda: app.cluster.read_file("notes/Plan.md") == b"Typed without a mouse")
    expect(page.locator("#state")).to_have_text("Saved")
    app.texts["Plan"] = ["", "Typed without a mouse"]


def check_live_edits(app: App, pages: list[Page], label: str) -> None:
    """Each writer edits the text of the previous one, which reaches the note while it is open."""
    for index, page in enumerate(pages):
        other_text = app.expect_text(pages[1 - index], "Plan")
        app.edit_and_save(page, "Plan", f"{label}: tab {index}")
        expect(other_text).to_have_value(f"{label}: tab {index}")
    app.put_note("Plan", f"{label}: command line")
    expect(pages[0].locator("#text")).to_have_value(f"{label}: command line")


def check_markup_and_attachment(app: App, page: Page) -> None:
    app.put_note(MARKUP, f"</textarea><script>document.title='run'</script>{MARKUP}")
    app.expect_text(page, MARKUP)
    contents = os.urandom(3 << 20)
    with page.expect_file_chooser() as chooser:
        click_button(page, "Attach files")
    chooser.value.set_files({"name": f"{MARKUP}.html", "mimeType": "text/html", "buffer": contents})
    expect(page.locator("#attachments")).to_contain_text(f"{MARKUP}.html")
    assert download_file(page, page.locator("#attachments"), "Download") == contents
    assert app.cluster.read_file(f"attachments/{MARKUP}.md/{MARKUP}.html") == contents
    assert page.title() == "Notes" and page.locator("body :is(img, b, script)").count() == 0
    take_screenshots(page, "note")


def check_concurrent_faults(app: App, pages: list[Page]) -> None:
    """Edits are in flight from both tabs while the preferred relay and then the bucket's leader are killed."""
    for index, page in enumerate(pages):
        app.add_note(page, f"Tab {index}")
        expect_state(page, f"Tab {index}", "Saved")
    for name in ("relay-0", find_leader(app.cluster)):
        with app.cluster.pause_processes([name]):
            for index, page in enumerate(pages):
                app.edit_note(page, f"Tab {index}", f"while {name} fails")
            app.cluster.kill_process(name)
        app.put_note("Command line", f"while {name} fails")
        for page in pages:
            for title in ("Tab 0", "Tab 1", "Command line"):
                app.expect_text(page, title)
                expect_state(page, title, "Saved")
        check_live_edits(app, pages, f"without {name}")


def check_offline_restart(app: App, browser: Browser, pages: list[Page]) -> list[Page]:
    pages[0].evaluate("navigator.serviceWorker.ready.then(() => {})")
    # Chromium writes `localStorage` and the service worker's registration to disk lazily, and at the latest on exit.
    browser.context.close()
    browser.context = browser.launch_chromium()
    pages = [open_app(browser).page for _ in range(2)]
    app.cluster.set_online(False)
    app.stop_server()
    for index, page in enumerate(pages):
        app.edit_note(page, f"Tab {index}", "written offline")
        expect_state(pages[1 - index], f"Tab {index}", "Unsaved")
    app.put_note("Command line", "written while the browser is offline")
    expect(pages[0].get_by_role("alert").first).to_contain_text("No connection")
    take_screenshots(pages[0], "offline")

    browser.kill_and_restart()
    pages = [open_app(browser).page for _ in range(2)]
    for index, page in enumerate(pages):
        app.expect_text(page, f"Tab {1 - index}")
        expect(page.locator("#state")).to_have_text("Unsaved")
    app.cluster.set_online(True)
    # Without this option, the server would start the killed processes again.
    app.start_server("--network", str(app.cluster.network_file))
    for page in pages:
        for title in ("Tab 0", "Tab 1", "Command line"):
            app.expect_text(page, title)
            expect_state(page, title, "Saved")
        expect(page.locator("#alerts")).to_be_empty()
    return pages


def check_history_and_storage(app: App, page: Page) -> None:
    app.expect_text(page, "Plan")
    click_button(page, "History")
    expect(page.locator("#versions li")).to_have_count(len(app.texts["Plan"]))
    take_screenshots(page, "history")
    app.cluster.verify_file(download_file(page, page, "Proof"))
    click_button(page.locator("#versions li").nth(1), "Restore")
    app.texts["Plan"].append(app.texts["Plan"][-2])
    expect(page.locator("#text")).to_have_value(app.texts["Plan"][-1])
    expect(page.locator("#state")).to_have_text("Saved")

    nodes = app.cluster.get_json("cluster", "status")["nodes"]
    running_ids = sorted(node["id"] for node in nodes if node["role"] == "provider" and node["pid"] is not None)
    click_button(page, "Storage")
    expect(page.get_by_role("checkbox")).to_have_count(4)
    for checkbox in page.get_by_role("checkbox").all():
        checkbox.set_checked(checkbox.input_value() in running_ids)
    click_button(page, "Move")
    expect(page.locator("#storage .alert, #move-result button")).to_be_visible()
    assert page.locator("#storage .alert").all_inner_texts() == []
    app.cluster.verify_file(download_file(page, page, "Proof of the move"))
    assert sorted(app.cluster.get_json("head")["providers"]) == running_ids
    click_button(page, "Audit")
    expect(page.locator("#audit-results li")).to_contain_text(["passed"] * 3)
    take_screenshots(page, "storage")
    app.cluster.verify_file(download_file(page, page, "Export"))
    page.keyboard.press("Escape")


def check_evidence(app: App, page: Page) -> None:
    leader = find_leader(app.cluster)
    followers = [provider for provider in app.cluster.get_json("head")["providers"] if provider != leader]
    # A write needs a fresh read of the last 2 s, which needs a follower. A loaded machine may miss that.
    for attempt_index in range(10):
        app.edit_and_save(page, "Plan", f"before attempt {attempt_index}")
        text_area = app.expect_text(page, "Plan")
        with app.cluster.pause_processes(followers):
            text_area.fill(f"attempt {attempt_index}")
            app.texts["Plan"].append(f"attempt {attempt_index}")
            expect(page.locator("#state[data-state=acknowledged], #alerts .notice").first).to_be_visible()
            if page.locator("#state").text_content() == "Acknowledged":
                take_screenshots(page, "acknowledged")
                page.get_by_role("button", name="Storage (").click()
                assert leader in app.cluster.verify_file(download_file(page, page.locator("#evidence"), "Download"))
                page.keyboard.press("Escape")
                expect(page.locator("#state")).not_to_have_text("Saved")
                break
        expect(page.locator("#state")).to_have_text("Saved")
    else:
        raise AssertionError("no edit was acknowledged")
    expect(page.locator("#state")).to_have_text("Saved")


def check_devices(app: App, browser: Browser) -> None:
    """Two further browsers sign up with a password, pair, revoke and sign in again."""
    password = "correct horse battery"
    with browser.start_other_browser() as first, browser.start_other_browser() as second:
        laptop, phone = open_app(first).page, open_app(second).page
        laptop.get_by_label("Name of this device").fill("laptop")
        click_button(laptop, "Create an account")
        phrase = laptop.locator("#new-phrase").inner_text()
        laptop.locator("#new-user-name").fill("Zuri")
        laptop.locator("#new-password").fill(password)
        take_screenshots(laptop, "new-account")
        click_button(laptop, "I have written them down")
        laptop.get_by_label("Title of a new note").fill("Keys")
        laptop.keyboard.press("Enter")
        expect_state(laptop, "Keys", "Saved")
        assert phrase not in laptop.evaluate("JSON.stringify(localStorage) + document.body.textContent")

        click_button(laptop, "Devices")
        click_button(laptop, "Add a device")
        expect(laptop.locator("#new-code")).not_to_be_empty()
        take_screenshots(laptop, "devices")
        phone.get_by_label("Name of this device").fill(MARKUP[:30])
        phone.locator("#pairing-code").fill(laptop.locator("#new-code").inner_text())
        click_button(phone, "Pair")
        expect_state(phone, "Keys", "Saved")
        expect(laptop.locator("#device-list")).to_contain_text(MARKUP[:30])
        find_note(phone, "Keys").click()
        click_button(phone, "History")
        expect(phone.locator("#versions")).to_contain_text("laptop")

        click_button(laptop, "Revoke")
        expect(laptop.locator("#device-result")).to_contain_text("Revoked")
        phone.reload()
        expect(phone.locator("#alerts")).to_contain_text("revoked")
        click_button(phone, "Storage")
        click_button(phone, "Sign out")
        phone.locator("#user-name").fill("zuri")
        phone.locator("#password").fill("wrong horse battery")
        click_button(phone, "Sign in with the password")
        expect(phone.locator("#alerts")).to_contain_text("the password is not that of the recovery key")
        phone.locator("#password").fill(password)
        click_button(phone, "Sign in with the password")
        click_button(phone, "Devices")
        expect(phone.locator("#device-list li")).to_have_count(2)


def check_sharing(browser: Browser) -> None:
    """Two further users, for whom the company pays, edit one notebook until its owner stops sharing it."""
    with browser.start_other_browser() as first, browser.start_other_browser() as second:
        owner, member = open_app(first).page, open_app(second).page
        for page in [owner, member]:
            click_button(page, "Create an account")
            click_button(page, "I have written them down")
        for title in ["Private", "Trip/Plan"]:
            owner.get_by_label("Title of a new note").fill(title)
            owner.keyboard.press("Enter")
            expect_state(owner, title, "Saved")
        owner.locator("#attachment-input").set_input_files(
            {"name": "map.txt", "mimeType": "text/plain", "buffer": b"map"}
        )
        expect(owner.locator("#attachments")).to_contain_text("map.txt")

        for page in [owner, member]:
            click_button(page, "Sharing")
        owner.locator("#shared-name").fill("Trip")
        owner.locator("#member").fill(member.locator("#identity").inner_text())
        click_button(owner, "Create the invitation")
        expect(owner.locator("#shares")).to_contain_text("can edit")
        take_screenshots(owner, "sharing")
        member.locator("#invitation").fill(owner.locator("#new-invitation").input_value())
        member.locator("#accepted-name").fill("Ours")
        click_button(member, "Accept")
        expect(member.locator("#sharing-result")).to_contain_text(owner.locator("#identity").inner_text())
        member.keyboard.press("Escape")

        find_note(member, "Ours/Plan").click()
        expect(member.locator("#attachments")).to_contain_text("map.txt")
        expect(member.locator("#notes li")).to_have_count(1)
        expect(member.locator("#text")).to_be_editable()
        member.locator("#text").fill("from the member")
        expect(owner.locator("#text")).to_have_value("from the member")

        click_button(owner, "Stop sharing")
        expect(owner.locator("#shares li")).to_have_count(1)
        # A keystroke can precede the poll that makes the editor read-only.
        type_text = "(element) => { element.value = 'too late'; element.dispatchEvent(new Event('input')); }"
        member.locator("#text").evaluate(type_text)
        expect(member.locator("#alerts")).to_contain_text("no longer accessible")
        expect(owner.locator("#text")).to_have_value("from the member")


def check_eviction(app: App, tab: Tab) -> None:
    text_area = app.expect_text(tab.page, "Plan")
    tab.send_storage_command("clearDataForOrigin", storageTypes="indexeddb")
    text_area.fill("typed after the eviction")
    expect(tab.page.locator("#alerts")).to_contain_text("The browser has deleted this app's data")
    expect(tab.page.locator("#state")).to_have_text("Unsaved")
    expect(text_area).to_have_value("typed after the eviction")
    click_button(tab.page, "Reload")
    expect(text_area).to_have_value(app.texts["Plan"][-1])


def check_offline_large_file(app: App, browser: Browser) -> None:
    """A file that is too large for the cache sorts first, and hides neither a later note nor its removal."""
    app.put_note("A large file", os.urandom(1_500_000).hex())
    app.put_note("Todo", "milk")
    page = open_app(browser).page
    expect_state(page, "A large file", "Saved")
    app.expect_text(page, "Todo")
    page.close()
    app.cluster.set_online(False)
    page = open_app(browser).page
    app.expect_text(page, "Todo")
    click_button(page, "Remove note")
    expect_state(page, "Todo", "Unsaved")
    app.cluster.set_online(True)
    expect(find_note(page, "Todo")).to_be_hidden()
    del app.texts["Todo"]
    assert "notes/Todo.md" not in {file["path"] for file in app.cluster.get_json("ls", "notes")["files"]}


def check_import(app: App, pages: list[Page]) -> None:
    """Notes that were opened before an import are edited and removed after it, without a conflict copy."""
    text_area = app.expect_text(pages[0], "Plan")
    app.expect_text(pages[1], "Tab 1")
    app.cluster.get_json("export", "archive")
    # The company pays for the vault, and so for its import.
    request = app.cluster.run_command("import", "archive", "--request").decode()
    post_request = "async (body) => (await fetch('/sign-up', { method: 'POST', body })).status"
    assert pages[0].evaluate(post_request, request) == 200
    app.cluster.get_json("import", "archive")
    text_area.fill("typed after the import")
    click_button(pages[1], "Remove note")
    expect(find_note(pages[0], "Tab 1")).to_be_hidden()
    expect(pages[0].locator("#state")).to_have_text("Saved")
    assert app.cluster.read_file("notes/Plan.md") == b"typed after the import"
    paths = {file["path"] for file in app.cluster.get_json("ls", "notes")["files"]} - {"notes"}
    assert paths == {f"notes/{title}.md" for title in app.texts if title != "Tab 1"}, paths


def find_leader(cluster: Cluster) -> str:
    receipt_file = cluster.home / f"receipt-{os.urandom(4).hex()}.json"
    cluster.run_command("append", "-", "--receipt", str(receipt_file), stdin=b"blob")
    return str(json.loads(receipt_file.read_text())["receipt"]["proposal"]["proposer"])


@contextlib.contextmanager
def run_step(browser: Browser, description: str) -> Iterator[None]:
    try:
        yield
    except Exception:
        for page in browser.context.pages:
            print(f"{page.url} shows:\n{page.inner_text('body')}")
        raise
    print(f"{description} passed", flush=True)


def run_scenario(app: App, browser: Browser) -> None:
    pages = [open_app(browser).page]
    with run_step(browser, "sign-up"):
        sign_up_by_keyboard(app, pages[0])
    pages.append(open_app(browser).page)
    with run_step(browser, "live edits"):
        check_live_edits(app, pages, "no fault")
    with run_step(browser, "markup and an attachment"):
        check_markup_and_attachment(app, pages[0])
    with run_step(browser, "a killed relay and a killed provider"):
        check_concurrent_faults(app, pages)
    with run_step(browser, "offline edits and a killed browser"):
        pages = check_offline_restart(app, browser, pages)
    with run_step(browser, "history, a move, an audit and an export"):
        check_history_and_storage(app, pages[0])
    with run_step(browser, "evidence"):
        check_evidence(app, pages[0])
    with run_step(browser, "devices"):
        check_devices(app, browser)
    with run_step(browser, "sharing"):
        check_sharing(browser)
    with run_step(browser, "eviction"):
        check_eviction(app, open_app(browser))
    with run_step(browser, "one version per edit"):
        app.assert_history()
    with run_step(browser, "a removal offline beside a large file"):
        check_offline_large_file(app, browser)
    with run_step(browser, "an import"):
        check_import(app, [open_app(browser).page for _ in range(2)])


def main() -> None:
    expect.set_options(timeout=TIMEOUT_MS)
    with start_cluster(sys.argv[1], provider_count=4) as cluster:
        app = App(cluster)
        try:
            with start_browser(app.start_server()) as browser:
                run_scenario(app, browser)
        finally:
            app.stop_server()


if __name__ == "__main__":
    main()
