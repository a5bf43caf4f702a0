//! Runs one transfer in all buckets of its tree.
//!
//! It first runs in the bucket of its root. That pass reports each shared folder that no rule ignores as skipped, and each of
//! those then gets a transfer of its own. A removed file may have moved to another bucket, so this first *round* postpones
//! such removals. A second round repeats the buckets that have any, and knows all failed uploads.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bucketlog_files::internal::Result;
use bucketlog_files::{FileError, Mount, Timestamp, VaultPath};
use bucketlog_runtime::time::Instant;
use parking_lot::Mutex;

use super::Namespace;
use super::report::Report;
use crate::local::{IgnoreRules, LocalTree, PathMapping, Selection, is_same_time, set_modified};
use crate::tree::RemovalFilter;
use crate::{SkipReason, Skipped, Transfer, Vault};

/// A continuous `sync` stores a shared folder's removals once its scans have found no further one for this time.
const MIN_REMOVAL_DELAY: Duration = Duration::from_secs(1);
/// A continuous `sync` stores a shared folder's removals after this time, even if each scan finds more.
const MAX_REMOVAL_DELAY: Duration = Duration::from_secs(300);

/// The path of a shared folder below the transfer's root, or `None` for the bucket of that root.
type PartKey = Option<VaultPath>;

/// The transfer in one bucket.
struct Part<R> {
    mapping: PathMapping,
    filter: Arc<Mutex<RemovalFilter>>,
    result: Result<Transfer<R>>,
    needs_repeat: bool,
}

/// The removals that a continuous `sync` has postponed in each shared folder.
#[derive(Default)]
pub(super) struct WatchedRemovals(BTreeMap<PartKey, PendingRemovals>);

struct PendingRemovals {
    paths: BTreeSet<VaultPath>,
    /// When a scan found the first and the last of them.
    times: (Instant, Instant),
}

pub(super) struct NamespaceTransfer<'a, R, Function> {
    namespace: &'a Namespace,
    root: PathMapping,
    version: Option<u64>,
    is_download: bool,
    is_continuous: bool,
    /// Takes a bucket, a local path and the corresponding path in that bucket.
    transfer: Function,
    parts: Mutex<BTreeMap<PartKey, Part<R>>>,
}

