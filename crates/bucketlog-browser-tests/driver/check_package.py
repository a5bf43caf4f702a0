"""Tests the npm package in Chromium, against a local cluster, its relays and its command line.

Usage: check_package.py BUCKETLOG_EXECUTABLE [CHECK...]
"""

import base64
import hashlib
import json
import os
import sys
from pathlib import Path

from browser_harness import Browser, serve_directory, start_browser
from cluster_harness import Cluster, start_cluster, wait_until

PACKAGE_DIRECTORY = Path(__file__).resolve().parents[3] / "bindings/npm"
OFFLINE_NOTE_COUNT = 20
LARGE_FILE_BYTES = 12 << 20
MAX_AUTOSAVE_TRANSACTION_COUNT = 19
# A receipt that arrives with its checkpoint saves a write.
MAX_AUTOSAVE_WRITE_COUNT = 7
GET_ERROR_KIND = "try {{ await ({}) }} catch (error) {{ return error instanceof sdk.BucketlogError && error.kind }}"
RANDOM_BYTES = "Uint8Array.from({ length: 2 << 20 }, () => Math.random() * 256)"


def list_version_paths(cluster: Cluster, root: str) -> list[str]:
    return sorted(version["path"] for version in cluster.get_json("history", root)["versions"])


def check_notes(browser: Browser, cluster: Cluster) -> None:
    cluster.put_file("note", b"from the command line")
    tab = cluster.open_session(browser)
    full_width_phrase = cluster.phrase.replace("a", "\uff41").replace("e", "\uff45")
    key = tab.run_script("return network.derivePublicKey(parameters[0])", full_width_phrase)
    assert key == cluster.get_json("key")["key"]
    assert tab.run_script("return readText('note')") == "from the command line"
    tab.run_script("await setText('note', 'from the browser'); await waitForState('note', 'saved')")
    assert cluster.read_file("note") == b"from the browser"

    tab.run_script("globalThis.change = waitForState('live', 'saved')")
    cluster.put_file("live", b"live")
    assert tab.run_script("await change; return readText('live')") == "live"

    proof = tab.run_script("return session.proveVersion((await session.listHistory('note')).at(-1).number)")
    cluster.verify_file(proof.encode())
    altered_proof = proof.replace(json.loads(proof)["root"], "0" * 64)
    assert tab.run_script(GET_ERROR_KIND.format("network.verifyFile(parameters[0])"), altered_proof) == "verification"
    assert tab.run_script("return (await session.auditProviders()).map((audit) => audit.failure)") == [None] * 3


def check_invalid_arguments(browser: Browser, cluster: Cluster) -> None:
    tab = cluster.open_session(browser)
    for call in (
        "network.signIn('three invalid words')",
        "session.openDocument(5)",
        "session.openDocument('../note')",
        "session.createDocument('note').setContents(new ArrayBuffer(1))",
        "session.createDocument('note').setContents()",
        "session.writeFile('note', new ReadableStream({ start: (controller) => controller.enqueue(5) }))",
        "session.writeFile('note', 'text', { number: 1 })",
        "session.proveVersion(-1)",
        "session.openFile('note', 0.5)",
        "session.selectProviders('nearest')",
        "sdk.openNetwork({ genesis: '{}', relays: [] })",
        "sdk.openNetwork({ genesis: parameters[0], relays: [] })",
        "sdk.openNetwork({ genesis: parameters[0], relays: '/relay' })",
    ):
        assert tab.run_script(GET_ERROR_KIND.format(call), cluster.network_file.read_text()) == "invalid_input", call
    assert tab.run_script("return session.listDocuments('/')") == []


