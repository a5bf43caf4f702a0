// One open note. Its text goes from the text area to the SDK's queue, which the session saves.

import { BucketlogError, type SaveState, type Session, type VaultDocument } from "bucketlog";
import { setAlert, showStorageError } from "./alerts.js";
import { mapOffset } from "./caret.js";
import { createButton, createElement } from "./dom.js";

/** Each stored edit becomes a version, so the keystrokes of this interval share one. */
const AUTOSAVE_DELAY_MS = 400;
const RETRY_DELAY_MS = 2000;

export class Editor {
  readonly path: string;
  /** An element that several notes share would carry its undo stack from one note into the next. */
  readonly textArea = Object.assign(createElement("textarea"), { id: "text", placeholder: "Loading…" });
  /** The state of the text that is shown, or undefined once the note is removed. */
  state: SaveState | undefined = "unsaved";
  readonly #session: Session;
  readonly #createsNote: boolean;
  readonly #reportState: () => void;
  /** It has the version on which the shown text is based. Until it is loaded, the text area has only the typed text. */
  #document: VaultDocument | undefined;
  #loading: Promise<void> | undefined;
  #storing = Promise.resolve();
  #usesCrlf = false;
  #isText = true;
  #isLocked = false;
  /** The text is in the queue when these are equal. */
  #editCount = 0;
  #storedCount = 0;
  /** Only the latest refresh may change what is shown. */
  #refreshCount = 0;
  #timer: number | undefined;
  #retryTimer: number | undefined;
  #phase: "new" | "open" | "closed" = "new";

  /** With `createsNote`, a missing note is created. The editor accepts keystrokes at once, and reads nothing before `open`. */
  constructor(session: Session, path: string, createsNote: boolean, reportState: () => void) {
    this.#session = session;
    this.path = path;
    this.#createsNote = createsNote;
    this.#reportState = reportState;
    this.textArea.setAttribute("aria-labelledby", "title");
    this.textArea.ariaBusy = "true";
    this.textArea.oninput = () => this.#recordEdit();
    this.textArea.onblur = () => this.storeText();
  }

  get hasUnstoredText(): boolean {
    return this.#storedCount < this.#editCount;
  }

  open(): void {
    if (this.#phase === "new") {
      this.#phase = "open";
      void this.refreshNote();
    }
  }

  close(): void {
    this.#phase = "closed";
    setAlert("editor");
    setAlert("note");
  }

  /** A locked editor accepts no input. */
  setLocked(isLocked: boolean): void {
    this.#isLocked = isLocked;
    this.textArea.readOnly = isLocked || !this.#isText;
  }

  /** Puts the text in the queue. After an error, which it shows, the text stays in the text area. */
  storeText(): Promise<void> {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    this.#storing = this.#storing.then(() => this.#queueText());
    return this.#storing;
  }

  async restoreText(text: string): Promise<void> {
    await this.#loadNote();
    if (this.#phase !== "open" || this.#isLocked) {
      throw new Error(`${this.path} is not open for editing, so the version is not restored.`);
    }
    this.textArea.value = text;
    this.#recordEdit();
    await this.storeText();
  }

