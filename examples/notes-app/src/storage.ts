// The dialog for providers, audits, evidence, the export and the account.

import { type AuditResult, BucketlogError, type ProviderInfo, type Session } from "bucketlog";
import { signOut } from "./account.js";
import { setAlert } from "./alerts.js";
import { bindButton, checkOnline, createButton, createElement, createRow, getElement } from "./dom.js";
import { createDownloadButton, downloadFile } from "./downloads.js";
import { getTitle } from "./paths.js";

const UNFINISHED_MOVE =
  "The move to other providers is unfinished, so some notes or notebooks may still be with the old ones.";

function shortenId(id: string): string {
  return id.slice(0, 12);
}

function createProviderRow({ id, isPrimary, folders, isHealthy }: ProviderInfo): HTMLElement {
  const checkbox = Object.assign(createElement("input"), { type: "checkbox", value: id, checked: isPrimary });
  const notebooks = folders.map((path) => ` · has “${getTitle(path)}”`).join("");
  const remarks = `${isPrimary ? " · has your notes" : ""}${notebooks}${isHealthy ? "" : " · recently unreachable"}`;
  return createElement("li", createElement("label", checkbox, createElement("code", shortenId(id)), remarks));
}

function createAuditRow({ provider, folder, failure, evidence }: AuditResult): HTMLElement {
  const name = shortenId(provider) + (folder === undefined ? "" : ` for ${folder}`);
  if (evidence !== undefined) {
    const button = createDownloadButton("Evidence", `audit-${shortenId(provider)}.json`, evidence);
    return createRow(`${name} failed: ${failure ?? ""}`, button);
  }
  return createRow(`${name} ${failure === undefined ? "passed" : `was not checked: ${failure}`}`);
}

/** `files` only grows during a session. */
export function showEvidence(files: readonly string[]): void {
  const list = getElement("evidence", HTMLElement);
  for (const file of files.slice(list.childElementCount)) {
    const number = list.childElementCount + 1;
    list.append(
      createRow(`Broken promise ${number}`, createDownloadButton("Download", `evidence-${number}.json`, file)),
    );
  }
  getElement("open-storage", HTMLElement).textContent = files.length > 0 ? `Storage (${files.length})` : "Storage";
}

export function bindStorageDialog(session: Session): void {
  const providerList = getElement("providers", HTMLElement);
  const listCheckboxes = (): HTMLInputElement[] => [...providerList.querySelectorAll("input")];
  const showProviders = async (): Promise<void> =>
    providerList.replaceChildren(...(await session.listProviders()).map(createProviderRow));

  // The page moves the vault and then each notebook, so the providers' IDs stay under this key until the last has moved.
  const moveKey = `unfinished-move-${session.getIdentity()}`;
  const moveResult = getElement("move-result", HTMLElement);
  const auditResults = getElement("audit-results", HTMLElement);
  let isMoving = false;

  const showUnfinishedMove = (): void => {
    const isUnfinished = !isMoving && localStorage.getItem(moveKey) !== null;
    setAlert("move", isUnfinished ? UNFINISHED_MOVE : undefined, createContinueButton())?.classList.add("notice");
    getElement("unfinished-move", HTMLElement).replaceChildren(
      ...(isUnfinished ? [`${UNFINISHED_MOVE} `, createContinueButton()] : []),
    );
  };
  const moveNotes = async (ids: string[]): Promise<void> => {
    const previousIds = localStorage.getItem(moveKey);
    localStorage.setItem(moveKey, ids.join());
    isMoving = true;
    showUnfinishedMove();
    moveResult.replaceChildren("Moving your notes. Keep this page open.");
    try {
      const proof = await session.migrateBucket(ids);
      if (localStorage.getItem(moveKey) === ids.join()) {
        localStorage.removeItem(moveKey);
      }
      auditResults.replaceChildren();
      await showProviders();
      const button = proof === undefined ? "" : createDownloadButton("Proof of the move", "continuity.json", proof);
      moveResult.replaceChildren("Your notes are with the selected providers. ", button);
    } catch (error) {
      moveResult.replaceChildren();
      // The SDK has refused `ids`, so this move has not started.
      if (error instanceof BucketlogError && error.kind === "invalid_input") {
        if (previousIds === null) {
          localStorage.removeItem(moveKey);
        } else {
          localStorage.setItem(moveKey, previousIds);
        }
      }
      throw error;
    } finally {
      isMoving = false;
      showUnfinishedMove();
    }
  };
  // The user decides, because another device may have moved the notes elsewhere since.
  const createContinueButton = (): HTMLElement =>
    createButton("Finish the move", async () => {
      const ids = localStorage.getItem(moveKey)?.split(",");
      getElement("storage", HTMLDialogElement).showModal();
      await (ids && moveNotes(ids));
    });
  showUnfinishedMove();
  addEventListener("storage", ({ key }) => key === moveKey && showUnfinishedMove());

  bindButton("open-storage", async () => {
    getElement("bucket-id", HTMLElement).textContent = session.getBucketId();
    getElement("storage", HTMLDialogElement).showModal();
    checkOnline();
    await showProviders();
  });
  for (const goal of ["cheapest", "fastest"] as const) {
    bindButton(`select-${goal}`, async () => {
      const ids = await session.selectProviders(goal);
      listCheckboxes().forEach((checkbox) => (checkbox.checked = ids.includes(checkbox.value)));
    });
  }
  bindButton("move", async () => {
    const ids = listCheckboxes().flatMap(({ checked, value }) => (checked ? [value] : []));
    if (isMoving) {
      throw new Error("Another move is in progress.");
    }
    moveResult.replaceChildren();
    if (ids.length !== 3) {
      throw new Error(`Select 3 providers, not ${ids.length}.`);
    }
    await moveNotes(ids);
  });
  bindButton("audit", async () => {
    let results: AuditResult[] = [];
    auditResults.replaceChildren(createRow("Checking. A provider that does not answer can take a few minutes."));
    try {
      results = await session.auditProviders();
    } finally {
      auditResults.replaceChildren(...results.map(createAuditRow));
    }
  });
  bindButton("export", async () => downloadFile("notes.archive", await session.exportArchive()));
  bindButton("sign-out", async () => {
    const unsavedCount = (await session.listDocuments("/")).filter(({ state }) => state !== "saved").length;
    const warning =
      unsavedCount > 0 ? `${unsavedCount} unsaved notes stay in this browser until you sign in again. ` : "";
    if (
      confirm(
        `${warning}Uploads in progress are cancelled. This browser stays in Devices until you revoke it there. To sign in again, you need another device, your password or the recovery phrase. Sign out?`,
      )
    ) {
      signOut();
    }
  });
}
