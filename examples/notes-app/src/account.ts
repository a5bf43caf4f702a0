// Sign-up and sign-in. The browser keeps a revocable device key in `localStorage`, and never the recovery phrase.

import type { Network, Session } from "bucketlog";
import { bindButton, bindForm, getElement, getValue, showError } from "./dom.js";

const DEVICE_KEY = "device-key";

const signOutHandlers: (() => unknown)[] = [];
let isSignedOut = false;

/** Runs `handler` when this tab or another one signs out. The page reloads once its result has settled. */
export function addSignOutHandler(handler: () => unknown): void {
  signOutHandlers.push(handler);
  if (isSignedOut) {
    handler();
  }
}

/** Ends this tab's access before it navigates, because a navigation can be slow or be cancelled. */
async function closeSession(): Promise<void> {
  isSignedOut = true;
  document.body.hidden = true;
  document.querySelectorAll("dialog").forEach((dialog) => dialog.close());
  await Promise.allSettled(signOutHandlers.map((handler) => Promise.resolve().then(handler)));
  location.replace("/");
}

/** Unsaved edits stay in the database, encrypted, until the same account signs in again. */
export function signOut(): void {
  localStorage.removeItem(DEVICE_KEY);
  void closeSession();
}

export function showScreen(id: "welcome" | "new-account" | "workspace"): void {
  document.querySelectorAll("main").forEach((screen) => (screen.hidden = screen.id !== id));
}

/** Returns the body of the company's answer to a request. */
export async function callServer(path: string, body?: string): Promise<string> {
  const response = await fetch(path, body === undefined ? {} : { method: "POST", body });
  const text = await response.text();
  if (!response.ok) {
    throw new Error(text);
  }
  return text;
}

function getRecoveryKeyPath(userName: string): string {
  return `/recovery-key?user=${encodeURIComponent(userName)}`;
}

/** Returns the session of the stored device key, or else the one that the user creates or signs in to. */
export async function openSession(network: Network, manager: string): Promise<Session> {
  let storedKey = localStorage.getItem(DEVICE_KEY);
  // Another tab has signed in or out. A page in the back/forward cache misses the `storage` event.
  for (const type of ["storage", "pageshow"]) {
    addEventListener(type, () => localStorage.getItem(DEVICE_KEY) !== storedKey && void closeSession());
  }
  // It precedes the listeners that ask the user whether to stay.
  addEventListener("beforeunload", (event) => isSignedOut && event.stopImmediatePropagation());
  const storedSession = storedKey === null ? undefined : await network.signIn(storedKey).catch(showError);
  if (storedSession) {
    return storedSession;
  }
  showScreen("welcome");
  return new Promise((resolve) => {
    const signIn = async (deviceKey: string): Promise<void> => {
      localStorage.setItem(DEVICE_KEY, deviceKey);
      storedKey = deviceKey;
      const session = await network.signIn(deviceKey);
      document.querySelectorAll<HTMLFormElement>("#welcome form, #new-account form").forEach((form) => form.reset());
      getElement("new-phrase", HTMLElement).textContent = "";
      // Asks the browser not to evict the unsaved edits.
      void navigator.storage.persist();
      resolve(session);
    };
    const getDeviceName = (): string => getValue("device-name").trim() || "Browser";
    const enrollDevice = async (phrase: string): Promise<void> =>
      signIn(await network.enrollDevice(phrase, getDeviceName()));

    bindForm("pair", async () => signIn(await network.pairDevice(getValue("pairing-code"), getDeviceName())));
    bindForm("sign-in", () => enrollDevice(getElement("phrase", HTMLTextAreaElement).value));
    bindForm("password-sign-in", async () => {
      const recoveryKey = await callServer(getRecoveryKeyPath(getValue("user-name")));
      await enrollDevice(await network.decryptRecoveryKey(recoveryKey, getValue("password")));
    });
    bindButton("sign-up", () => {
      const phrase = network.generatePhrase();
      // A repeat after an error must send the same values, which the server and the ledger then accept again.
      const recoveryKeys = new Map<string, string>();
      let request: string | undefined;
      getElement("new-phrase", HTMLElement).textContent = phrase;
      showScreen("new-account");
      getElement("confirm-phrase", HTMLElement).focus();
      bindForm("create-account", async () => {
        const [userName, password] = [getValue("new-user-name"), getValue("new-password")];
        let recoveryKey: string | undefined;
        if (userName !== "" || password !== "") {
          recoveryKey = recoveryKeys.get(password) ?? (await network.createRecoveryKey(phrase, password));
          recoveryKeys.set(password, recoveryKey);
        }
        request ??= await network.createSignUpRequest(phrase, manager);
        await callServer("/sign-up", request);
        // A user name is taken for good, so it follows the bucket.
        if (recoveryKey !== undefined) {
          await callServer(getRecoveryKeyPath(userName), recoveryKey);
        }
        await enrollDevice(phrase);
      });
    });
  });
}
