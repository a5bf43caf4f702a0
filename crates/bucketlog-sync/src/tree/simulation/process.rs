//! A process on one device. It runs only while the scheduler steps it.

use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::atomic::Ordering;
use std::sync::{Arc, LazyLock};

use bucketlog_files::internal::Result;
use bucketlog_files::{FileError, GarbageOptions, VaultOptions, VaultPath, Version};
use bucketlog_vault_core::record::hash_chunk;
use bucketlog_vault_core::{BucketAccess, Keys, RecoveryPhrase};
use futures::future::{FutureExt, LocalBoxFuture};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::OnceCell;

use super::machine::Machine;
use super::network::{ConnectedLog, Connection};
use crate::{SkipReason, Skipped, SyncReport, SyncSession, Vault};

/// The names of the synchronized directory and of the profile in a device's home directory.
pub(super) const DIRECTORY_NAME: &str = "notes";
pub(super) const PROFILE_NAME: &str = "profile";
/// More than any command sends.
pub(super) const ALL_MESSAGES: usize = 100_000;

static KEYS: LazyLock<Keys> = LazyLock::new(|| Keys::derive(&RecoveryPhrase::generate()));
static ACCESS: LazyLock<BucketAccess> = LazyLock::new(|| KEYS.derive_owner_access());

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Program {
    Sync {
        is_continuous: bool,
    },
    Put,
    Get,
    CollectGarbage,
    /// The paths are relative to the synchronized directory.
    GetPath(String),
    GetVersion(String, u64),
    PutPath(String),
    SyncPath(String),
    Remove {
        path: String,
        keeps_history: bool,
    },
}

pub(super) struct Process {
    pub program: Program,
    pub is_paused: bool,
    pub connection: Arc<Connection>,
    machine: Rc<Machine>,
    /// The tasks that the command spawns are on its own runtime, and so end with it.
    task: Option<(LocalBoxFuture<'static, Result<SyncReport>>, Runtime)>,
    application: Rc<Application>,
}

/// What a process keeps between its commands.
struct Application {
    vault: OnceCell<Vault>,
    connection: Arc<Connection>,
    options: VaultOptions,
    directory: PathBuf,
    remote: VaultPath,
}

impl Application {
    async fn run_program(self: Rc<Self>, program: Program) -> Result<SyncReport> {
        let Self { vault, connection, options, directory, remote } = &*self;
        let open_vault =
            || async { Vault::open(ConnectedLog(connection.clone()), &KEYS, &ACCESS, options.clone()).await };
        let vault = vault.get_or_try_init(open_vault).await?;
        let to_remote = |path: &str| format!("{remote}/{path}").parse::<VaultPath>().unwrap();
        match program {
            Program::Sync { is_continuous } => {
                let mut transfer = SyncSession::new(vault, directory, remote, is_continuous).run_sync().await?;
                transfer.error.take_if(|error| is_blocked_by_deleted_files(error, &transfer.report.skipped));
                return transfer.into_result();
            }
            Program::Put => vault.put_tree(directory, remote).await.map(drop)?,
            Program::Get => vault.get_tree(remote, directory, None).await.map(drop)?,
            Program::CollectGarbage => {
                let options = GarbageOptions { keep_count: Some(0), includes_unfinished: true, ..Default::default() };
                vault.collect_garbage(&options).await.map(drop)?;
            }
            Program::GetPath(path) => vault.get_tree(&to_remote(&path), &directory.join(path), None).await.map(drop)?,
            Program::GetVersion(path, version) => {
                vault.get_tree(&to_remote(&path), &directory.join(path), Some(version)).await.map(drop)?
            }
            Program::PutPath(path) => vault.put_tree(&directory.join(&path), &to_remote(&path)).await.map(drop)?,
            Program::SyncPath(path) => {
                vault.sync_directory(&directory.join(&path), &to_remote(&path)).await.map(drop)?
            }
            Program::Remove { path, keeps_history: true } => vault.remove_tree(&to_remote(&path)).await.map(drop)?,
            Program::Remove { path, .. } => vault.delete_tree(&to_remote(&path)).await.map(drop)?,
        }
        Ok(SyncReport::default())
    }
}

impl Process {
    /// `import_count` selects the metadata cache, since each bucket has its own.
    pub fn start(
        program: Program,
        machine: &Rc<Machine>,
        connection: Arc<Connection>,
        home: &Path,
        remote: &VaultPath,
        import_count: usize,
    ) -> Self {
        let (directory, profile, remote) = (home.join(DIRECTORY_NAME), home.join(PROFILE_NAME), remote.clone());
        let options = VaultOptions {
            state_directory: Some(profile.join(import_count.to_string())),
            tree_state_directory: Some(profile.join("trees")),
            ..VaultOptions::default()
        };
        let application =
            Rc::new(Application { vault: OnceCell::new(), connection: connection.clone(), options, directory, remote });
        machine.is_killed.set(false);
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        let task = Some((application.clone().run_program(program.clone()).boxed_local(), runtime));
        Self { program, is_paused: false, connection, machine: machine.clone(), task, application }
    }

