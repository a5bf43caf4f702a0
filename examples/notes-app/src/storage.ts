// The dialog for providers, audits, evidence, the export and the account.

import type { AuditResult, ProviderInfo, Session } from "bucketlog";
import { signOut } from "./account.js";
import { bindButton, createElement, createRow, getElement } from "./dom.js";
import { createDownloadButton, downloadFile } from "./downloads.js";

function shortenId(id: string): string {
  return id.slice(0, 12);
}

function createProviderRow({ id, isPrimary, isHealthy }: ProviderInfo): HTMLElement {
  const checkbox = Object.assign(createElement("input"), { type: "checkbox", value: id, checked: isPrimary });
  const remarks = `${isPrimary ? " · has your notes" : ""}${isHealthy ? "" : " · recently unreachable"}`;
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

  bindButton("open-storage", async () => {
    getElement("storage", HTMLDialogElement).showModal();
    await showProviders();
  });
  for (const goal of ["cheapest", "fastest"] as const) {
    bindButton(`select-${goal}`, async () => {
      const ids = await session.selectProviders(goal);
      listCheckboxes().forEach((checkbox) => (checkbox.checked = ids.includes(checkbox.value)));
    });
  }
  bindButton("move", async () => {
    const result = getElement("move-result", HTMLElement);
    const ids = listCheckboxes().flatMap(({ checked, value }) => (checked ? [value] : []));
    result.replaceChildren();
    if (ids.length !== 3) {
      throw new Error(`Select 3 providers, not ${ids.length}.`);
    }
    const proof = await session.migrateBucket(ids);
    await showProviders();
    const button = proof === undefined ? "" : createDownloadButton("Proof of the move", "continuity.json", proof);
    result.replaceChildren("Your notes are with the selected providers. ", button);
  });
  bindButton("audit", async () => {
    const list = getElement("audit-results", HTMLElement);
    list.replaceChildren();
    list.replaceChildren(...(await session.auditProviders()).map(createAuditRow));
  });
  bindButton("export", async () => downloadFile("notes.archive", await session.exportArchive()));
  bindButton("sign-out", async () => {
    const unsavedCount = (await session.listDocuments("/")).filter(({ state }) => state !== "saved").length;
    const warning =
      unsavedCount > 0 ? `${unsavedCount} unsaved notes stay in this browser until you sign in again. ` : "";
    if (
      confirm(`${warning}To sign in again, you need another device, your password or the recovery phrase. Sign out?`)
    ) {
      signOut();
    }
  });
}
