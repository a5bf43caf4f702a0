// The dialog that shares notebooks with other users. A notebook is a shared folder below `notes`.

import { type Access, BucketlogError, type Grant, type Session, type ShareInfo } from "bucketlog";
import { callServer } from "./account.js";
import {
  bindButton,
  bindForm,
  checkOnline,
  createButton,
  createElement,
  createRow,
  getElement,
  getValue,
} from "./dom.js";
import { checkNotebookPath, NOTES_ROOT } from "./paths.js";

const ACCESS_LABELS: Record<Access, string> = {
  audit: "can audit",
  read: "can read",
  write: "can edit",
  delete: "can edit and delete",
};

/** The SDK creates a missing directory, so a mistyped name would become a new, empty notebook. */
async function checkNotebookExists(session: Session, path: string): Promise<void> {
  const hasNote = (await session.listDocuments(path)).some((document) => document.path.startsWith(`${path}/`));
  if (!hasNote && !(await session.listShares()).some((share) => share.path === path)) {
    const name = path.slice(NOTES_ROOT.length + 1);
    throw new Error(`No notebook has the name “${name}”. To create it, add a note titled “${name}/…”.`);
  }
}

/** The company pays for the notebook's bucket as it does for the account's. */
async function shareNotebook(session: Session, path: string, identity: string, access: Access): Promise<string> {
  await checkNotebookExists(session, path);
  try {
    return await session.shareFolder(path, identity, access);
  } catch (error) {
    if (!(error instanceof BucketlogError && error.kind === "payment_required")) {
      throw error;
    }
    await callServer("/sign-up", await session.createShareRequest(path));
    return session.shareFolder(path, identity, access);
  }
}

export function bindSharingDialog(session: Session): void {
  const result = getElement("sharing-result", HTMLElement);
  const invitation = getElement("new-invitation", HTMLTextAreaElement);
  const getPath = (id: string): string => {
    const path = `${NOTES_ROOT}/${getValue(id).trim()}`;
    checkNotebookPath(path);
    return path;
  };

  const createShareRows = ({ path, owner, state, members }: ShareInfo): HTMLElement[] => {
    const isOwn = owner === session.getIdentity();
    const name = path.replace(`${NOTES_ROOT}/`, "");
    const removeMember = async ({ key }: Grant): Promise<void> => {
      if (confirm(`Stop sharing ${name} with ${key.slice(0, 12)}?`)) {
        await session.unshareFolder(path, key);
        await showShares();
      }
    };
    const leaveNotebook = async (): Promise<void> => {
      if (confirm(`Leave ${name}? Its notes stay with its owner.`)) {
        await session.removeTree(path);
        await showShares();
      }
    };
    const createMemberRow = (member: Grant): HTMLElement =>
      createRow(
        `${name} · ${member.key.slice(0, 12)} ${ACCESS_LABELS[member.access]}`,
        createButton("Stop sharing", () => removeMember(member)),
      );
    const remark = state === "active" ? "" : ` · ${state}`;
    return isOwn
      ? [createRow(`${name} · yours${remark}`), ...members.map(createMemberRow)]
      : [createRow(`${name} · from ${owner.slice(0, 12)}${remark}`, createButton("Leave", leaveNotebook))];
  };
  const showShares = async (): Promise<void> => {
    const shares = await session.listShares();
    getElement("shares", HTMLElement).replaceChildren(...shares.flatMap(createShareRows));
  };

  bindButton("open-sharing", async () => {
    getElement("identity", HTMLElement).replaceChildren(createElement("code", session.getIdentity()));
    result.textContent = "";
    invitation.hidden = true;
    getElement("sharing", HTMLDialogElement).showModal();
    checkOnline();
    await showShares();
  });
  bindForm("share", async () => {
    const access = getElement("read-only", HTMLInputElement).checked ? "read" : "write";
    invitation.hidden = true;
    invitation.value = await shareNotebook(session, getPath("shared-name"), getValue("member"), access);
    invitation.hidden = false;
    invitation.select();
    result.textContent = `Send the invitation to that user. A note titled “${getValue("shared-name").trim()}/…” goes into the notebook.`;
    await showShares();
  });
  bindForm("accept", async () => {
    const owner = await session.acceptShare(getValue("invitation"), getPath("accepted-name"));
    getElement("accept", HTMLFormElement).reset();
    result.textContent = `Added the notebook. Its owner, who can read all that you write there, is ${owner}.`;
    result.scrollIntoView({ block: "nearest" });
    await showShares();
  });
}
