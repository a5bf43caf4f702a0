// A note is a file below `notes`, and its attachments are below `attachments/NAME`, so the command line sees plain files.
// The attachments of a note in a notebook are in that directory, so that they are shared with it.

export const NOTES_ROOT = "notes";
const ATTACHMENTS_ROOT = "attachments";
const NOTEBOOK_ATTACHMENTS = "/.attachments/";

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

export function isNotePath(path: string): boolean {
  return !path.includes(NOTEBOOK_ATTACHMENTS);
}

export function toFragment(notePath: string): string {
  return `#${new URLSearchParams({ note: notePath }).toString()}`;
}

export function getSelectedPath(): string | undefined {
  const path = new URLSearchParams(location.hash.slice(1)).get("note");
  return path?.startsWith(`${NOTES_ROOT}/`) ? path : undefined;
}
