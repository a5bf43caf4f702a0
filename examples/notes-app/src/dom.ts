// Builds elements from text only, so that markup in a note, a name or an error stays text.

import { BucketlogError } from "bucketlog";

const NO_CONNECTION = "No connection to the providers. Try again later.";

export function getElement<T extends HTMLElement>(id: string, type: new () => T): T {
  const element = document.getElementById(id);
  if (!(element instanceof type)) {
    throw new Error(`the page has no ${type.name} with the ID ${id}`);
  }
  return element;
}

export function getValue(id: string): string {
  return getElement(id, HTMLInputElement).value;
}

export function createElement<K extends keyof HTMLElementTagNameMap>(
  tag: K,
  ...children: (Node | string)[]
): HTMLElementTagNameMap[K] {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

export function describeError(error: unknown): string {
  if (error instanceof BucketlogError && error.kind === "unavailable") {
    // Its message lists provider IDs and transport errors.
    console.warn(error);
    return NO_CONNECTION;
  }
  return error instanceof Error ? error.message : String(error);
}

/** Throws at once in a browser that is offline, where a request would wait for its timeout. */
export function checkOnline(): void {
  if (!navigator.onLine) {
    throw new Error(NO_CONNECTION);
  }
}

/** Shows `error` until the user dismisses it. It replaces the previous one. */
export function showError(error: unknown): void {
  document.querySelector(".alert.dismissible")?.remove();
  const alert = createElement("div", createElement("span", describeError(error)));
  alert.className = "alert dismissible";
  alert.append(createButton("Dismiss", () => alert.remove()));
  (document.querySelector("dialog[open] .errors") ?? getElement("alerts", HTMLElement)).append(alert);
}

/** The error of the last failed action, which the next action outdates. */
let actionAlert: Element | null = null;

/** Runs `action` while `button` is marked busy, and shows its error. A disabled button would lose the focus. */
export async function runAction(button: HTMLElement, action: () => unknown): Promise<void> {
  if (button.ariaBusy === "true") {
    return;
  }
  button.ariaBusy = "true";
  actionAlert?.remove();
  try {
    await action();
  } catch (error) {
    showError(error);
    actionAlert = document.querySelector(".alert.dismissible");
  } finally {
    button.ariaBusy = null;
  }
}

export function bindButton(id: string, action: () => unknown): void {
  const button = getElement(id, HTMLButtonElement);
  button.onclick = () => runAction(button, action);
}

export function bindForm(id: string, action: () => unknown): void {
  const form = getElement(id, HTMLFormElement);
  form.onsubmit = (event) => {
    event.preventDefault();
    void runAction(event.submitter ?? form, action);
  };
}

export function createButton(label: string, action: () => unknown): HTMLButtonElement {
  const button = createElement("button", label);
  button.onclick = () => runAction(button, action);
  return button;
}

export function createRow(text: string, ...buttons: HTMLElement[]): HTMLLIElement {
  return createElement("li", createElement("span", text), ...buttons);
}

/** Makes `children` the children of `list`. It moves no element that is in order, because that would lose its focus. */
export function updateChildren(list: HTMLElement, children: readonly HTMLElement[]): void {
  const kept = new Set<Element>(children);
  [...list.children].filter((child) => !kept.has(child)).forEach((child) => child.remove());
  let next = list.firstElementChild;
  for (const child of children) {
    if (child === next) {
      next = child.nextElementSibling;
    } else {
      list.insertBefore(child, next);
    }
  }
}
