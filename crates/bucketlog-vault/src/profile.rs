//! The profile directory.
//!
//! ```text
//! recovery-phrase                    a guest's key, or an owner's phrase until a device key replaces it
//! networks/NETWORK_ID/device-key     the device's credential; `next-device-key` is the secret of an unfinished enrollment
//! networks/NETWORK_ID/bucket.json    the profile's version and the bucket in use, whose keys never change
//! networks/NETWORK_ID/pinned         exists if the user selected that bucket by its index
//! networks/NETWORK_ID/file-keys      the sealed file keys of an invitation to a full or unpaid bucket
//! networks/NETWORK_ID/unconfirmed/   encrypted writes whose outcome is unknown
//! networks/NETWORK_ID/state/         the SDK's checkpoints and receipts
//! ```

mod device;

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{BucketId, Digest, NetworkId, PublicKey, WriteId, decode, encode};

use crate::atomic_file::{
    PRIVATE_MODE, commit_file, create_file, create_private_directory, replace_file, sync_directory,
};
use crate::{BucketAccess, RecoveryPhrase};

/// The format of the state in a profile. Releases before 0.4 store no version, and reject a `bucket.json` that has one.
const PROFILE_VERSION: u64 = 4;
const ACCESS_FILE_NAME: &str = "bucket.json";
const VERSION_FIELD: &str = "profile_version";

/// One device's secrets and state. No method replaces a key with one of another user.
#[derive(Clone, Debug)]
pub struct Profile {
    directory: PathBuf,
}

/// A write that may or may not be saved. Submitting it again to the same bucket appends it at most once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct UnconfirmedWrite {
    pub write_id: WriteId,
    pub blob: Vec<u8>,
    /// The bucket in which `write_id` identifies it, and a log size that preceded it. Earlier releases stored none.
    pub origin: Option<(BucketId, u64)>,
    /// The granted keys that could decrypt `blob` at its creation. It is `None` if only the writer and the owner could,
    /// or if a release before 0.4 did not store them.
    pub members: Option<Vec<PublicKey>>,
}

/// An unconfirmed append that is durable in the profile. No other process uses it while this value exists.
#[derive(Debug)]
pub struct LockedWrite {
    /// The append's attempts, oldest first. It is not empty. Within one bucket, all but the last are withdrawn.
    pub writes: Vec<UnconfirmedWrite>,
    path: PathBuf,
    /// Another process may have opened any file that had `path`, so each one stays locked.
    locked_files: Vec<File>,
}

impl LockedWrite {
    /// Durably adds `write`. The earlier ones stay, because a switch can make their buckets current again.
    pub fn add_write(&mut self, write: UnconfirmedWrite) -> Result<(), ProfileError> {
        self.writes.push(write);
        let payload = Vec::from_iter(self.writes.iter().flat_map(encode));
        let store_file = || {
            let directory = self.path.parent().expect("the path is inside the profile directory");
            create_private_directory(directory)?;
            let (mut file, temporary_path) = tempfile::NamedTempFile::new_in(directory)?.into_parts();
            file.lock()?;
            file.write_all(&[blake3::hash(&payload).as_bytes(), &payload[..]].concat())?;
            commit_file(&file, &temporary_path, &self.path).map(|()| file)
        };
        let file = store_file().map_err(|source| ProfileError::Io { path: self.path.clone(), source })?;
        self.locked_files.push(file);
        Ok(())
    }

    /// Removes the write from the profile, once its outcome is known.
    pub fn remove_file(&self) -> Result<(), ProfileError> {
        let directory = self.path.parent().expect("the path is inside the profile directory");
        let result = fs::remove_file(&self.path).and_then(|()| sync_directory(directory));
        result.map_err(|source| ProfileError::Io { path: self.path.clone(), source })
    }
}

