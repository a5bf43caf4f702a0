// Sign-up and sign-in. The recovery phrase stays in this browser's `localStorage` until the user signs out.

import type { Network, Session } from "bucketlog";
import { bindButton, bindForm, getElement, showError } from "./dom.js";

const PHRASE_KEY = "recovery-phrase";

export function getStoredPhrase(): string | null {
  return localStorage.getItem(PHRASE_KEY);
}

/** Unsaved edits stay in the database, encrypted, until the same account signs in again. */
export function signOut(): void {
  localStorage.removeItem(PHRASE_KEY);
  location.replace("/");
}

export function showScreen(id: "welcome" | "new-account" | "workspace"): void {
  document.querySelectorAll("main").forEach((screen) => (screen.hidden = screen.id !== id));
}

/** Returns the session of the stored phrase, or else the one that the user creates or signs in to. */
export async function openSession(network: Network, manager: string): Promise<Session> {
  // Another tab has signed in or out.
  addEventListener("storage", ({ key }) => key === PHRASE_KEY && location.reload());
  const storedPhrase = getStoredPhrase();
  const storedSession = storedPhrase === null ? undefined : await network.signIn(storedPhrase).catch(showError);
  if (storedSession) {
    return storedSession;
  }
  showScreen("welcome");
  const phraseInput = getElement("phrase", HTMLTextAreaElement);
  phraseInput.value = storedPhrase ?? "";
  return new Promise((resolve) => {
    const signIn = async (phrase: string): Promise<void> => {
      const session = await network.signIn(phrase);
      localStorage.setItem(PHRASE_KEY, phrase.trim());
      // Asks the browser not to evict the unsaved edits.
      void navigator.storage.persist();
      resolve(session);
    };
    bindForm("sign-in", () => signIn(phraseInput.value));
    bindButton("sign-up", () => {
      const phrase = network.generatePhrase();
      getElement("new-phrase", HTMLElement).textContent = phrase;
      showScreen("new-account");
      getElement("confirm-phrase", HTMLElement).focus();
      bindButton("confirm-phrase", async () => {
        const body = await network.createSignUpRequest(phrase, manager);
        const response = await fetch("/sign-up", { method: "POST", body });
        if (!response.ok) {
          throw new Error(`The account was not created: ${await response.text()}`);
        }
        await signIn(phrase);
      });
    });
  });
}
