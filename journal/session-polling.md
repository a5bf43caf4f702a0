# The store determines a session's work

The session flushed only on a request, cached only after its own refresh, and learned of an import only from a provider.
A cancelled call, another process, or another tab's import sends no such notification.

- `synchronizer/polling.rs` lists the queue's keys and reads the stored bucket index every 1.5 s. It requests a flush for a
  key that has stayed for 3 s, and that request ends no backoff. A file watcher would need an implementation per platform,
  and a poll as its fallback.
- `Prefetcher` runs beside the exchange. It remembers the packs that it has handled, so an autosave does not read the whole
  cache again, and it downloads at most the cache's size. A full store makes it, or an edit, evict half of the cached contents.
- Each attempt records how many flush requests preceded it. `wait_until_saved` makes a request, and accepts only the errors
  of later attempts.

An idle session now makes three reads of the local store every 1.5 s. Two processes may upload one edit twice, which adds one
version. A file over 64 KiB opens offline only once it has been downloaded after its save.