impl Drop for LockedWrite {
    /// Closing a file keeps its lock while a child that another thread has forked still has the descriptor.
    fn drop(&mut self) {
        self.locked_files.iter().for_each(|file| drop(file.unlock()));
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ProfileError {
    #[error("cannot access {}", path.display())]
    Io { path: PathBuf, source: io::Error },
    #[error("{} is damaged: {reason}; run `bucketlog init --recover` with a new --profile directory", path.display())]
    Damaged { path: PathBuf, reason: String },
    #[error("{} already holds different keys and is never overwritten; use another --profile directory", path.display())]
    Conflict { path: PathBuf },
    #[error(
        "{} has a device key only for another network; pass --use-phrase, enroll it here with `bucketlog import` or \
         `bucketlog init --recover`, or use another --profile directory for a new user",
        path.display()
    )]
    OtherNetwork { path: PathBuf },
    #[error("{} has {VERSION_FIELD} {version}, but this program supports up to {PROFILE_VERSION}; upgrade it", path.display())]
    UnsupportedVersion { path: PathBuf, version: u64 },
}

impl Profile {
    /// Performs no I/O. The directory is created by the first write.
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn load_phrase(&self) -> Result<Option<RecoveryPhrase>, ProfileError> {
        load_value(&self.get_phrase_path(), parse_phrase)
    }

