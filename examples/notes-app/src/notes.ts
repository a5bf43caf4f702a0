// The list of notes, and the selection of the open one, which is in the URL's fragment.

import type { DocumentInfo, SaveState, Session } from "bucketlog";
import { addSignOutHandler } from "./account.js";
import { bindAttachments } from "./attachments.js";
import { bindButton, bindForm, createElement, getElement, showError, updateChildren } from "./dom.js";
import { Editor } from "./editor.js";
import { showHistory } from "./history.js";
import { watchListing } from "./listing.js";
import { type LockedNotebooks, showConflictNotice, showEndedNotice, watchLockedNotebooks } from "./notices.js";
import {
  checkNewNotePath,
  getDirectory,
  getSelectedPath,
  getTitle,
  isInNotebook,
  isNotePath,
  NOTES_ROOT,
  toFragment,
  toNotePath,
} from "./paths.js";

type Restriction = "ended" | "read-only";

const STATE_LABELS: Record<SaveState | Restriction, [string, string]> = {
  unsaved: ["Unsaved", "The last edit is only in this browser."],
  acknowledged: ["Acknowledged", "A provider has signed a promise to save the last edit within 30 seconds."],
  saved: ["Saved", "A majority of the providers have signed for this text."],
  ended: ["Not shared", "The notebook is no longer shared with you, so this text may be outdated."],
  "read-only": ["Read-only", "The notebook's owner lets you read this note, but not edit it."],
};

interface NoteRow {
  item: HTMLElement;
  link: HTMLElement;
  badge: HTMLElement;
}

function showState(badge: HTMLElement, saveState: SaveState, restriction: Restriction | undefined): void {
  const state = saveState === "saved" ? (restriction ?? saveState) : saveState;
  // A screen reader announces each assignment.
  if (badge.dataset.state !== state) {
    badge.dataset.state = state;
    [badge.textContent, badge.title] = STATE_LABELS[state];
  }
}

function createNoteRow(path: string, selectNote: () => void): NoteRow {
  const name = Object.assign(createElement("span", getTitle(path)), { className: "name" });
  const badge = Object.assign(createElement("span"), { className: "state" });
  const link = Object.assign(createElement("a", name, badge), { href: toFragment(path) });
  // A keystroke can overtake the `hashchange` event.
  link.onclick = (event) => {
    if (!(event.ctrlKey || event.metaKey || event.shiftKey || event.altKey)) {
      event.preventDefault();
      selectNote();
    }
  };
  return { item: createElement("li", link), link, badge };
}

