"""Checks in Chromium that the notes app loses no input, changes no other note, and shows nothing outdated as current.

Usage: check_notes_interactions.py BUCKETLOG_EXECUTABLE [CHECK_NAME...]
"""

import contextlib
import os
import re
import sys
from collections.abc import Iterator

from browser_harness import TIMEOUT_MS, Browser, start_browser
from check_notes_app import App, click_button, download_file, expect_state, find_note, open_app, run_step
from cluster_harness import start_cluster, wait_until
from playwright.sync_api import Locator, Page, expect


def sign_up(page: Page) -> str:
    """Returns the recovery phrase."""
    click_button(page, "Create an account")
    phrase = page.locator("#new-phrase").inner_text()
    click_button(page, "I have written them down")
    expect(page.locator("#workspace")).to_be_visible()
    return phrase


def submit_title(page: Page, title: str) -> None:
    page.get_by_label("Title of a new note").fill(title)
    page.keyboard.press("Enter")


def open_note(page: Page, title: str, expected_text: str, expected_state: str = "Saved") -> Locator:
    find_note(page, title).click()
    expect(page.locator("#title")).to_have_text(title)
    expect(page.locator("#text")).to_have_value(expected_text)
    expect(page.locator("#state")).to_have_text(expected_state)
    return page.locator("#text")


def create_note(page: Page, title: str, text: str) -> Locator:
    submit_title(page, title)
    expect_state(page, title, "Saved")
    open_note(page, title, "").fill(text)
    expect(page.locator("#state")).to_have_text("Saved")
    return page.locator("#text")


def wait_for_saved_text(app: App, title: str, text: str) -> None:
    wait_until(f"{title} has {text!r}", lambda: app.cluster.read_file(f"notes/{title}.md") == text.encode())


def write_from_command_line(app: App, title: str, text: str) -> None:
    """The command line edits the note's current version."""
    app.cluster.get_json("sync", "directory", "notes")
    path = app.cluster.home / "directory" / f"{title}.md"
    path.write_text(text)
    app.cluster.get_json("sync", "directory", "notes")


def get_other_identity(app: App) -> str:
    return str(app.cluster.get_json("--profile", "other", "identity")["identity"])


def create_invitation(owner: Page, name: str, identity: str, is_read_only: bool = False) -> str:
    """Shares a new notebook with the note `name`/Plan."""
    create_note(owner, f"{name}/Plan", "shared")
    click_button(owner, "Sharing")
    owner.locator("#shared-name").fill(name)
    owner.locator("#member").fill(identity)
    owner.locator("#read-only").set_checked(is_read_only)
    click_button(owner, "Create the invitation")
    expect(owner.locator("#shares")).to_contain_text(
        f"{name} · {identity[:12]} can {'read' if is_read_only else 'edit'}"
    )
    invitation = owner.locator("#new-invitation").input_value()
    owner.keyboard.press("Escape")
    return invitation


@contextlib.contextmanager
def share_notebook(browser: Browser, owner: Page, name: str, is_read_only: bool = False) -> Iterator[Page]:
    """Yields the page of a new user, who has the note `name`/Plan open."""
    with browser.start_other_browser() as other_browser:
        member = open_app(other_browser).page
        sign_up(member)
        click_button(member, "Sharing")
        invitation = create_invitation(owner, name, member.locator("#identity").inner_text(), is_read_only)
        member.locator("#invitation").fill(invitation)
        member.locator("#accepted-name").fill(name)
        click_button(member, "Accept")
        expect(member.locator("#sharing-result")).to_contain_text("Added")
        member.keyboard.press("Escape")
        open_note(member, f"{name}/Plan", "shared", "Read-only" if is_read_only else "Saved")
        yield member


def check_undo_in_another_note(app: App, browser: Browser, page: Page) -> None:
    create_note(page, "Undo target", "unchanged")
    create_note(page, "Undo source", "first\nsecret")
    for key in ("Control+End", "Shift+Home", "Backspace", "Backspace"):
        page.keyboard.press(key)
    text_area = open_note(page, "Undo target", "unchanged")
    for _ in range(3):
        page.keyboard.press("Control+z")
        assert text_area.input_value() == "unchanged", text_area.input_value()


