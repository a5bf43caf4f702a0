//! Holds a passed release challenge until one peer has ruled out that its answer was fetched.
//!
//! Two peers that do not reach the ledger supply any entry, and both record it first. If the challenged provider is
//! faulty, both are honest, and neither rules it out. If it is honest, the report of one honest peer suffices.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{AuditRecord, ChallengeRequest};
use bucketlog_proof::{Primaries, ProviderId, Record};

use super::STARTED;
use super::challenges::RunningChallenge;
use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{Audience, Ledger, RulesVersion, Store, StoreError, View};

/// The answers that await each peer's report, by the history index of their record.
const AWAITED: Table<(ProviderId, OrderedIndex), AwaitedAnswer> = Table::new(TableId::AwaitedAnswers);
/// The history index below which no answer awaits each peer. A scan from 0 would pass the tombstone of every resolved
/// one. Only version 5 of the rules writes it.
const FIRST_INDEXES: Table<ProviderId, u64> = Table::new(TableId::FirstAwaitedIndexes);

/// The most answers that one report resolves.
const MAX_RESOLVED_ANSWERS: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
struct AwaitedAnswer {
    record_index: u64,
    start_time_ms: u64,
    primaries: Primaries,
    request: ChallengeRequest,
}

impl<S: Store> Ledger<S> {
    /// Records the answer to the release challenge `running`, in the feeds of the peers that must now report.
    pub(super) fn request_supply_reports(
        &mut self,
        provider: ProviderId,
        running: &RunningChallenge,
    ) -> Result<(), StoreError> {
        let challenge = STARTED.get_required(&self.store, &running.case)?;
        let (primaries, request) = (challenge.primaries, challenge.request);
        let record = AuditRecord::ChallengePassed { case: running.case, provider, bucket: running.bucket };
        let record_index =
            self.append_case_record(&running.case, Record::Audit(record), Audience::Primaries(primaries));
        let answer = AwaitedAnswer { record_index, start_time_ms: running.start_time_ms, primaries, request };
        for peer in primaries.0.into_iter().filter(|peer| *peer != provider) {
            AWAITED.put(&mut self.store, &(peer, record_index.to_be_bytes()), &answer);
        }
        Ok(())
    }

    /// Applies [`bucketlog_proof::audit::AuditOperation::ReportNoOutageSupply`] of `peer`.
    pub(super) fn resolve_awaited_answers(
        &mut self,
        peer: &ProviderId,
        since_time_ms: u64,
        end_index: u64,
    ) -> Result<(), StoreError> {
        let mut primaries = BTreeSet::new();
        for answer in self.view().list_awaited_answers(peer, end_index, MAX_RESOLVED_ANSWERS)? {
            primaries.extend(answer.primaries.0);
            let (index, request) = (answer.record_index.to_be_bytes(), answer.request);
            let (provider, bucket, epoch) = (request.provider, request.bucket(), request.checkpoint.checkpoint.epoch);
            if self.view().is_unproven(&bucket, epoch, &provider)? && answer.start_time_ms <= since_time_ms {
                // The other peer may still rule the supply out, so a false report delays nothing. It may also be down.
                AWAITED.delete(&mut self.store, &(*peer, index));
                self.reopen_release_challenge(request)?;
            } else {
                answer.primaries.0.into_iter().for_each(|primary| AWAITED.delete(&mut self.store, &(primary, index)));
                self.record_proven_copy(&bucket, epoch, &provider)?;
            }
        }
        if self.summary.rules >= RulesVersion::V5 {
            let history_size = self.summary.frontier.size();
            for primary in primaries {
                let first_answer = self.view().list_awaited_answers(&primary, history_size, 1)?.pop();
                let first_index = first_answer.map_or(history_size, |answer| answer.record_index);
                FIRST_INDEXES.put(&mut self.store, &primary, &first_index);
            }
        }
        Ok(())
    }
}

