//! A receipt dispute from its deposit to its dismissal or verdict.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::dispute::{
    ANSWER_TIMEOUT_MS, DISPUTE_DEPOSIT, DISPUTE_FEE, DISPUTE_WINDOW_MS, DismissalReason, DisputeRecord, DisputedEntry,
    Finding, NonInclusionStatement,
};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::market::Limits;
use bucketlog_proof::verdict::{Exemption, Fault, LapsedReceipt, Sanction};
use bucketlog_proof::{
    BucketId, BucketRecord, Credits, Digest, EntryHeader, EntryKind, MigrationRecord, Primaries, ProviderId, PublicKey,
    Record, RoundValue,
};

use super::DisputeRejection;
use super::command::VerifiedAnswer;
use crate::state::allowances::Allowance;
use crate::state::deadlines::Deadline;
use crate::state::faults::FaultContext;
use crate::state::history::get_record;
use crate::state::penalties::Demotion;
use crate::state::store::{Table, TableId};
use crate::state::verdicts::Ruling;
use crate::state::{ApplyError, Audience, Ledger, Rejection, RulesVersion, Store, StoreError};

/// The spacing of the deadlines of one provider's disputes, which bounds the rate at which it must answer.
const DISPUTE_INTERVAL_MS: u64 = 1;
/// The longest that this spacing delays a deadline. Further disputes are refused at no cost.
const MAX_QUEUE_DELAY_MS: u64 = 120_000;
/// The time to submit an anchor that was posted just before the receipt's deadline.
const LAST_ANSWER_MS: u64 = 2_000;
/// More downtime than a change of leader takes is an outage.
const MAX_ELECTION_MS: u64 = 2_000;
/// How long after a purchase a primary may still apply the earlier limits.
const MAX_FEED_DELAY_MS: u64 = 60_000;

/// While no primary has responded to a dispute and one is online, its deadline moves by this much, this many times.
const POSTPONEMENT_MS: u64 = 10_000;
const MAX_POSTPONEMENT_COUNT: u8 = 30;

const DISPUTES: Table<Digest, DisputeRow> = Table::new(TableId::Disputes);
/// The open disputes whose entry exceeds only limits that a lagging feed may have left in force.
const POSSIBLE_CANCELLATIONS: Table<Digest, ()> = Table::new(TableId::PossibleCancellations);
/// For an open dispute, the primaries of an epoch that began after its opening, once they have been sent it.
const LATER_PRIMARIES: Table<Digest, Primaries> = Table::new(TableId::LaterPrimaries);
/// For each provider, the uptime from which the answer timeout of its latest dispute counts.
const QUEUE_ENDS: Table<ProviderId, u64> = Table::new(TableId::DisputeQueues);

#[derive(BorshSerialize, BorshDeserialize)]
struct DisputeRow {
    provider: ProviderId,
    value: RoundValue,
    disputer: PublicKey,
    /// The receipt's time, or the dispute's if the receipt is post-dated.
    start_time_ms: u64,
    open_time_ms: u64,
    /// The bucket's primaries when the dispute opened.
    primaries: Primaries,
    /// Each of `primaries`' [`NonInclusionStatement::is_withheld`].
    testimonies: [Option<bool>; 3],
    postponement_count: u8,
    is_saved_late: bool,
    is_closed: bool,
}

