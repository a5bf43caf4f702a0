//! The ordered key-value store under the state machine, and typed tables on top of it.

use std::collections::BTreeMap;
use std::io;
use std::marker::PhantomData;
use std::ops::ControlFlow;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{decode, encode};

/// The store cannot be used any more.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The stored data may be intact, so reopening the store can succeed.
    #[error("storage I/O failed: {0}")]
    Io(#[from] io::Error),
    /// The stored data is not what was written.
    #[error("stored data is corrupt: {0}")]
    Corrupt(String),
}

/// Receives each key and value of a scan.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, StoreError> + 'a;

/// An ordered map. A `put` is visible to the next read; the owner of the store decides when it is durable.
pub trait Store {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError>;

    fn put(&mut self, key: &[u8], value: &[u8]);

    fn delete(&mut self, key: &[u8]);

    /// Visits the rows with keys in `first_key..=last_key` in order, until `visit_row` breaks.
    fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError>;
}

/// A store in memory, for simulation and tests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MemoryStore(BTreeMap<Vec<u8>, Vec<u8>>);

impl Store for MemoryStore {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.get(key).cloned())
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.0.insert(key.to_vec(), value.to_vec());
    }

    fn delete(&mut self, key: &[u8]) {
        self.0.remove(key);
    }

    fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError> {
        for (key, value) in self.0.range(first_key.to_vec()..=last_key.to_vec()) {
            if visit_row(key, value)?.is_break() {
                break;
            }
        }
        Ok(())
    }
}

/// The first byte of every key. The values are part of the stored format.
#[derive(Clone, Copy, Debug)]
pub(crate) enum TableId {
    Summary = 1,
    Providers = 2,
    Buckets = 3,
    Anchors = 4,
    Checkpoints = 5,
    Feeds = 6,
    HistoryNodes = 7,
    History = 8,
    Rules = 9,
    Pruning = 10,
    PrunedNodes = 11,
    LatestRecords = 12,
    Allowances = 13,
    Receipts = 14,
    EpochCauses = 15,
    Migrations = 40,
    PastEpochs = 41,
    Custody = 42,
    Memberships = 43,
    ReportedActivations = 44,
    LossesBeforeOpenings = 45,
    IncarnationDeclarations = 140,
    BucketClaims = 141,
    Deadlines = 20,
    DeadlineQueue = 21,
    Outages = 22,
    DeviceSets = 160,
    DeviceOwners = 161,
    Pairings = 162,
    Appointments = 163,
    BucketMembers = 164,
    MemberBuckets = 165,
    Acceptances = 166,
    RestoredLosses = 167,
    LastPredecessors = 168,
    EnrollmentVersions = 169,
    RotatedLosses = 171,
    Cases = 23,
    Verdicts = 24,
    Disputes = 25,
    DisputeRequests = 26,
    DisputeQueues = 27,
    PaidProposals = 28,
    Rollbacks = 29,
    FormerLimits = 30,
    TestimonyTimes = 31,
    Audits = 60,
    AuditEntropy = 61,
    StartedChallenges = 62,
    ChallengeQueues = 63,
    ChallengeCases = 64,
    RecoveryLimit = 65,
    DepartureDelay = 170,
    OverdueQueues = 66,
    OverdueCases = 67,
    CountedLosses = 79,
    RecoveryFinishTimes = 78,
    ExcusedLags = 77,
    ProvisionalEvictions = 68,
    PossessionClaims = 69,
    PossessionClaimSets = 75,
    LiableChallenges = 76,
    AwaitedAnswers = 74,
    ExitBlockingChallenges = 73,
    Faults = 100,
    FaultOperators = 101,
    AvoidedProviders = 102,
    BootClocks = 220,
    Membership = 230,
    PayerTerms = 103,
    Managers = 104,
    Delegations = 105,
    RetentionPeriods = 106,
    EscrowShares = 107,
    UnacceptedDelegations = 108,
    WaivedDeposits = 109,
    ClosureTimes = 110,
    Reservations = 111,
    ManagerTerms = 112,
    PossibleCancellations = 113,
    LaterPrimaries = 114,
    LongOutages = 115,
    DeletionPostponements = 116,
    DelayedRepairs = 117,
    ReplacedBuckets = 120,
    Replacements = 121,
    RecordedLineages = 122,
    MarketConfig = 200,
    Accounts = 201,
    Supply = 202,
    Listings = 203,
    Expiries = 204,
    Agreements = 205,
    LatestVerdicts = 206,
    MarketOperations = 207,
    Successors = 208,
    FirstKeys = 209,
    CurrentKeys = 210,
    StatementDays = 211,
    JobLeases = 212,
    HeldRefunds = 213,
    PlanReductions = 214,
    UsedGracePeriods = 215,
    FirstRepairFailures = 216,
    WriteDebts = 217,
    OversizedPlans = 221,
    StatementStart = 222,
    PostponedExits = 223,
    MinWriteLimits = 224,
    EarlierLags = 245,
    FirstAwaitedIndexes = 246,
}

