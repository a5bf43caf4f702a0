//! The records that calls take and return. IDs and keys are lowercase hex, and proofs and evidence are JSON files.

use bucketlog_files::VaultPath;
use serde::{Deserialize, Serialize};

use crate::Error;

/// What a session's background task has done. See [`crate::Session::wait_for_status`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct Status {
    /// It increases whenever this status or the result of [`crate::Session::list_documents`] may have changed.
    pub revision: u64,
    /// Why the last exchange with the bucket failed. The session retries by itself.
    #[cfg_attr(target_family = "wasm", tsify(type = "ErrorInfo | undefined"))]
    pub error: Option<Error>,
    /// The queued edits whose last attempt failed. The session retries them until they are discarded.
    ///
    /// It also has the saved changes that an import has left in the replaced bucket, and that cannot be copied. Each stays,
    /// also in later sessions, until this device repeats or discards it.
    pub failed_edits: Vec<FailedEdit>,
    /// The evidence files of the broken promises that this session has detected and disputed.
    pub evidence: Vec<String>,
    /// True once the session is closed.
    pub is_closed: bool,
}

/// A queued edit that could not be saved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct FailedEdit {
    /// The edited file, or `/` if the edit is too damaged to tell.
    pub path: String,
    /// The cause.
    #[cfg_attr(target_family = "wasm", tsify(type = "ErrorInfo"))]
    pub error: Error,
}

/// A regular file, including this device's queued edits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct DocumentInfo {
    /// The path from the vault's root.
    pub path: String,
    /// It is equal for equal contents, and `None` while the file's removal is queued.
    pub content_id: Option<String>,
    /// The state of the file's last edit or of its removal.
    pub state: SaveState,
}

/// How far an edit has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "snake_case")]
pub enum SaveState {
    /// It is durable only on this device.
    Unsaved,
    /// A provider has signed a promise to save it within 30 s. Only the session that has sent the edit shows this state.
    Acknowledged,
    /// This device has verified that a majority of the bucket's providers have signed it.
    Saved,
}

/// The differences between two listings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct DocumentChanges {
    /// The documents that are new, or have other contents or another state.
    pub changed: Vec<DocumentInfo>,
    /// The paths that are no longer listed.
    pub removed: Vec<String>,
}

/// What a key other than the owner's may do. Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "snake_case")]
pub enum Access {
    /// Check the providers. The key gets only ciphertext, and its invitation is empty.
    Audit,
    /// Read all files and their history.
    Read,
    /// Write and remove files.
    Write,
    /// Delete history permanently.
    Delete,
}

/// A key that has access to a bucket.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct Grant {
    /// The public key.
    pub key: String,
    /// What it may do.
    pub access: Access,
}

/// One of a user's devices.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct Device {
    /// Only the user's devices can decrypt it.
    pub name: String,
    /// The public key.
    pub key: String,
    /// The key of the device that has paired it, or `None` for the recovery phrase.
    pub enrolled_by: Option<String>,
    /// The time of its enrollment, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    /// True for the device of this session.
    pub is_this_device: bool,
}

/// A shared folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct ShareInfo {
    /// Its path in this user's vault.
    pub path: String,
    /// The identity of the user who owns it.
    pub owner: String,
    /// Whether its files can be used.
    pub state: ShareState,
    /// The identities of the other users who have access, if it is active.
    pub members: Vec<Grant>,
}

/// Whether the files of a shared folder can be used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "snake_case")]
pub enum ShareState {
    /// They can.
    Active,
    /// They are still in the vault, because [`crate::Session::share_folder`] has not finished.
    Unfinished,
    /// The owner has deleted the folder, or removed this user.
    Ended,
    /// Its providers do not answer.
    Unavailable,
}

/// The version of a file that a write is based on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct FileVersion {
    /// The sequence number of its entry.
    pub number: u64,
    /// See [`DocumentInfo::content_id`].
    pub content_id: String,
}

/// The result of [`crate::Session::read_file`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FileContents {
    /// The verified and decrypted bytes.
    pub contents: Vec<u8>,
    /// The base for a write that replaces them.
    pub version: FileVersion,
}

/// The result of [`crate::Session::write_file`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct WrittenFile {
    /// The base for the next write.
    pub version: FileVersion,
    /// The paths under which versions other than the base were kept.
    pub conflict_copies: Vec<String>,
}

/// One version in the history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct VersionInfo {
    /// The path from the vault's root.
    pub path: String,
    /// The sequence number of its entry, for [`crate::Session::read_file`] and [`crate::Session::prove_version`].
    pub number: u64,
    /// The writer's clock, in milliseconds since the Unix epoch.
    pub time_ms: i64,
    /// The [`Device::name`] that the writer states, or else the first 8 digits of its key.
    pub device_name: String,
    /// What the path held.
    pub kind: VersionKind,
    /// The length of a [`VersionKind::File`], and otherwise 0.
    pub byte_count: u64,
}

/// What a path held in one version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "snake_case")]
pub enum VersionKind {
    /// A regular file that can be read.
    File,
    /// A directory.
    Directory,
    /// A symbolic link.
    Link,
    /// A file whose contents were deleted.
    Discarded,
    /// Nothing.
    Removed,
}

/// A provider of the network.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct ProviderInfo {
    /// Its ID.
    pub id: String,
    /// The key of its operator. A bucket's three providers have different ones.
    pub operator: String,
    /// True if it stores the session's bucket.
    pub is_primary: bool,
    /// The paths of the user's own shared folders that it stores. An unfinished move leaves them on other providers.
    pub folders: Vec<String>,
    /// False while it is offline, or avoided because it failed or was late.
    pub is_healthy: bool,
}

/// What [`crate::Session::select_providers`] minimizes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "snake_case")]
pub enum Goal {
    /// The monthly cost.
    Cheapest,
    /// The round-trip time from this device.
    Fastest,
}

/// The audit of one of the bucket's providers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[cfg_attr(target_family = "wasm", derive(tsify::Tsify))]
#[serde(rename_all = "camelCase")]
pub struct AuditResult {
    /// The provider's ID.
    pub provider: String,
    /// The audited shared folder, or `None` for the vault.
    pub folder: Option<String>,
    /// `None` if the provider passed.
    pub failure: Option<String>,
    /// The evidence file of a failure. Without one, the audit is worth repeating.
    pub evidence: Option<String>,
}

pub(crate) fn to_text(path: &VaultPath) -> Option<String> {
    str::from_utf8(path.as_bytes()).is_ok().then(|| path.to_string())
}
