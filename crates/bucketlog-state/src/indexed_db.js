// The IndexedDB calls of `IndexedDbStore`. Each write is one transaction, and resolves after that has completed.
// An explicit `commit` saves a round trip. After it, Chromium may complete a transaction before its pending reads.

// `cacheItems` has the length and the write time of each item of `cache`, so that a listing loads no contents.
const OBJECT_STORES = ["identity", "values", "cache", "cacheItems"];
// A transaction blocks later writes, so a caller that keeps reading must not continue it forever.
const MAX_SHARED_READ_COUNT = 16;

/** Runs `sendRequests` in a transaction, and returns its result once the transaction has committed. */
function runTransaction(transaction, sendRequests) {
  const listeners = new AbortController();
  const completion = new Promise((resolve, reject) => {
    let result;
    // When Chromium deletes a database, a transaction that is in progress may get no event of its own.
    const reportClose = () => reject(new DOMException("the browser has closed the connection", "AbortError"));
    transaction.db.addEventListener("close", reportClose, { signal: listeners.signal });
    transaction.oncomplete = () => resolve(result);
    transaction.onabort = () => reject(transaction.error ?? new DOMException("the transaction was aborted", "AbortError"));
    try {
      result = sendRequests(transaction);
    } catch (error) {
      reject(error);
      transaction.abort();
    }
  });
  return completion.finally(() => listeners.abort());
}

function isEqual(left, right) {
  if (left === undefined || right === undefined || left.length !== right.length) {
    return left === right;
  }
  for (let index = 0; index < left.length; index++) {
    if (left[index] !== right[index]) {
      return false;
    }
  }
  return true;
}

/** Returns the range of the ASCII keys that start with `prefix`. */
function toKeyRange(prefix) {
  return IDBKeyRange.bound(prefix, `${prefix}\x7f`);
}

function isSelected(key, prefix) {
  return !key.includes("/", prefix.length);
}

export class Database {
  #name;
  // A random value from the creation of the database. It differs after the browser has deleted the database.
  #identity;
  // The promise of the open connection, or undefined.
  #connection;
  // The last transaction of `#read`, unless a write has followed: promises of its store and its error, and a read count.
  #lastRead;
  #channel;
  #announcementCount = 0;
  #nextAnnouncement;
  #resolveAnnouncement;

  constructor(name) {
    this.#name = name;
    this.#channel = new BroadcastChannel(`bucketlog/${name}`);
    this.#channel.onmessage = () => this.#countAnnouncement();
  }