/// An integer key whose encoding sorts in numeric order.
pub(crate) type OrderedIndex = [u8; 8];

/// The rows whose key starts with one [`TableId`]. Keys and values are Borsh-encoded.
pub(crate) struct Table<K, V>(TableId, PhantomData<(K, V)>);

impl<K: BorshSerialize, V: BorshSerialize + BorshDeserialize> Table<K, V> {
    pub const fn new(id: TableId) -> Self {
        Self(id, PhantomData)
    }

    pub fn get(&self, store: &impl Store, key: &K) -> Result<Option<V>, StoreError> {
        store.get(&self.encode_key(key))?.map(|value| self.decode_value(&value)).transpose()
    }

    /// Reads a row that other rows refer to.
    pub fn get_required(&self, store: &impl Store, key: &K) -> Result<V, StoreError> {
        self.get(store, key)?
            .ok_or_else(|| StoreError::Corrupt(format!("table {:?} has no row with key {:02x?}", self.0, encode(key))))
    }

    /// Writes a row and returns the length of its encoded value.
    pub fn put(&self, store: &mut impl Store, key: &K, value: &V) -> usize {
        let value = encode(value);
        let length = value.len();
        store.put(&self.encode_key(key), &value);
        length
    }

    pub fn delete(&self, store: &mut impl Store, key: &K) {
        store.delete(&self.encode_key(key));
    }

    /// Visits the values with keys in `first_key..=last_key` in order, until `visit_value` breaks.
    pub fn scan(
        &self,
        store: &impl Store,
        first_key: &K,
        last_key: &K,
        mut visit_value: impl FnMut(V) -> ControlFlow<()>,
    ) -> Result<(), StoreError> {
        store.scan(&self.encode_key(first_key), &self.encode_key(last_key), &mut |_, value| {
            self.decode_value(value).map(&mut visit_value)
        })
    }

    /// Like [`Self::scan`], with each row's key.
    pub fn scan_rows(
        &self,
        store: &impl Store,
        first_key: &K,
        last_key: &K,
        mut visit_row: impl FnMut(K, V) -> ControlFlow<()>,
    ) -> Result<(), StoreError>
    where
        K: BorshDeserialize,
    {
        store.scan(&self.encode_key(first_key), &self.encode_key(last_key), &mut |key, value| {
            Ok(visit_row(self.decode_value::<(u8, K)>(key)?.1, self.decode_value(value)?))
        })
    }

    /// Returns the first `max_count` values with keys in `first_key..=last_key`. `max_count` is positive.
    pub fn list_values(
        &self,
        store: &impl Store,
        first_key: &K,
        last_key: &K,
        max_count: usize,
    ) -> Result<Vec<V>, StoreError> {
        let mut values = Vec::new();
        self.scan(store, first_key, last_key, |value| {
            values.push(value);
            if values.len() < max_count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        Ok(values)
    }

    pub fn encode_key(&self, key: &K) -> Vec<u8> {
        encode(&(self.0 as u8, key))
    }

    fn decode_value<T: BorshDeserialize>(&self, bytes: &[u8]) -> Result<T, StoreError> {
        decode(bytes).map_err(|error| StoreError::Corrupt(format!("table {:?}: {error}", self.0)))
    }
}

/// Sorted lists of history indexes. Each row holds a part of one list, and its key bounds that part from above.
impl<L: Copy + BorshSerialize + BorshDeserialize> Table<(L, OrderedIndex), Vec<u64>> {
    /// Removes `indexes`, which are sorted, from `list`.
    pub fn remove_indexes(&self, store: &mut impl Store, list: L, mut indexes: &[u64]) -> Result<(), StoreError> {
        while let Some(first_index) = indexes.first() {
            let mut found = None;
            self.scan_rows(store, &(list, first_index.to_be_bytes()), &(list, [u8::MAX; 8]), |key, row| {
                found = Some((key, row));
                ControlFlow::Break(())
            })?;
            let Some((key, mut row)) = found else { break };
            let (removed, rest) = indexes.split_at(indexes.partition_point(|index| index.to_be_bytes() <= key.1));
            row.retain(|index| removed.binary_search(index).is_err());
            if row.is_empty() {
                self.delete(store, &key);
            } else {
                self.put(store, &key, &row);
            }
            indexes = rest;
        }
        Ok(())
    }
}