    /// Returns the stored phrase, after generating and storing one if there is none. It fails rather than give a profile
    /// with a device a second user.
    pub fn load_or_create_phrase(&self) -> Result<RecoveryPhrase, ProfileError> {
        loop {
            let stored = self.load_phrase()?;
            if !self.is_own_phrase(stored.as_ref())? {
                return Err(ProfileError::OtherNetwork { path: self.directory.clone() });
            } else if let Some(phrase) = stored {
                return Ok(phrase);
            }
            match self.save_phrase(&RecoveryPhrase::generate()) {
                // A concurrent process may have stored its phrase first.
                Ok(()) | Err(ProfileError::Conflict { .. }) => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Stores `phrase` durably. Storing the same phrase again has no effect.
    pub fn save_phrase(&self, phrase: &RecoveryPhrase) -> Result<(), ProfileError> {
        save_value(&self.get_phrase_path(), phrase, phrase.expose_words(), parse_phrase)
    }

    pub fn load_access(&self, network: &NetworkId) -> Result<Option<BucketAccess>, ProfileError> {
        Ok(load_access_file(&self.get_access_path(network))?.map(|(access, _)| access))
    }

    /// Makes `access` the profile's bucket on `network`. It replaces only another bucket of the same keys.
    pub fn save_access(&self, network: &NetworkId, access: &BucketAccess) -> Result<(), ProfileError> {
        let (text, path) = (format_access(access), self.get_access_path(network));
        let _lock = self.lock_access_files()?;
        let is_other_index = |stored: BucketAccess| {
            stored != *access && BucketAccess { bucket_index: access.bucket_index, ..stored } == *access
        };
        if self.load_access(network)?.is_some_and(is_other_index) {
            let result = replace_file(&path, (text + "\n").as_bytes(), PRIVATE_MODE);
            return result.map_err(|source| ProfileError::Io { path, source });
        }
        save_value(&path, access, text, |text| Ok(parse_access(text)?.0))
    }

    /// Returns true if the user selected the bucket by its index, and so may read it after an import has replaced it.
    pub fn is_pinned(&self, network: &NetworkId) -> bool {
        self.get_network_directory(network).join("pinned").exists()
    }

    /// Returns the ledger's generation of the pinned bucket when it was selected. A pin of format version 2 has none.
    pub fn load_pin(&self, network: &NetworkId) -> Option<u64> {
        fs::read_to_string(self.get_network_directory(network).join("pinned")).ok()?.parse().ok()
    }

    /// Requires a stored access on `network`. `None` removes the pin.
    pub fn save_pin(&self, network: &NetworkId, generation: Option<u64>) -> Result<(), ProfileError> {
        let path = self.get_network_directory(network).join("pinned");
        let result = match (self.is_pinned(network), generation) {
            (_, Some(generation)) => replace_file(&path, generation.to_string().as_bytes(), PRIVATE_MODE),
            (true, None) => fs::remove_file(&path),
            _ => Ok(()),
        };
        result.map_err(|source| ProfileError::Io { path, source })
    }

    /// Durably stores a value for [`crate::files::VaultOptions::file_keys`]. Requires a stored access on `network`.
    pub fn save_file_keys(&self, network: &NetworkId, file_keys: &[u8]) -> Result<(), ProfileError> {
        let path = self.get_file_keys_path(network);
        replace_file(&path, file_keys, PRIVATE_MODE).map_err(|source| ProfileError::Io { path, source })
    }

    pub fn load_file_keys(&self, network: &NetworkId) -> Result<Option<Vec<u8>>, ProfileError> {
        let path = self.get_file_keys_path(network);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some).map_err(|source| ProfileError::Io { path, source }),
        }
    }

    /// Creates and returns the directory for the SDK's state on `network`.
    ///
    /// It also marks the profile, so that releases before 0.4 refuse it and cannot act on outdated state.
    pub fn create_state_directory(&self, network: &NetworkId) -> Result<PathBuf, ProfileError> {
        let path = self.get_network_directory(network).join("state");
        create_private_directory(&path).map_err(|source| ProfileError::Io { path: path.clone(), source })?;
        self.upgrade_access_files().map(|()| path)
    }

    /// Stores [`PROFILE_VERSION`] for all networks, because they share the state of `sync`.
    fn upgrade_access_files(&self) -> Result<(), ProfileError> {
        let directory = self.directory.join("networks");
        let entries = directory.read_dir().map_err(|source| ProfileError::Io { path: directory, source })?;
        for path in entries.flatten().map(|entry| entry.path().join(ACCESS_FILE_NAME)) {
            // A damaged file stops only the commands for its own network.
            let load_outdated_access = || load_access_file(&path).ok()?.filter(|(_, version)| version.is_none());
            // Every command runs this, so a current profile must not wait for a suspended holder of the lock.
            if load_outdated_access().is_none() {
                continue;
            }
            let _lock = self.lock_access_files()?;
            if let Some((access, _)) = load_outdated_access() {
                let result = replace_file(&path, (format_access(&access) + "\n").as_bytes(), PRIVATE_MODE);
                result.map_err(|source| ProfileError::Io { path: path.clone(), source })?;
            }
        }
        Ok(())
    }

    /// Keeps an upgrade from overwriting a concurrent change of the bucket index.
    fn lock_access_files(&self) -> Result<File, ProfileError> {
        let path = &self.directory;
        let lock_file = || {
            create_private_directory(path)?;
            let file = File::open(path)?;
            file.lock().map(|()| file)
        };
        lock_file().map_err(|source| ProfileError::Io { path: path.clone(), source })
    }

    /// Stores `write` durably under the [`crate::BlobCipher::compute_fingerprint`] of its plaintext.
    pub fn store_unconfirmed_write(
        &self,
        network: &NetworkId,
        fingerprint: &Digest,
        write: UnconfirmedWrite,
    ) -> Result<LockedWrite, ProfileError> {
        let path = self.get_unconfirmed_directory(network).join(format!("{fingerprint}-{}", write.write_id));
        let mut locked = LockedWrite { writes: Vec::new(), path, locked_files: Vec::new() };
        locked.add_write(write).map(|()| locked)
    }

    /// Returns a write that is stored under `fingerprint`, and that no running process has locked.
    ///
    /// A damaged file is removed, because the caller has the plaintext and can encrypt it again.
    pub fn lock_unconfirmed_write(
        &self,
        network: &NetworkId,
        fingerprint: &Digest,
    ) -> Result<Option<LockedWrite>, ProfileError> {
        let (directory, prefix) = (self.get_unconfirmed_directory(network), fingerprint.to_string());
        let find_write = || {
            create_private_directory(&directory)?;
            for file in fs::read_dir(&directory)? {
                let name = file?.file_name();
                if name.as_encoded_bytes().starts_with(prefix.as_bytes()) {
                    match lock_write(directory.join(name)) {
                        Ok(None) => {}
                        Err(error) if error.kind() == ErrorKind::NotFound => {}
                        result => return result,
                    }
                }
            }
            Ok(None)
        };
        find_write().map_err(|source| ProfileError::Io { path: directory.clone(), source })
    }

    /// Lists the attempts of all unconfirmed appends, except for damaged ones.
    pub fn list_unconfirmed_writes(&self, network: &NetworkId) -> Result<Vec<UnconfirmedWrite>, ProfileError> {
        let directory = self.get_unconfirmed_directory(network);
        let read_writes = || {
            create_private_directory(&directory)?;
            let files = fs::read_dir(&directory)?.flatten().filter_map(|file| fs::read(file.path()).ok());
            Ok(files.filter_map(|bytes| decode_writes(&bytes)).flatten().collect())
        };
        read_writes().map_err(|source| ProfileError::Io { path: directory.clone(), source })
    }

    fn get_unconfirmed_directory(&self, network: &NetworkId) -> PathBuf {
        self.get_network_directory(network).join("unconfirmed")
    }

    pub fn get_phrase_path(&self) -> PathBuf {
        self.directory.join("recovery-phrase")
    }

    fn get_file_keys_path(&self, network: &NetworkId) -> PathBuf {
        self.get_network_directory(network).join("file-keys")
    }

    fn get_access_path(&self, network: &NetworkId) -> PathBuf {
        self.get_network_directory(network).join(ACCESS_FILE_NAME)
    }

    fn get_network_directory(&self, network: &NetworkId) -> PathBuf {
        self.directory.join("networks").join(network.to_string())
    }
}

/// Returns `None` if another process has locked `path`, or if it was damaged.
fn lock_write(path: PathBuf) -> io::Result<Option<LockedWrite>> {
    let file = File::open(&path)?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => return Ok(None),
        result => result?,
    }
    // Reading by path fails if the previous holder of the lock has removed the file.
    match decode_writes(&fs::read(&path)?) {
        Some(writes) => Ok(Some(LockedWrite { writes, path, locked_files: vec![file] })),
        None => fs::remove_file(path).map(|()| None),
    }
}

