# Caching delayed all changes

An independent model-run test found this. A new browser reported no change until it had downloaded every small file.

**Cause.** The session awaited the download before it subscribed.

**Fix.** The two run concurrently. See [session-polling.md](../session-polling.md).

**Cost.** A session searches for files to cache about once a second, beside its exchange of changes. That was not measured.

**Test.** No test of `cargo test` shows it.
