// One open note. Its text goes from the text area to the SDK's queue, which the session saves.

import type { SaveState, Session, VaultDocument } from "bucketlog";
import { setAlert, showStorageError } from "./alerts.js";
import { createButton } from "./dom.js";

/** Each stored edit becomes a version, so the keystrokes of this interval share one. */
const AUTOSAVE_DELAY_MS = 400;

export class Editor {
  readonly path: string;
  /** The state of the text that is shown, or undefined once the note is removed. */
  state: SaveState | undefined = "unsaved";
  readonly #session: Session;
  readonly #textArea: HTMLTextAreaElement;
  readonly #reportState: () => void;
  /** It has the version on which the shown text is based. */
  #document: VaultDocument | undefined;
  #usesCrlf = false;
  /** The text is in the queue when these are equal. */
  #editCount = 0;
  #storedCount = 0;
  /** Only the latest refresh may change what is shown. */
  #refreshCount = 0;
  #timer: number | undefined;
  #isClosed = false;

  constructor(session: Session, path: string, textArea: HTMLTextAreaElement, reportState: () => void) {
    this.#session = session;
    this.path = path;
    this.#textArea = textArea;
    this.#reportState = reportState;
  }

  get hasUnstoredText(): boolean {
    return this.#storedCount < this.#editCount;
  }

  /** Call it after each change of the text area. */
  recordEdit(): void {
    this.#editCount += 1;
    this.#setState("unsaved");
    // The session reports a lost connection itself.
    this.#session.prepareWrite().catch(() => undefined);
    this.#timer ??= setTimeout(() => void this.storeText(), AUTOSAVE_DELAY_MS);
  }

  /** Puts the text in the queue. After an error, which it shows, the text stays in the text area. */
  async storeText(): Promise<void> {
    clearTimeout(this.#timer);
    this.#timer = undefined;
    const [editCount, text] = [this.#editCount, this.#textArea.value];
    if (!this.hasUnstoredText || this.#isClosed || this.#document === undefined) {
      return;
    }
    try {
      await this.#document.setContents(this.#usesCrlf ? text.replaceAll("\n", "\r\n") : text);
      this.#storedCount = editCount;
      setAlert("editor");
      await this.refreshNote();
    } catch (error) {
      showStorageError(
        "editor",
        error,
        createButton("Retry", () => this.storeText()),
      );
    }
  }

  /** Shows the note's current state, and its current text if that has changed elsewhere. It never replaces an edit. */
  async refreshNote(): Promise<void> {
    const [refreshCount, editCount] = [++this.#refreshCount, this.#editCount];
    const isOutdated = (): boolean =>
      this.#isClosed || this.hasUnstoredText || refreshCount !== this.#refreshCount || editCount !== this.#editCount;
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
        this.#showContents(contents);
        this.#setState("unsaved");
      }
    }
  }

  async removeNote(): Promise<void> {
    await this.storeText();
    await this.#document?.removeFile();
  }

  close(): void {
    this.#isClosed = true;
    setAlert("editor");
  }

  #showContents(contents: Uint8Array | undefined): void {
    const { selectionStart, selectionEnd, scrollTop } = this.#textArea;
    try {
      const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(contents);
      this.#usesCrlf = text.includes("\r\n");
      Object.assign(this.#textArea, { value: text, readOnly: false, selectionStart, selectionEnd, scrollTop });
    } catch {
      Object.assign(this.#textArea, {
        value: "This file is not UTF-8 text, so it cannot be edited here.",
        readOnly: true,
      });
    }
  }

  #setState(state: SaveState | undefined): void {
    this.state = state;
    this.#reportState();
  }
}
