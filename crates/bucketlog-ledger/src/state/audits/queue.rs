//! Accepts challenges, and starts each provider's in order, at a bounded rate.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::audit::{AuditRecord, Challenge, ChallengeRequest, MAX_SAMPLE_COUNT};
use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::{Credits, Digest, ProviderId, PublicKey, Record, VerifyError};

use super::challenges::RunningChallenge;
use super::{ProviderAudits, STARTED};
use crate::state::allowances::Allowance;
use crate::state::store::{Table, TableId};
use crate::state::{ApplyError, Audience, Ledger, Outcome, Rejection, RulesVersion, Store, StoreError, split_error};

/// The most challenges whose deadlines run against one provider at a time, from each of its queues.
pub const MAX_RUNNING_CHALLENGES: usize = 16;
/// The most samples that start per provider and second of uptime, which is also the largest burst.
pub const SAMPLES_PER_SECOND: u64 = 256;
/// A challenge's deposit per sample. If the provider passes, it gets half, and half is burned.
pub const SAMPLE_DEPOSIT: Credits = Credits::from_millis(1);
const MAX_QUEUED_CHALLENGES: usize = 1 << 20;
/// The most queued challenges that one command starts or cancels.
const MAX_DEQUEUED_CHALLENGES: usize = 256;
/// The most release challenges that one command moves to the end of their queue.
const MAX_POSTPONED_CHALLENGES: usize = 16;
/// What a request with a forged checkpoint costs.
const FORGERY_FEE: Credits = Credits::from_millis(100);

/// The challenges in each of a provider's queues, numbered in the order of their arrival.
const QUEUES: Table<(ProviderId, usize, u64), QueuedChallenge> = Table::new(TableId::ChallengeQueues);
/// Every challenge that was accepted and is not pruned, so that a retry has no effect.
pub(super) const CASES: Table<Digest, ()> = Table::new(TableId::ChallengeCases);

