// What the WebAssembly module imports. `crates/bucketlog-wasm/src/support.rs` declares it.

import type { ErrorInfo, ErrorKind } from "./bucketlog_wasm.js";

/** Bounds what one piece of an upload adds to the module's memory, which never shrinks. */
const MAX_CHUNK_BYTES = 1 << 20;

/** The error of every failed call. `message` can contain text from users and providers. */
export class BucketlogError extends Error {
  override readonly name = "BucketlogError";
  readonly kind: ErrorKind;

  constructor({ kind, message }: ErrorInfo) {
    super(message);
    this.kind = kind;
  }
}

export class AbortListener {
  /** Resolves to the signal's reason when it aborts. */
  readonly reason: Promise<unknown>;
  readonly #controller = new AbortController();

  constructor(signal: AbortSignal) {
    signal.throwIfAborted();
    this.reason = new Promise((resolve) => {
      signal.addEventListener("abort", () => resolve(signal.reason), { signal: this.#controller.signal });
    });
  }

  remove(): void {
    this.#controller.abort();
  }
}

export class ByteSource {
  readonly byteCount: number | undefined;
  readonly #reader: ReadableStreamDefaultReader<unknown> | undefined;
  readonly #isBlob: boolean;
  #unread: Uint8Array = new Uint8Array();

  constructor(contents: unknown) {
    this.#isBlob = contents instanceof Blob;
    if (contents instanceof ReadableStream) {
      this.#reader = contents.getReader();
    } else if (contents instanceof Blob) {
      this.#reader = contents.stream().getReader();
      this.byteCount = contents.size;
    } else {
      this.#unread = toBytes(contents);
      this.byteCount = this.#unread.length;
    }
  }

  /** True if the buffer of the last chunk has no unread bytes, and is not the application's. */
  get isChunkDisposable(): boolean {
    return this.#isBlob && this.#unread.length === 0;
  }

  /** Returns `undefined` at the end. */
  async readChunk(): Promise<Uint8Array | undefined> {
    while (this.#unread.length === 0) {
      const result = await this.#reader?.read();
      if (result?.done !== false) {
        return undefined;
      }
      this.#unread = toBytes(result.value);
    }
    const chunk = this.#unread.subarray(0, MAX_CHUNK_BYTES);
    this.#unread = this.#unread.subarray(MAX_CHUNK_BYTES);
    return chunk;
  }

  cancel(): void {
    // It rejects if the stream has failed, which the caller has already seen.
    this.#reader?.cancel().catch(() => undefined);
  }
}

export function toBytes(contents: unknown): Uint8Array {
  if (typeof contents === "string") {
    return new TextEncoder().encode(contents);
  } else if (contents instanceof Uint8Array) {
    return contents;
  }
  const message = `contents is invalid: expected a string or a Uint8Array, actual ${Object.prototype.toString.call(contents)}`;
  throw new BucketlogError({ kind: "invalid_input", message });
}

interface ValueSource {
  readValue(): Promise<unknown>;
  free(): void;
}

/** The stream reads a value only on request, so none is outdated when it arrives. */
export function toStream(source: ValueSource): ReadableStream {
  let isOpen = true;
  const freeSource = (): void => {
    if (isOpen) {
      isOpen = false;
      source.free();
    }
  };
  const pull = async (controller: ReadableStreamDefaultController): Promise<void> => {
    const value = await source.readValue().catch((error: unknown) => {
      freeSource();
      throw error;
    });
    if (isOpen && value !== undefined) {
      controller.enqueue(value);
    } else if (isOpen) {
      freeSource();
      controller.close();
    }
  };
  return new ReadableStream({ pull, cancel: freeSource }, { highWaterMark: 0 });
}