export function bindNotes(session: Session): void {
  const titleInput = getElement("new-title", HTMLInputElement);
  const { showAttachments, countAttachments } = bindAttachments(session);
  let notes: DocumentInfo[] = [];
  let locked: LockedNotebooks = { endedPaths: [], readOnlyPaths: [] };
  let rows = new Map<string, NoteRow>();
  let editor: Editor | undefined;
  /** It also has the previous editors, until their text is stored. */
  const editors = new Set<Editor>();
  let lastSwitch = Promise.resolve();
  let notebookKey = "";

  const getRestriction = (notePath: string): Restriction | undefined => {
    const hasNote = (path: string): boolean => notePath.startsWith(`${path}/`);
    return locked.endedPaths.some(hasNote) ? "ended" : locked.readOnlyPaths.some(hasNote) ? "read-only" : undefined;
  };
  const checkWritable = (notePath: string): void => {
    if (getRestriction(notePath) !== undefined) {
      throw new Error(`You cannot change the notebook of “${getTitle(notePath)}”.`);
    }
  };

  const showNotes = (): void => {
    const previousRows = rows;
    rows = new Map();
    for (const { path, contentId, state } of notes) {
      const row = previousRows.get(path) ?? createNoteRow(path, () => selectNote(path));
      row.link.ariaCurrent = path === editor?.path ? "page" : null;
      row.link.style.textDecoration = contentId === undefined ? "line-through" : "";
      showState(row.badge, path === editor?.path && editor.hasUnstoredText ? "unsaved" : state, getRestriction(path));
      rows.set(path, row);
    }
    updateChildren(
      getElement("notes", HTMLElement),
      [...rows.values()].map((row) => row.item),
    );
    showConflictNotice(editor?.path, listPaths());
  };
  const listPaths = (): string[] => notes.filter(({ contentId }) => contentId !== undefined).map(({ path }) => path);

  const showEditorState = (): void => {
    if (editor?.state !== undefined) {
      editor.setLocked(getRestriction(editor.path) !== undefined);
      showState(getElement("state", HTMLElement), editor.state, getRestriction(editor.path));
    } else if (editor !== undefined && editor.path === getSelectedPath()) {
      location.replace("#");
    }
    showNotes();
  };

  const pollShares = watchLockedNotebooks(
    session,
    () => editor !== undefined && isInNotebook(editor.path),
    (notebooks) => {
      locked = notebooks;
      showEndedNotice(notebooks.endedPaths);
      showEditorState();
    },
  );

  const showEditor = (): void => {
    getElement("history", HTMLDialogElement).close();
    getElement("text", HTMLElement).replaceWith(
      editor?.textArea ?? Object.assign(createElement("textarea"), { id: "text" }),
    );
    getElement("editor", HTMLElement).hidden = editor === undefined;
    getElement("title", HTMLElement).textContent = getTitle(editor?.path ?? "");
    showAttachments(editor?.path);
    showEditorState();
    editor?.textArea.focus();
    pollShares();
  };

  const closeEditor = (closed: Editor | undefined): void => {
    if (closed !== undefined) {
      closed.close();
      editors.delete(closed);
    }
  };

  /** `next` reads its note only after `previous` is stored, because a later switch may return to that path. */
  const finishSwitch = async (previous: Editor | undefined, next: Editor | undefined): Promise<void> => {
    await previous?.storeText();
    if (previous?.hasUnstoredText && !confirm("The last edit is not stored. Discard it?")) {
      closeEditor(editor);
      editor = previous;
      location.replace(toFragment(previous.path));
      return showEditor();
    }
    closeEditor(previous);
    next?.open();
    if (editor === undefined) {
      showEditor();
      (rows.get(previous?.path ?? "")?.link ?? titleInput).focus();
    }
  };

  /** The new text area has the focus on return, so that no keystroke is lost. */
  const openSelectedNote = (createsNote = false): void => {
    const [previous, path] = [editor, getSelectedPath()];
    if (previous?.path === path) {
      return;
    }
    const next = path === undefined ? undefined : new Editor(session, path, createsNote, showEditorState);
    editor = next;
    previous?.setLocked(true);
    if (next !== undefined) {
      editors.add(next);
      showEditor();
    }
    lastSwitch = lastSwitch.then(() => finishSwitch(previous, next)).catch(showError);
  };

  const selectNote = (path: string, createsNote = false): void => {
    location.hash = toFragment(path);
    openSelectedNote(createsNote);
  };

  const storeTexts = (): Promise<unknown> => Promise.all([...editors].map((open) => open.storeText()));
  addSignOutHandler(storeTexts);
  document.addEventListener("visibilitychange", () => void storeTexts());
  addEventListener(
    "beforeunload",
    (event) => [...editors].some((open) => open.hasUnstoredText) && event.preventDefault(),
  );
  addEventListener("hashchange", () => openSelectedNote());
  bindForm("new-note", () => {
    const path = toNotePath(titleInput.value.trim());
    checkNewNotePath(path, listPaths());
    if (!listPaths().includes(path)) {
      checkWritable(path);
      const question = "A removed note had this title, and its attachments remain. Continue that note?";
      if (countAttachments(path) > 0 && !confirm(question)) {
        return;
      }
    }
    // It throws if the SDK refuses the path, and stores nothing.
    session.createDocument(path).free();
    titleInput.value = "";
    selectNote(path, true);
    editor?.textArea.focus();
  });
  bindButton("remove-note", async () => {
    checkWritable(editor?.path ?? "");
    if (editor && confirm(`Remove ${getTitle(editor.path)}? Its history and attachments stay.`)) {
      await editor.removeNote();
    }
  });
  bindButton("open-history", async () => {
    const current = editor;
    await (current && showHistory(session, current, () => editor === current));
  });
  void watchListing(session, NOTES_ROOT, (documents) => {
    notes = documents.filter(({ path }) => isNotePath(path));
    const previousKey = notebookKey;
    notebookKey = JSON.stringify([...new Set(notes.map(({ path }) => getDirectory(path)))].sort());
    if (notebookKey !== previousKey) {
      pollShares(true);
    }
    showNotes();
    void editor?.refreshNote();
  });
  getElement("sharing", HTMLDialogElement).addEventListener("close", () => pollShares(true));
  // The listing does not change if a file is replaced by an equal one.
  const reopenAfterChanges = async (): Promise<void> => {
    for (let status = session.getStatus(); !status.isClosed; status = await session.waitForStatus(status.revision)) {
      // `refreshNote` shows the errors of a note that cannot be read.
      await editor?.reopenSavedNote().catch(() => undefined);
    }
  };
  reopenAfterChanges().catch(showError);
  openSelectedNote();
}
