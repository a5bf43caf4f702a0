//! The documents, files and providers of a signed-in user.

use std::sync::Arc;

use bucketlog_api::{
    self as api, Access, AuditResult, DocumentInfo, FileContents, FileVersion, Goal, Grant, ProviderInfo, Status,
    VersionInfo, WrittenFile,
};

use crate::error::Result;
use crate::runtime::{RUNTIME, export_calls, run_call, run_ordered_call};
use crate::streams::{ByteReader, FileWriter, OpenFile};

/// A vault on this device. Until `end_session`, a background task saves its edits and receives those of other devices.
#[derive(uniffi::Object)]
pub struct Session(pub api::Session);

/// A file in one editor. If another editor changes the file meanwhile, both versions are kept.
#[derive(uniffi::Object)]
pub struct Document(api::Document, #[expect(dead_code, reason = "dropping a session ends it")] Arc<Session>);

impl From<api::Session> for Session {
    fn from(session: api::Session) -> Self {
        Self(session)
    }
}

#[uniffi::export]
impl Session {
    /// Ends the background task and all waits. Queued edits stay for the next session.
    pub fn end_session(&self) {
        self.0.close();
    }

    /// Ends the delay after a failure. Call it when the device is online again.
    pub fn retry_now(&self) {
        self.0.retry_now();
    }

    pub fn get_bucket_id(&self) -> String {
        self.0.get_bucket_id()
    }

    pub fn get_status(&self) -> Status {
        self.0.get_status()
    }

    /// Returns the status once its revision exceeds `revision`, or the session has ended.
    pub async fn wait_for_status(&self, revision: u64) -> Status {
        self.0.wait_for_status(revision).await
    }

    /// Starts a file that the user believes to be new. If `path` exists when it is saved, both versions are kept.
    pub fn create_document(self: Arc<Self>, path: &str) -> Result<Document> {
        Ok(Document(self.0.create_document(path)?, self))
    }

    /// Opens the regular file `path`, which need not exist. For a file of up to 1 MB it works offline.
    pub async fn open_document(self: Arc<Self>, path: String) -> Result<Document> {
        run_call(async move { Ok(Document(self.0.open_document(&path).await?, self)) }).await
    }

    /// Starts an upload of any length. With `expected_bytes`, a file that does not fit fails at once.
    #[uniffi::method(default(base = None, expected_bytes = None))]
    pub fn create_file(
        &self,
        path: &str,
        base: Option<FileVersion>,
        expected_bytes: Option<u64>,
    ) -> Result<FileWriter> {
        let _guard = RUNTIME.enter();
        Ok(FileWriter(self.0.create_file(path, base, expected_bytes)?))
    }
}

export_calls!(Session {
    /// Lists the regular files in the tree `root`, with this device's queued edits. It works offline.
    fn list_documents(root: String) -> Vec<DocumentInfo> = (&root);
    /// Returns once the tree `root` has no queued edit. It waits through an outage, and fails on any other error.
    fn wait_until_saved(root: String) -> () = (&root);
    /// Drops the queued edits of `path`.
    fn discard_edits(path: String) -> () = (&path);
    /// Confirms the encryption key in advance, so that the next save takes one round trip.
    fn prepare_write() -> () = ();
    /// Reads `path` as of the version number `version`, or now.
    #[uniffi::method(default(version = None))]
    fn read_file(path: String, version: Option<u64>) -> FileContents = (&path, version);
    /// Returns once the file is saved. `base` is the version that it replaces.
    #[uniffi::method(default(base = None))]
    fn write_file(path: String, contents: Vec<u8>, base: Option<FileVersion>) -> WrittenFile = (&path, contents, base);
    /// Reads `path` in pieces, and downloads only the chunks of the `length` bytes from `offset`.
    #[uniffi::method(default(version = None, offset = 0, length = None))]
    fn open_range(path: String, version: Option<u64>, offset: u64, length: Option<u64>) -> OpenFile = (&path, version, offset, length);
    /// Moves a file or a directory with its history.
    fn rename_tree(source: String, destination: String) -> () = (&source, &destination);
    /// Removes `path` and everything below it, and keeps their history.
    fn remove_tree(path: String) -> () = (&path);
    /// Deletes `path` and everything below it with all their versions. It cannot be undone.
    fn delete_tree(path: String) -> () = (&path);
    /// Lists the saved versions of `path` and of everything below it, oldest first.
    fn list_history(path: String) -> Vec<VersionInfo> = (&path);
    /// Returns the proof file that the version `number` is saved.
    fn prove_version(number: u64) -> String = (number);
    /// The same for a version of `path`, which may be in a shared folder.
    fn prove_file_version(path: String, number: u64) -> String = (&path, number);
    /// Returns the receipt files of this device's writes that are late or were never saved.
    fn list_receipts() -> Vec<String> = ();
    /// Returns an archive of the bucket. It is complete and verified only if the reader reaches its end.
    fn export_archive() -> ByteReader = ();
    fn list_providers() -> Vec<ProviderInfo> = ();
    /// Returns the IDs of the three best providers for `goal`. It changes nothing.
    fn select_providers(goal: Goal) -> Vec<String> = (goal);
    /// Moves the bucket to three `providers`, and returns the proof file that they continue its history.
    fn migrate_bucket(providers: Vec<String>) -> Option<String> = (providers);
    /// Checks random samples of the bucket at each of its providers, or with `is_full` every byte.
    #[uniffi::method(default(is_full = false))]
    fn audit_providers(is_full: bool) -> Vec<AuditResult> = (is_full);
    /// Gives `key` access to the whole bucket, and returns its invitation.
    fn grant_access(key: String, access: Access) -> String = (&key, access);
    /// Ends the access of `key`. It cannot decrypt what is written after this returns.
    fn revoke_access(key: String) -> () = (&key);
    fn list_grants() -> Vec<Grant> = ();
});

#[uniffi::export]
impl Document {
    /// Returns the contents as of this editor's last edit, unless the file does not exist.
    pub async fn get_contents(self: Arc<Self>) -> Option<Vec<u8>> {
        run_ordered_call(async move { self.0.get_contents().await }).await
    }

    /// Returns their ID. If the listing has another, the file has changed elsewhere.
    pub async fn get_content_id(self: Arc<Self>) -> Option<String> {
        run_ordered_call(async move { self.0.get_content_id().await }).await
    }
}

export_calls!(Document, run_ordered_call {
    /// Replaces the contents. On return the edit is durable on this device, and a session will save it.
    fn set_contents(contents: Vec<u8>) -> () = (contents);
    /// Removes the file unless another editor has changed it. Its history stays.
    fn remove_file() -> () = ();
});