impl<S: Store> Ledger<S> {
    pub(super) fn open_dispute(&mut self, disputer: &PublicKey, promise: &DisputedEntry) -> Result<(), ApplyError> {
        let (case, proposal, clock) = (promise.id(), &promise.proposal, self.summary.clock);
        let provider = proposal.proposer;
        self.get_epoch_primaries(&proposal.bucket, proposal.epoch)?.get_index(&provider)?;
        let start_time_ms = proposal.time_ms.min(clock.time_ms);
        let age_ms = clock.time_ms - start_time_ms;
        if age_ms > DISPUTE_WINDOW_MS {
            return Err(DisputeRejection::Expired { age_ms, window_ms: DISPUTE_WINDOW_MS }.into());
        }
        if DISPUTES.get(&self.store, &case)?.is_some() {
            return Err(DisputeRejection::Repeated { case }.into());
        }
        let queue_end_ms =
            clock.uptime_ms.max(QUEUE_ENDS.get(&self.store, &provider)?.unwrap_or(0) + DISPUTE_INTERVAL_MS);
        if queue_end_ms > clock.uptime_ms + MAX_QUEUE_DELAY_MS {
            return Err(DisputeRejection::QueueFull { provider }.into());
        }
        let BucketRecord { bucket, owner, primaries, .. } = self.get_active_record(&proposal.bucket)?;
        let allowance = if *disputer == owner { Allowance::OwnerDisputes } else { Allowance::GuestDisputes };
        let account = self.view().get_device_owner(&promise.entry.writer)?.unwrap_or(promise.entry.writer);
        let is_waived = *disputer == account && self.view().get_balance(disputer)? < DISPUTE_DEPOSIT;
        let waiver = self.check_allowance(allowance, bucket.0)?.ok().filter(|_| is_waived);
        self.hold_deposit(&case, (disputer, DISPUTE_DEPOSIT), waiver)?;

        QUEUE_ENDS.put(&mut self.store, &provider, &queue_end_ms);
        let remaining_ms =
            RECEIPT_DEADLINE_MS.saturating_sub(self.view().count_uptime_ms(start_time_ms..clock.time_ms)?);
        let deadline_ms = (clock.uptime_ms + remaining_ms + LAST_ANSWER_MS).max(queue_end_ms + ANSWER_TIMEOUT_MS);
        self.schedule_deadline(deadline_ms, Deadline::Dispute(case));
        let row = DisputeRow {
            provider,
            value: proposal.to_value(),
            disputer: *disputer,
            start_time_ms,
            open_time_ms: clock.time_ms,
            primaries,
            testimonies: [None; 3],
            postponement_count: 0,
            is_saved_late: false,
            is_closed: false,
        };
        DISPUTES.put(&mut self.store, &case, &row);
        let record = Record::Dispute(DisputeRecord::Opened(Box::new(promise.clone())));
        self.append_case_record(&case, record, self.get_audience(&case, &row)?);
        Ok(())
    }

    /// Returns `Ok` if the dispute is closed afterwards.
    pub(super) fn answer_dispute(&mut self, sender: &ProviderId, answer: &VerifiedAnswer) -> Result<(), ApplyError> {
        let case = answer.case;
        let mut row = DISPUTES.get(&self.store, &case)?.ok_or(DisputeRejection::UnknownCase { case })?;
        if row.is_closed {
            return Ok(());
        }
        let primaries = self.get_epoch_primaries(&row.value.bucket, answer.epoch)?;
        primaries.check_majority(answer.signers.each_ref())?;
        let anchor_root = match answer.finding {
            Finding::Saved { anchor_root } => anchor_root,
            Finding::Usage { live_byte_count, byte_count }
                if self
                    .find_limits(&row)?
                    .is_none_or(|limits| limits.check_append(live_byte_count, byte_count, 0).is_ok()) =>
            {
                return Err(DisputeRejection::WithinLimits.into());
            }
            Finding::EntryUsage { kind, size, live_byte_count, byte_count } => {
                let has_room = |time_ms| -> Result<bool, StoreError> {
                    let limits =
                        self.find_limits_of_checkpoint(&case, &row, time_ms, (size, live_byte_count, byte_count))?;
                    Ok(limits.is_none_or(|limits| {
                        limits.check_entry_count(kind, size, byte_count).is_ok()
                            && (kind != EntryKind::Blob || limits.check_append(live_byte_count, byte_count, 0).is_ok())
                    }))
                };
                if has_room(row.start_time_ms.saturating_sub(MAX_FEED_DELAY_MS))? {
                    return Err(DisputeRejection::WithinLimits.into());
                }
                if self.summary.rules >= RulesVersion::V3 && has_room(row.start_time_ms)? {
                    POSSIBLE_CANCELLATIONS.put(&mut self.store, &case, &());
                    return Err(DisputeRejection::OutdatedLimits.into());
                }
                return Ok(self.dismiss_dispute(&case, row, DismissalReason::Invalid, Credits::ZERO)?);
            }
            Finding::NotGranted if self.is_owner_disputed(&case, &row)? => {
                return Err(DisputeRejection::OwnerEntry.into());
            }
            Finding::NotListed { device_version }
                if self.is_owner_disputed(&case, &row)? && !self.is_writer_enrolled_by(&case, device_version)? =>
            {
                return Err(DisputeRejection::OwnerEntry.into());
            }
            Finding::Revoked | Finding::NotGranted | Finding::NotListed { .. } | Finding::Usage { .. } => {
                return Ok(self.dismiss_dispute(&case, row, DismissalReason::Invalid, Credits::ZERO)?);
            }
        };
        let refund = match self.find_timely_anchor(&row, sender, anchor_root)? {
            // The disputer could have known that the receipt was honored.
            Some(anchor_time_ms) if anchor_time_ms < row.open_time_ms && !self.is_proof_unreachable(&row)? => {
                Credits::ZERO
            }
            Some(_) => DISPUTE_DEPOSIT - DISPUTE_FEE,
            None if self.summary.rules < RulesVersion::V2
                && (self.has_migrated(&row)? || self.has_lost_disk_since(&row.provider, row.start_time_ms)) =>
            {
                DISPUTE_DEPOSIT - DISPUTE_FEE
            }
            None => {
                // A provider that has never held the bucket has no anchor, whenever the entry was saved.
                let is_primary = primaries.0.contains(sender) || self.get_audience(&case, &row)?.contains(sender);
                if is_primary || self.summary.rules < RulesVersion::V5 {
                    row.is_saved_late = true;
                    DISPUTES.put(&mut self.store, &case, &row);
                }
                return Err(DisputeRejection::NoTimelyAnchor.into());
            }
        };
        Ok(self.dismiss_dispute(&case, row, DismissalReason::Saved, refund)?)
    }

