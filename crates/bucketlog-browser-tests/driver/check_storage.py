"""Tests the runtime and the IndexedDB store in Chromium.

Usage: check_storage.py MODULE_DIRECTORY
"""

import sys
from pathlib import Path

from browser_harness import Browser, Tab, serve_directory, start_browser

MODULE_PATH = "/bucketlog_browser_tests.js"
OPEN_STORE = "globalThis.store = await tests.Store.open(parameters[0])"
RUN_IN_WORKER = """
  const source = `import init, * as tests from "${location.origin}${parameters[0]}";
    await init(); await tests.check_runtime(); await tests.check_conformance("worker"); postMessage("passed");`;
  const worker = new Worker(URL.createObjectURL(new Blob([source], { type: "text/javascript" })), { type: "module" });
  return new Promise((end) => (worker.onmessage = worker.onerror = (event) => end(event.data ?? event.message)));
"""


def open_test_tab(browser: Browser) -> Tab:
    """Returns a tab whose global `tests` has the module's exports."""
    tab = browser.open_tab()
    tab.run_script("globalThis.tests = await import(parameters[0]); await tests.default()", MODULE_PATH)
    return tab


def check_conformance(browser: Browser) -> None:
    tab = open_test_tab(browser)
    tab.run_script("await tests.check_runtime(); await tests.check_conformance('page')")
    result = tab.run_script(RUN_IN_WORKER, MODULE_PATH)
    assert result == "passed", result


def check_concurrent_tabs(browser: Browser) -> None:
    tabs = [open_test_tab(browser) for _ in range(3)]
    for tab in tabs:
        tab.run_script(OPEN_STORE, "tabs")
    for tab in tabs:
        tab.run_script("globalThis.appends = store.append_bytes('key', 200)")
    for tab in tabs:
        tab.run_script("await appends")
    assert tabs[0].run_script("return store.read_length('key')") == 600


def check_crash(browser: Browser) -> None:
    for expected_length in (None, 20, 40):
        tab = open_test_tab(browser)
        tab.run_script(OPEN_STORE, "crash")
        assert tab.run_script("return store.read_length('key')") == expected_length
        tab.run_script("await store.append_bytes('key', 20)")
        browser.kill_and_restart()


def check_full_quota(browser: Browser) -> None:
    tab = open_test_tab(browser)
    # Chromium caches an origin's free space at its first write.
    tab.send_storage_command("overrideQuotaForOrigin", quotaSize=1 << 20)
    tab.run_script(OPEN_STORE, "quota")
    tab.run_script("await store.set_length('key', 1000)")
    tab.assert_failure("await store.set_length('key', 2 << 20)", "the local storage is full")
    assert tab.run_script("return store.read_length('key')") == 1000
    tab.send_storage_command("overrideQuotaForOrigin", quotaSize=1 << 30)
    assert tab.run_script("await store.set_length('key', 2 << 20); return store.read_length('key')") == 2 << 20


def check_deletion(browser: Browser) -> None:
    tab, other_tab = open_test_tab(browser), open_test_tab(browser)
    for is_evicted in (True, False):
        tab.run_script(OPEN_STORE, "deleted")
        tab.run_script("await store.set_length('key', 1)")
        if is_evicted:
            tab.send_storage_command("clearDataForOrigin", storageTypes="indexeddb")
        else:
            other_tab.run_script("await new Promise((end) => (indexedDB.deleteDatabase('deleted').onsuccess = end))")
        # Another tab may create the database again before this one notices.
        other_tab.run_script(OPEN_STORE, "deleted")
        for call in ("read_length('key')", "set_length('key', 1)"):
            tab.assert_failure(f"await store.{call}", "was deleted while it was open")
        assert other_tab.run_script("return store.read_length('key')") is None


def check_deletion_during_a_transaction(browser: Browser) -> None:
    tab = open_test_tab(browser)
    for _ in range(10):
        tab.run_script(OPEN_STORE, "busy")
        tab.run_script(
            "globalThis.reads = (async () => { for (;;) await store.read_length('key') })(); reads.catch(() => {})"
        )
        tab.send_storage_command("clearDataForOrigin", storageTypes="indexeddb")
        tab.assert_failure("await reads", "was deleted while it was open")


def main() -> None:
    for check in [check for name, check in globals().items() if name.startswith("check_")]:
        with serve_directory(Path(sys.argv[1])) as origin, start_browser(origin) as browser:
            check(browser)
        print(f"{check.__name__} passed")


if __name__ == "__main__":
    main()
