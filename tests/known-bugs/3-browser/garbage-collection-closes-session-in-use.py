"""A page keeps an open document and a watcher, but no reference to their session. CONTROL=1 keeps one."""

import importlib.util
import os
import shutil
import sys
import time
import traceback
from pathlib import Path

# The project's virtual environment has Playwright.
if not importlib.util.find_spec("playwright"):
    os.execv(".venv/bin/python", [".venv/bin/python", *sys.argv])
sys.path.insert(0, "crates/bucketlog-browser-tests/driver")

from browser_harness import serve_directory, start_browser  # noqa: E402
from cluster_harness import start_cluster  # noqa: E402

IS_CONTROL = os.environ.get("CONTROL") == "1"


def run_scenario(browser, cluster):
    tab = cluster.open_network(browser.open_tab())
    script = """
      const session = await network.signIn(parameters[0]);
      if (parameters[1]) globalThis.keptSession = session;
      globalThis.note = await session.openDocument("note.md");
      globalThis.changes = session.watchDocuments("/").getReader();
      await note.setContents("first");
      while (!(await changes.read()).value.changed.some(({ state }) => state === "saved"));
    """
    tab.run_script(script, cluster.phrase, IS_CONTROL)
    # Ordinary allocations cause a garbage collection.
    for _ in range(20):
        tab.run_script("globalThis.garbage = Array.from({ length: 3e6 }, (_, index) => ({ index })); return 0")
        time.sleep(0.2)
    is_done = tab.run_script("await note.setContents('second'); return (await changes.read()).done")
    time.sleep(10)
    if (saved := cluster.read_file("note.md")) != b"second":
        return f"10 s after setContents the bucket has {saved}, expected b'second'; the watcher has ended: {is_done}"


if __name__ == "__main__":
    try:
        with (
            serve_directory(Path("bindings/npm/dist")) as origin,
            start_cluster(shutil.which("bucketlog")) as cluster,
            start_browser(origin) as browser,
        ):
            cluster.create_owner()
            failure = run_scenario(browser, cluster)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print(f"BUG: {failure}" if failure else "correct")
    sys.exit(1 if failure else 0)
