"""A `using` block ends while `waitForStatus` of its session is pending. CONTROL=1 has no pending call."""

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
      const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
      const failures = [];
      let wait, escapedSession;
      try {
        using session = await network.signIn(parameters[0]);
        escapedSession = session;
        if (!parameters[1]) wait = session.waitForStatus(1000);
        await sleep(1000);
      } catch (error) {
        failures.push(`the end of the block threw "${error}"`);
        try {
          escapedSession.close();
        } catch (error) {
          failures.push(`close() then threw "${error}"`);
        }
      }
      if ((await Promise.race([wait, sleep(5000).then(() => "pending")])) === "pending") {
        failures.push("waitForStatus is still pending");
      }
      return failures;
    """
    failures = tab.run_script(script, cluster.phrase, IS_CONTROL)
    byte_count = cluster.count_relayed_bytes()
    cluster.put_file("note.md", os.urandom(500_000))
    time.sleep(3)
    if (downloaded_bytes := cluster.count_relayed_bytes() - byte_count) > 400_000:
        failures.append(f"the session has then downloaded {downloaded_bytes} bytes")
    return "; ".join(failures)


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
