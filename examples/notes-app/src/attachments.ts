// A note's attachments. They are streamed, so they need a connection, and are listed once they are saved.

import type { DocumentInfo, Session } from "bucketlog";
import { addSignOutHandler } from "./account.js";
import { bindButton, createButton, createRow, describeError, getElement, showError, updateChildren } from "./dom.js";
import { downloadFile } from "./downloads.js";
import { watchListing } from "./listing.js";
import { getAttachmentPrefix, getTitle } from "./paths.js";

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
async function uploadFile(session: Session, notePath: string, file: File): Promise<void> {
  const controller = new AbortController();
  addSignOutHandler(() => controller.abort());
  const row = createRow(
    `Uploading ${file.name} to ${getTitle(notePath)}`,
    createButton("Cancel", () => controller.abort()),
  );
  getElement("uploads", HTMLElement).append(row);
  try {
    await session.writeFile(getAttachmentPrefix(notePath) + file.name, file, undefined, controller.signal);
  } catch (error) {
    if (!controller.signal.aborted) {
      showError(`${file.name} is not attached: ${describeError(error)}`);
    }
  } finally {
    row.remove();
  }
}

interface AttachmentList {
  showAttachments: (notePath: string | undefined) => void;
  countAttachments: (notePath: string) => number;
}

export function bindAttachments(session: Session): AttachmentList {
  const input = getElement("attachment-input", HTMLInputElement);
  let attachments: DocumentInfo[] = [];
  let rows = new Map<string, HTMLElement>();
  let openPath: string | undefined;

  const listPaths = (notePath: string): string[] =>
    attachments.map(({ path }) => path).filter((path) => path.startsWith(getAttachmentPrefix(notePath)));
  const showRows = (): void => {
    const [paths, prefix] = openPath === undefined ? [[], ""] : [listPaths(openPath), getAttachmentPrefix(openPath)];
    rows = new Map(
      paths.map((path) => [path, rows.get(path) ?? createAttachmentRow(session, path, path.slice(prefix.length))]),
    );
    updateChildren(getElement("attachments", HTMLElement), [...rows.values()]);
  };

  bindButton("attach", () => input.click());
  input.onchange = () => {
    [...(input.files ?? [])].forEach((file) => openPath !== undefined && void uploadFile(session, openPath, file));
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
  return {
    showAttachments: (notePath) => {
      openPath = notePath;
      showRows();
    },
    countAttachments: (notePath) => listPaths(notePath).length,
  };
}