impl<'a, R, Function, Operation> NamespaceTransfer<'a, R, Function>
where
    R: Report,
    Function: Fn(Vault, Mount, PathBuf, VaultPath) -> Operation,
    Operation: Future<Output = Result<Transfer<R>>>,
{
    pub fn new(
        namespace: &'a Namespace,
        local: &Path,
        remote: &VaultPath,
        version: Option<u64>,
        is_download: bool,
        transfer: Function,
    ) -> Self {
        let root = PathMapping { local: local.into(), remote: remote.clone() };
        Self { namespace, root, version, is_download, is_continuous: false, transfer, parts: Mutex::default() }
    }

    /// With `watched`, a shared folder's removals also wait for `MIN_REMOVAL_DELAY`. A
    /// recursive deletion of its directory, which removes nothing, looks like ordinary removals until it ends.
    pub async fn run_buckets(mut self, mut watched: Option<&mut WatchedRemovals>) -> Result<Transfer<R>> {
        self.is_continuous = watched.is_some();
        let result = self.run_round().await?;
        let mut parts = std::mem::take(self.parts.get_mut());
        let list_failures = |(key, part): (&PartKey, &Part<R>)| (key.clone(), part.list_failures());
        let failures = Vec::from_iter(parts.iter().map(list_failures));
        let previous = watched.as_mut().map(|watched| std::mem::take(&mut watched.0)).unwrap_or_default();
        for (key, part) in &mut parts {
            let mut filter = std::mem::take(&mut *part.filter.lock());
            let paths: BTreeSet<_> = filter.postponed_files.keys().cloned().collect();
            if paths.is_empty() || part.result.is_err() {
                continue;
            }
            if let Some(watched) = watched.as_mut().filter(|_| filter.is_required) {
                let now = Instant::now();
                let (first_time, last_time) = previous.get(key).map_or(
                    (now, now),
                    |PendingRemovals { paths: known, times }| {
                        if paths.is_subset(known) { *times } else { (times.0, now) }
                    },
                );
                let is_due = now - last_time >= MIN_REMOVAL_DELAY || now - first_time >= MAX_REMOVAL_DELAY;
                let times = (if is_due { now } else { first_time }, last_time);
                watched.0.insert(key.clone(), PendingRemovals { paths: paths.clone(), times });
                if !is_due {
                    continue;
                }
            }
            let others = failures.iter().filter(|(other, _)| other != key).flat_map(|(_, failures)| failures.clone());
            let others = Vec::from_iter(others);
            let add_failed_uploads = move || {
                filter.failed_uploads = others.iter().flat_map(|other| list_failed_uploads(other, &filter)).collect();
                RemovalFilter { permitted_paths: paths, postponed_files: BTreeMap::new(), ..filter }
            };
            let filter = bucketlog_runtime::run_blocking(add_failed_uploads).await;
            (part.filter, part.needs_repeat) = (Arc::new(Mutex::new(filter)), true);
        }
        if parts.values().all(|part| !part.needs_repeat) {
            return Ok(result);
        }
        *self.parts.get_mut() = parts;
        self.run_round().await
    }

    async fn run_round(&self) -> Result<Transfer<R>> {
        let (namespace, remote) = (self.namespace, &self.root.remote);
        let mut result = self.run_part(None, &self.root).await?;
        for Skipped { path: local, reason } in std::mem::take(result.report.get_skipped()) {
            let path = match &reason {
                SkipReason::SharedFolder(path) if namespace.find_attachment(path).is_some() => path.clone(),
                _ => {
                    result.report.get_skipped().push(Skipped { path: local, reason });
                    continue;
                }
            };
            let mapping = PathMapping { local: local.clone(), remote: path.clone() };
            let share_result = match local.symlink_metadata() {
                _ if self.version.is_some() => Err(FileError::UnversionedShare { path }),
                // The root's folder was shared during the first pass. The root may be a file.
                _ if path == *remote => self.run_part(Some(path), &mapping).await,
                Err(_) if !self.is_download => continue,
                // The path is canonical below the transfer's root, so a link would lead out of that.
                metadata
                    if metadata.as_ref().is_ok_and(|item| !item.is_dir())
                        || local.ancestors().any(Path::is_symlink) =>
                {
                    Err(FileError::InvalidInput(format!("{path} is a shared folder, and this is not a directory")))
                }
                _ => self.run_part(Some(path), &mapping).await,
            };
            match share_result {
                Ok(Transfer { mut report, error }) => {
                    result.report.get_skipped().append(report.get_skipped());
                    result.report.add_share(report);
                    result.error = result.error.or(error);
                }
                Err(error) => {
                    let reason = to_skip_reason(&error);
                    result.error = result.error.or(reason.is_failure().then_some(error));
                    result.report.get_skipped().push(Skipped { path: local, reason });
                }
            }
        }
        Ok(result)
    }

    /// Runs the transfer of `mapping`, unless the first round has completed it.
    async fn run_part(&self, key: PartKey, mapping: &PathMapping) -> Result<Transfer<R>> {
        let (filter, earlier) = match self.parts.lock().get(&key) {
            Some(part) if !part.needs_repeat => return part.result.clone(),
            Some(part) => (part.filter.clone(), part.result.clone().ok()),
            None => Default::default(),
        };
        let is_nested = key.is_some();
        let run_mount = |mount: Mount| {
            filter.lock().is_required = mount.attachment.is_some() && (is_nested || self.is_continuous);
            self.run_mount(mount, mapping, filter.clone())
        };
        let mut result = match key.as_ref().and_then(|path| self.namespace.find_attachment(path)) {
            Some(attachment) => self.namespace.run_in_share(&attachment, run_mount).await,
            None => self.namespace.route(&mapping.remote, self.version, run_mount).await,
        };
        if let Some(Transfer { report: mut earlier, .. }) = earlier {
            match &mut result {
                Ok(transfer) => transfer.report.add_earlier(earlier),
                // The report must list the changes of the first round.
                Err(error) if is_nested => {
                    earlier.get_skipped().push(Skipped { path: mapping.local.clone(), reason: to_skip_reason(error) });
                    result = Ok(Transfer { report: earlier, error: Some(error.clone()) });
                }
                Err(_) => {}
            }
        }
        let part = Part { mapping: mapping.clone(), filter, result: result.clone(), needs_repeat: false };
        self.parts.lock().insert(key, part);
        result
    }

    async fn run_mount(
        &self,
        mount: Mount,
        mapping: &PathMapping,
        filter: Arc<Mutex<RemovalFilter>>,
    ) -> Result<Transfer<R>> {
        let PathMapping { local, remote } = mapping;
        if mount.attachment.is_some() && self.is_download && *remote == mount.get_root() {
            // A folder that is not accessible gets no directory.
            mount.vault.refresh().await?;
            let mode = self.namespace.vault().get_item(remote).map(|item| item.node.mode);
            if !local.is_symlink() {
                // The pass of the parent has restored its time.
                let parent = local.parent().filter(|_| *local != self.root.local && !local.exists());
                let modified = parent.and_then(|parent| parent.metadata().ok()?.modified().ok());
                PathMapping::create_root(local, remote, mode)?;
                if let Some((parent, modified)) = parent.zip(modified) {
                    set_modified(parent, Timestamp::from_system_time(modified)).ok();
                }
            }
        }
        let vault = Vault::from_mount(self.namespace, mount.clone(), Some(filter));
        let Transfer { report, error } =
            Box::pin((self.transfer)(vault, mount.clone(), local.clone(), mount.to_inner_path(remote))).await?;
        let error = match error {
            // The caller repeats the transfer in the new bucket.
            Some(error @ FileError::BucketReplaced { .. }) if mount.attachment.is_some() => return Err(error),
            error => error.map(|error| mount.to_outer_error(error)),
        };
        Ok(Transfer { report: report.translate(&mount), error })
    }
}

