// The list of notes, and the selection of the open one, which is in the URL's fragment.

import type { DocumentInfo, SaveState, Session } from "bucketlog";
import { showStorageError } from "./alerts.js";
import { bindAttachments } from "./attachments.js";
import { bindButton, bindForm, createElement, getElement, showError, updateChildren } from "./dom.js";
import { Editor } from "./editor.js";
import { showHistory } from "./history.js";
import { watchListing } from "./listing.js";
import { getSelectedPath, getTitle, isNotePath, NOTES_ROOT, toFragment, toNotePath } from "./paths.js";

const STATE_LABELS: Record<SaveState, [string, string]> = {
  unsaved: ["Unsaved", "The last edit is only in this browser."],
  acknowledged: ["Acknowledged", "A provider has signed a promise to save the last edit within 30 seconds."],
  saved: ["Saved", "A majority of the providers have signed for this text."],
};

interface NoteRow {
  item: HTMLElement;
  link: HTMLElement;
  badge: HTMLElement;
}

function showState(badge: HTMLElement, state: SaveState): void {
  // A screen reader announces each assignment.
  if (badge.dataset.state !== state) {
    badge.dataset.state = state;
    [badge.textContent, badge.title] = STATE_LABELS[state];
  }
}

function createNoteRow(path: string): NoteRow {
  const name = Object.assign(createElement("span", getTitle(path)), { className: "name" });
  const badge = Object.assign(createElement("span"), { className: "state" });
  const link = Object.assign(createElement("a", name, badge), { href: toFragment(path) });
  return { item: createElement("li", link), link, badge };
}

export function bindNotes(session: Session): void {
  const textArea = getElement("text", HTMLTextAreaElement);
  const titleInput = getElement("new-title", HTMLInputElement);
  const showAttachments = bindAttachments(session);
  let notes: DocumentInfo[] = [];
  let rows = new Map<string, NoteRow>();
  let editor: Editor | undefined;

  const showNotes = (): void => {
    const previousRows = rows;
    rows = new Map();
    for (const { path, contentId, state } of notes) {
      const row = previousRows.get(path) ?? createNoteRow(path);
      row.link.ariaCurrent = path === editor?.path ? "page" : null;
      row.link.style.textDecoration = contentId === undefined ? "line-through" : "";
      showState(row.badge, path === editor?.path && editor.hasUnstoredText ? "unsaved" : state);
      rows.set(path, row);
    }
    updateChildren(
      getElement("notes", HTMLElement),
      [...rows.values()].map((row) => row.item),
    );
  };

  const showEditorState = (): void => {
    if (editor?.state !== undefined) {
      showState(getElement("state", HTMLElement), editor.state);
      showNotes();
    } else if (editor?.path === getSelectedPath()) {
      location.replace("#");
    }
  };

  const openSelectedNote = async (): Promise<void> => {
    const previous = editor;
    if (previous?.path === getSelectedPath()) {
      return;
    }
    textArea.readOnly = true;
    await previous?.storeText();
    if (editor !== previous) {
      return openSelectedNote();
    } else if (previous?.hasUnstoredText && !confirm("The last edit is not stored. Discard it?")) {
      location.replace(toFragment(previous.path));
    }
    const path = getSelectedPath();
    if (previous?.path === path) {
      textArea.readOnly = false;
      return;
    }
    previous?.close();
    editor = path === undefined ? undefined : new Editor(session, path, textArea, showEditorState);
    textArea.value = "";
    getElement("editor", HTMLElement).hidden = editor === undefined;
    getElement("title", HTMLElement).textContent = getTitle(path ?? "");
    showState(getElement("state", HTMLElement), "unsaved");
    showAttachments(path);
    showNotes();
    (editor ? textArea : (rows.get(previous?.path ?? "")?.link ?? titleInput)).focus();
    await editor?.refreshNote();
  };

  textArea.oninput = () => editor?.recordEdit();
  textArea.onblur = () => editor?.storeText();
  document.addEventListener("visibilitychange", () => void editor?.storeText());
  addEventListener("beforeunload", (event) => editor?.hasUnstoredText && event.preventDefault());
  addEventListener("hashchange", () => void openSelectedNote().catch(showError));
  bindForm("new-note", async () => {
    const path = toNotePath(titleInput.value.trim());
    const note = await session.openDocument(path);
    if ((await note.getContentId()) === undefined) {
      await note.setContents("");
    }
    titleInput.value = "";
    location.hash = toFragment(path);
  });
  bindButton("remove-note", async () => {
    if (editor && confirm(`Remove ${getTitle(editor.path)}? Its history and attachments stay.`)) {
      await editor.removeNote();
    }
  });
  bindButton("open-history", async () => {
    const current = editor;
    const restoreText = async (text: string): Promise<void> => {
      textArea.value = text;
      current?.recordEdit();
      await current?.storeText();
    };
    await (current && showHistory(session, current.path, restoreText));
  });
  void watchListing(session, NOTES_ROOT, (documents) => {
    notes = documents.filter(({ path }) => isNotePath(path));
    showNotes();
    editor?.refreshNote().catch((error: unknown) => showStorageError("editor", error));
  });
  openSelectedNote().catch(showError);
}
