// The conditions that last: no connection, edits that cannot be saved, and a full or deleted database.

import { BucketlogError, type Session, type Status } from "bucketlog";
import { createButton, createElement, describeError, getElement } from "./dom.js";

const alerts = new Map<string, HTMLElement>();

/** Shows the alert `key`, or removes it if `text` is undefined. */
export function setAlert(key: string, text?: string, button?: HTMLElement): HTMLElement | undefined {
  if (alerts.get(key)?.firstChild?.textContent !== text) {
    alerts.get(key)?.remove();
    alerts.delete(key);
  }
  if (text !== undefined && !alerts.has(key)) {
    const alert = createElement("div", createElement("span", text), button ?? "");
    alert.className = "alert";
    getElement("alerts", HTMLElement).append(alert);
    alerts.set(key, alert);
  }
  return alerts.get(key);
}

/** Reports that the browser's database cannot be read or written. */
export function showStorageError(key: string, error: unknown, button?: HTMLElement): void {
  const kind = error instanceof BucketlogError ? error.kind : undefined;
  if (kind === "storage_deleted") {
    const text = "The browser has deleted this app's data. Unsaved edits are lost, so copy the open note's text first.";
    setAlert(
      kind,
      text,
      createButton("Reload", () => location.reload()),
    );
  } else if (kind === "storage_full") {
    setAlert(key, "This browser's storage is full, so the last edit is not stored. Free some space.", button);
  } else {
    setAlert(key, describeError(error), button);
  }
}

export function showStatus(session: Session, { error, failedEdits }: Status): void {
  const errors = [error, ...failedEdits.map((edit) => edit.error)];
  const isOffline = !navigator.onLine || errors.some((error) => error?.kind === "unavailable");
  const notice = "No connection to the providers. Your edits stay in this browser until they can be saved.";
  setAlert("offline", isOffline ? notice : undefined)?.classList.add("notice");
  if (error === undefined || error.kind === "unavailable") {
    setAlert("session");
  } else {
    showStorageError("session", new BucketlogError(error));
  }
  const edit = failedEdits.find((edit) => edit.error.kind !== "unavailable");
  const discardEdit = async (): Promise<void> => {
    if (edit && confirm(`Discard the unsaved edits of ${edit.path}?`)) {
      await session.discardEdits(edit.path);
    }
  };
  setAlert("edit", edit && `${edit.path} cannot be saved: ${edit.error.message}`, createButton("Discard", discardEdit));
}
