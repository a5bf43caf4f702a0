//! A bucket's state apart from its pending votes, in a row from which it loads without reading the journal.

use std::borrow::Cow;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::Limits;
use bucketlog_proof::{
    BucketId, BucketRecord, Checkpoint, Digest, LogPosition, Policy, Primaries, ProviderId, PublicKey,
};
use bucketlog_protocol::StorageError;
use bucketlog_protocol::storage::{BucketInfo, Role};
use foldhash::HashMap;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};

use super::{BucketKey, EntryIdKey, decode_row};
use crate::journal::frame::Location;

/// The memory that the cache uses for a row in addition to its bytes.
const CACHE_ROW_OVERHEAD_BYTES: u64 = 80;
const CACHE_SHARD_COUNT: usize = 8;

pub(crate) struct Head<'a> {
    pub prefix: HeadPrefix,
    pub info: Cow<'a, BucketInfo>,
    pub end: LogPosition,
    pub checkpoint: Checkpoint,
}

/// The part of a head that the protocol does not know. It starts the row, so it can be decoded alone.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadPrefix {
    /// A Bloom filter of the bucket's entry IDs. It saves the index lookup for a new entry until it is saturated,
    /// at a few hundred entries.
    entry_filter: [u8; 32],
    /// The update that holds the latest checkpoint's signatures.
    pub checkpoint_location: Option<Location>,
    /// The position of the update that deleted the bucket's previous log, if it had one.
    pub log_start: Option<u64>,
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

    pub fn add_entry(&mut self, entry_id: EntryIdKey) {
        for (index, mask) in list_filter_bits(entry_id) {
            self.entry_filter[index] |= mask;
        }
    }

    pub fn may_contain_entry(&self, entry_id: EntryIdKey) -> bool {
        list_filter_bits(entry_id).iter().all(|&(index, mask)| self.entry_filter[index] & mask != 0)
    }
}

/// Returns the byte index and the mask of each of the ID's bits.
fn list_filter_bits(entry_id: EntryIdKey) -> [(usize, u8); 3] {
    std::array::from_fn(|index| (usize::from(entry_id.0[index] / 8), 1 << (entry_id.0[index] % 8)))
}

/// Every write rewrites this row, so it omits the bucket's ID and refers to providers by number.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct HeadRow<'a> {
    prefix: HeadPrefix,
    owner: PublicKey,
    epoch: u32,
    primaries: [u32; 3],
    role: Cow<'a, Role>,
    latest_epoch: u32,
    policy: Cow<'a, Policy>,
    limits: Option<Limits>,
    incarnation: u32,
    end: LogPosition,
    checkpoint_epoch: u32,
    round: u64,
    size: u64,
    byte_count: u64,
    live_byte_count: u64,
    root: Digest,
    is_sealed: bool,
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
        let BucketInfo { record, ref role, latest_epoch, ref policy, limits, incarnation } = *info;
        let BucketRecord { bucket: _, owner, epoch, primaries } = record;
        let Checkpoint {
            bucket: _,
            epoch: checkpoint_epoch,
            round,
            size,
            byte_count,
            live_byte_count,
            root,
            is_sealed,
        } = checkpoint;
        let (primaries, policy) = (primaries.0.map(|provider| self.add_provider(provider)), Cow::Borrowed(policy));
        HeadRow {
            prefix,
            owner,
            epoch,
            primaries,
            role: Cow::Borrowed(role),
            latest_epoch,
            policy,
            limits,
            incarnation,
            end,
            checkpoint_epoch,
            round,
            size,
            byte_count,
            live_byte_count,
            root,
            is_sealed,
        }
    }

    pub fn decode_head(&self, bucket: BucketId, row: &[u8]) -> Result<Head<'static>, StorageError> {
        let row: HeadRow = decode_row(row)?;
        let [Some(first), Some(second), Some(third)] = row.primaries.map(|number| self.providers.get(number as usize))
        else {
            return Err(StorageError::Damaged(format!("index: unknown provider numbers {:?}", row.primaries)));
        };
        let HeadRow {
            prefix,
            owner,
            epoch,
            incarnation,
            end,
            round,
            size,
            byte_count,
            live_byte_count,
            root,
            is_sealed,
            ..
        } = row;
        let record = BucketRecord { bucket, owner, epoch, primaries: Primaries([*first, *second, *third]) };
        let (role, policy) = (row.role.into_owned(), row.policy.into_owned());
        let info = Cow::Owned(BucketInfo {
            record,
            role,
            latest_epoch: row.latest_epoch,
            policy,
            limits: row.limits,
            incarnation,
        });
        let checkpoint = Checkpoint {
            bucket,
            epoch: row.checkpoint_epoch,
            round,
            size,
            byte_count,
            live_byte_count,
            root,
            is_sealed,
        };
        Ok(Head { prefix, info, end, checkpoint })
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

/// Encoded head rows. Every write of a head also replaces it here.
pub(crate) type HeadCache = Cache<BucketKey, Arc<[u8]>, RowWeighter, foldhash::fast::RandomState>;

#[derive(Clone)]
pub(crate) struct RowWeighter;

impl Weighter<BucketKey, Arc<[u8]>> for RowWeighter {
    fn weight(&self, _bucket: &BucketKey, row: &Arc<[u8]>) -> u64 {
        row.len() as u64 + CACHE_ROW_OVERHEAD_BYTES
    }
}

pub(crate) fn build_head_cache(capacity_bytes: u64) -> HeadCache {
    let options = OptionsBuilder::new()
        .shards(CACHE_SHARD_COUNT)
        .estimated_items_capacity((capacity_bytes / 512) as usize)
        .weight_capacity(capacity_bytes)
        .build()
        .expect("both capacities are set");
    Cache::with_options(options, RowWeighter, Default::default(), DefaultLifecycle::default())
}
