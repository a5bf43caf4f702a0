// A smaller buffer costs less than the channel.
const MIN_FREED_BYTES = 32 << 10;

// Closing a port discards its messages. Chromium ignores a transfer through a port that is already closed, and keeps the
// memory of a buffer that a browser API has returned even after `ArrayBuffer.transfer`.
export function freeBuffer({ buffer }) {
  if (buffer.byteLength >= MIN_FREED_BYTES) {
    const { port1, port2 } = new MessageChannel();
    port1.postMessage(null, [buffer]);
    port2.close();
    port1.close();
  }
}
