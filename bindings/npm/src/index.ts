// The generated types have `Symbol.dispose`.
/// <reference lib="esnext.disposable" preserve="true" />

import initialize, { createNetwork, type InitInput, type Network, Session, VaultDocument } from "./bucketlog_wasm.js";

export { BucketlogError } from "./support.js";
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