    pub(super) fn record_non_inclusion(
        &mut self,
        sender: &ProviderId,
        testimony: &NonInclusionStatement,
    ) -> Result<(), ApplyError> {
        let NonInclusionStatement { case, is_withheld } = *testimony;
        let mut row = DISPUTES.get(&self.store, &case)?.ok_or(DisputeRejection::UnknownCase { case })?;
        let recorded = &mut row.testimonies[row.primaries.get_index(sender)?];
        if !row.is_closed && *recorded < Some(is_withheld) {
            *recorded = Some(is_withheld);
            DISPUTES.put(&mut self.store, &case, &row);
        }
        Ok(())
    }

    /// Ends the time to answer `case`.
    pub(in crate::state) fn uphold_dispute(&mut self, case: &Digest) -> Result<(), StoreError> {
        let Some(mut row) = DISPUTES.get(&self.store, case)?.filter(|row| !row.is_closed) else { return Ok(()) };
        if let Some(closure_time_ms) = self.find_closure_time(&row.value.bucket)?
            && self.view().count_uptime_ms(row.start_time_ms..closure_time_ms)? <= RECEIPT_DEADLINE_MS
        {
            return self.dismiss_dispute(case, row, DismissalReason::Invalid, DISPUTE_DEPOSIT - DISPUTE_FEE);
        }
        if self.notify_later_primaries(case, &row)? || self.is_awaiting_response(&row) {
            row.postponement_count += 1;
            DISPUTES.put(&mut self.store, case, &row);
            self.schedule_deadline(self.summary.clock.uptime_ms + POSTPONEMENT_MS, Deadline::Dispute(*case));
            return Ok(());
        }
        row.is_closed = true;
        DISPUTES.put(&mut self.store, case, &row);
        let deposit = self.take_deposit(case, DISPUTE_DEPOSIT)?;
        self.release_credits(&row.disputer, deposit)?;
        let (provider, mut exemption) = (row.provider, self.find_exemption(case, &row)?);
        let audience = self.get_audience(case, &row)?;
        self.delete_open_dispute_rows(case);
        let (mut amount, mut sanction) = (Credits::ZERO, Sanction::None);
        // One crash lets receipts lapse in the buckets of many operators. It counts as downtime instead.
        let counts_toward_avoidance = exemption.is_none()
            && self.is_blob_disputed(case)?
            && !self.is_offline_since(&provider, self.get_exemption_start_ms(&row));
        if exemption.is_none() && !self.view().list_avoided_providers()?.contains_key(&provider) {
            match self.summary.rules < RulesVersion::V2
                && self.add_testimony_to_majority(&provider, &self.list_accusers(&row))?
            {
                true => (amount, sanction) = self.take_fine(&provider, &row.value.proposal)?,
                false => exemption = Some(Exemption::FewWitnesses),
            }
        }
        // Writes that the accused leads are delayed, whoever is to blame, and deprioritization does not lower its income.
        if counts_toward_avoidance
            && self.summary.rules >= RulesVersion::V2
            && self.can_demote(&provider, Demotion::Deprioritization)
        {
            self.demote_provider(&provider, Demotion::Deprioritization);
        }
        let lapse = LapsedReceipt { start_time_ms: row.start_time_ms, is_saved_late: row.is_saved_late, exemption };
        self.issue_verdict(Ruling {
            case: *case,
            provider,
            fault: Fault::LapsedReceipt(lapse),
            amount,
            reward: self.view().get_payer(&row.value.bucket)?.map(|payer| (payer, amount)),
            sanction,
            audience,
            context: Some(FaultContext { bucket: row.value.bucket, primaries: row.primaries, counts_toward_avoidance }),
        })?;
        Ok(())
    }

