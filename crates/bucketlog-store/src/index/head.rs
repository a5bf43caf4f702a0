//! A bucket's state apart from its pending votes, in a row from which it loads without reading the journal.

use std::borrow::Cow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::devices::DeviceKeys;
use bucketlog_proof::market::Limits;
use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, Digest, Frontier, Horizon, LogPosition, Policy, Primaries, ProviderId,
    PublicKey,
};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::{BucketInfo, Role};
use foldhash::HashMap;

use super::varint::{self, Varint};
use super::{BucketKey, decode_row};
use crate::journal::frame::Location;
use crate::update_encoding::read_remainder;

pub(crate) struct Head<'a> {
    pub prefix: HeadPrefix,
    pub info: Cow<'a, BucketInfo>,
    pub end: LogPosition,
    pub checkpoint: Checkpoint,
}

impl Head<'_> {
    /// Returns true if replay can apply an update that was written after `previous_size` entries and `previous_round`.
    pub fn is_followed_by(&self, previous_size: u64, previous_round: u64) -> bool {
        match self.prefix.collapsed_end {
            0 => (self.end.frontier.size(), self.checkpoint.round) == (previous_size, previous_round),
            // A run stands for an unknown number of rounds, and may end inside the update.
            _ => self.end.frontier.size() >= previous_size,
        }
    }
}

/// The part of a head that the protocol does not know. It starts the row, so it can be decoded alone.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadPrefix {
    /// The highest time in the write IDs of the log's entries. An entry with a later one is not in the log.
    pub max_write_time_us: u64,
    /// The update that holds the latest checkpoint's signatures.
    pub checkpoint_location: Option<Location>,
    /// The position of the update that deleted the bucket's previous log, if it had one.
    pub log_start: Option<u64>,
    /// The position of the latest update that changed the bucket's info.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub info_position: u64,
    /// The end of the log's last run, or 0.
    #[borsh(serialize_with = "varint::write", deserialize_with = "varint::read")]
    pub collapsed_end: u64,
}

impl HeadPrefix {
    pub fn for_new_log(log_start: u64) -> Self {
        Self { log_start: Some(log_start), ..Self::default() }
    }

    pub fn get_log_key(&self, bucket: BucketKey) -> BucketKey {
        bucket.to_log_key(self.log_start.unwrap_or(0))
    }

    /// Returns the journal position before which no record belongs to an undecided round of the bucket.
    pub fn get_round_start(&self) -> u64 {
        self.checkpoint_location.map(|location| location.position).or(self.log_start).unwrap_or(0)
    }

    pub fn from_row(mut row: &[u8]) -> Result<Self, StorageError> {
        Self::deserialize(&mut row).map_err(|error| StorageError::Damaged(format!("index: head row: {error}")))
    }
}

/// Every write rewrites this row and the cache holds one for each bucket, so it omits the bucket's ID, refers to
/// providers by number, and has variable-length integers.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadRow<'a> {
    prefix: HeadPrefix,
    owner: PublicKey,
    primaries: [Varint; 3],
    /// The record's epoch, the latest epoch, the incarnation and the checkpoint's epoch.
    epochs: [Varint; 4],
    role: Cow<'a, Role>,
    policy: (Cow<'a, Policy>, Varint),
    horizon: [Varint; 2],
    limits: Option<[Varint; 3]>,
    frontier: Frontier,
    /// The log's byte count, then the checkpoint's round, size, byte count and live byte count.
    counts: [Varint; 5],
    root: Digest,
    is_sealed: bool,
    /// Without devices the row ends before it, like those of releases 0.2 and 0.3.
    #[borsh(serialize_with = "write_trailing", deserialize_with = "read_trailing")]
    devices: Option<Cow<'a, DeviceKeys>>,
}

fn write_trailing<T: BorshSerialize>(value: &Option<T>, writer: &mut impl io::Write) -> io::Result<()> {
    value.iter().try_for_each(|value| value.serialize(writer))
}

fn read_trailing<T: BorshDeserialize>(reader: &mut impl io::Read) -> io::Result<Option<T>> {
    let bytes = read_remainder(reader)?;
    (!bytes.is_empty()).then(|| borsh::from_slice(&bytes)).transpose()
}

