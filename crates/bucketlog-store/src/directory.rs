//! The data directory: its lock, its identity and its marker files.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_fs::{create_directory, sync_directory};
use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{BucketId, NetworkId, ProviderId, decode, encode};
use bucketlog_protocol::StorageError;
use parking_lot::Mutex;

use crate::StoreConfig;
use crate::journal::frame::{HEADER_BYTES, Header, RecordKind};
use crate::journal::segments::Segments;

/// A journal of an earlier version is read as it is.
const FORMAT_VERSION: u32 = 3;
/// An index of an earlier version is rebuilt.
const MIN_INDEX_VERSION: u32 = 2;
const LOST_BUCKET_PREFIX: &str = "lost-bucket-";

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("data directory {directory:?} is in use by another process")]
    Locked { directory: PathBuf },
    #[error("data directory {directory:?} has {field} {actual}, but this provider has {field} {expected}")]
    IdentityMismatch { directory: PathBuf, field: &'static str, expected: String, actual: String },
    #[error("extra data directory {directory:?} {reason}")]
    ExtraDirectory { directory: PathBuf, reason: &'static str },
    #[error(
        "the journal lacks the end of a segment before position {position}, so the data directory may be an old copy"
    )]
    IncompleteJournal { position: u64 },
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<io::Error> for OpenError {
    fn from(error: io::Error) -> Self {
        Self::Storage(error.into())
    }
}

/// Stored in the `identity` file, and again as the first record of most segments.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DiskIdentity {
    version: u32,
    network: NetworkId,
    provider: ProviderId,
    /// Keys the record header checksums and the index's hashes, so that a client can forge neither.
    pub secret: [u8; 32],
}

/// An identity followed by its CRC-32, which can be checked without knowing the secret.
pub(crate) type EncodedIdentity = [u8; 104];

impl DiskIdentity {
    pub fn to_bytes(self) -> EncodedIdentity {
        let bytes = encode(&(self, crc32fast::hash(&encode(&self))));
        bytes.try_into().expect("an identity has a fixed length")
    }

    pub fn get_frame_seed(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.secret)
    }

    /// Returns the start of the IDs that this data directory gives to its extra directories.
    pub fn get_disk_id_prefix(&self) -> String {
        format!("{:016x}-", siphasher::sip::SipHasher::new().hash(&self.secret))
    }

    /// Reads the identity that follows a record header of `header_length` bytes, which is 0 in the `identity` file.
    fn read(path: &Path, header_length: usize) -> io::Result<Option<Self>> {
        let mut record = vec![0; header_length + size_of::<EncodedIdentity>()];
        match File::open(path).and_then(|file| file.read_exact_at(&mut record, 0)) {
            Err(error) if crate::progress::is_data_unreadable(&error) => return Ok(None),
            result => result?,
        }
        let (header, bytes) = record.split_at(header_length);
        // A segment can start with an entry, whose bytes a client chooses.
        if header_length > 0 && Header::parse_unverified_kind(header) != Some(RecordKind::Identity) {
            return Ok(None);
        }
        let decoded = decode::<(Self, u32)>(bytes).ok();
        Ok(decoded.map(|(identity, _)| identity).filter(|identity| identity.to_bytes() == bytes))
    }

    fn check_owner(&self, config: &StoreConfig) -> Result<(), OpenError> {
        let fields = [
            ("format version", self.version.clamp(1, FORMAT_VERSION).to_string(), self.version.to_string()),
            ("network", config.network.to_string(), self.network.to_string()),
            ("key", config.provider.to_string(), self.provider.to_string()),
        ];
        match fields.into_iter().find(|(_, expected, actual)| expected != actual) {
            Some((field, expected, actual)) => {
                Err(OpenError::IdentityMismatch { directory: config.directory.clone(), field, expected, actual })
            }
            None => Ok(()),
        }
    }
}

/// An empty file whose existence is a durable flag.
#[derive(Clone, Copy)]
pub(crate) enum Marker {
    /// Durable records were lost, and the provider has not acknowledged it.
    LostState,
    /// The same, for records of one bucket only.
    LostBucket(BucketId),
    /// The next start must discard the index.
    RebuildIndex,
}

pub(crate) struct Directory {
    path: PathBuf,
    /// Those of this directory and of the extra ones. It is empty once they are unlocked.
    lock_files: Mutex<Vec<File>>,
}

impl Directory {
    pub fn lock(path: &Path) -> Result<Self, OpenError> {
        let describe = |error: io::Error| io::Error::new(error.kind(), format!("data directory {path:?}: {error}"));
        let path = std::path::absolute(path).map_err(describe)?;
        create_directory(&path.join("journal")).map_err(describe)?;
        let lock_file = File::options().create(true).append(true).open(path.join("lock")).map_err(describe)?;
        let directory = Self { path, lock_files: Mutex::default() };
        match directory.add_lock(&directory.path, lock_file) {
            Err(OpenError::Storage(StorageError::Io(error))) => Err(describe(error).into()),
            result => result.map(|()| directory),
        }
    }

