// A note is a file below `notes`, and its attachments are below `attachments/NAME`, so the command line sees plain files.
// The attachments of a note in a notebook are in that directory, so that they are shared with it.

export const NOTES_ROOT = "notes";
const ATTACHMENTS_ROOT = "attachments";
const NOTEBOOK_ATTACHMENTS = "/.attachments/";
/** The SDK shortens the name of a conflict copy to 255 bytes, at a character boundary. */
const MIN_SHORTENED_NAME_BYTES = 252;

export function toNotePath(title: string): string {
  return `${NOTES_ROOT}/${title}.md`;
}

export function getTitle(notePath: string): string {
  return notePath.slice(NOTES_ROOT.length + 1).replace(/(?<=.)\.md$/, "");
}

export function getAttachmentPrefix(notePath: string): string {
  const index = notePath.lastIndexOf("/");
  const directory =
    index === NOTES_ROOT.length ? `${ATTACHMENTS_ROOT}/` : notePath.slice(0, index) + NOTEBOOK_ATTACHMENTS;
  return `${directory}${notePath.slice(index + 1)}/`;
}

export function getDirectory(notePath: string): string {
  return notePath.slice(0, notePath.lastIndexOf("/"));
}

export function isNotePath(path: string): boolean {
  return !path.includes(NOTEBOOK_ATTACHMENTS);
}

export function isInNotebook(notePath: string): boolean {
  return notePath.lastIndexOf("/") > NOTES_ROOT.length;
}

/** The SDK names a conflict copy `STEM (conflict LABEL).EXTENSION`. */
export function isConflictCopy(path: string, notePath: string): boolean {
  const [, stem, extension = ""] = /^(.*) \(conflict [^()/]+\)(\.[^./]*)?$/s.exec(path) ?? [];
  if (stem === undefined || path === notePath) {
    return false;
  }
  const isShortened = new TextEncoder().encode(path.split("/").at(-1)).length >= MIN_SHORTENED_NAME_BYTES;
  return isShortened ? notePath.startsWith(stem) && notePath.endsWith(extension) : notePath === stem + extension;
}

/** Throws if the directory `path` cannot be a notebook. */
export function checkNotebookPath(path: string): void {
  const name = path.slice(NOTES_ROOT.length + 1);
  if (name === "." || name === ".." || !isNotePath(`${path}/`)) {
    throw new Error(`“${name}” cannot be the name of a notebook.`);
  }
}

/** Throws if a note at `path` would not be listed, or would displace one of `notePaths`. */
export function checkNewNotePath(path: string, notePaths: readonly string[]): void {
  checkNotebookPath(path.slice(0, path.lastIndexOf("/")));
  const other = notePaths.find((other) => path.startsWith(`${other}/`) || other.startsWith(`${path}/`));
  if (other !== undefined) {
    throw new Error(
      `“${getTitle(path)}” cannot exist beside “${getTitle(other)}”: a note and a notebook would have one file name.`,
    );
  }
}

export function toFragment(notePath: string): string {
  return `#${new URLSearchParams({ note: notePath }).toString()}`;
}

export function getSelectedPath(): string | undefined {
  const path = new URLSearchParams(location.hash.slice(1)).get("note");
  return path?.startsWith(`${NOTES_ROOT}/`) ? path : undefined;
}