def check_restore_after_a_switch(app: App, browser: Browser, page: Page) -> None:
    create_note(page, "Restore other", "other")
    create_note(page, "Restore own", "own")
    click_button(page, "History")
    expect(page.locator("#history")).to_be_visible()
    page.go_back()
    expect(page.locator("#title")).to_have_text("Restore other")
    expect(page.locator("#history")).to_be_hidden()

    # Both clicks precede the response that lists the versions.
    open_note(page, "Restore own", "own")
    click_both = "(link) => { document.getElementById('open-history').click(); link.click(); }"
    find_note(page, "Restore other").evaluate(click_both)
    expect(page.locator("#open-history")).not_to_have_attribute("aria-busy", "true")
    expect(page.locator("#history")).to_be_hidden()
    expect(page.locator("#text")).to_have_value("other")


def check_caret_after_a_remote_edit(app: App, browser: Browser, page: Page) -> None:
    # `|` marks the caret.
    cases = [
        ("first line\nlast word|", "inserted\nfirst line\nlast word|"),
        ("one\ntw|o\nthree", "zero\none\ntw|o\nthree\nfour"),
        ("Sh|opping\nmilk", "Shop first\nSh|opping\nmilk\neggs"),
        ("gone\nbuy mi|lk\nend", "please buy mi|lk\nthe end"),
    ]
    text_area = create_note(page, "Caret", "start")
    for old_text, new_text in cases:
        text_area.fill(old_text.replace("|", ""))
        expect(page.locator("#state")).to_have_text("Saved")
        text_area.evaluate("(element, offset) => element.setSelectionRange(offset, offset)", old_text.index("|"))
        write_from_command_line(app, "Caret", new_text.replace("|", ""))
        expect(text_area).to_have_value(new_text.replace("|", ""))
        page.keyboard.type("|")
        assert text_area.input_value() == new_text, text_area.input_value()


def check_conflict_notice(app: App, browser: Browser, page: Page) -> None:
    text_area = create_note(page, "Draft", "base")
    app.cluster.get_json("sync", "directory", "notes")
    text_area.fill("saved paragraph")
    expect(page.locator("#state")).to_have_text("Saved")
    (app.cluster.home / "directory" / "Draft.md").write_text("offline edit")
    app.cluster.get_json("sync", "directory", "notes")
    expect(text_area).to_have_value("offline edit")
    expect(page.locator("#alerts")).to_contain_text("Draft (conflict ")
    click_button(page.locator("#alerts"), "Open")
    expect(text_area).to_have_value("saved paragraph")
    expect(page.locator("#alerts")).not_to_contain_text("Draft (conflict ")
    click_button(page, "History")
    expect(page.locator("#versions")).to_contain_text("· unknown ·")


def check_first_keystrokes(app: App, browser: Browser, page: Page) -> None:
    """Each keystroke is in the task that selects the note, so it precedes the loading of that note."""
    click_and_type = "(element, text) => { element.click(); document.execCommand('insertText', false, text); }"
    create_note(page, "Keys old", "old")
    page.get_by_label("Title of a new note").fill("Keys new")
    page.get_by_role("button", name="Add", exact=True).evaluate(click_and_type, "at once")
    page.keyboard.type(", and later")
    find_note(page, "Keys old").evaluate(click_and_type, "not ")
    page.keyboard.type("so ")
    expect_state(page, "Keys new", "Saved")
    wait_for_saved_text(app, "Keys new", "at once, and later")
    wait_for_saved_text(app, "Keys old", "not so old")


def check_refused_names(app: App, browser: Browser, page: Page) -> None:
    create_note(page, "plain", "text")
    for title, expected in [(".attachments/x", "“.attachments” cannot"), ("plain.md/sub", "beside “plain”")]:
        submit_title(page, title)
        expect(page.locator("#alerts")).to_contain_text(expected)
        expect(page.get_by_label("Title of a new note")).to_have_value(title)


def check_refused_shares(app: App, browser: Browser, page: Page) -> None:
    create_note(page, "Holiday/Plan", "private")
    shares = app.cluster.get_json("shares")
    click_button(page, "Sharing")
    page.locator("#member").fill(get_other_identity(app))
    for name, expected in [
        ("Holidya", "No notebook has the name “Holidya”"),
        (".", "“.” cannot"),
        ("..", "“..” cannot"),
    ]:
        page.locator("#shared-name").fill(name)
        click_button(page, "Create the invitation")
        expect(page.locator("#sharing .errors")).to_contain_text(expected)
    assert app.cluster.get_json("shares") == shares


