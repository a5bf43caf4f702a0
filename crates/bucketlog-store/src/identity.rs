//! The format version, owner and secret of a store.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{NetworkId, ProviderId, decode, encode};

use crate::directory::{DataDirectory, Marker};
use crate::disks::Disk;
use crate::journal::frame::{HEADER_BYTES, Header, RecordKind};
use crate::journal::listing::SegmentFile;
use crate::platform::{Caching, Directory};
use crate::progress::{is_data_unreadable, is_device_error};
use crate::{OpenError, StoreConfig};

/// A journal of an earlier version is read as it is.
const FORMAT_VERSION: u32 = 4;
/// An index of an earlier version is rebuilt.
const MIN_INDEX_VERSION: u32 = 2;
const FILE_NAME: &str = "identity";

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
    /// Checks the `identity` file in `root`, if it is intact, against `config`, and returns it.
    pub fn read_file(config: &StoreConfig, root: &dyn Directory) -> Result<Option<Self>, OpenError> {
        let identity = Self::read(root, FILE_NAME, 0)?;
        identity.iter().try_for_each(|identity| identity.check_owner(config))?;
        Ok(identity)
    }

    /// Returns the identity in the latest of `files` that has one, or else `file_copy`, or else a new one.
    pub fn select(
        config: &StoreConfig,
        directory: &DataDirectory,
        file_copy: Option<Self>,
        disks: &[Disk],
        files: &[SegmentFile],
    ) -> Result<Self, OpenError> {
        let read_copy = |file: &SegmentFile| {
            match Self::read(disks[file.segment.disk_index].get_journal(), &file.get_name(), HEADER_BYTES) {
                // The replay restores that sector from its parity, or fails.
                Err(error) if is_device_error(&error) && file_copy.is_some() => None,
                result => result.transpose(),
            }
        };
        let segment_copy = files.iter().rev().find_map(read_copy).transpose()?;
        segment_copy.iter().try_for_each(|copy| copy.check_owner(config))?;
        let Some(identity) = segment_copy.or(file_copy) else {
            if !files.is_empty() {
                directory.set_marker(Marker::LostState)?;
            }
            let (network, provider) = (config.network, config.provider);
            return Ok(Self {
                version: FORMAT_VERSION,
                network,
                provider,
                secret: config.platform.generate_random_bytes(),
            });
        };
        if file_copy.unwrap_or(identity).version < MIN_INDEX_VERSION {
            directory.set_marker(Marker::RebuildIndex)?;
        }
        Ok(Self { version: FORMAT_VERSION, ..identity })
    }

    /// Writes the `identity` file in `root`, unless it already has this value.
    pub fn save_file(self, root: &(dyn Directory + 'static)) -> io::Result<()> {
        if Self::read(root, FILE_NAME, 0)? == Some(self) {
            Ok(())
        } else {
            root.replace_file(FILE_NAME, &self.to_bytes())
        }
    }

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
    fn read(directory: &dyn Directory, name: &str, header_length: usize) -> io::Result<Option<Self>> {
        let mut record = vec![0; header_length + size_of::<EncodedIdentity>()];
        match directory.open_reader(name, Caching::Buffered).and_then(|file| file.read_exact_at(&mut record, 0)) {
            Err(error) if is_data_unreadable(&error) => return Ok(None),
            result => result?,
        }
        let (header, bytes) = record.split_at(header_length);
        // A segment can start with an entry, whose bytes a client chooses.
        if header_length > 0 && Header::parse_unverified_kind(header) != Some(RecordKind::Identity) {
            return Ok(None);
        }
        Ok(Self::from_bytes(bytes))
    }

    /// Returns `None` if `bytes` are damaged.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let (identity, _) = decode::<(Self, u32)>(bytes).ok()?;
        (identity.to_bytes() == bytes).then_some(identity)
    }

    pub fn check_owner(&self, config: &StoreConfig) -> Result<(), OpenError> {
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