impl<R: Report> Part<R> {
    /// Lists the local trees whose uploads may have failed.
    fn list_failures(&self) -> Vec<(PathMapping, SkipReason)> {
        let mut skipped = match &self.result {
            Ok(transfer) => std::mem::take(transfer.report.clone().get_skipped()),
            Err(error) => return vec![(self.mapping.clone(), to_skip_reason(error))],
        };
        skipped.retain(|skipped| matches!(skipped.reason, SkipReason::Failed(_) | SkipReason::Changing));
        let root = self.mapping.local.canonicalize().unwrap_or_default();
        let to_failure = |Skipped { path, reason }| {
            let relative_path = VaultPath::parse(path.strip_prefix(&root).ok()?).ok()?;
            Some((PathMapping { local: path, remote: relative_path.add_prefix(&self.mapping.remote) }, reason))
        };
        skipped.into_iter().filter_map(to_failure).collect()
    }
}

/// Lists the files of a failed tree to which a removal of `filter` may have moved.
///
/// Most files of a failed directory are stored already, so there only an equal length and time or an equal name counts.
fn list_failed_uploads((mapping, reason): &(PathMapping, SkipReason), filter: &RemovalFilter) -> Vec<(VaultPath, u64)> {
    let Ok(tree) = LocalTree::scan(mapping, Selection::All, IgnoreRules::default(), &[], None) else {
        return Vec::new();
    };
    let removals = || filter.postponed_files.iter().filter(|_| tree.items.len() > 1);
    let names: BTreeSet<_> = removals().map(|(path, _)| path.name()).collect();
    let times = itertools::Itertools::into_group_map(removals().map(|(_, size_and_time)| *size_and_time));
    let files = tree.items.iter().filter(|(path, item)| {
        let has_time = |time: &_| is_same_time(*time, item.node.modified);
        item.node.size() > 0
            && (**path == mapping.remote
                || times.get(&item.node.size()).is_some_and(|times| times.iter().any(has_time))
                || reason.is_failure() && names.contains(path.name()))
    });
    files.map(|(path, item)| (path.clone(), item.node.size())).collect()
}

fn to_skip_reason(error: &FileError) -> SkipReason {
    match error {
        FileError::ShareEnded { .. } => SkipReason::ShareEnded,
        error => SkipReason::Failed(error.to_string()),
    }
}