def check_removed_member(app: App, browser: Browser, page: Page) -> None:
    with share_notebook(browser, page, "Club") as member:
        click_button(page, "Sharing")
        rows = page.locator("#shares li").filter(has_text="Club")
        click_button(rows, "Stop sharing")
        expect(rows).to_have_count(1)
        for _ in ("before a reload", "after it"):
            expect(member.locator("#alerts")).to_contain_text("“Club” is no longer shared with you")
            expect(member.locator("#state")).to_have_text("Not shared")
            expect(member.locator("#text")).not_to_be_editable()
            member.reload()
        click_button(member, "Storage")
        expect(member.locator("#storage")).to_contain_text("leaves out the notebooks that other users share with you")


def check_read_only_notebook(app: App, browser: Browser, page: Page) -> None:
    with share_notebook(browser, page, "Manual", is_read_only=True) as member:
        expect(member.locator("#text")).not_to_be_editable()
        submit_title(member, "Manual/New")
        expect(member.locator("#alerts")).to_contain_text("You cannot change the notebook")
        app.cluster.set_online(False)
        try:
            member.reload()
            expect(member.locator("#state")).to_have_text("Read-only")
            expect(member.locator("#text")).not_to_be_editable()
        finally:
            app.cluster.set_online(True)


def check_left_read_only_notebook(app: App, browser: Browser, page: Page) -> None:
    with share_notebook(browser, page, "Handbook", is_read_only=True) as member:
        # Without an open note of a notebook, nothing else polls the shares.
        create_note(member, "Own", "text")
        click_button(member, "Sharing")
        click_button(member, "Leave")
        expect(member.locator("#shares li")).to_have_count(0)
        member.keyboard.press("Escape")

        def is_note_added() -> bool:
            submit_title(member, "Handbook/Mine")
            return member.get_by_label("Title of a new note").input_value() == ""

        wait_until("the name is free", is_note_added)
        expect_state(member, "Handbook/Mine", "Saved")


def check_note_that_an_equal_one_replaces(app: App, browser: Browser, page: Page) -> None:
    create_note(page, "Work/Plan", "agenda")
    app.cluster.set_online(False)
    try:
        app.cluster.get_json("mv", "notes/Work", "notes/Former")
        app.cluster.run_command("put", "-", "notes/Work/Plan.md", stdin=b"agenda")
    finally:
        app.cluster.set_online(True)
    expect_state(page, "Former/Plan", "Saved")
    # The app shows the second change only after it has handled the first.
    app.cluster.run_command("put", "-", "notes/Work/Other.md", stdin=b"other")
    expect_state(page, "Work/Other", "Saved")
    page.locator("#text").fill("private")
    wait_for_saved_text(app, "Work/Plan", "private")
    assert app.cluster.read_file("notes/Former/Plan.md") == b"agenda"


def check_known_bug_rename_closes_the_open_note(app: App, browser: Browser, page: Page) -> None:
    """An expected failure: journal/bugs/notes-rename-closes-editor.md."""
    create_note(page, "Before rename", "one")
    app.cluster.get_json("mv", "notes/Before rename.md", "notes/After rename.md")
    expect_state(page, "After rename", "Saved")
    expect(page.locator("#editor"), "the bug is fixed, so expect the new title").to_be_hidden()
    open_note(page, "After rename", "one").fill("one two")
    wait_for_saved_text(app, "After rename", "one two")
    expect(find_note(page, "Before rename")).to_have_count(0)


def check_editor_follows_no_copy_of_a_removed_note(app: App, browser: Browser, page: Page) -> None:
    create_note(page, "Removed source", "copied text")
    app.cluster.set_online(False)
    try:
        app.cluster.run_command("put", "-", "notes/Kept copy.md", stdin=b"copied text")
        app.cluster.run_command("rm", "--keep-history", "notes/Removed source.md")
    finally:
        app.cluster.set_online(True)
    expect_state(page, "Kept copy", "Saved")
    expect(page.locator("#editor")).to_be_hidden()


def check_title_of_a_removed_note(app: App, browser: Browser, page: Page) -> None:
    create_note(page, "Reused", "old text")
    page.locator("#attachment-input").set_input_files({"name": "old.txt", "mimeType": "text/plain", "buffer": b"x"})
    expect(page.locator("#attachments")).to_contain_text("old.txt")
    click_button(page, "Remove note")
    expect(find_note(page, "Reused")).to_have_count(0)
    page.evaluate("() => { confirm = (question) => (window.question = question) !== undefined; }")
    create_note(page, "Reused", "new text")
    assert "A removed note had this title" in page.evaluate("window.question ?? ''")
    click_button(page, "History")
    rows = page.locator("#versions li")
    expect(rows.last).to_contain_text("of a removed note")
    expect(rows.first).not_to_contain_text("of a removed note")


