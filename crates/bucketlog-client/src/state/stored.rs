//! The format of stored state, and the changes to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_client_core::{KnownCheckpoint, KnownCheckpoints, MAX_EARLIER_EPOCH_COUNT, Prefix};
use bucketlog_proof::{
    BucketRecord, Checkpoint, Digest, Membership, ProviderId, ProviderRecord, Record, RecordProof, SignedCheckpoint,
    SigningKey, decode, encode,
};

use super::bucket::BucketState;
use super::receipt::{HeldReceipt, KeptReceipt};
use crate::{Error, StoreError};

const FORMAT_VERSION: u8 = 2;
/// The most entries per bucket whose receipts are kept.
const MAX_KEPT_ENTRY_COUNT: usize = 1 << 17;

type Epochs = BTreeMap<u32, (BucketRecord, RecordProof)>;
/// By entry ID, then by proposer.
type Receipts = BTreeMap<Digest, BTreeMap<ProviderId, KeptReceipt>>;

/// Everything that a client stores about one bucket.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredBucket {
    /// The latest epochs, and those of `receipts`.
    pub epochs: Epochs,
    pub known: KnownCheckpoints,
    pub receipts: Receipts,
    /// The highest checkpoint whose signatures were seen. Version 1 ends before this field.
    pub signed: Option<SignedCheckpoint>,
}

/// The addresses of providers. Version 1 is a list of [`ProviderRecord`]s.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Addresses(pub BTreeMap<ProviderId, Address>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Address {
    /// `host:port`.
    pub text: String,
    /// The index of its record in the ledger's history. The ledger's list of current providers has none.
    pub record_index: Option<u64>,
}

impl Addresses {
    /// Adopts each of `addresses` unless its record is older than the known one. Returns true if anything changed.
    pub fn merge_addresses(&mut self, addresses: &Self) -> bool {
        let mut is_changed = false;
        for (provider, Address { text, record_index }) in &addresses.0 {
            let known_index = self.0.get(provider).and_then(|known| known.record_index);
            if record_index.is_none() || *record_index > known_index {
                let address = Address { text: text.clone(), record_index: record_index.or(known_index) };
                is_changed |= self.0.insert(*provider, address.clone()) != Some(address);
            }
        }
        is_changed
    }
}

/// Changes are applied to the stored value, so they merge with those of other processes.
pub(crate) enum Change {
    /// Changes the network's [`Addresses`], and not the bucket.
    InsertAddresses(Addresses),
    InsertCheckpoint(KnownCheckpoint, Vec<Prefix>),
    /// Keeps the signatures of a checkpoint if it is the highest.
    KeepSignatures(Box<SignedCheckpoint>),
    /// The verified proof of a bucket record.
    InsertEpoch(Box<RecordProof>),
    /// The verified proof of a bucket record that is stored with a single signature.
    UpgradeEpoch(Box<RecordProof>),
    KeepReceipt(Box<KeptReceipt>),
    /// Changes nothing, and fails with [`StoreError::ReceiptReleased`] unless the receipt is kept.
    RequireReceipt {
        entry_id: Digest,
        proposer: ProviderId,
    },
    /// Releases the receipts of an entry that has just been seen saved, unless their deadline has passed.
    ReleaseReceipts {
        entry_id: Digest,
        /// The receipts that this process holds, each with whether its deadline has passed.
        held: Vec<(Arc<HeldReceipt>, bool)>,
    },
    ReleaseReceipt {
        entry_id: Digest,
        proposer: ProviderId,
    },
}

impl StoredBucket {
    pub fn new(record: BucketRecord, proof: RecordProof) -> Self {
        let known = KnownCheckpoints::new(Checkpoint::initial(record.bucket));
        Self { epochs: [(record.epoch, (record, proof))].into(), known, receipts: BTreeMap::new(), signed: None }
    }

    pub fn into_state(self, key: SigningKey) -> Result<BucketState, Error> {
        let mut records = self.epochs.values().map(|(record, _)| *record);
        let current = records.next_back().ok_or_else(|| StoreError::Missing { key: "epochs".to_owned() })?;
        let state = bucketlog_client_core::BucketState::new(current, self.known, self.signed.clone(), true);
        records.filter(|record| record.bucket == current.bucket).for_each(|record| _ = state.insert_record(record));
        Ok(BucketState::new(state, key, self.signed))
    }

