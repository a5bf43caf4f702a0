//! The documents, files and history of a signed-in user.

use std::sync::Arc;

use bucketlog_client::Bucket;
use bucketlog_files::devices::{DeviceInfo, get_writer_name};
use bucketlog_files::{
    Content, ContentId, FileError, Mount, Namespace, Vault, VaultPath, Version, VersionState, WriteReport,
};
use bucketlog_runtime::spawn;

use crate::account::Account;
use crate::synchronizer::Synchronizer;
use crate::types::to_text;
use crate::{
    Document, DocumentInfo, Error, FileContents, FileVersion, Result, Status, VersionInfo, VersionKind, WrittenFile,
};

/// A vault on this device, for its owner or for a guest.
///
/// Until it is closed or dropped, a background task saves the queued edits, receives the changes of other devices, disputes
/// lapsed receipts, and follows an import. Paths are relative to the vault's root, which is `/`. Listings omit paths that
/// are not UTF-8.
pub struct Session {
    pub(crate) synchronizer: Arc<Synchronizer>,
}

impl Session {
    pub(crate) async fn open(account: Account) -> Result<Self> {
        let synchronizer = Arc::new(Synchronizer::open(account).await?);
        spawn(synchronizer.clone().run());
        Ok(Self { synchronizer })
    }

    /// Ends the background task and all waits. Queued edits stay for the next session.
    pub fn close(&self) {
        self.synchronizer.close();
    }

    /// Ends the delay after a failure. Call it when the device is online again.
    pub fn retry_now(&self) {
        self.synchronizer.request_flush();
    }

    /// Returns the ID of the bucket, which changes with an import.
    pub fn get_bucket_id(&self) -> String {
        self.get_bucket().id().to_string()
    }

    /// Returns the current status.
    pub fn get_status(&self) -> Status {
        self.synchronizer.status.borrow().clone()
    }

    /// Returns the status once its revision exceeds `revision`, or the session is closed.
    pub async fn wait_for_status(&self, revision: u64) -> Status {
        let mut receiver = self.synchronizer.status.subscribe();
        receiver
            .wait_for(|status| status.revision > revision || status.is_closed)
            .await
            .expect("the session has the sender")
            .clone()
    }

    /// Lists the regular files in the tree `root` by path, and those whose removal is not yet saved. It works offline.
    pub async fn list_documents(&self, root: &str) -> Result<Vec<DocumentInfo>> {
        self.synchronizer.list_documents(&root.parse()?).await
    }

    /// Opens the regular file `path`, which need not exist. For a file of up to 1 MB it works offline.
    pub async fn open_document(&self, path: &str) -> Result<Document> {
        Ok(Document::new(self.get_namespace().open_document(&path.parse()?).await?, self.synchronizer.clone()))
    }

    /// Starts a file that the user believes to be new. If `path` exists when it is saved, both versions are kept.
    pub fn create_document(&self, path: &str) -> Result<Document> {
        Ok(Document::new(self.get_namespace().create_document(&path.parse()?), self.synchronizer.clone()))
    }

    /// Drops the queued edits of `path`, such as one of [`Status::failed_edits`]. For `/`, it drops the damaged ones.
    pub async fn discard_edits(&self, path: &str) -> Result<()> {
        let path = path.parse()?;
        self.get_namespace().discard_queued_edits(&path).await?;
        self.synchronizer.report_queue_change();
        self.synchronizer.discard_late_writes(|write| write.path == path).await
    }

    /// Confirms the encryption key in advance, so that the next save takes one round trip. Call it on each keystroke.
    pub async fn prepare_write(&self) -> Result<()> {
        Ok(self.get_vault().prepare_write().await?)
    }

    /// Reads the regular file `path` from the bucket, as of the version number `version` or now.
    pub async fn read_file(&self, path: &str, version: Option<u64>) -> Result<FileContents> {
        let (contents, version) = self.get_namespace().read_versioned_file(&path.parse()?, version).await?;
        Ok(FileContents { contents, version: convert_version(version) })
    }

    /// Stores a file without the queue, and returns once it is saved. `base` is the version that it replaces, if any.
    pub async fn write_file(&self, path: &str, contents: Vec<u8>, base: Option<FileVersion>) -> Result<WrittenFile> {
        let (base, _guard) = (base.map(parse_version).transpose()?, self.synchronizer.start_upload());
        Ok(convert_report(self.get_namespace().write_file(&path.parse()?, contents, base).await?))
    }

    /// Gives the file or directory `source` the path `destination`, which must not exist, and returns once that is saved.
    /// Its history continues there, and so do the later edits of a [`Document`] that is open.
    ///
    /// A move into or out of a shared folder fails if another device changes a file meanwhile, which then has both paths.
    pub async fn rename_tree(&self, source: &str, destination: &str) -> Result<()> {
        let (namespace, source, destination) = (self.get_namespace(), source.parse()?, destination.parse()?);
        let result = namespace.rename_tree(&source, &destination).await;
        self.synchronizer.report_queue_change();
        Ok(namespace.check_source_removed(&source, &destination, &result?)?)
    }

