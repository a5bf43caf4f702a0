// The notices about notes that are not what they seem: conflict copies, and notebooks that are no longer shared.

import type { Grant, Session, ShareInfo } from "bucketlog";
import { addSignOutHandler } from "./account.js";
import { setAlert } from "./alerts.js";
import { createButton } from "./dom.js";
import { getTitle, isConflictCopy, toFragment } from "./paths.js";

const SHARE_POLL_INTERVAL_MS = 5000;

/** The notebooks in which the user cannot save an edit. */
export interface LockedNotebooks {
  endedPaths: string[];
  readOnlyPaths: string[];
}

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
 * Calls `reportNotebooks` with the last known result, which an offline start needs, and with each new one. The session's
 * status does not have them, so it polls while `isNeeded` returns true. Returns the function that polls at once.
 * With `hasChanged`, that polls until it has a result, whatever `isNeeded` returns.
 */
export function watchLockedNotebooks(
  session: Session,
  isNeeded: () => boolean,
  reportNotebooks: (notebooks: LockedNotebooks) => void,
): (hasChanged?: boolean) => void {
  const storageKey = `locked-notebooks-${session.getIdentity()}`;
  const stored = JSON.parse(localStorage.getItem(storageKey) ?? "null") as LockedNotebooks | null;
  let locked = stored ?? { endedPaths: [], readOnlyPaths: [] };
  let isPolling = false;
  let isOutdated = false;
  addSignOutHandler(() => localStorage.removeItem(storageKey));
  queueMicrotask(() => reportNotebooks(locked));
  const updatePaths = async (): Promise<void> => {
    const shares = await session.listShares();
    const listPaths = (previousPaths: string[], isLocked: (share: ShareInfo) => boolean): string[] =>
      shares
        .filter((share) => (share.state === "unavailable" ? previousPaths.includes(share.path) : isLocked(share)))
        .map(({ path }) => path);
    const isReader = ({ key, access }: Grant): boolean => key === session.getIdentity() && access === "read";
    locked = {
      endedPaths: listPaths(locked.endedPaths, ({ state }) => state === "ended"),
      readOnlyPaths: listPaths(locked.readOnlyPaths, ({ members }) => members.some(isReader)),
    };
    reportNotebooks(locked);
    if (!session.getStatus().isClosed) {
      localStorage.setItem(storageKey, JSON.stringify(locked));
    }
  };
  const pollShares = (hasChanged = false): void => {
    isOutdated ||= hasChanged;
    if (
      !isPolling &&
      !document.hidden &&
      !session.getStatus().isClosed &&
      (isOutdated || isNeeded() || locked.endedPaths.length > 0)
    ) {
      const wasOutdated = isOutdated;
      [isPolling, isOutdated] = [true, false];
      // The session reports a lost connection itself.
      void updatePaths()
        .catch(() => (isOutdated ||= wasOutdated))
        .finally(() => (isPolling = false));
    }
  };
  setInterval(pollShares, SHARE_POLL_INTERVAL_MS);
  document.addEventListener("visibilitychange", () => pollShares());
  return pollShares;
}