    pub fn apply_change(&mut self, change: &Change) -> Result<(), Error> {
        match change {
            Change::InsertAddresses(_) => {}
            Change::InsertCheckpoint(checkpoint, prefixes) => {
                _ = self.known.insert_checkpoint(checkpoint.clone(), prefixes)?
            }
            Change::KeepSignatures(signed) => {
                if self.known.highest() == signed.checkpoint {
                    self.signed = Some((**signed).clone());
                }
            }
            Change::InsertEpoch(proof) => {
                let Record::Bucket(record) = proof.record else { unreachable!("the proof is verified") };
                let receipts = self.receipts.values().flat_map(BTreeMap::values);
                let mut kept: BTreeSet<u32> = receipts.map(|kept| kept.receipt.proposal.epoch).collect();
                kept.extend(self.epochs.keys().rev().take(MAX_EARLIER_EPOCH_COUNT));
                self.epochs.retain(|epoch, _| kept.contains(epoch));
                self.epochs.entry(record.epoch).or_insert_with(|| (record, (**proof).clone()));
            }
            Change::UpgradeEpoch(proof) => {
                let mut stored_proofs = self.epochs.values_mut().map(|(_, stored)| stored);
                if let Some(stored) = stored_proofs.find(|stored| stored.record == proof.record) {
                    stored.clone_from(proof);
                }
            }
            Change::KeepReceipt(_) if self.receipts.len() >= MAX_KEPT_ENTRY_COUNT => {
                return Err(StoreError::TooManyReceipts { limit: MAX_KEPT_ENTRY_COUNT }.into());
            }
            Change::KeepReceipt(kept) => {
                let receipts = self.receipts.entry(kept.header.id()).or_default();
                receipts.entry(kept.receipt.proposal.proposer).or_insert_with(|| (**kept).clone());
            }
            Change::RequireReceipt { entry_id, proposer } => {
                if !self.receipts.get(entry_id).is_some_and(|receipts| receipts.contains_key(proposer)) {
                    return Err(StoreError::ReceiptReleased.into());
                }
            }
            Change::ReleaseReceipts { entry_id, held } => self.retain_receipts(entry_id, |kept| {
                let own = held.iter().find(|(held, _)| held.kept == *kept);
                own.map_or_else(|| kept.is_overdue(), |(_, is_overdue)| *is_overdue)
            }),
            Change::ReleaseReceipt { entry_id, proposer } => {
                self.retain_receipts(entry_id, |kept| kept.receipt.proposal.proposer != *proposer);
            }
        }
        Ok(())
    }

    fn retain_receipts(&mut self, entry_id: &Digest, should_keep: impl Fn(&KeptReceipt) -> bool) {
        let Some(receipts) = self.receipts.get_mut(entry_id) else { return };
        receipts.retain(|_, kept| should_keep(kept));
        if receipts.is_empty() {
            self.receipts.remove(entry_id);
        }
    }
}

/// A value of the store. Its encoding is `BLAKE3(body) || body`, where `body` is the version and the Borsh encoding.
pub(crate) trait StoredValue: BorshSerialize + BorshDeserialize {
    type Version1: BorshDeserialize;

    fn from_version_1(value: Self::Version1) -> Self;

    fn encode_value(&self) -> Vec<u8> {
        let mut value = encode(&([0u8; blake3::OUT_LEN], FORMAT_VERSION, self));
        let (checksum, body) = value.split_at_mut(blake3::OUT_LEN);
        checksum.copy_from_slice(blake3::hash(body).as_bytes());
        value
    }

    fn decode_value(key: &str, value: &[u8]) -> Result<Self, Error> {
        let body = value.split_first_chunk().filter(|(checksum, body)| blake3::hash(body) == **checksum);
        let result = match body.and_then(|(_, body)| body.split_first()) {
            Some((1, body)) => decode(body).map(Self::from_version_1),
            Some((&FORMAT_VERSION, body)) => decode(body),
            Some((&version, _)) => return Err(StoreError::Version { key: key.to_owned(), version }.into()),
            None => return Err(StoreError::Checksum { key: key.to_owned() }.into()),
        };
        result.map_err(|error| StoreError::Malformed { key: key.to_owned(), error }.into())
    }
}

impl StoredValue for StoredBucket {
    type Version1 = (Epochs, Checkpoint, Vec<Checkpoint>, Receipts);

    fn from_version_1((epochs, highest, unlinked, receipts): Self::Version1) -> Self {
        Self { epochs, known: KnownCheckpoints::from_version_1(highest, unlinked), receipts, signed: None }
    }
}

impl StoredValue for Membership {
    type Version1 = Self;

    fn from_version_1(membership: Self) -> Self {
        membership
    }
}

impl StoredValue for Addresses {
    type Version1 = Vec<ProviderRecord>;

    fn from_version_1(records: Self::Version1) -> Self {
        let convert = |record: ProviderRecord| (record.provider, Address { text: record.address, record_index: None });
        Self(records.into_iter().map(convert).collect())
    }
}
