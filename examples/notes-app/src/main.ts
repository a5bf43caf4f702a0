import { openNetwork } from "bucketlog";
import { addSignOutHandler, openSession, showScreen } from "./account.js";
import { showStatus } from "./alerts.js";
import { bindDeviceDialog } from "./devices.js";
import { showError } from "./dom.js";
import { bindNotes } from "./notes.js";
import { bindSharingDialog } from "./sharing.js";
import { bindStorageDialog, showEvidence } from "./storage.js";

/** What `server.ts` serves as `/config.json`. */
interface Config {
  genesis: string;
  relays: string[];
  /** The company's key, which may renew a user's bucket and move it, but cannot read it. */
  manager: string;
}

async function runApp(): Promise<void> {
  const { genesis, relays, manager } = (await (await fetch("/config.json")).json()) as Config;
  const session = await openSession(await openNetwork({ genesis, relays, wasmModule: "/module.wasm" }), manager);
  addSignOutHandler(() => session.close());
  showScreen("workspace");
  bindNotes(session);
  bindStorageDialog(session);
  bindDeviceDialog(session);
  bindSharingDialog(session);
  addEventListener("online", () => session.retryNow());
  addEventListener("offline", () => showStatus(session, session.getStatus()));
  for (let status = session.getStatus(); !status.isClosed; status = await session.waitForStatus(status.revision)) {
    showStatus(session, status);
    showEvidence(status.evidence);
  }
}

// Some browsers have no service workers in private windows. The app then needs the network to start.
if ("serviceWorker" in navigator) {
  navigator.serviceWorker.register("/service-worker.js").catch(console.warn);
}
runApp().catch(showError);