  connect() {
    // An attempt that overlaps the deletion of the database is aborted.
    const retryAttempt = (error) => (error.name === "AbortError" ? this.#openConnection() : Promise.reject(error));
    this.#connection ??= this.#openConnection().catch(retryAttempt).catch((error) => {
      this.#connection = undefined;
      throw error;
    });
    return this.#connection;
  }

  close() {
    this.#channel.close();
    this.#connection?.then((connection) => connection.close(), () => {});
  }

  announceChange() {
    this.#channel.postMessage(null);
  }

  async waitForAnnouncement(count) {
    while (this.#announcementCount <= count) {
      await (this.#nextAnnouncement ??= new Promise((resolve) => (this.#resolveAnnouncement = resolve)));
    }
    return this.#announcementCount;
  }

  async readValue(key) {
    const [value] = await this.#read((values) => [values.get(key)]);
    return value;
  }

  async listKeys(prefix) {
    const [keys] = await this.#read((values) => [values.getAllKeys(toKeyRange(prefix))]);
    return keys.filter((key) => isSelected(key, prefix));
  }

  async readValues(prefix) {
    const range = toKeyRange(prefix);
    const [keys, values] = await this.#read((values) => [values.getAllKeys(range), values.getAll(range)]);
    return keys.map((key, index) => [key, values[index]]).filter(([key]) => isSelected(key, prefix));
  }

  async commitTransaction(key, expected, value, isStrict) {
    let isApplicable = false;
    const sendRequests = (values) => {
      const request = values.get(key);
      request.onsuccess = () => {
        isApplicable = isEqual(request.result, expected);
        if (isApplicable && value === undefined) {
          values.delete(key);
        } else if (isApplicable) {
          values.put(value, key);
        }
        values.transaction.commit();
      };
    };
    this.#lastRead = undefined;
    await this.#run(["values"], "readwrite", sendRequests, isStrict ? "strict" : "relaxed");
    return isApplicable;
  }

  async readCache(keys) {
    const sendRequest = (cache, key) => {
      const request = cache.get(key);
      // An item whose file is lost must not abort the reads of the others.
      request.onerror = (event) => event.preventDefault();
      return request;
    };
    const requests = await this.#run(["cache"], "readonly", (cache) => keys.map((key) => sendRequest(cache, key)));
    return requests.map((request) => request.result);
  }

  async listCache(prefix) {
    const request = await this.#run(["cacheItems"], "readonly", (items) => items.getAll(toKeyRange(prefix)));
    return request.result.filter((item) => isSelected(item.key, prefix));
  }

  writeCache(keys, values) {
    const sendRequests = (cache, items) => {
      keys.forEach((key, index) => {
        const value = values[index];
        if (value === undefined) {
          cache.delete(key);
          items.delete(key);
        } else {
          cache.put(value, key);
          items.put({ key, byteCount: value.length, writeTime: Date.now() }, key);
        }
      });
      cache.transaction.commit();
    };
    return this.#run(["cache", "cacheItems"], "readwrite", sendRequests);
  }

  #countAnnouncement() {
    this.#announcementCount += 1;
    this.#nextAnnouncement = undefined;
    this.#resolveAnnouncement?.();
  }

  /** Replaces the promise `connection`, unless another call has. Closing it would suppress the event that others wait for. */
  #reconnect(connection) {
    if (this.#connection === connection) {
      this.#connection = undefined;
    }
    return this.connect();
  }

  /**
   * Resolves to the results of the requests of `sendRequests`, without waiting for the end of their transaction.
   *
   * It continues the last transaction while that is active, which is in a task that has started it or received one of its
   * results. No later write can complete before that transaction ends, so the results are current.
   */
  async #read(sendRequests) {
    const readResults = (values) =>
      new Promise((resolve) => {
        const requests = sendRequests(values);
        requests.at(-1).onsuccess = () => resolve(requests.map((request) => request.result));
      });
    for (let shared; this.#lastRead !== undefined && this.#lastRead !== shared; ) {
      shared = this.#lastRead;
      if (++shared.readCount > MAX_SHARED_READ_COUNT) {
        break;
      }
      try {
        return await Promise.race([shared.values.then(readResults), shared.failure]);
      } catch {
        // The transaction is inactive, or another call's request may have aborted it.
      }
    }
    return new Promise((resolve, reject) => {
      let publishValues;
      const values = new Promise((resolveValues) => (publishValues = resolveValues));
      const startReads = (store) => {
        readResults(store).then(resolve, reject);
        publishValues(store);
      };
      const failure = this.#run(["values"], "readonly", startReads).then(() => new Promise(() => {}));
      failure.catch(reject);
      this.#lastRead = { values, failure, readCount: 1 };
    });
  }

  async #run(names, mode, sendRequests, durability = "relaxed") {
    const connection = this.connect();
    let transaction;
    try {
      transaction = (await connection).transaction(names, mode, { durability });
    } catch (error) {
      // The browser can close a connection before it reports that.
      if (error.name !== "InvalidStateError") {
        throw error;
      }
      transaction = (await this.#reconnect(connection)).transaction(names, mode, { durability });
    }
    try {
      return await runTransaction(transaction, () => sendRequests(...names.map((name) => transaction.objectStore(name))));
    } catch (error) {
      // A new connection fails with a more exact error if the cause is a deletion.
      if (error.name !== "QuotaExceededError") {
        await this.#reconnect(connection);
      }
      throw error;
    }
  }

  async #openConnection() {
    const request = indexedDB.open(this.#name, 1);
    request.onupgradeneeded = () => {
      const [identity] = OBJECT_STORES.map((name) => request.result.createObjectStore(name));
      identity.put(crypto.getRandomValues(new Uint32Array(4)).join("-"), "identity");
    };
    const connection = await new Promise((resolve, reject) => {
      request.onsuccess = () => resolve(request.result);
      request.onerror = () => reject(request.error);
    });
    // The browser or another tab is deleting or upgrading the database. The next transaction connects again.
    connection.onversionchange = connection.onclose = () => {
      connection.close();
      this.#countAnnouncement();
    };
    const readIdentity = (transaction) => transaction.objectStore("identity").get("identity");
    const { result: identity } = await runTransaction(connection.transaction("identity"), readIdentity);
    this.#identity ??= identity;
    if (identity !== this.#identity) {
      connection.close();
      throw new DOMException("the database was deleted", "DatabaseDeletedError");
    }
    return connection;
  }
}