fn decode_writes(bytes: &[u8]) -> Option<Vec<UnconfirmedWrite>> {
    let (hash, mut payload) = bytes.split_first_chunk::<32>()?;
    if blake3::hash(payload) == *hash {
        let mut writes = vec![UnconfirmedWrite::deserialize(&mut payload).ok()?];
        while !payload.is_empty() {
            writes.push(UnconfirmedWrite::deserialize(&mut payload).ok()?);
        }
        return Some(writes);
    }
    // Versions 1 and 2 have no origin, and hash the blob alone.
    let (write_id, blob): (WriteId, Vec<u8>) = decode(payload).ok()?;
    (blake3::hash(&blob) == *hash).then(|| vec![UnconfirmedWrite { write_id, blob, origin: None, members: None }])
}

type Parser<T> = fn(&str) -> Result<T, String>;

fn parse_phrase(text: &str) -> Result<RecoveryPhrase, String> {
    text.parse().map_err(|error: crate::PhraseError| error.to_string())
}

fn format_access(access: &BucketAccess) -> String {
    let mut value = serde_json::to_value(access).expect("every field serializes to JSON");
    value[VERSION_FIELD] = PROFILE_VERSION.into();
    format!("{value:#}")
}

/// Also returns the profile's version, if the text has one.
fn parse_access(text: &str) -> Result<(BucketAccess, Option<u64>), String> {
    let parse_fields = || {
        let mut fields: serde_json::Map<_, _> = serde_json::from_str(text)?;
        let version = fields.remove(VERSION_FIELD).map(serde_json::from_value).transpose()?;
        Ok((serde_json::from_value(fields.into())?, version))
    };
    parse_fields().map_err(|error: serde_json::Error| error.to_string())
}

