// Keeps the app's own files, so that it starts without the network. The SDK keeps the notes.

declare const self: ServiceWorkerGlobalScope;

const CACHE_NAME = "app";
const PATHS = ["/", "/config.json", "/icon.svg", "/main.js", "/module.wasm", "/style.css"];
/** A server that takes longer to start its response counts as unreachable. */
const RESPONSE_TIMEOUT_MS = 2000;

async function fetchFile(event: FetchEvent, path: string): Promise<Response> {
  const cache = await caches.open(CACHE_NAME);
  const cached = await cache.match(path);
  const fetched = fetch(path).then((response) => {
    if (response.ok) {
      event.waitUntil(cache.put(path, response.clone()));
    }
    return response.ok ? response : (cached ?? response);
  });
  if (cached === undefined) {
    return fetched;
  }
  const timeout = new Promise<Response>((resolve) => setTimeout(resolve, RESPONSE_TIMEOUT_MS, cached));
  const response = await Promise.race([fetched.catch(() => cached), timeout]);
  try {
    // The connection can also break during the body, after which the page could not fall back.
    await response.clone().arrayBuffer();
    return response;
  } catch {
    return cached;
  }
}

self.addEventListener("install", (event) => {
  event.waitUntil(caches.open(CACHE_NAME).then((cache) => cache.addAll(PATHS)));
});

self.addEventListener("fetch", (event) => {
  const { origin, pathname } = new URL(event.request.url);
  if (origin === location.origin && PATHS.includes(pathname)) {
    event.respondWith(fetchFile(event, pathname));
  }
});

export type {};