impl<S: Store> View<'_, S> {
    /// Returns [`bucketlog_rpc::ledger::AuditStatus::supply_report_index`].
    pub(super) fn get_supply_report_index(&self, peer: &ProviderId) -> Result<Option<u64>, StoreError> {
        let history_size = self.summary.frontier.size();
        Ok(self.list_awaited_answers(peer, history_size, 1)?.first().map(|_| history_size))
    }

    fn list_awaited_answers(
        &self,
        peer: &ProviderId,
        end_index: u64,
        max_count: usize,
    ) -> Result<Vec<AwaitedAnswer>, StoreError> {
        let first_index = FIRST_INDEXES.get(self.store, peer)?.unwrap_or(0);
        if end_index <= first_index {
            return Ok(Vec::new());
        }
        let [first_key, last_key] = [first_index, end_index - 1].map(|index| (*peer, index.to_be_bytes()));
        AWAITED.list_values(self.store, &first_key, &last_key, max_count)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use bucketlog_proof::{BucketId, Digest, PublicKey};

    use super::*;
    use crate::state::{Command, MemoryStore, RowVisitor};

    /// Counts the deleted keys in the ranges of its scans.
    #[derive(Default)]
    struct TombstoneStore {
        rows: MemoryStore,
        deleted_keys: BTreeSet<Vec<u8>>,
        scanned_count: Cell<usize>,
    }

    impl Store for TombstoneStore {
        fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, StoreError> {
            self.rows.get(key)
        }

        fn put(&mut self, key: &[u8], value: &[u8]) {
            self.rows.put(key, value);
        }

        fn delete(&mut self, key: &[u8]) {
            self.deleted_keys.insert(key.to_vec());
            self.rows.delete(key);
        }

        fn scan(&self, first_key: &[u8], last_key: &[u8], visit_row: &mut RowVisitor<'_>) -> Result<(), StoreError> {
            let tombstones = self.deleted_keys.range(first_key.to_vec()..=last_key.to_vec());
            self.scanned_count.update(|count| count + tombstones.count());
            self.rows.scan(first_key, last_key, visit_row)
        }
    }

    /// Returns the tombstones that are scanned while peer 1 resolves `answer_count` answers, and peer 2 only asks for them.
    fn count_scanned_tombstones(rules: RulesVersion, answer_count: usize) -> usize {
        let mut ledger = Ledger::open_replicated(TombstoneStore::default()).unwrap();
        ledger.apply(&Command::AdoptRules(rules), 1).unwrap();
        let primaries @ Primaries([provider, peers @ ..]) = Primaries([0, 1, 2].map(|index| PublicKey([index; 32])));
        for _ in 0..answer_count {
            let record = AuditRecord::ChallengePassed { case: Digest([0; 32]), provider, bucket: BucketId([0; 32]) };
            let record_index = ledger.append_record(Record::Audit(record), Audience::Nobody);
            let request = ChallengeRequest::deserialize(&mut &[0; 4096][..]).unwrap();
            let answer = AwaitedAnswer { record_index, start_time_ms: 1, primaries, request };
            peers
                .iter()
                .for_each(|peer| _ = AWAITED.put(&mut ledger.store, &(*peer, record_index.to_be_bytes()), &answer));
            let list_indexes =
                |ledger: &Ledger<_>| peers.map(|peer| ledger.view().get_supply_report_index(&peer).unwrap());
            assert_eq!(list_indexes(&ledger), [Some(record_index + 1); 2]);
            ledger.resolve_awaited_answers(&peers[0], 0, record_index + 1).unwrap();
            assert_eq!(list_indexes(&ledger), [None; 2]);
        }
        ledger.store.scanned_count.get()
    }

    #[test]
    fn reports_and_queries_scan_each_resolved_answer_once() {
        assert!(count_scanned_tombstones(RulesVersion::V4, 100) > 100 * 100);
        assert_eq!(count_scanned_tombstones(RulesVersion::LATEST, 100), 3 * 100);
    }
}
