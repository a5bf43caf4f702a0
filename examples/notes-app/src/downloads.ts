import { createButton } from "./dom.js";

/** The browser needs the URL only until the download has started. */
const URL_LIFETIME_MS = 60_000;

/** Downloads nothing if the stream fails, so a truncated file never looks complete. */
export async function downloadFile(
  name: string,
  contents: string | ReadableStream<Uint8Array<ArrayBuffer>>,
): Promise<void> {
  const parts: BlobPart[] = [];
  if (typeof contents === "string") {
    parts.push(contents);
  } else {
    // The browser can keep blobs on disk.
    await contents.pipeTo(new WritableStream({ write: (chunk) => void parts.push(new Blob([chunk])) }));
  }
  // With its own type, an HTML attachment could run as a page of this origin.
  const href = URL.createObjectURL(new Blob(parts, { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), URL_LIFETIME_MS);
}

export function createDownloadButton(label: string, name: string, contents: string): HTMLButtonElement {
  return createButton(label, () => downloadFile(name, contents));
}