  /** Shows the note's current state, and its current text if that has changed elsewhere. It never replaces an edit. */
  async refreshNote(): Promise<void> {
    clearTimeout(this.#retryTimer);
    try {
      await this.#loadNote();
      await this.#showCurrentVersion();
      if (this.#phase === "open") {
        setAlert("note");
      }
    } catch (error) {
      if (this.#phase !== "open") {
        return;
      } else if (error instanceof BucketlogError && error.kind === "unavailable") {
        setAlert("note", "This note's current text is not in this browser. It appears once there is a connection.");
      } else {
        showStorageError("note", error);
      }
      clearTimeout(this.#retryTimer);
      this.#retryTimer = setTimeout(() => void this.refreshNote(), RETRY_DELAY_MS);
    }
  }

  /** A document follows its file, which may have left `path` to another one with the same text. Later edits go to that one. */
  async reopenSavedNote(): Promise<void> {
    const [previous, path, editCount] = [this.#document, this.path, this.#editCount];
    if (previous === undefined || this.hasUnstoredText) {
      return;
    }
    const listed = (await this.#session.listDocuments(path)).find((item) => item.path === path);
    if (listed?.state !== "saved") {
      return;
    }
    const document = await this.#session.openDocument(path);
    const hasSameText = (await document.getContentId()) === (await previous.getContentId());
    if (hasSameText && previous === this.#document && editCount === this.#editCount) {
      this.#document = document;
    }
  }

  async removeNote(): Promise<void> {
    await this.#loadNote();
    await this.storeText();
    await this.#document?.removeFile();
  }

  #recordEdit(): void {
    this.#editCount += 1;
    this.#setState("unsaved");
    // The session reports a lost connection itself.
    this.#session.prepareWrite().catch(() => undefined);
    this.#timer ??= setTimeout(() => void this.storeText(), AUTOSAVE_DELAY_MS);
  }

  async #queueText(): Promise<void> {
    if (this.hasUnstoredText) {
      // `refreshNote` shows its error.
      await this.#loading?.catch(() => undefined);
    }
    const [editCount, text] = [this.#editCount, this.textArea.value];
    if (!this.hasUnstoredText || this.#phase !== "open" || this.#document === undefined) {
      return;
    }
    try {
      await this.#document.setContents(this.#usesCrlf ? text.replaceAll("\n", "\r\n") : text);
      this.#storedCount = editCount;
      setAlert("editor");
      void this.refreshNote();
    } catch (error) {
      showStorageError(
        "editor",
        error,
        createButton("Retry", () => this.storeText()),
      );
    }
  }

  async #loadNote(): Promise<void> {
    if (this.#phase === "open" && this.#document === undefined) {
      await (this.#loading ??= this.#readFirstVersion().finally(() => (this.#loading = undefined)));
    }
  }

  /** A note opens with the caret at its start, so the text that was typed meanwhile goes there. */
  async #readFirstVersion(): Promise<void> {
    const document = await this.#session.openDocument(this.path);
    if (this.#createsNote && (await document.getContentId()) === undefined) {
      await document.setContents("");
    }
    const text = this.#decodeContents(await document.getContents());
    this.#document = document;
    Object.assign(this.textArea, { placeholder: "Write here", ariaBusy: null });
    if (!this.#isText) {
      this.textArea.value = "";
      this.#storedCount = this.#editCount;
    }
    const { selectionStart, selectionEnd, value } = this.textArea;
    if (text !== "") {
      Object.assign(this.textArea, { value: value + text, selectionStart, selectionEnd, scrollTop: 0 });
    }
    if (this.#timer === undefined) {
      void this.storeText();
    }
  }

  async #showCurrentVersion(): Promise<void> {
    const [refreshCount, editCount] = [++this.#refreshCount, this.#editCount];
    const isOutdated = (): boolean =>
      this.#phase !== "open" ||
      this.#document === undefined ||
      this.hasUnstoredText ||
      refreshCount !== this.#refreshCount ||
      editCount !== this.#editCount;
    while (!isOutdated()) {
      const listed = (await this.#session.listDocuments(this.path)).find(({ path }) => path === this.path);
      const shownId = await this.#document?.getContentId();
      if (listed?.contentId === undefined || listed.contentId === shownId) {
        if (!isOutdated()) {
          this.#setState(listed?.contentId === undefined ? undefined : listed.state);
        }
        return;
      }
      const document = await this.#session.openDocument(this.path);
      const contents = await document.getContents();
      // If another program has cut the file into other chunks, its listed ID never becomes the editor's.
      const isUnchanged = (await document.getContentId()) === shownId;
      if (!isOutdated() && isUnchanged) {
        return this.#setState(listed.state);
      } else if (!isOutdated()) {
        this.#document = document;
        this.#replaceText(this.#decodeContents(contents));
        this.#setState("unsaved");
      }
    }
  }

  /** Returns the text to show for `contents`, and records their format. */
  #decodeContents(contents: Uint8Array | undefined): string {
    let text: string | undefined;
    try {
      text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(contents);
      this.#usesCrlf = text.includes("\r\n");
    } catch {
      text = undefined;
    }
    this.#isText = text !== undefined;
    this.setLocked(this.#isLocked);
    return text ?? "This file is not UTF-8 text, so it cannot be edited here.";
  }

  #replaceText(text: string): void {
    const { selectionStart, selectionEnd, scrollTop, value: oldText } = this.textArea;
    this.textArea.value = text;
    // The text area normalizes line breaks, so the offsets refer to its value and not to `text`.
    const toNewOffset = (offset: number): number => mapOffset(oldText, this.textArea.value, offset);
    this.textArea.setSelectionRange(toNewOffset(selectionStart), toNewOffset(selectionEnd));
    this.textArea.scrollTop = scrollTop;
  }

  #setState(state: SaveState | undefined): void {
    this.state = state;
    this.#reportState();
  }
}
