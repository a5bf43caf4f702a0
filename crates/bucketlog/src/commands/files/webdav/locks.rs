//! The write locks of RFC 4918. The library's own table never expires one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use bucketlog_vault::files::VaultPath;
use dav_server::davpath::DavPath;
use dav_server::ls::{DavLock, DavLockSystem, LsFuture};
use futures::{FutureExt, future};
use parking_lot::{Mutex, MutexGuard};
use xmltree::Element;

use super::error::{Result, refuse_request};
use super::file_system::parse_path;

/// The timeout of a lock for which the client requests none.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(600);
const MAX_LOCK_COUNT: usize = 4096;

/// The locks by their tokens.
#[derive(Clone, Debug, Default)]
pub struct LockTable(Arc<Mutex<BTreeMap<String, Lock>>>);

#[derive(Debug)]
struct Lock {
    root: VaultPath,
    deadline: Instant,
    description: DavLock,
}

/// What a request changes of a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteScope {
    /// The contents or descendants of a path that stays.
    Tree,
    /// Also its parent, because the path is created or removed.
    TreeAndParent,
}

impl Lock {
    fn covers_path(&self, path: &VaultPath) -> bool {
        if self.description.deep { path.is_within(&self.root) } else { *path == self.root }
    }

    /// Returns the description with the remaining timeout.
    fn get_description(&self) -> DavLock {
        let seconds = self.deadline.saturating_duration_since(Instant::now()).as_secs_f64().ceil();
        DavLock { timeout: Some(Duration::from_secs_f64(seconds)), ..self.description.clone() }
    }
}

impl LockTable {
    fn get_current_locks(&self) -> MutexGuard<'_, BTreeMap<String, Lock>> {
        let (mut locks, now) = (self.0.lock(), Instant::now());
        locks.retain(|_, lock| lock.deadline > now);
        locks
    }

    /// Returns true if `token` names a lock that applies to `path` itself.
    pub fn covers_path(&self, token: &str, path: &VaultPath) -> bool {
        self.0.lock().get(token).is_some_and(|lock| lock.deadline > Instant::now() && lock.covers_path(path))
    }

    /// Returns true if `token` names a lock that a change of `path` may need. Clients also submit the tokens of its
    /// parent and descendants without a resource tag.
    pub fn protects_path(&self, token: &str, path: &VaultPath) -> bool {
        self.0.lock().get(token).filter(|lock| lock.deadline > Instant::now()).is_some_and(|lock| {
            lock.covers_path(path) || lock.root.is_within(path) || path.parent().as_ref() == Some(&lock.root)
        })
    }

    /// Fails unless `tokens` has a lock of each locked path that the request changes.
    pub fn check_write(&self, root: &VaultPath, scope: WriteScope, tokens: &[&str]) -> Result<()> {
        let locks = self.get_current_locks();
        let submitted = Vec::from_iter(tokens.iter().filter_map(|token| locks.get(*token)));
        let parent = root.parent().filter(|_| scope == WriteScope::TreeAndParent);
        for lock in locks.values() {
            let changed_paths = [Some(root), parent.as_ref(), Some(&lock.root).filter(|path| path.is_within(root))];
            let mut locked_paths = changed_paths.into_iter().flatten().filter(|path| lock.covers_path(path));
            if locked_paths.any(|path| !submitted.iter().any(|own| own.covers_path(path))) {
                let message = format!("{} is locked, and the If header lacks the lock's token", lock.root);
                return refuse_request(StatusCode::LOCKED, message);
            }
        }
        Ok(())
    }

    pub fn check_capacity(&self) -> Result<()> {
        if self.get_current_locks().len() < MAX_LOCK_COUNT {
            return Ok(());
        }
        refuse_request(StatusCode::SERVICE_UNAVAILABLE, format!("the server has its maximum of {MAX_LOCK_COUNT} locks"))
    }

    /// Ends the locks whose roots are `is_removed`.
    pub fn remove_locks(&self, is_removed: impl Fn(&VaultPath) -> bool) {
        self.0.lock().retain(|_, lock| !is_removed(&lock.root));
    }
}

/// The server has refused a `LOCK` or `UNLOCK` with an invalid path.
impl DavLockSystem for LockTable {
    fn lock(
        &self,
        path: &DavPath,
        _: Option<&str>,
        owner: Option<&Element>,
        timeout: Option<Duration>,
        shared: bool,
        deep: bool,
    ) -> LsFuture<'_, Result<DavLock, DavLock>> {
        let (token, timeout) = (uuid::Uuid::new_v4().urn().to_string(), timeout.unwrap_or(DEFAULT_TIMEOUT));
        let (root, deadline) = (parse_path(path).unwrap_or_default(), Instant::now() + timeout);
        let (path, owner, timeout) = (Box::new(path.clone()), owner.cloned().map(Box::new), Some(timeout));
        let description = DavLock { token, path, principal: None, owner, timeout_at: None, timeout, shared, deep };
        let (lock, mut locks) = (Lock { root, deadline, description: description.clone() }, self.get_current_locks());
        let is_conflict = |other: &&Lock| {
            !(shared && other.description.shared) && (other.covers_path(&lock.root) || lock.covers_path(&other.root))
        };
        if let Some(other) = locks.values().find(is_conflict) {
            return future::err(other.get_description()).boxed();
        }
        locks.insert(description.token.clone(), lock);
        future::ok(description).boxed()
    }

    fn unlock(&self, path: &DavPath, token: &str) -> LsFuture<'_, Result<(), ()>> {
        let is_found = parse_path(path).is_ok_and(|path| self.covers_path(token, &path));
        future::ready(is_found.then(|| drop(self.0.lock().remove(token))).ok_or(())).boxed()
    }

    /// The server passes only a token that covers the path.
    fn refresh(&self, _: &DavPath, token: &str, timeout: Option<Duration>) -> LsFuture<'_, Result<DavLock, ()>> {
        let extend_lock = |lock: &mut Lock| {
            lock.deadline = Instant::now() + timeout.unwrap_or(DEFAULT_TIMEOUT);
            lock.get_description()
        };
        future::ready(self.get_current_locks().get_mut(token).map(extend_lock).ok_or(())).boxed()
    }

    /// The server has evaluated the `If` header, and the library changes no existing path.
    fn check(&self, _: &DavPath, _: Option<&str>, _: bool, _: bool, _: &[String]) -> LsFuture<'_, Result<(), DavLock>> {
        future::ok(()).boxed()
    }

    fn discover(&self, path: &DavPath) -> LsFuture<'_, Vec<DavLock>> {
        let (locks, path) = (self.get_current_locks(), parse_path(path));
        let covering = locks.values().filter(|lock| path.as_ref().is_ok_and(|path| lock.covers_path(path)));
        future::ready(covering.map(Lock::get_description).collect()).boxed()
    }

    /// The library removes no path.
    fn delete(&self, _: &DavPath) -> LsFuture<'_, Result<(), ()>> {
        future::err(()).boxed()
    }
}
