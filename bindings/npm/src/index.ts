// The generated types have `Symbol.dispose`.
/// <reference lib="esnext.disposable" preserve="true" />

import initialize, {
  createNetwork,
  type InitInput,
  Network,
  Pairing,
  Session,
  VaultDocument,
} from "./bucketlog_wasm.js";
import { BucketlogError } from "./support.js";

export { BucketlogError };
export type {
  Access,
  AuditResult,
  Device,
  DocumentChanges,
  DocumentInfo,
  ErrorInfo,
  ErrorKind,
  FailedEdit,
  FileVersion,
  Goal,
  Grant,
  Network,
  OpenFile,
  Pairing,
  ProviderInfo,
  SaveState,
  Session,
  ShareInfo,
  ShareState,
  Status,
  VaultDocument,
  VersionInfo,
  VersionKind,
  WrittenFile,
} from "./bucketlog_wasm.js";

export interface NetworkOptions {
  /** The text of the network's genesis file. It is the only trusted input, so ship it with the app. */
  genesis: string;
  /** The URLs of the relays, the preferred one first. They may be relative to the page. */
  relays: readonly string[];
  /** The name of the IndexedDB database. The default is `bucketlog`. */
  database?: string;
  /** The time without progress after which a request fails as `unavailable`. The default is 10 s, or 15 s for a write. */
  timeoutMs?: number;
  /** Where `bucketlog/module.wasm` is, if the bundler does not copy it next to this script. */
  wasmModule?: InitInput;
}

/**
 * Makes the method `name` copy its `Uint8Array` arguments before it returns. The module's asynchronous functions read
 * their arguments later, when the caller may have reused the buffer.
 */
function copyByteArguments<T extends object>(prototype: T, name: keyof T): void {
  const method = prototype[name] as (...parameters: unknown[]) => Promise<unknown>;
  const copyBytes = (value: unknown): unknown => (value instanceof Uint8Array ? new Uint8Array(value) : value);
  Object.defineProperty(prototype, name, {
    async value(this: T, ...parameters: unknown[]): Promise<unknown> {
      return method.apply(this, parameters.map(copyBytes));
    },
  });
}

copyByteArguments(VaultDocument.prototype, "setContents");
copyByteArguments(Session.prototype, "writeFile");

/** A session runs until it is closed, so the garbage collector must not free it. */
const openSessions = new Set<Session>();

type Method<T> = (this: T, ...parameters: unknown[]) => unknown;

/**
 * Makes `free` and `Symbol.dispose` wait for the object's pending calls, which borrow its memory. They call `close` at once.
 * It also registers each session that a method returns.
 */
function manageLifetime<T extends { free(): void }>(prototype: T, close?: (object: T) => void): void {
  const methods = prototype as unknown as Record<string | symbol, Method<T>>;
  const pendingCounts = new WeakMap<T, number>();
  const disposedObjects = new WeakSet<T>();
  const freeMemory = methods["free"];
  const endCall = (object: T): void => {
    const count = (pendingCounts.get(object) ?? 0) - 1;
    pendingCounts.set(object, count);
    if (count === 0 && disposedObjects.has(object)) {
      freeMemory?.call(object);
    }
  };
  const startCall = (object: T): void => void pendingCounts.set(object, (pendingCounts.get(object) ?? 0) + 1);
  const keepSession = (value: unknown): unknown => {
    if (value instanceof Session) {
      openSessions.add(value);
    }
    return value;
  };
  for (const name of Object.getOwnPropertyNames(prototype)) {
    const method: unknown = Object.getOwnPropertyDescriptor(prototype, name)?.value;
    if (typeof method !== "function" || name === "constructor" || name.startsWith("__")) {
      continue;
    }
    methods[name] = function (...parameters) {
      if (disposedObjects.has(this)) {
        if (name === "close") {
          return undefined;
        }
        throw new BucketlogError({ kind: "invalid_input", message: `${name} was called on a disposed object` });
      }
      const result = (method as Method<T>).apply(this, parameters);
      if (!(result instanceof Promise)) {
        return result;
      }
      startCall(this);
      return result.then(keepSession).finally(() => endCall(this));
    };
  }
  methods["free"] = function () {
    if (!disposedObjects.has(this)) {
      close?.(this);
      disposedObjects.add(this);
      startCall(this);
      endCall(this);
    }
  };
  // Browsers without `using` lack the symbol.
  if ("dispose" in Symbol) {
    methods[Symbol.dispose] = methods["free"];
  }
}

// eslint-disable-next-line @typescript-eslint/unbound-method
const closeSession = Session.prototype.close;
Session.prototype.close = function (this: Session): void {
  openSessions.delete(this);
  closeSession.call(this);
};
manageLifetime(Session.prototype, (session) => session.close());
manageLifetime(Network.prototype);
manageLifetime(Pairing.prototype);
manageLifetime(VaultDocument.prototype);

let initialization: Promise<unknown> | undefined;

/** Loads the WebAssembly module and opens the database. It opens no connection. */
export async function openNetwork(options: NetworkOptions): Promise<Network> {
  const { genesis, relays, database = "bucketlog", timeoutMs, wasmModule } = options;
  // A second instance would replace the memory of the first one's objects.
  initialization ??= initialize(wasmModule && { module_or_path: wasmModule }).catch((error: unknown) => {
    initialization = undefined;
    throw error;
  });
  await initialization;
  return createNetwork(genesis, relays, database, timeoutMs);
}