    /// Returns true if the dispute of `promise` was dismissed. Its row then goes, once the receipt is too old to dispute.
    pub(in crate::state) fn delete_dismissed_dispute(&mut self, promise: &DisputedEntry) -> Result<bool, StoreError> {
        let case = promise.id();
        let latest = self.view().find_case(&case)?.map(|index| get_record(&self.store, index)).transpose()?;
        let is_dismissed =
            latest.is_some_and(|item| matches!(item.record, Record::Dispute(DisputeRecord::Dismissed { .. })));
        if is_dismissed && self.summary.clock.time_ms.saturating_sub(promise.proposal.time_ms) > DISPUTE_WINDOW_MS {
            DISPUTES.delete(&mut self.store, &case);
        }
        Ok(is_dismissed)
    }

    fn delete_open_dispute_rows(&mut self, case: &Digest) {
        POSSIBLE_CANCELLATIONS.delete(&mut self.store, case);
        LATER_PRIMARIES.delete(&mut self.store, case);
    }

    /// Sends `case`, at most once, to the primaries that have joined since its opening. Returns true if it did.
    fn notify_later_primaries(&mut self, case: &Digest, row: &DisputeRow) -> Result<bool, StoreError> {
        if self.summary.rules < RulesVersion::V3 || LATER_PRIMARIES.get(&self.store, case)?.is_some() {
            return Ok(false);
        }
        let (view, audience) = (self.view(), self.get_audience(case, row)?);
        let found = view.find_active_epoch(&row.value.bucket)?.zip(view.find_case(case)?);
        let Some(((active, _), record_index)) = found else { return Ok(false) };
        let joined = Vec::from_iter(active.primaries.0.into_iter().filter(|primary| !audience.contains(primary)));
        for &primary in &joined {
            self.append_record(get_record(&self.store, record_index)?.record, Audience::Provider(primary));
            LATER_PRIMARIES.put(&mut self.store, case, &active.primaries);
        }
        Ok(!joined.is_empty())
    }

    /// Includes the primaries of the receipt's epoch, which keep their anchor proofs after their release.
    fn get_audience(&self, case: &Digest, row: &DisputeRow) -> Result<Audience, StoreError> {
        Ok(match self.view().find_epoch(&row.value.bucket, row.value.epoch)? {
            Some((record, _)) if self.summary.rules >= RulesVersion::V2 => {
                match LATER_PRIMARIES.get(&self.store, case)? {
                    Some(later) => Audience::Epochs([record.primaries, row.primaries, later]),
                    None => Audience::Handover([record.primaries, row.primaries]),
                }
            }
            _ => Audience::Primaries(row.primaries),
        })
    }

    /// Returns false for a delete or policy entry, which a primary may refuse for a reason that no answer can prove.
    fn is_blob_disputed(&self, case: &Digest) -> Result<bool, StoreError> {
        Ok(self.find_disputed_entry(case)?.is_some_and(|entry| entry.kind == EntryKind::Blob))
    }

    /// Returns `None` once `case` has a verdict or a dismissal.
    fn find_disputed_entry(&self, case: &Digest) -> Result<Option<EntryHeader>, StoreError> {
        let Some(record_index) = self.view().find_case(case)? else { return Ok(None) };
        let record = get_record(&self.store, record_index)?.record;
        Ok(if let Record::Dispute(DisputeRecord::Opened(promise)) = record { Some(promise.entry) } else { None })
    }

    /// Returns true if the primaries may not have seen the dispute yet, because their feeds lag.
    fn is_awaiting_response(&self, row: &DisputeRow) -> bool {
        row.postponement_count < MAX_POSTPONEMENT_COUNT
            && !row.is_saved_late
            && row.testimonies == [None; 3]
            && row.primaries.0.iter().any(|primary| self.get_provider_row(primary).is_ok_and(|row| !row.is_offline))
    }

