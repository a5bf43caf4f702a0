// A note's attachments. They are streamed, so they need a connection, and are listed once they are saved.

import type { DocumentInfo, Session } from "bucketlog";
import { addSignOutHandler } from "./account.js";
import { bindButton, createButton, createRow, describeError, getElement, showError, updateChildren } from "./dom.js";
import { downloadFile } from "./downloads.js";
import { watchListing } from "./listing.js";
import { getAttachmentPrefix } from "./paths.js";

function createAttachmentRow(session: Session, path: string, name: string): HTMLElement {
  const downloadAttachment = async (): Promise<void> => downloadFile(name, (await session.openFile(path)).stream);
  const removeAttachment = async (): Promise<void> => {
    if (confirm(`Remove ${name}?`)) {
      await session.removeTree(path);
    }
  };
  return createRow(name, createButton("Download", downloadAttachment), createButton("Remove", removeAttachment));
}

/** A file that has the name of an earlier attachment is kept beside it. */
async function uploadFile(session: Session, prefix: string, file: File): Promise<void> {
  const controller = new AbortController();
  addSignOutHandler(() => controller.abort());
  const row = createRow(
    `Uploading ${file.name}`,
    createButton("Cancel", () => controller.abort()),
  );
  getElement("uploads", HTMLElement).append(row);
  try {
    await session.writeFile(prefix + file.name, file, undefined, controller.signal);
  } catch (error) {
    if (!controller.signal.aborted) {
      showError(`${file.name} is not attached: ${describeError(error)}`);
    }
  } finally {
    row.remove();
  }
}

/** Returns the function that shows the attachments of a note. */
export function bindAttachments(session: Session): (notePath: string | undefined) => void {
  const input = getElement("attachment-input", HTMLInputElement);
  let attachments: DocumentInfo[] = [];
  let rows = new Map<string, HTMLElement>();
  let prefix: string | undefined;

  const showRows = (): void => {
    const paths = attachments.map(({ path }) => path).filter((path) => prefix !== undefined && path.startsWith(prefix));
    rows = new Map(
      paths.map((path) => [path, rows.get(path) ?? createAttachmentRow(session, path, path.slice(prefix?.length))]),
    );
    updateChildren(getElement("attachments", HTMLElement), [...rows.values()]);
  };

  bindButton("attach", () => input.click());
  input.onchange = () => {
    [...(input.files ?? [])].forEach((file) => prefix !== undefined && void uploadFile(session, prefix, file));
    input.value = "";
  };
  addEventListener(
    "beforeunload",
    (event) => getElement("uploads", HTMLElement).hasChildNodes() && event.preventDefault(),
  );
  void watchListing(session, "/", (documents) => {
    attachments = documents;
    showRows();
  });
  return (notePath) => {
    prefix = notePath === undefined ? undefined : getAttachmentPrefix(notePath);
    showRows();
  };
}