    /// Locks `file`, which stands for `directory`, until [`Self::unlock`].
    pub fn add_lock(&self, directory: &Path, file: File) -> Result<(), OpenError> {
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked { directory: directory.to_owned() },
            TryLockError::Error(error) => error.into(),
        })?;
        self.lock_files.lock().push(file);
        Ok(())
    }

    pub fn unlock(&self) {
        // A child process may hold a copy of the descriptor between fork and exec, so closing it is not enough.
        for error in self.lock_files.lock().drain(..).filter_map(|file| file.unlock().err()) {
            tracing::warn!(%error, "cannot unlock the data directory");
        }
    }

    pub fn get_journal_path(&self) -> PathBuf {
        self.path.join("journal")
    }

    pub fn get_index_path(&self) -> PathBuf {
        self.path.join("index")
    }

    /// Checks the `identity` file, if it is intact, against `config`, and returns it. Changes nothing.
    pub fn check_identity(&self, config: &StoreConfig) -> Result<Option<DiskIdentity>, OpenError> {
        let identity = DiskIdentity::read(&self.path.join("identity"), 0)?;
        identity.iter().try_for_each(|identity| identity.check_owner(config))?;
        Ok(identity)
    }

    /// Reads the identity from any intact copy or creates one, checks it against `config`, and restores its file.
    pub fn load_identity(&self, config: &StoreConfig, segments: &Segments) -> Result<DiskIdentity, OpenError> {
        let path = self.path.join("identity");
        let file_copy = self.check_identity(config)?;
        let starts = segments.list_starts();
        let read_copy = |&start| DiskIdentity::read(&segments.get_path(start), HEADER_BYTES).transpose();
        let segment_copy = starts.iter().rev().find_map(read_copy).transpose()?;
        segment_copy.iter().try_for_each(|copy| copy.check_owner(config))?;
        let identity = match segment_copy.or(file_copy) {
            Some(identity) => {
                if file_copy.unwrap_or(identity).version < MIN_INDEX_VERSION {
                    self.set_marker(Marker::RebuildIndex)?;
                }
                DiskIdentity { version: FORMAT_VERSION, ..identity }
            }
            None => {
                if !starts.is_empty() {
                    self.set_marker(Marker::LostState)?;
                }
                let (network, provider) = (config.network, config.provider);
                DiskIdentity { version: FORMAT_VERSION, network, provider, secret: generate_bytes() }
            }
        };
        if file_copy != Some(identity) {
            let mut file = File::create(&path)?;
            file.write_all(&identity.to_bytes())?;
            file.sync_all()?;
            sync_directory(&self.path)?;
        }
        Ok(identity)
    }

    pub fn has_marker(&self, marker: Marker) -> io::Result<bool> {
        self.get_marker_path(marker).try_exists()
    }

    /// Lists the buckets that have a [`Marker::LostBucket`].
    pub fn list_lost_buckets(&self) -> io::Result<BTreeSet<BucketId>> {
        let parse_name =
            |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(LOST_BUCKET_PREFIX)?.parse().ok();
        fs::read_dir(&self.path)?.filter_map(|entry| entry.map(parse_name).transpose()).collect()
    }

    pub fn set_marker(&self, marker: Marker) -> io::Result<()> {
        let _lock_file = self.hold_lock()?;
        File::create(self.get_marker_path(marker))?.sync_all()?;
        sync_directory(&self.path)
    }

    pub fn clear_marker(&self, marker: Marker) -> io::Result<()> {
        let _lock_file = self.hold_lock()?;
        ignore_missing(fs::remove_file(self.get_marker_path(marker)))?;
        sync_directory(&self.path)
    }

    /// Deletes the index. The marker stays until all of it is gone, so a partial index is never opened.
    pub fn remove_index(&self) -> io::Result<()> {
        self.set_marker(Marker::RebuildIndex)?;
        ignore_missing(fs::remove_dir_all(self.get_index_path()))?;
        sync_directory(&self.path)?;
        self.clear_marker(Marker::RebuildIndex)
    }

    /// Keeps a handle of a closed store from changing a directory that has been opened again, and any handle from changing
    /// a volume that was mounted over the directory.
    fn hold_lock(&self) -> io::Result<impl Sized> {
        let guard = self.lock_files.lock();
        let locked = guard.first().ok_or_else(|| io::Error::other("the store is closed"))?.metadata()?;
        let is_other_file = |actual: fs::Metadata| (actual.dev(), actual.ino()) != (locked.dev(), locked.ino());
        if fs::metadata(self.path.join("lock")).is_ok_and(is_other_file) {
            return Err(io::Error::other(format!(
                "data directory {:?} was replaced while in use; restart the provider",
                self.path
            )));
        }
        Ok(guard)
    }

    fn get_marker_path(&self, marker: Marker) -> PathBuf {
        self.path.join(match marker {
            Marker::LostState => "lost-state".to_owned(),
            Marker::LostBucket(bucket) => format!("{LOST_BUCKET_PREFIX}{bucket}"),
            Marker::RebuildIndex => "rebuild-index".to_owned(),
        })
    }
}

pub(crate) fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