    /// Lists the other primaries that testified that the entry was withheld, unless leader ranking skips them.
    fn list_accusers(&self, row: &DisputeRow) -> Vec<ProviderId> {
        let testimonies = row.primaries.0.into_iter().zip(row.testimonies);
        let accusations = testimonies.filter(|(peer, is_withheld)| *peer != row.provider && *is_withheld == Some(true));
        let is_serving =
            |peer: &ProviderId| self.get_provider_row(peer).is_ok_and(|row| row.record.status.is_serving());
        accusations.map(|(peer, _)| peer).filter(is_serving).collect()
    }

    fn dismiss_dispute(
        &mut self,
        case: &Digest,
        mut row: DisputeRow,
        reason: DismissalReason,
        refund: Credits,
    ) -> Result<(), StoreError> {
        row.is_closed = true;
        DISPUTES.put(&mut self.store, case, &row);
        let record = Record::Dispute(DisputeRecord::Dismissed { case: *case, reason });
        self.append_case_record(case, record, self.get_audience(case, &row)?);
        self.delete_open_dispute_rows(case);
        let deposit = self.take_deposit(case, DISPUTE_DEPOSIT)?;
        self.distribute_held_credits(deposit, Some((row.disputer, refund)))
    }

    /// Returns the time of `sender`'s anchor with `root`, if that is within the deadline of the receipt of `row`.
    fn find_timely_anchor(
        &self,
        row: &DisputeRow,
        sender: &ProviderId,
        root: Option<Digest>,
    ) -> Result<Option<u64>, StoreError> {
        let Some(root) = root else { return Ok(None) };
        let Some(record_index) = self.view().find_anchor(sender, &root)? else { return Ok(None) };
        let time_ms = get_record(&self.store, record_index)?.time_ms;
        Ok((self.view().count_uptime_ms(row.start_time_ms..time_ms)? <= RECEIPT_DEADLINE_MS).then_some(time_ms))
    }

    /// Returns true if the writer of the entry of `case` needs no grant.
    fn is_owner_disputed(&self, case: &Digest, row: &DisputeRow) -> Result<bool, ApplyError> {
        let record = self.get_active_record(&row.value.bucket)?;
        let entry = self.find_disputed_entry(case)?;
        Ok(entry.map_or(Ok(false), |entry| self.view().has_owner_access(&record, &entry.writer))?)
    }

    /// Returns true if the writer of the entry of `case` is a device that version `device_version` of the list had.
    fn is_writer_enrolled_by(&self, case: &Digest, device_version: u32) -> Result<bool, StoreError> {
        let Some(entry) = self.find_disputed_entry(case)? else { return Ok(false) };
        Ok(self.view().get_enrollment_version(&entry.writer)?.is_some_and(|version| version <= device_version))
    }

    fn has_migrated(&self, row: &DisputeRow) -> Result<bool, StoreError> {
        Ok(self.view().find_active_epoch(&row.value.bucket)?.is_some_and(|(record, _)| record.epoch != row.value.epoch))
    }

    /// Returns true if the bucket had moved or was deleted. A disputer can ask only its current primaries for a proof.
    fn is_proof_unreachable(&self, row: &DisputeRow) -> Result<bool, StoreError> {
        Ok(self.summary.rules >= RulesVersion::V5
            && (self.has_migrated(row)? || self.find_closure_time(&row.value.bucket)?.is_some()))
    }

    /// Returns true if a primary may have had a proof of a timely save or of a cancellation, and no longer has it.
    fn may_lack_proof(&self, case: &Digest, row: &DisputeRow) -> Result<bool, StoreError> {
        if POSSIBLE_CANCELLATIONS.get(&self.store, case)?.is_some()
            || self.may_migration_hide_cancellation(case, row)?
        {
            return Ok(true);
        }
        let has_lost_disk = row.primaries.0.iter().any(|primary| self.has_lost_disk_since(primary, row.start_time_ms));
        let is_deleted = self.view().get_agreement(&row.value.bucket)?.is_some_and(|agreement| agreement.is_closed);
        let may_be_saved = row.is_saved_late || row.testimonies == [None; 3];
        Ok(may_be_saved && (has_lost_disk || is_deleted || self.has_migrated(row)?))
    }