def check_dialog_messages(app: App, browser: Browser, page: Page) -> None:
    errors = page.locator("#storage .errors")
    click_button(page, "Storage")
    expect(page.locator("#bucket-id")).to_have_text(app.cluster.get_json("head")["bucket"])
    page.get_by_role("checkbox", checked=True).first.uncheck()
    click_button(page, "Move")
    expect(errors).to_contain_text("Select 3 providers")
    click_and_read = "(button) => { button.click(); return document.getElementById('audit-results').textContent; }"
    assert "Checking" in page.locator("#audit").evaluate(click_and_read)
    expect(page.locator("#audit-results")).to_contain_text("passed")
    expect(errors).to_be_empty()
    page.keyboard.press("Escape")
    app.cluster.set_online(False)
    try:
        click_button(page, "Storage")
        expect(errors.locator("span")).to_have_text("No connection to the providers. Try again later.")
    finally:
        app.cluster.set_online(True)


def check_providers_of_a_notebook(app: App, browser: Browser, page: Page) -> None:
    """After another device's unfinished move, only this list shows where a notebook is."""
    create_invitation(page, "Behind", get_other_identity(app))
    click_button(page, "Storage")
    rows = page.locator("#providers li").filter(has_text="has “Behind”")
    expect(rows).to_have_count(3)
    listed_ids = {row.get_by_role("checkbox").input_value()[:12] for row in rows.all()}
    click_button(page, "Audit")
    audited = page.locator("#audit-results li").filter(has_text="for notes/Behind")
    expect(audited).to_have_count(3)
    assert {text.split()[0] for text in audited.all_inner_texts()} == listed_ids


def check_interrupted_move(app: App, browser: Browser, page: Page) -> None:
    create_invitation(page, "Moved", get_other_identity(app))
    click_button(page, "Storage")
    expect(page.get_by_role("checkbox")).to_have_count(4)
    old_ids = app.cluster.get_json("head")["providers"]
    new_ids = {checkbox.input_value() for checkbox in page.get_by_role("checkbox").all()} - {old_ids[0]}
    for checkbox in page.get_by_role("checkbox").all():
        checkbox.set_checked(checkbox.input_value() in new_ids)
    # No request of this move leaves the page before the reload.
    page.evaluate("() => { WebSocket.prototype.send = () => {}; }")
    click_button(page, "Move")
    page.reload()
    expect(page.locator("#alerts")).to_contain_text("The move to other providers is unfinished")
    click_button(page, "Finish the move")
    expect(page.locator("#storage .alert, #move-result button")).to_be_visible()
    assert page.locator("#storage .alert").all_inner_texts() == []
    expect(page.locator("body")).not_to_contain_text("is unfinished")
    assert set(app.cluster.get_json("head")["providers"]) == new_ids
    click_button(page, "Audit")
    rows = page.locator("#audit-results li").filter(has_text="for notes/Moved")
    expect(rows).to_have_count(3)
    assert {text.split()[0] for text in rows.all_inner_texts()} == {provider[:12] for provider in new_ids}


def check_export_in_the_explorer(app: App, browser: Browser, page: Page) -> None:
    create_invitation(page, "Exported", get_other_identity(app))
    click_button(page, "Storage")
    archive = download_file(page, page, "Export")
    # A shared folder's archive is the last part, and the two copies of the table of parts follow it.
    offset = len(archive) - 2 * 8192 - 1
    damaged = archive[:offset] + bytes([archive[offset] ^ 1]) + archive[offset + 1 :]
    nodes = app.cluster.get_json("cluster", "status")["nodes"]
    page.goto(next(node["http_url"] for node in nodes if node["role"] == "ledger") + "/verify")
    for contents, expected in [
        (archive, "The file is valid.*Shared folder: "),
        (damaged, "The file is not valid.*the shared folder at offset"),
        (archive[:-1] + b"x", "The file is not valid.*table of its shared folders is damaged"),
    ]:
        page.get_by_label("File").set_input_files({"name": "file", "mimeType": "text/plain", "buffer": contents})
        click_button(page, "Verify")
        expect(page.get_by_role("status")).to_contain_text(re.compile(expected, re.DOTALL))


