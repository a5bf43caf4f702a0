//! Holds a passed release challenge until one peer has ruled out that its answer was fetched.
//!
//! Two peers that do not reach the ledger supply any entry, and both record it first. If the challenged provider is
//! faulty, both are honest, and neither rules it out. If it is honest, the report of one honest peer suffices.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{AuditRecord, ChallengeRequest};
use bucketlog_proof::{Primaries, ProviderId, Record};

use super::STARTED;
use super::challenges::RunningChallenge;
use crate::state::store::{OrderedIndex, Table, TableId};
use crate::state::{Audience, Ledger, Store, StoreError, View};

/// The answers that await each peer's report, by the history index of their record.
const AWAITED: Table<(ProviderId, OrderedIndex), AwaitedAnswer> = Table::new(TableId::AwaitedAnswers);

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
        for answer in self.view().list_awaited_answers(peer, end_index, MAX_RESOLVED_ANSWERS)? {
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
        let Some(last_index) = end_index.checked_sub(1) else { return Ok(Vec::new()) };
        AWAITED.list_values(self.store, &(*peer, [0; 8]), &(*peer, last_index.to_be_bytes()), max_count)
    }
}