const _: () = assert!(MAX_SAMPLE_COUNT as u64 <= SAMPLES_PER_SECOND);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct QueuedChallenge {
    pub case: Digest,
    /// `None` for a challenge that the ledger itself opened, which has no deposit.
    pub challenger: Option<PublicKey>,
    pub request: ChallengeRequest,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct QueueState {
    first_index: u64,
    end_index: u64,
    /// The uptime, in microseconds, at which the samples that have started are paid off at [`SAMPLES_PER_SECOND`].
    drained_uptime_us: u64,
}

impl QueueState {
    pub fn get_length(&self) -> u64 {
        self.end_index - self.first_index
    }

    /// Counts `sample_count` samples against the rate, unless they exceed it.
    fn admit_samples(&mut self, sample_count: u8, uptime_ms: u64) -> bool {
        let uptime_us = uptime_ms * 1000;
        let cost_us = u64::from(sample_count) * 1_000_000 / SAMPLES_PER_SECOND;
        let drained_uptime_us = self.drained_uptime_us.max(uptime_us) + cost_us;
        let is_admitted = drained_uptime_us <= uptime_us + 1_000_000;
        if is_admitted {
            self.drained_uptime_us = drained_uptime_us;
        }
        is_admitted
    }
}

pub(super) fn get_queue_index(challenger: Option<PublicKey>) -> usize {
    challenger.is_none().into()
}

pub(super) fn get_deposit(sample_count: u8) -> Credits {
    SAMPLE_DEPOSIT * u64::from(sample_count)
}

impl<S: Store> Ledger<S> {
    pub(super) fn open_challenges(
        &mut self,
        challenger: &PublicKey,
        requests: &[(ChallengeRequest, bool)],
    ) -> Result<Outcome, StoreError> {
        let results = requests.iter().map(|(request, is_signed)| {
            Ok(split_error(self.open_challenge(challenger, request, *is_signed))?.map_err(|error| error.to_string()))
        });
        results.collect::<Result<_, _>>().map(Outcome::Items)
    }

    fn open_challenge(
        &mut self,
        challenger: &PublicKey,
        request: &ChallengeRequest,
        is_signed: bool,
    ) -> Result<(), ApplyError> {
        let (case, bucket) = (request.get_case(challenger), request.bucket());
        if CASES.get(&self.store, &case)?.is_some() {
            return Ok(());
        }
        request.check_limits()?;
        let record = self.view().get_bucket(&bucket)?.ok_or(Rejection::UnknownBucket { bucket })?.record;
        check_field("epoch", record.epoch, request.checkpoint.checkpoint.epoch)?;
        let signers = request.checkpoint.signatures.each_ref().map(|signature| &signature.signer);
        let signature_check = is_signed.then_some(()).ok_or(VerifyError::InvalidSignature { signer: *signers[0] });
        if let Err(error) = signature_check.and(record.primaries.check_majority(signers)) {
            self.hold_credits(challenger, FORGERY_FEE)?;
            self.burn_credits(FORGERY_FEE)?;
            return Err(Rejection::from(error).into());
        }
        let provider = request.provider;
        if !self.has_custody(&provider, &bucket, record.epoch)? || self.view().is_joining(&bucket, &provider)? {
            return Err(Rejection::NoCustody { provider, bucket }.into());
        }
        let is_peer = *challenger != provider && record.primaries.0.contains(challenger);
        self.update_audits(&provider, |ledger, audits| {
            let (row, clock) = (&audits.row, ledger.summary.clock);
            // Each peer has one slot beside the queue, so a provider cannot delay its audits by filling that.
            let skips_queue = is_peer
                && ledger.summary.rules >= RulesVersion::V2
                && !row.declarations.has_lost_disk(&clock)
                && row.running.iter().all(|running| running.challenger != Some(*challenger));
            let queued_count = if skips_queue { 0 } else { row.count_queued() as usize + 1 };
            check_limit("queued challenge count", queued_count, MAX_QUEUED_CHALLENGES)?;
            let waiver =
                ledger.check_allowance_units(Allowance::OwnerSamples, bucket.0, request.sample_count.into())?;
            let waiver = waiver.ok().filter(|_| *challenger == record.owner);
            ledger.hold_deposit(&case, (challenger, get_deposit(request.sample_count)), waiver)?;
            let queued = QueuedChallenge { case, challenger: Some(*challenger), request: request.clone() };
            let running = RunningChallenge::new(&queued, row.declarations.min_binding_incarnation, &clock);
            ledger.add_obligation(&provider, &running)?;
            if skips_queue {
                ledger.start_challenge(audits, queued.request, running)?;
            } else {
                ledger.enqueue_challenge(audits, &queued);
            }
            Ok(())
        })
    }

    pub(super) fn enqueue_challenge(&mut self, audits: &mut ProviderAudits, queued: &QueuedChallenge) {
        CASES.put(&mut self.store, &queued.case, &());
        let queue_index = get_queue_index(queued.challenger);
        let queue = &mut audits.row.queues[queue_index];
        QUEUES.put(&mut self.store, &(audits.provider, queue_index, queue.end_index), queued);
        queue.end_index += 1;
    }

    /// Lists the queued challenges that have a challenger, as they would start now.
    pub(super) fn list_queued_challenges(&self, audits: &ProviderAudits) -> Result<Vec<RunningChallenge>, StoreError> {
        let (queue, min_incarnation) = (&audits.row.queues[0], audits.row.declarations.min_binding_incarnation);
        let load_challenge = |index| {
            let queued = QUEUES.get_required(&self.store, &(audits.provider, 0, index))?;
            Ok(RunningChallenge::new(&queued, min_incarnation, &self.summary.clock))
        };
        (queue.first_index..queue.end_index).map(load_challenge).collect()
    }

    pub(super) fn start_queued_challenges(&mut self, audits: &mut ProviderAudits) -> Result<(), StoreError> {
        if audits.row.declarations.has_lost_disk(&self.summary.clock) {
            // A copy for a migration does not wait for the recovery of other buckets.
            let has_release_queue = self.summary.rules >= RulesVersion::V3;
            return if has_release_queue { self.advance_queue(audits, get_queue_index(None)) } else { Ok(()) };
        }
        (0..audits.row.queues.len()).try_for_each(|queue_index| self.advance_queue(audits, queue_index))
    }

    pub(super) fn advance_queue(&mut self, audits: &mut ProviderAudits, queue_index: usize) -> Result<(), StoreError> {
        let (clock, mut postponed_count) = (self.summary.clock, 0);
        for _ in 0..audits.row.queues[queue_index].get_length().min(MAX_DEQUEUED_CHALLENGES as u64) {
            if self.count_used_slots(audits, queue_index) >= MAX_RUNNING_CHALLENGES
                || postponed_count == MAX_POSTPONED_CHALLENGES
            {
                break;
            }
            let key = (audits.provider, queue_index, audits.row.queues[queue_index].first_index);
            let queued = QUEUES.get_required(&self.store, &key)?;
            let running = RunningChallenge::new(&queued, audits.row.declarations.min_binding_incarnation, &clock);
            let challenge = (running.bucket, running.case);
            if !self.is_answer_due(audits, &running)? {
                self.cancel_challenge(&audits.provider, &running)?;
            } else if running.challenger.is_none() && self.may_fetch_confirmed_copy(audits, &running.bucket)? {
                self.enqueue_challenge(audits, &queued);
                postponed_count += 1;
            } else if audits.row.queues[queue_index].admit_samples(queued.request.sample_count, clock.uptime_ms) {
                self.start_challenge(audits, queued.request, running)?;
            } else {
                break;
            }
            audits.dequeued.push(challenge);
            QUEUES.delete(&mut self.store, &key);
            audits.row.queues[queue_index].first_index += 1;
        }
        Ok(())
    }

    /// Each provider has one slot beside the queue. If those counted, 16 peers would keep every queued challenge waiting.
    fn count_used_slots(&self, audits: &ProviderAudits, queue_index: usize) -> usize {
        let mut peers = BTreeSet::new();
        let mut has_own_slot = |key: PublicKey| {
            self.summary.rules >= RulesVersion::V4
                && key != audits.provider
                && self.get_provider_row(&key).is_ok()
                && peers.insert(key)
        };
        let running = audits.row.running.iter().filter(|running| !running.is_reported);
        let challengers = running.map(|running| running.challenger).filter(|key| get_queue_index(*key) == queue_index);
        challengers.filter(|key| !key.is_some_and(&mut has_own_slot)).count()
    }

    fn start_challenge(
        &mut self,
        audits: &mut ProviderAudits,
        request: ChallengeRequest,
        mut running: RunningChallenge,
    ) -> Result<(), StoreError> {
        let Some((record, record_index)) = self.view().find_epoch(&running.bucket, running.epoch)? else {
            return self.cancel_challenge(&audits.provider, &running);
        };
        let (case, primaries) = (running.case, record.primaries);
        let challenge = Challenge { request, primaries, seed: self.draw_seed(&case)? };
        running.bucket_record_index = record_index;
        running.remaining_ms += audits.row.declarations.get_repair_time_ms(&challenge, &self.summary.clock);
        STARTED.put(&mut self.store, &case, &challenge);
        let record = AuditRecord::ChallengeStarted { case, challenge: Box::new(challenge) };
        self.append_case_record(&case, Record::Audit(record), Audience::Provider(audits.provider));
        audits.row.running.push(running);
        Ok(())
    }
}