def check_large_note_after_an_outage(app: App, browser: Browser, page: Page) -> None:
    # A file of several chunks is not cached in advance.
    text = "\n".join(os.urandom(500).hex() for _ in range(3000))
    write_from_command_line(app, "Large", text)
    expect_state(page, "Large", "Saved")
    app.cluster.set_online(False)
    find_note(page, "Large").click()
    expect(page.locator("#alerts")).to_contain_text("current text is not in this browser")
    app.cluster.set_online(True)
    expect(page.locator("#state")).to_have_text("Saved")
    assert page.locator("#text").input_value() == text
    expect(page.locator("#alerts")).not_to_contain_text("current text is not in this browser")


def check_header_beside_many_notes(app: App, browser: Browser, page: Page) -> None:
    page.set_viewport_size({"width": 390, "height": 720})
    page.locator("#notes").evaluate("(list) => list.insertAdjacentHTML('beforeend', '<li>note</li>'.repeat(200))")
    button, form = page.locator("#open-storage").bounding_box(), page.locator("#new-note").bounding_box()
    assert button is not None and form is not None and button["y"] + button["height"] <= form["y"], (button, form)


def check_failed_sign_up(app: App, browser: Browser, page: Page) -> None:
    with browser.start_other_browser() as other_browser:
        page = open_app(other_browser).page
        page.evaluate("""() => {
          const fetchFile = fetch;
          fetch = async (path, options) =>
            path === "/sign-up" ? new Response("injected failure", { status: 500 }) : fetchFile(path, options);
        }""")
        for is_failing in (True, False):
            click_button(page, "Create an account")
            page.locator("#new-user-name").fill("Zuri")
            page.locator("#new-password").fill("correct horse battery")
            click_button(page, "I have written them down")
            if is_failing:
                expect(page.locator("#alerts")).to_contain_text("injected failure")
                page.reload()
        expect(page.locator("#workspace")).to_be_visible()


def check_known_bug_signed_out_device_stays_enrolled(app: App, browser: Browser, page: Page) -> None:
    """An expected failure: journal/bugs/notes-signed-out-device-stays-enrolled.md."""
    with browser.start_other_browser() as other_browser:
        page = open_app(other_browser).page
        phrase = sign_up(page)
        click_button(page, "Storage")
        click_button(page, "Sign out")
        page.locator("#phrase").fill(phrase)
        page.get_by_role("button", name="Sign in", exact=True).click()
        click_button(page, "Devices")
        expect(page.locator("#device-list")).to_contain_text("this device")
        assert page.locator("#device-list li").count() != 1, "the bug is fixed, so expect one device"


def check_known_bug_recovery_key_needs_no_login(app: App, browser: Browser, page: Page) -> None:
    """An expected failure: journal/bugs/notes-server-gives-recovery-key-without-login.md."""
    path = "/recovery-key?user=stranger"
    assert page.evaluate("async (path) => (await fetch(path, { method: 'POST', body: 'key' })).ok", path)
    with browser.start_other_browser() as other_browser:
        is_served = open_app(other_browser).page.evaluate("async (path) => (await fetch(path)).ok", path)
        assert is_served, "the bug is fixed, so expect a refusal"


def check_sign_out_during_an_upload(app: App, browser: Browser, page: Page) -> None:
    """It is the last check, because it signs the browser out."""
    second = browser.open_tab().page
    second.on("dialog", lambda dialog: dialog.dismiss())
    create_note(second, "Upload", "text")
    second.evaluate("() => { File.prototype.stream = () => new ReadableStream(); }")
    second.locator("#attachment-input").set_input_files({"name": "endless", "mimeType": "text/plain", "buffer": b"x"})
    expect(second.locator("#uploads")).to_contain_text("endless")
    click_button(page, "Storage")
    click_button(page, "Sign out")
    for tab in (page, second):
        expect(tab.locator("#welcome")).to_be_visible()
        expect(tab.locator("#notes li")).to_have_count(0)


def main() -> None:
    checks = [
        check for name, check in globals().items() if name.startswith("check_") and name in (sys.argv[2:] or [name])
    ]
    assert checks, "no check has that name"
    expect.set_options(timeout=TIMEOUT_MS)
    with start_cluster(sys.argv[1], provider_count=4) as cluster:
        cluster.run_command("--profile", "other", "init")
        app = App(cluster)
        try:
            with start_browser(app.start_server()) as browser:
                with open_app(browser).page as page:
                    cluster.run_command("init", "--recover", stdin=sign_up(page).encode())
                for check in checks:
                    with open_app(browser).page as page, run_step(browser, check.__name__):
                        expect(page.locator("#workspace")).to_be_visible()
                        check(app, browser, page)
        finally:
            app.stop_server()


if __name__ == "__main__":
    main()