    /// Returns true if a policy or the quota can have cancelled the entry, and the bucket has migrated. A primary that
    /// joins or catches up does not copy the checkpoint that shows the cancellation.
    fn may_migration_hide_cancellation(&self, case: &Digest, row: &DisputeRow) -> Result<bool, StoreError> {
        let (view, RoundValue { bucket, epoch, .. }) = (self.view(), row.value);
        if self.summary.rules >= RulesVersion::V3
            && let Some((active, record_index)) = view.find_active_epoch(&bucket)?.filter(|item| item.0.epoch != epoch)
            && let Record::Migration(MigrationRecord::Activated { seal, .. }) =
                get_record(&self.store, record_index + 1)?.record
            && let Some(entry) = self.find_disputed_entry(case)?
        {
            let max_live_bytes = seal.checkpoint.byte_count.saturating_add(entry.blob_length.into());
            let is_cancellable = !view.has_owner_access(&active, &entry.writer)?
                || entry.kind != EntryKind::Blob
                // The policy of a replaced bucket also excludes its owner.
                || view.get_replacement_state(&bucket)?.generation > 0
                || view.get_agreement(&bucket)?.is_some_and(|agreement| agreement.successor_index.is_some())
                || self.find_limits(row)?.is_some_and(|limits| max_live_bytes > limits.quota_bytes);
            return Ok(is_cancellable);
        }
        Ok(false)
    }

    /// Returns the ledger time from which an outage can explain the lapse. The provider chooses a receipt's time, so
    /// for an entry that is still not saved, only the receipt deadlines just before the dispute count.
    fn get_exemption_start_ms(&self, row: &DisputeRow) -> u64 {
        if row.is_saved_late || self.summary.rules < RulesVersion::V2 {
            return row.start_time_ms;
        }
        row.start_time_ms.max(row.open_time_ms.saturating_sub(2 * RECEIPT_DEADLINE_MS))
    }

    fn find_exemption(&self, case: &Digest, row: &DisputeRow) -> Result<Option<Exemption>, StoreError> {
        let mut peers = row.primaries.0.iter().filter(|peer| **peer != row.provider);
        let start_ms = self.get_exemption_start_ms(row);
        Ok(if self.summary.rules >= RulesVersion::V2 && self.may_lack_proof(case, row)? {
            Some(Exemption::LostProof)
        } else if self.view().count_downtime_ms(start_ms..self.summary.clock.time_ms)? > MAX_ELECTION_MS {
            Some(Exemption::LedgerOutage)
        } else if self.has_migrated(row)? {
            Some(Exemption::Migration)
        } else if peers.any(|peer| self.is_offline_since(peer, start_ms)) {
            Some(Exemption::PeerOffline)
        } else if self.has_lost_disk_since(&row.provider, row.start_time_ms) {
            Some(Exemption::DiskLoss)
        } else {
            // An overloaded ledger can delay a round or an anchor past the deadline.
            (row.is_saved_late || self.list_accusers(row).len() < 2).then_some(Exemption::Uncorroborated)
        })
    }

    /// Returns the lowest limits that a primary may have applied to the entry of `row`.
    fn find_limits(&self, row: &DisputeRow) -> Result<Option<Limits>, StoreError> {
        self.find_limits_at(&row.value.bucket, row.start_time_ms.saturating_sub(MAX_FEED_DELAY_MS), |_| true)
    }

    /// Returns the limits at `time_ms`, for a checkpoint that has these totals with the disputed entry. It skips limits that
    /// the checkpoint exceeds by itself, because those had been raised before it.
    fn find_limits_of_checkpoint(
        &self,
        case: &Digest,
        row: &DisputeRow,
        time_ms: u64,
        (size, live_byte_count, byte_count): (u64, u64, u64),
    ) -> Result<Option<Limits>, StoreError> {
        let Some(entry) = self.find_disputed_entry(case)?.filter(|_| self.summary.rules >= RulesVersion::V3) else {
            return self.find_limits(row);
        };
        let [live_bytes, written_bytes] =
            [live_byte_count, byte_count].map(|count| count.saturating_sub(entry.blob_length.into()));
        self.find_limits_at(&row.value.bucket, time_ms, |limits| {
            limits.check_append(live_bytes, written_bytes, 0).is_ok()
                && limits.check_entry_count(entry.kind, size.saturating_sub(1), written_bytes).is_ok()
        })
    }

    fn get_active_record(&self, bucket: &BucketId) -> Result<BucketRecord, ApplyError> {
        Ok(self.view().get_bucket(bucket)?.ok_or(Rejection::UnknownBucket { bucket: *bucket })?.record)
    }

    fn get_epoch_primaries(&self, bucket: &BucketId, epoch: u32) -> Result<Primaries, ApplyError> {
        let found = self.view().find_epoch(bucket, epoch)?;
        Ok(found.ok_or(DisputeRejection::UnknownEpoch { bucket: *bucket, epoch })?.0.primaries)
    }
}