def check_large_file(browser: Browser, cluster: Cluster) -> None:
    contents = os.urandom(LARGE_FILE_BYTES)
    cluster.put_file("large", contents)
    tab = cluster.open_session(browser)
    # Inverted, so that every chunk is uploaded.
    tab.run_script("""
      const transform = (chunk, output) => output.enqueue(chunk.map((byte) => ~byte));
      const inverter = new TransformStream({ transform });
      await session.writeFile("inverted", (await session.openFile("large")).stream.pipeThrough(inverter));
      await session.renameTree("inverted", "copy");
    """)
    byte_range = tab.run_script("""
      const { stream } = await session.openFile("large", undefined, 1044000, 1000);
      const bytes = new Uint8Array(await new Response(stream).arrayBuffer());
      await session.deleteTree("large");
      return bytes.toBase64();
    """)
    assert base64.b64decode(byte_range) == contents[1044000:1045000]
    assert cluster.read_file("copy") == contents.translate(bytes(range(255, -1, -1)))

    # Neither a failed source nor an abort leaves a part of the file.
    for end_upload in ("controller.error(new Error('ended'))", "abortController.abort(new Error('ended'))"):
        script = f"""
          const abortController = new AbortController();
          let count = 0;
          const pull = (controller) => (++count < 4 ? controller.enqueue({RANDOM_BYTES}) : {end_upload});
          await session.writeFile("partial", new ReadableStream({{ pull }}), undefined, abortController.signal);
        """
        tab.assert_failure(script, "ended")
    assert [file["path"] for file in cluster.get_json("ls")["files"]] == ["copy"]

    read_archive = "return new Uint8Array(await new Response(await session.exportArchive()).arrayBuffer()).toBase64()"
    (cluster.home / "archive").write_bytes(base64.b64decode(tab.run_script(read_archive)))
    expected_hash = hashlib.sha256(cluster.read_file("copy")).digest()
    for command in ("verify", "import"):
        cluster.get_json(command, "archive")
    assert hashlib.sha256(cluster.read_file("copy")).digest() == expected_hash


def check_upload_is_not_downloaded(browser: Browser, cluster: Cluster) -> None:
    tab = cluster.open_network(browser.open_tab())
    script = f"""
      let receivedBytes = 0;
      globalThis.WebSocket = class extends WebSocket {{
        constructor(url) {{
          super(url);
          this.addEventListener("message", ({{ data }}) => (receivedBytes += data.byteLength));
        }}
      }};
      const session = await network.signIn(parameters[0]);
      await session.writeFile("large", new Blob(Array.from({{ length: 20 }}, () => {RANDOM_BYTES})));
      return receivedBytes;
    """
    received_bytes = tab.run_script(script, cluster.phrase)
    assert received_bytes < 10 << 20, f"an upload of 40 MiB has received {received_bytes} bytes"


def check_upload_keeps_its_source(browser: Browser, cluster: Cluster) -> None:
    """An upload frees the buffers that it reads from a Blob, and never those of the application."""
    script = f"""
      const bytes = {RANDOM_BYTES};
      await session.writeFile("array", bytes);
      const start = (controller) => {{ controller.enqueue(bytes); controller.close(); }};
      await session.writeFile("stream", new ReadableStream({{ start }}));
      await session.writeFile("blob", new Blob([bytes, bytes, bytes]));
      return bytes.toBase64();
    """
    contents = base64.b64decode(cluster.open_session(browser).run_script(script))
    assert [cluster.read_file(path) for path in ("array", "stream", "blob")] == [contents, contents, contents * 3]


def check_reused_buffer(browser: Browser, cluster: Cluster) -> None:
    """A call stores the bytes that its buffer has at the time of the call."""
    script = """
      const note = await session.openDocument("queued");
      const buffer = new TextEncoder().encode("first text");
      const calls = [note.setContents(buffer), session.writeFile("written", buffer)];
      buffer.fill(0x78);
      await Promise.all(calls);
      await waitForState("queued", "saved");
    """
    cluster.open_session(browser).run_script(script)
    actual = [cluster.read_file(path) for path in ("queued", "written")]
    assert actual == [b"first text"] * 2, actual