    /// Removes `path` and everything below it, and keeps their history.
    pub async fn remove_tree(&self, path: &str) -> Result<()> {
        let result = self.get_namespace().remove_tree(&path.parse()?).await;
        self.synchronizer.report_queue_change();
        Ok(result.map(drop)?)
    }

    /// Deletes `path` and everything below it with all their versions. It cannot be undone.
    pub async fn delete_tree(&self, path: &str) -> Result<()> {
        let path = path.parse()?;
        let result = self.get_namespace().delete_tree(&path).await;
        self.synchronizer.report_queue_change();
        result?;
        self.synchronizer.discard_late_writes(|write| write.path.is_within(&path)).await
    }

    /// Lists the saved versions of `path` and of everything that was ever below it, also under earlier names, oldest first.
    pub async fn list_history(&self, path: &str) -> Result<Vec<VersionInfo>> {
        let history = self.get_namespace().list_history(&path.parse()?).await?.into_result()?;
        let devices = self.list_known_devices().await;
        Ok(history.iter().filter_map(|(path, version)| describe_version(path, version, &devices)).collect())
    }

    /// Returns the proof file that the entry of the vault's version `number` is saved. It fails if a shared folder has a
    /// version with that number, because only [`Self::prove_file_version`] can tell the two apart.
    pub async fn prove_version(&self, number: u64) -> Result<String> {
        let has_version = |mount: Mount| async move {
            if mount.to_inner_number(number) == 0 {
                return Ok(false);
            }
            let history = mount.vault.list_history(&VaultPath::default()).await?;
            Ok(history.iter().any(|(_, version)| mount.to_outer_number(version.number) == number))
        };
        let namespace = self.get_namespace();
        namespace.vault().update_catalog().await?;
        for attachment in namespace.list_attachments(&VaultPath::default()) {
            match Box::pin(namespace.run_in_share(&attachment, has_version)).await {
                Ok(false) | Err(FileError::ShareEnded { .. }) => {}
                Ok(true) => {
                    let cause =
                        format!("the shared folder {} has a version {number}; name the file's path", attachment.path);
                    return Err(Error::from_argument("number", cause));
                }
                Err(error) => return Err(error.into()),
            }
        }
        self.prove_file_version("/", number).await
    }

    /// Like [`Self::prove_version`], for a version of `path`, which may be in a shared folder.
    pub async fn prove_file_version(&self, path: &str, number: u64) -> Result<String> {
        let prove_entry = |mount: Mount| async move {
            let sequence = mount.to_inner_number(number);
            Ok(mount.bucket.unwrap_or_else(|| self.get_bucket()).prove(sequence).await?.to_json())
        };
        Ok(self.get_namespace().route(&path.parse()?, Some(number), prove_entry).await?)
    }

    pub(crate) fn get_namespace(&self) -> Namespace {
        self.synchronizer.get_current().namespace
    }

    pub(crate) fn get_bucket(&self) -> Bucket {
        self.synchronizer.get_current().bucket
    }

    pub(crate) fn get_vault(&self) -> Vault {
        self.synchronizer.get_current().vault
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.close();
    }
}

pub(crate) fn parse_version(FileVersion { number, content_id }: FileVersion) -> Result<bucketlog_files::FileVersion> {
    let content_id = hex::FromHex::from_hex(content_id).map_err(|error| Error::from_argument("base.content_id", error));
    Ok(bucketlog_files::FileVersion { number, content_id: ContentId(content_id?) })
}

pub(crate) fn convert_report(report: WriteReport) -> WrittenFile {
    let conflict_copies = report.conflicts.iter().map(|conflict| conflict.copy.to_string()).collect();
    WrittenFile { version: convert_version(report.version), conflict_copies }
}

pub(crate) fn convert_version(version: bucketlog_files::FileVersion) -> FileVersion {
    FileVersion { number: version.number, content_id: hex::encode(version.content_id.0) }
}

fn describe_version(path: &VaultPath, version: &Version, devices: &[DeviceInfo]) -> Option<VersionInfo> {
    let (kind, byte_count) = match &version.state {
        VersionState::Stored(node) => match node.content {
            Content::File { size, .. } => (VersionKind::File, size),
            _ if node.is_directory() => (VersionKind::Directory, 0),
            _ => (VersionKind::Link, 0),
        },
        VersionState::Discarded => (VersionKind::Discarded, 0),
        VersionState::Removed => (VersionKind::Removed, 0),
    };
    let time_ms =
        version.time.seconds.saturating_mul(1000).saturating_add((version.time.nanoseconds / 1_000_000).into());
    let device_name = get_writer_name(devices, version.device);
    Some(VersionInfo { path: to_text(path)?, number: version.number, time_ms, device_name, kind, byte_count })
}
