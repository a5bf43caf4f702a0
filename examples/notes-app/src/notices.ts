// The notices about notes that are not what they seem: conflict copies, and notebooks that are no longer shared.

import type { Session } from "bucketlog";
import { setAlert } from "./alerts.js";
import { createButton } from "./dom.js";
import { getTitle, isConflictCopy, toFragment } from "./paths.js";

const SHARE_POLL_INTERVAL_MS = 5000;

/** Names the conflict copies of `openPath` among `paths`. */
export function showConflictNotice(openPath: string | undefined, paths: readonly string[]): void {
  const copies = paths.filter((path) => openPath !== undefined && isConflictCopy(path, openPath));
  const titles = copies.map((path) => `“${getTitle(path)}”`).join(", ");
  const text = `This note was edited on two devices at once. The other text is in ${titles}.`;
  const button = createButton("Open", () => location.assign(toFragment(copies.at(-1) ?? "")));
  setAlert("conflict", copies.length > 0 ? text : undefined, button)?.classList.add("notice");
}

export function showEndedNotice(endedPaths: readonly string[]): void {
  const names = endedPaths.map((path) => `“${getTitle(path)}”`).join(", ");
  const text = `${names} is no longer shared with you. Its notes here are read-only, and may be outdated.`;
  setAlert("ended", endedPaths.length > 0 ? text : undefined)?.classList.add("notice");
}

/**
 * Calls `reportPaths` with the notebooks to which the user has lost access. The session's status does not have them, so
 * it polls while `isNeeded` returns true. Returns the function that polls at once.
 */
export function watchEndedShares(
  session: Session,
  isNeeded: () => boolean,
  reportPaths: (endedPaths: string[]) => void,
): () => void {
  let endedPaths: string[] = [];
  let isPolling = false;
  const updatePaths = async (): Promise<void> => {
    endedPaths = (await session.listShares())
      .filter(({ path, state }) => state === "ended" || (state === "unavailable" && endedPaths.includes(path)))
      .map(({ path }) => path);
    reportPaths(endedPaths);
  };
  const pollShares = (): void => {
    if (!isPolling && !document.hidden && !session.getStatus().isClosed && (isNeeded() || endedPaths.length > 0)) {
      isPolling = true;
      // The session reports a lost connection itself.
      void updatePaths()
        .catch(() => undefined)
        .finally(() => (isPolling = false));
    }
  };
  setInterval(pollShares, SHARE_POLL_INTERVAL_MS);
  document.addEventListener("visibilitychange", pollShares);
  return pollShares;
}
