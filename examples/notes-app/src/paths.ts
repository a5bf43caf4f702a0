// A note is a file below `notes`, and its attachments are below `attachments/NAME`, so the command line sees plain files.

export const NOTES_ROOT = "notes";
export const ATTACHMENTS_ROOT = "attachments";

export function toNotePath(title: string): string {
  return `${NOTES_ROOT}/${title}.md`;
}

export function getTitle(notePath: string): string {
  return notePath.slice(NOTES_ROOT.length + 1).replace(/(?<=.)\.md$/, "");
}

export function getAttachmentPrefix(notePath: string): string {
  return `${ATTACHMENTS_ROOT}${notePath.slice(NOTES_ROOT.length)}/`;
}

export function toFragment(notePath: string): string {
  return `#${new URLSearchParams({ note: notePath }).toString()}`;
}

export function getSelectedPath(): string | undefined {
  const path = new URLSearchParams(location.hash.slice(1)).get("note");
  return path?.startsWith(`${NOTES_ROOT}/`) ? path : undefined;
}
