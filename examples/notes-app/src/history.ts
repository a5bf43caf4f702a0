// The saved versions of a note, with their proofs.

import { BucketlogError, type Session, type VersionInfo } from "bucketlog";
import { bindButton, checkOnline, createButton, createRow, getElement } from "./dom.js";
import { downloadFile } from "./downloads.js";
import type { Editor } from "./editor.js";

const PAGE_LENGTH = 50;

async function readText(session: Session, { path, number }: VersionInfo): Promise<string> {
  const { stream } = await session.openFile(path, number);
  const pieces: string[] = [];
  const decoder = new TextDecoderStream("utf-8", { fatal: true, ignoreBOM: true });
  await stream.pipeThrough(decoder).pipeTo(new WritableStream({ write: (piece) => void pieces.push(piece) }));
  return pieces.join("");
}

/** Shows nothing if `isSelected` returns false once the versions are listed. */
export async function showHistory(session: Session, editor: Editor, isSelected: () => boolean): Promise<void> {
  checkOnline();
  const { path } = editor;
  const dialog = getElement("history", HTMLDialogElement);
  const list = getElement("versions", HTMLElement);
  const history = await session.listHistory(path).catch((error: unknown) => {
    if (error instanceof BucketlogError && error.kind === "not_found") {
      return [];
    }
    throw error;
  });
  if (!isSelected()) {
    return;
  }
  const versions = history.filter((version) => version.path === path && version.kind === "file").reverse();
  const removal = history.findLast((version) => version.path === path && version.kind === "removed");

  const createVersionRow = (version: VersionInfo): HTMLElement => {
    const downloadProof = async (): Promise<void> =>
      downloadFile(`proof-${version.number}.json`, await session.proveVersion(version.number, path));
    const restoreVersion = async (): Promise<void> => {
      const text = await readText(session, version);
      // The user may have closed the dialog, and opened another note.
      if (dialog.open && row.isConnected) {
        dialog.close();
        await editor.restoreText(text);
      }
    };
    const description = `${new Date(version.timeMs).toLocaleString()} · ${version.deviceName} · ${version.byteCount.toLocaleString()} bytes`;
    const remark = removal !== undefined && version.number < removal.number ? " · of a removed note" : "";
    const row = createRow(
      description + remark,
      createButton("Proof", downloadProof),
      createButton("Restore", restoreVersion),
    );
    return row;
  };
  const showPage = (): void => {
    list.append(...versions.splice(0, PAGE_LENGTH).map(createVersionRow));
    getElement("more-versions", HTMLElement).hidden = versions.length === 0;
  };
  list.replaceChildren(versions.length === 0 ? createRow("No version is saved yet.") : "");
  showPage();
  bindButton("more-versions", showPage);
  dialog.showModal();
}
