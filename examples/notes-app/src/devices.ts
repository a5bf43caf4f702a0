// The dialog that lists, pairs and revokes the user's devices.

import type { Device, Session } from "bucketlog";
import { bindButton, checkOnline, createButton, createRow, getElement } from "./dom.js";

export function bindDeviceDialog(session: Session): void {
  const dialog = getElement("devices", HTMLDialogElement);
  const result = getElement("device-result", HTMLElement);

  const revokeDevice = async ({ name, key }: Device): Promise<void> => {
    if (confirm(`${name} will lose its access for good. Revoke it?`)) {
      const names = await session.revokeDevice(key, getElement("with-enrolled", HTMLInputElement).checked);
      result.textContent = `Revoked ${names.join(", ")}.`;
      await showDevices();
    }
  };
  const createDeviceRow = (device: Device): HTMLElement => {
    const description = `${device.name} · since ${new Date(device.timeMs).toLocaleDateString()}`;
    return device.isThisDevice
      ? createRow(`${description} · this device`)
      : createRow(
          description,
          createButton("Revoke", () => revokeDevice(device)),
        );
  };
  const showDevices = async (): Promise<void> =>
    getElement("device-list", HTMLElement).replaceChildren(...(await session.listDevices()).map(createDeviceRow));

  bindButton("open-devices", async () => {
    result.textContent = "";
    dialog.showModal();
    checkOnline();
    await showDevices();
  });
  bindButton("start-pairing", async () => {
    const code = getElement("new-code", HTMLElement);
    const pairing = await session.startPairing();
    // A code that the user no longer sees must not enroll a device.
    const controller = new AbortController();
    dialog.addEventListener("close", () => controller.abort(), { once: true });
    code.textContent = pairing.getCode();
    result.textContent = "Enter this code on the new device within 10 minutes, and give it to nobody else.";
    try {
      result.textContent = `Added ${await pairing.waitForDevice(controller.signal)}.`;
      await showDevices();
    } catch (error) {
      result.textContent = "";
      if (!controller.signal.aborted) {
        throw error;
      }
    } finally {
      code.textContent = "";
    }
  });
}
