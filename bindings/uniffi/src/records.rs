//! The records of [`bucketlog_api`], which documents their fields. The compiler checks each list against its definition.

use bucketlog_api::{
    Access, AuditResult, Device, DocumentInfo, ErrorKind, FailedEdit, FileContents, FileVersion, Goal, Grant,
    ProviderInfo, SaveState, ShareInfo, ShareState, Status, VersionInfo, VersionKind, WrittenFile,
};

type ErrorInfo = bucketlog_api::Error;

/// An error of the session's background task.
#[uniffi::remote(Record)]
struct ErrorInfo {
    kind: ErrorKind,
    message: String,
}

#[uniffi::remote(Enum)]
enum ErrorKind {
    InvalidInput,
    NotFound,
    Unavailable,
    Verification,
    Refused,
    LimitExceeded,
    PaymentRequired,
    StorageFull,
    StorageDeleted,
    Other,
}

/// What a session's background task has done. `revision` increases whenever it or the listing may have changed.
#[uniffi::remote(Record)]
struct Status {
    revision: u64,
    error: Option<ErrorInfo>,
    failed_edits: Vec<FailedEdit>,
    evidence: Vec<String>,
    is_closed: bool,
}

#[uniffi::remote(Record)]
struct FailedEdit {
    path: String,
    error: ErrorInfo,
}

/// A regular file. It has no `content_id` while its removal is queued.
#[uniffi::remote(Record)]
struct DocumentInfo {
    path: String,
    content_id: Option<String>,
    state: SaveState,
}

/// An edit is only on this device, has a provider's receipt, or is in a verified checkpoint.
#[uniffi::remote(Enum)]
enum SaveState {
    Unsaved,
    Acknowledged,
    Saved,
}

/// Each level includes the earlier ones.
#[uniffi::remote(Enum)]
enum Access {
    Audit,
    Read,
    Write,
    Delete,
}

#[uniffi::remote(Record)]
struct Grant {
    key: String,
    access: Access,
}

/// One of the user's devices. `enrolled_by` is the key of the device that has paired it, if any.
#[uniffi::remote(Record)]
struct Device {
    name: String,
    key: String,
    enrolled_by: Option<String>,
    time_ms: u64,
    is_this_device: bool,
}

/// A shared folder. `owner` and the keys of `members` are identities.
#[uniffi::remote(Record)]
struct ShareInfo {
    path: String,
    owner: String,
    state: ShareState,
    members: Vec<Grant>,
}

#[uniffi::remote(Enum)]
enum ShareState {
    Active,
    Unfinished,
    Ended,
    Unavailable,
}

/// The version of a file that a write is based on.
#[uniffi::remote(Record)]
struct FileVersion {
    number: u64,
    content_id: String,
}

#[uniffi::remote(Record)]
struct FileContents {
    contents: Vec<u8>,
    version: FileVersion,
}

#[uniffi::remote(Record)]
struct WrittenFile {
    version: FileVersion,
    conflict_copies: Vec<String>,
}

#[uniffi::remote(Record)]
struct VersionInfo {
    path: String,
    number: u64,
    time_ms: i64,
    device_name: String,
    kind: VersionKind,
    byte_count: u64,
}

#[uniffi::remote(Enum)]
enum VersionKind {
    File,
    Directory,
    Link,
    Discarded,
    Removed,
}

#[uniffi::remote(Record)]
struct ProviderInfo {
    id: String,
    operator: String,
    is_primary: bool,
    folders: Vec<String>,
    is_healthy: bool,
}

#[uniffi::remote(Enum)]
enum Goal {
    Cheapest,
    Fastest,
}

/// A provider has passed if it has no `failure`.
#[uniffi::remote(Record)]
struct AuditResult {
    provider: String,
    folder: Option<String>,
    failure: Option<String>,
    evidence: Option<String>,
}
