// A WebSocket with the non-blocking reads and writes that `WebSocketStream` polls.

// A WebSocket cannot pause its peer. The protocols inside it have smaller windows, so only a faulty relay exceeds this.
const MAX_UNREAD_BYTES = 64 << 20;
const MAX_UNSENT_BYTES = 1 << 20;
// No event reports that the unsent bytes have decreased.
const DRAIN_POLL_INTERVAL_MS = 4;

export class RelaySocket {
  #socket;
  #messages = [];
  #unreadBytes = 0;
  // Why the socket has closed, or undefined.
  #closeReason;
  #nextEvent;
  #resolveEvent;

  constructor(relayUrl, address) {
    const url = new URL(relayUrl, globalThis.location?.href);
    url.protocol = url.protocol.replace("http", "ws");
    url.searchParams.set("address", address);
    this.#socket = new WebSocket(url);
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onopen = () => this.#reportEvent();
    this.#socket.onmessage = ({ data }) => this.#receiveMessage(data);
    this.#socket.onclose = ({ code, reason }) => this.close(reason || `the WebSocket closed with code ${code}`);
  }

  get isOpen() {
    return this.#socket.readyState === WebSocket.OPEN;
  }

  get closeReason() {
    return this.#closeReason;
  }

  /** Returns the next message, or undefined if there is none yet. */
  takeMessage() {
    const message = this.#messages.shift();
    this.#unreadBytes -= message?.length ?? 0;
    return message;
  }

  /** Sends a copy of `bytes`, or returns false if the socket cannot take them now. */
  trySend(bytes) {
    const hasRoom = this.isOpen && this.#socket.bufferedAmount < MAX_UNSENT_BYTES;
    if (hasRoom) {
      this.#socket.send(bytes);
    }
    return hasRoom;
  }

  /** Resolves when the socket next opens, receives a message or closes. */
  waitForEvent() {
    this.#nextEvent ??= new Promise((resolve) => (this.#resolveEvent = resolve));
    return this.#nextEvent;
  }

  /** Resolves when `trySend` is worth repeating. A hidden tab's timers are slow, so a message also ends the wait. */
  waitForRoom() {
    setTimeout(() => this.#reportEvent(), DRAIN_POLL_INTERVAL_MS);
    return this.waitForEvent();
  }

  close(reason) {
    this.#closeReason ??= reason;
    this.#socket.close();
    this.#reportEvent();
  }

  #receiveMessage(data) {
    if (typeof data === "string") {
      this.close("the relay sent a text message");
    } else if (this.#unreadBytes + data.byteLength > MAX_UNREAD_BYTES) {
      this.close(`the relay sent more than ${MAX_UNREAD_BYTES} unread bytes`);
    } else if (data.byteLength > 0) {
      this.#messages.push(new Uint8Array(data));
      this.#unreadBytes += data.byteLength;
      this.#reportEvent();
    }
  }

  #reportEvent() {
    this.#nextEvent = undefined;
    this.#resolveEvent?.();
  }
}