def check_autosave_transaction_count(browser: Browser, cluster: Cluster) -> None:
    script = """
      const note = await session.openDocument("note");
      const { transaction } = IDBDatabase.prototype;
      let count = [0, 0];
      IDBDatabase.prototype.transaction = function (...options) {
        count[0] += 1;
        count[1] += options[1] === "readwrite" ? 1 : 0;
        return transaction.apply(this, options);
      };
      const changes = session.watchDocuments("note").getReader();
      await changes.read();
      const counts = [];
      for (let index = 0; index < 21; index++) {
        count = [0, 0];
        await note.setContents(`version ${index}`);
        while ((await changes.read()).value.changed[0].state !== "saved");
        counts.push([...count]);
      }
      return counts;
    """
    counts = cluster.open_session(browser).run_script(script)
    transaction_count, write_count = (sorted(column)[len(counts) // 2] for column in zip(*counts, strict=True))
    assert 0 < write_count <= MAX_AUTOSAVE_WRITE_COUNT, counts
    assert write_count < transaction_count <= MAX_AUTOSAVE_TRANSACTION_COUNT, counts


def check_session_lifetime(browser: Browser, cluster: Cluster) -> None:
    tab = cluster.open_network(browser.open_tab())
    script = """
      const session = await network.signIn(parameters[0]);
      globalThis.note = await session.openDocument("note");
      globalThis.changes = session.watchDocuments("/").getReader();
      globalThis.registry = new FinalizationRegistry(() => (globalThis.isCollected = true));
      registry.register({}, undefined);
    """
    tab.run_script(script, cluster.phrase)
    script = (
        "globalThis.garbage = Array.from({ length: 3e6 }, (_, index) => ({ index })); return globalThis.isCollected"
    )
    wait_until("the garbage collector has run", lambda: bool(tab.run_script(script)))
    tab.run_script("""
      await note.setContents("text");
      while (!(await changes.read()).value.changed.some(({ state }) => state === "saved"));
    """)
    assert cluster.read_file("note") == b"text"

    script = """
      const session = await network.signIn(parameters[0]);
      const document = await session.openDocument("note");
      const [wait, edit] = [session.waitForStatus(1e9), document.setContents("disposed")];
      for (const object of [document, session, session]) object[Symbol.dispose]();
      session.close();
      await edit;
      return (await wait).isClosed;
    """
    assert tab.run_script(script, cluster.phrase) is True
    wait_until("the first session has saved the edit", lambda: cluster.read_file("note") == b"disposed")


def check_guest(browser: Browser, cluster: Cluster) -> None:
    cluster.put_file("note", b"from the owner")
    tab = cluster.open_network(browser.open_tab())
    key = tab.run_script("return network.derivePublicKey((globalThis.phrase = network.generatePhrase()))")
    parameters = (cluster.get_json("grant", key)["invitation"], cluster.get_json("key")["key"])
    tab.run_script("globalThis.session = await network.joinBucket(phrase, ...parameters)", *parameters)
    assert tab.run_script("return readText('note')") == "from the owner"
    tab.run_script("await setText('note', 'from the guest'); await waitForState('note', 'saved')")
    assert cluster.read_file("note") == b"from the guest"
    cluster.get_json("revoke", key)
    assert tab.run_script(GET_ERROR_KIND.format("session.writeFile('other', 'text')")) == "refused"


def check_full_quota(browser: Browser, cluster: Cluster) -> None:
    tab = browser.open_tab()
    tab.send_storage_command("overrideQuotaForOrigin", quotaSize=1 << 20)
    tab = cluster.open_session(browser)
    tab.run_script("globalThis.note = session.createDocument('note')")
    assert tab.run_script(GET_ERROR_KIND.format(f"note.setContents({RANDOM_BYTES})")) == "storage_full"
    assert tab.run_script("return session.listDocuments('/')") == []
    assert cluster.get_json("ls")["files"] == []
    tab.run_script("await note.setContents('short'); await waitForState('note', 'saved')")
    assert list_version_paths(cluster, "note") == ["note"]


def check_eviction(browser: Browser, cluster: Cluster) -> None:
    tab = cluster.open_session(browser)
    tab.run_script("await setText('saved', 'text'); await waitForState('saved', 'saved')")
    cluster.set_online(False)
    tab.run_script(
        "await setText('lost', 'text'); globalThis.wait = waitForState('lost', 'saved'); wait.catch(() => {})"
    )
    tab.send_storage_command("clearDataForOrigin", storageTypes="indexeddb")
    for call in ("wait", "session.listDocuments('/')", "session.createDocument('new').setContents('text')"):
        assert tab.run_script(GET_ERROR_KIND.format(call)) == "storage_deleted", call
    tab.page.close()
    cluster.set_online(True)
    assert cluster.open_session(browser).run_script("return readText('saved')") == "text"
    assert list_version_paths(cluster, "/") == ["saved"]


def check_offline_edits(browser: Browser, cluster: Cluster) -> None:
    tab = cluster.open_session(browser)
    cluster.set_online(False)
    for index in range(OFFLINE_NOTE_COUNT):
        tab.run_script("await setText(...parameters)", f"offline/{index}", f"text {index}")
    browser.kill_and_restart()

    tabs = [cluster.open_session(browser) for _ in range(2)]
    assert tabs[1].run_script("return readText('offline/0')") == "text 0"
    cluster.kill_process("provider-0")
    cluster.set_online(True)
    for tab in tabs:
        tab.run_script("session.retryNow()")
    paths = [f"offline/{index}" for index in range(OFFLINE_NOTE_COUNT)]
    for tab in tabs:
        tab.run_script("for (const path of parameters) await waitForState(path, 'saved')", *paths)
    assert list_version_paths(cluster, "offline") == sorted(["offline", *paths])
    assert cluster.read_file("offline/7") == b"text 7"


def check_closed_tab(browser: Browser, cluster: Cluster) -> None:
    """An idle tab learns of the edit of one that has no connection, and saves it after that one is closed."""
    idle_tab = cluster.open_session(browser, relays=[cluster.links[0].url])
    idle_tab.run_script("await setText('first', 'text'); await waitForState('first', 'saved')")
    idle_tab.run_script("globalThis.wait = waitForState('note', 'unsaved')")
    cluster.links[1].set_online(False)
    tab = cluster.open_session(browser, relays=[cluster.links[1].url])
    tab.run_script("await setText('note', 'text')")
    tab.page.close()
    idle_tab.run_script("await wait; await waitForState('note', 'saved')")
    assert list_version_paths(cluster, "note") == ["note"]


def check_silent_ledger_connection(browser: Browser, cluster: Cluster) -> None:
    tab = cluster.open_session(browser)
    assert tab.run_script("return (await session.listProviders()).length") == 3
    for link in cluster.links:
        link.silence_connections()
    # A cancelled call resets its HTTP/2 stream, and the next one outlasts the connection.
    tab.assert_failure("await session.listProviders(AbortSignal.timeout(4000))", "timed out")
    assert tab.run_script("return (await session.listProviders()).length") == 3


def check_relay_failover(browser: Browser, cluster: Cluster) -> None:
    """The preferred relay first accepts no WebSocket, and then accepts them and drops their traffic."""
    with cluster.pause_processes(["relay-0"]):
        tab = cluster.open_session(browser, database="paused")
        tab.run_script("await setText('paused', 'text'); await waitForState('paused', 'saved')")
    cluster.links[0].drops_new_traffic = True
    tab = cluster.open_session(browser, database="dropping")
    tab.run_script("await setText('dropping', 'text'); await waitForState('dropping', 'saved')")
    assert cluster.links[0].silent_sockets
    assert list_version_paths(cluster, "/") == ["dropping", "paused"]


def check_dispute(browser: Browser, cluster: Cluster) -> None:
    """The leader acknowledges an edit that its paused followers keep it from saving, and the browser then crashes."""
    cluster.run_command("append", "-", "--receipt", "receipt.json", stdin=b"blob")
    leader = json.loads((cluster.home / "receipt.json").read_text())["receipt"]["proposal"]["proposer"]
    followers = [provider for provider in cluster.get_json("head")["providers"] if provider != leader]
    tab = cluster.open_session(browser)
    tab.run_script("await setText('note', 'first'); await waitForState('note', 'saved')")
    # A write needs a fresh read of the last 2 s, which needs a follower. A loaded machine may miss that.
    for attempt_count in range(1, 11):
        tab.run_script("globalThis.timer = setInterval(() => session.prepareWrite().catch(() => {}), 100)")
        with cluster.pause_processes(followers):
            script = """
              clearInterval(timer);
              await setText("note", parameters[0]);
              const timeout = new Promise((end) => setTimeout(end, 8000, "late"));
              return Promise.race([waitForState("note", "acknowledged"), timeout]);
            """
            if tab.run_script(script, f"attempt {attempt_count}") != "late":
                wait_until("the receipt is stored", lambda: bool(tab.run_script("return session.listReceipts()")))  # noqa: B023
                browser.kill_and_restart()
                tab = cluster.open_session(browser)
                cluster.verify_file(tab.run_script("return (await session.listReceipts())[0]").encode())
                evidence = tab.run_script("""
                  let status = session.getStatus();
                  while (status.evidence.length === 0) status = await session.waitForStatus(status.revision);
                  return status.evidence[0];
                """)
                assert leader in cluster.verify_file(evidence.encode())
                assert tab.run_script("return (await session.listDocuments('note'))[0].state") != "saved"
                break
        tab.run_script("await waitForState('note', 'saved')")
    else:
        raise AssertionError("no edit was acknowledged")
    tab.run_script("await waitForState('note', 'saved')")
    assert list_version_paths(cluster, "/") == ["note"] * (1 + attempt_count)


def main() -> None:
    checks = [
        check for name, check in globals().items() if name.startswith("check_") and name in (sys.argv[2:] or [name])
    ]
    assert checks, "no check has that name"
    with serve_directory(PACKAGE_DIRECTORY / "dist") as origin:
        for check in checks:
            with start_cluster(sys.argv[1]) as cluster, start_browser(origin) as browser:
                cluster.create_owner()
                check(browser, cluster)
            print(f"{check.__name__} passed", flush=True)


if __name__ == "__main__":
    main()