/// Numbers each provider that has been a primary of one of the buckets.
#[derive(Default)]
pub(crate) struct ProviderTable {
    providers: Vec<ProviderId>,
    numbers: HashMap<ProviderId, u32>,
}

impl ProviderTable {
    pub fn build_row<'a>(
        &mut self,
        prefix: HeadPrefix,
        info: &'a BucketInfo,
        end: LogPosition,
        checkpoint: Checkpoint,
    ) -> HeadRow<'a> {
        let BucketInfo {
            record,
            ref role,
            latest_epoch,
            ref policy,
            policy_version,
            horizon,
            ref devices,
            limits,
            incarnation,
        } = *info;
        let BucketRecord { bucket: _, owner, epoch, primaries } = record;
        let Checkpoint { round, size, byte_count, live_byte_count, root, is_sealed, .. } = checkpoint;
        let list_limits = |Limits { quota_bytes, write_limit_bytes, paid_until_ms }| {
            [quota_bytes, write_limit_bytes, paid_until_ms].map(Varint)
        };
        HeadRow {
            prefix,
            owner,
            primaries: primaries.0.map(|provider| Varint(self.add_provider(provider).into())),
            epochs: [epoch, latest_epoch, incarnation, checkpoint.epoch].map(|number| Varint(number.into())),
            role: Cow::Borrowed(role),
            policy: (Cow::Borrowed(policy), Varint(policy_version)),
            horizon: [horizon.write_time_us, horizon.collapse_count].map(Varint),
            devices: devices.as_deref().map(Cow::Borrowed),
            limits: limits.map(list_limits),
            frontier: end.frontier,
            counts: [end.byte_count, round, size, byte_count, live_byte_count].map(Varint),
            root,
            is_sealed,
        }
    }

    pub fn decode_head(&self, bucket: BucketId, row: &[u8]) -> Result<Head<'static>, StorageError> {
        let HeadRow {
            prefix,
            owner,
            primaries,
            epochs,
            role,
            policy,
            horizon,
            devices,
            limits,
            frontier,
            counts,
            root,
            is_sealed,
        } = decode_row(row)?;
        let numbers = primaries.map(|number| number.0 as usize);
        let [Some(first), Some(second), Some(third)] = numbers.map(|number| self.providers.get(number)) else {
            return Err(StorageError::Damaged(format!("index: unknown provider numbers {numbers:?}")));
        };
        let [epoch, latest_epoch, incarnation, checkpoint_epoch] = epochs.map(|number| number.0 as u32);
        let record = BucketRecord { bucket, owner, epoch, primaries: Primaries([*first, *second, *third]) };
        let limits = limits.map(|[Varint(quota_bytes), Varint(write_limit_bytes), Varint(paid_until_ms)]| Limits {
            quota_bytes,
            write_limit_bytes,
            paid_until_ms,
        });
        let horizon = Horizon { write_time_us: horizon[0].0, collapse_count: horizon[1].0 };
        let (policy, Varint(policy_version)) = policy;
        let (role, policy) = (role.into_owned(), policy.into_owned());
        let devices = devices.map(|devices| Box::new(devices.into_owned()));
        let info = Cow::Owned(BucketInfo {
            record,
            role,
            latest_epoch,
            policy,
            policy_version,
            horizon,
            devices,
            limits,
            incarnation,
        });
        let [end_byte_count, round, size, byte_count, live_byte_count] = counts.map(|count| count.0);
        let epoch = checkpoint_epoch;
        let checkpoint = Checkpoint { bucket, epoch, round, size, byte_count, live_byte_count, root, is_sealed };
        Ok(Head { prefix, info, end: LogPosition { frontier, byte_count: end_byte_count }, checkpoint })
    }

    fn add_provider(&mut self, provider: ProviderId) -> u32 {
        *self.numbers.entry(provider).or_insert_with(|| {
            self.providers.push(provider);
            self.providers.len() as u32 - 1
        })
    }
}

impl BorshSerialize for ProviderTable {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.providers.serialize(writer)
    }
}

impl BorshDeserialize for ProviderTable {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let providers = Vec::<ProviderId>::deserialize_reader(reader)?;
        Ok(Self { numbers: providers.iter().copied().zip(0..).collect(), providers })
    }
}