    /// Runs another command on the same [`Vault`], as `sync --watch` and applications do.
    pub fn continue_with(mut self, program: Program) -> Self {
        self.connection.permits.forget_permits(usize::MAX);
        self.connection.append_count.store(0, Ordering::Relaxed);
        self.machine.scheduled_action.take();
        self.machine.failing_step_count.set(0);
        self.task.as_mut().unwrap().0 = self.application.clone().run_program(program.clone()).boxed_local();
        self.program = program;
        self
    }

    /// Returns true if the log, as far as the process has replayed it, has a restorable version with `text`.
    pub fn can_restore_text(&self, text: &str) -> bool {
        self.application.vault.get().is_some_and(|vault| {
            let catalog = &vault.0.state.read().catalog;
            let versions = catalog.walk_tree(&VaultPath::default()).flat_map(|(_, versions)| versions);
            versions
                .filter_map(Version::node)
                .any(|node| node.chunks() == [hash_chunk(text.as_bytes())] && catalog.chunks.has_content(node))
        })
    }

    pub fn can_continue(&self) -> bool {
        !self.machine.is_killed.get() && !self.connection.permits.is_closed()
    }

    /// Delivers up to `message_count` messages. Returns the command's result if it has ended.
    pub fn run_steps(&mut self, message_count: usize) -> Option<Result<SyncReport>> {
        let (command, runtime) = self.task.as_mut().unwrap();
        self.connection.permits.add_permits(message_count);
        self.connection.blocked.notified().now_or_never();
        let run_command = async {
            tokio::select! {
                biased;
                result = command => Some(result),
                () = self.connection.blocked.notified() => None,
                // The paused clock advances only when all tasks wait, here for permits that earlier messages took.
                () = tokio::time::sleep(std::time::Duration::from_millis(1)) => None,
            }
        };
        self.machine.run_process(|| runtime.block_on(run_command))
    }
}

/// It is SIGKILL if [`Machine::is_killed`] is set, and otherwise a cancellation as by SIGTERM.
impl Drop for Process {
    fn drop(&mut self) {
        self.machine.scheduled_action.take();
        self.machine.run_process(|| self.task = None);
        self.machine.failing_step_count.set(0);
    }
}

/// Returns true if `error` and all other failures are downloads whose name a directory with a [`SkipReason::Deleted`]
/// file has. The user must decide that file first.
fn is_blocked_by_deleted_files(error: &FileError, skipped: &[Skipped]) -> bool {
    let is_blocked = |directory: &Path, message: &str| {
        let mut paths = skipped.iter().filter(|item| item.reason == SkipReason::Deleted).map(|item| &item.path);
        message.starts_with("a directory has the name of a file to restore")
            && paths.any(|path| path.starts_with(directory))
    };
    matches!(error, FileError::Io { path, source } if is_blocked(path, &source.to_string()))
        && !skipped
            .iter()
            .any(|item| matches!(&item.reason, SkipReason::Failed(message) if !is_blocked(&item.path, message)))
}