fn load_access_file(path: &Path) -> Result<Option<(BucketAccess, Option<u64>)>, ProfileError> {
    match load_value(path, parse_access)? {
        Some((_, Some(version))) if version > PROFILE_VERSION => {
            Err(ProfileError::UnsupportedVersion { path: path.into(), version })
        }
        stored => Ok(stored),
    }
}

fn load_value<T>(path: &Path, parse: Parser<T>) -> Result<Option<T>, ProfileError> {
    match fs::read_to_string(path) {
        Ok(text) => parse(&text).map(Some).map_err(|reason| ProfileError::Damaged { path: path.into(), reason }),
        // A dangling symbolic link is an error and not an absent key.
        Err(error) if error.kind() == ErrorKind::NotFound && !path.is_symlink() => Ok(None),
        Err(source) => Err(ProfileError::Io { path: path.into(), source }),
    }
}

fn save_value<T: PartialEq>(path: &Path, value: &T, text: String, parse: Parser<T>) -> Result<(), ProfileError> {
    let to_error = |source| ProfileError::Io { path: path.into(), source };
    create_private_directory(path.parent().expect("the path is inside the profile directory")).map_err(to_error)?;
    match create_file(path, (text + "\n").as_bytes(), PRIVATE_MODE) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => match load_value(path, parse)? {
            Some(stored) if stored == *value => Ok(()),
            _ => Err(ProfileError::Conflict { path: path.into() }),
        },
        result => result.map_err(to_error),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;
    use crate::Keys;

    const NETWORK: NetworkId = NetworkId([1; 32]);

    #[test]
    fn keys_are_private_and_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::new(directory.path().join("profile"));
        assert_eq!(profile.load_phrase().unwrap(), None);
        let phrase = profile.load_or_create_phrase().unwrap();
        let access = Keys::derive(&phrase).derive_owner_access();
        profile.save_phrase(&phrase).unwrap();
        profile.save_access(&NETWORK, &access).unwrap();

        let other_phrase = RecoveryPhrase::generate();
        let other_access = Keys::derive(&other_phrase).derive_owner_access();
        assert!(matches!(profile.save_phrase(&other_phrase), Err(ProfileError::Conflict { .. })));
        assert!(matches!(profile.save_access(&NETWORK, &other_access), Err(ProfileError::Conflict { .. })));
        assert_eq!(profile.load_phrase().unwrap(), Some(phrase));
        assert_eq!(profile.load_access(&NETWORK).unwrap(), Some(access));
        assert_eq!(profile.load_access(&NetworkId([2; 32])).unwrap(), None);

        let get_mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode() & 0o777;
        assert_eq!(get_mode(profile.directory()), 0o700);
        assert_eq!(get_mode(&profile.get_phrase_path()), 0o600);
        assert_eq!(get_mode(&profile.get_access_path(&NETWORK)), 0o600);
    }

    #[test]
    fn current_profile_opens_while_a_suspended_process_holds_its_lock() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::new(directory.path().into());
        profile.save_access(&NETWORK, &Keys::derive(&RecoveryPhrase::generate()).derive_owner_access()).unwrap();
        let _lock = profile.lock_access_files().unwrap();
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(profile.create_state_directory(&NETWORK)));
        receiver.recv_timeout(std::time::Duration::from_secs(60)).unwrap().unwrap();
    }

    #[test]
    fn use_of_the_state_makes_earlier_releases_reject_the_profile() {
        let directory = tempfile::tempdir().unwrap();
        let (profile, other_network) = (Profile::new(directory.path().into()), NetworkId([2; 32]));
        let access = Keys::derive(&RecoveryPhrase::generate()).derive_owner_access();
        let path = profile.get_access_path(&other_network);
        // Releases before 0.4 write and parse the file in this way.
        let parse_as_earlier_release = || serde_json::from_slice::<BucketAccess>(&fs::read(&path).unwrap());
        profile.save_access(&other_network, &access).unwrap();
        fs::write(&path, serde_json::to_string_pretty(&access).unwrap()).unwrap();
        assert_eq!(profile.load_access(&other_network).unwrap(), parse_as_earlier_release().ok());

        profile.create_state_directory(&NETWORK).unwrap();
        assert!(parse_as_earlier_release().is_err());
        assert_eq!(profile.load_access(&other_network).unwrap(), Some(access));

        fs::write(&path, fs::read_to_string(&path).unwrap().replace(": 4", ": 5")).unwrap();
        let result = profile.load_access(&other_network);
        assert!(matches!(result, Err(ProfileError::UnsupportedVersion { version: 5, .. })), "{result:?}");
    }

    #[test]
    fn concurrent_creation_yields_one_phrase() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::new(directory.path().join("profile"));
        let phrases = std::thread::scope(|scope| {
            [(); 8].map(|()| scope.spawn(|| profile.load_or_create_phrase().unwrap())).map(|task| task.join().unwrap())
        });
        assert!(phrases.iter().all(|phrase| *phrase == phrases[0]));
    }

    #[test]
    fn unconfirmed_write_has_one_holder_and_is_returned_only_if_intact() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::new(directory.path().into());
        let (fingerprint, write) = (
            Digest([3; 32]),
            UnconfirmedWrite {
                write_id: WriteId([4; 16]),
                blob: vec![5; 9],
                origin: Some((BucketId([6; 32]), 7)),
                members: Some(vec![PublicKey([8; 32])]),
            },
        );
        let store_write = || profile.store_unconfirmed_write(&NETWORK, &fingerprint, write.clone()).unwrap();
        let lock_write = || profile.lock_unconfirmed_write(&NETWORK, &fingerprint).unwrap();
        let stored = store_write();
        assert!(lock_write().is_none());
        // Version 1 named the file by the fingerprint alone.
        fs::rename(&stored.path, stored.path.with_file_name(fingerprint.to_string())).unwrap();
        drop(stored);
        let later_write = UnconfirmedWrite { origin: Some((BucketId([9; 32]), 1)), ..write.clone() };
        lock_write().unwrap().add_write(later_write.clone()).unwrap();
        let locked = lock_write().unwrap();
        assert!(locked.writes == [write.clone(), later_write] && lock_write().is_none());
        locked.remove_file().unwrap();
        assert!(lock_write().is_none());

        let path = store_write().path.clone();
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(&path, bytes).unwrap();
        assert!(lock_write().is_none());
    }

    #[test]
    fn dropped_write_is_unlocked_although_its_descriptor_is_inherited() {
        let directory = tempfile::tempdir().unwrap();
        let (profile, fingerprint) = (Profile::new(directory.path().into()), Digest([3; 32]));
        let write = UnconfirmedWrite { write_id: WriteId([4; 16]), blob: vec![5], origin: None, members: None };
        let stored = profile.store_unconfirmed_write(&NETWORK, &fingerprint, write).unwrap();
        // A duplicate shares the lock, as the descriptor of a forked child does.
        let _inherited = stored.locked_files[0].try_clone().unwrap();
        drop(stored);
        assert!(profile.lock_unconfirmed_write(&NETWORK, &fingerprint).unwrap().is_some());
    }

    #[test]
    fn unconfirmed_write_of_version_2_has_no_origin() {
        let bytes = [&blake3::hash(b"blob").as_bytes()[..], &[4; 16], &[4, 0, 0, 0], b"blob"].concat();
        let expected =
            UnconfirmedWrite { write_id: WriteId([4; 16]), blob: b"blob".into(), origin: None, members: None };
        assert_eq!(decode_writes(&bytes), Some(vec![expected]));
    }

    #[test]
    fn damaged_phrase_is_reported_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let profile = Profile::new(directory.path().into());
        fs::write(profile.get_phrase_path(), "abandon").unwrap();
        assert!(matches!(profile.load_or_create_phrase(), Err(ProfileError::Damaged { .. })));
        assert_eq!(fs::read_to_string(profile.get_phrase_path()).unwrap(), "abandon");
    }
}
