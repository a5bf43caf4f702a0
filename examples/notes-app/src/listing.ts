import type { DocumentInfo, Session } from "bucketlog";
import { setAlert, showStorageError } from "./alerts.js";

const RETRY_DELAY_MS = 2000;

/** Calls `showDocuments` with the files of the tree `root`, at once and after each change, until the session is closed. */
export async function watchListing(
  session: Session,
  root: string,
  showDocuments: (documents: DocumentInfo[]) => void,
): Promise<void> {
  for (;;) {
    const documents = new Map<string, DocumentInfo>();
    const reader = session.watchDocuments(root).getReader();
    try {
      for (let result = await reader.read(); !result.done; result = await reader.read()) {
        result.value.changed.forEach((document) => documents.set(document.path, document));
        result.value.removed.forEach((path) => documents.delete(path));
        setAlert(`listing of ${root}`);
        showDocuments([...documents.values()].sort((left, right) => left.path.localeCompare(right.path)));
      }
      return;
    } catch (error) {
      showStorageError(`listing of ${root}`, error);
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}
