//! Turns receipts that were not honored into evidence. See `docs/reference/accountability.md`.

mod equivocation;
mod watcher;

use std::collections::HashSet;
use std::time::Duration;

use bucketlog_client_core::Target;
use bucketlog_client_core::timing::SLOW_APPEND_DELAY;
use bucketlog_proof::dispute::{
    ANSWER_TIMEOUT_MS, DISPUTE_WINDOW_MS, DismissalReason, Dispute, DisputeOperation, DisputeRecord,
};
use bucketlog_proof::file::{Evidence, EvidenceFile, LapsedReceiptEvidence};
use bucketlog_proof::limits::RECEIPT_DEADLINE_MS;
use bucketlog_proof::{Operation, ProviderId, Record, RecordProof, SigningKey};
use bucketlog_protocol::api::Refusal;
use bucketlog_protocol::device::{EntryKey, ProveResponse};
use bucketlog_runtime::time::{Instant, sleep, timeout};
use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};

pub(crate) use self::watcher::watch_receipt;
use crate::clock::get_unix_ms;
use crate::state::Change;
use crate::{Bucket, Client, Error, KeptReceipt};

/// How long the primaries get to show that an entry is saved. The search ends at the receipt's deadline.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(2);
const SEARCH_AGE: Duration = Duration::from_millis(RECEIPT_DEADLINE_MS).saturating_sub(SEARCH_TIMEOUT);
/// A receipt whose time is further ahead of this client's clock is post-dated.
const CLOCK_TOLERANCE_MS: u64 = 2_000;
/// When a dispute's result is first requested: after an answer of the accused primary, and after one of its peers.
const ANSWER_POLL_AGES: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(4)];
/// A verdict is requested this long after it is due, and then at intervals that double up to the maximum.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(15);
const ANCHOR_POLL_INTERVAL: Duration = Duration::from_secs(5);
const CONCURRENT_SEARCH_COUNT: usize = 64;

/// What became of a receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ReceiptOutcome {
    /// The entry was saved in time.
    Honored,
    /// The owner revoked the writer, or the quota was used up, before the entry was saved.
    Invalidated,
    /// The receipt is too old for a dispute.
    Expired,
    /// The ledger found that the receipt was not honored in time.
    Lapsed(Box<EvidenceFile>),
}

impl Bucket {
    /// Returns the client that this handle belongs to.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Waits for the deadline of `kept`, disputes it unless its entry is saved, and waits for the ledger's ruling.
    /// That takes about 40 s from the receipt. The handle's key pays the deposit.
    ///
    /// The client does this by itself for every receipt, and passes evidence to [`Client::set_evidence_handler`].
    /// The receipt stays in the store only if it has lapsed, until [`Self::release_receipt`].
    pub async fn resolve_receipt(&self, kept: &KeptReceipt) -> Result<ReceiptOutcome, Error> {
        self.wait_for_search_time(kept).await?;
        self.conclude_receipt(kept).await
    }

    /// The part of [`Self::resolve_receipt`] that costs nothing. Returns false if `kept` needs a dispute.
    pub async fn wait_for_saved_proof(&self, kept: &KeptReceipt) -> Result<bool, Error> {
        self.wait_for_search_time(kept).await?;
        self.search_timely_anchor(kept).await
    }

    /// Returns true if `kept` was honored. If its entry is saved but not anchored, this waits for as long as an outage of
    /// the ledger has postponed the deadline.
    async fn search_timely_anchor(&self, kept: &KeptReceipt) -> Result<bool, Error> {
        let (receipt_time_ms, mut is_last_search) = (kept.receipt.proposal.time_ms, false);
        loop {
            let permit = self.shared().watcher.acquire_permit().await;
            let Ok(Ok(proof)) = timeout(SEARCH_TIMEOUT, self.fetch_saved_proof(kept)).await else { return Ok(false) };
            let is_honored = timeout(SEARCH_TIMEOUT, self.is_saved_in_time(kept, proof)).await.unwrap_or(false);
            if is_honored || is_last_search {
                return Ok(is_honored);
            }
            let time_ms = self.client.get_ledger_time_ms().await?;
            let uptime = Duration::from_millis(self.client.count_uptime_ms(receipt_time_ms..time_ms).await?);
            // The deadline of a post-dated receipt starts only with its dispute.
            if time_ms < receipt_time_ms {
                return Ok(false);
            }
            drop(permit);
            // The search above may have preceded the ledger's return, so one more follows the end of the wait.
            is_last_search = uptime >= SEARCH_AGE;
            sleep(SEARCH_AGE.saturating_sub(uptime).min(ANCHOR_POLL_INTERVAL)).await;
        }
    }

    /// The deadline of a post-dated receipt counts from its dispute, so that is opened early.
    async fn wait_for_search_time(&self, kept: &KeptReceipt) -> Result<(), Error> {
        let (time_ms, age_ms) = (kept.receipt.proposal.time_ms, get_unix_ms().saturating_sub(kept.received_ms));
        let mut age = Duration::from_millis(age_ms);
        if time_ms > kept.received_ms.saturating_add(CLOCK_TOLERANCE_MS) && age < SEARCH_AGE {
            sleep(SLOW_APPEND_DELAY.saturating_sub(age)).await;
            // Only the ledger's clock tells a post-dated receipt from a slow clock of this device.
            let Some(age_ms) = self.client.get_ledger_time_ms().await?.checked_sub(time_ms) else { return Ok(()) };
            age = Duration::from_millis(age_ms);
        }
        sleep(SEARCH_AGE.saturating_sub(age)).await;
        Ok(())
    }

    async fn conclude_receipt(&self, kept: &KeptReceipt) -> Result<ReceiptOutcome, Error> {
        let outcome = self.dispute_receipt(kept).await?;
        if !matches!(outcome, ReceiptOutcome::Lapsed(_)) {
            self.release_receipt(kept).await?;
        }
        Ok(outcome)
    }

    /// Removes `kept` from the store, and ends its watch.
    pub async fn release_receipt(&self, kept: &KeptReceipt) -> Result<(), Error> {
        self.shared().watcher.cancel_watches(&kept.header.id(), |held| held.kept.receipt == kept.receipt);
        if !self.state.is_stored {
            return Ok(());
        }
        let change = Change::ReleaseReceipt { entry_id: kept.header.id(), proposer: kept.receipt.proposal.proposer };
        self.shared().persistence.apply_changes(self.id(), vec![change]).await
    }

    /// Asks the primaries about each stored receipt, and releases those that were honored.
    /// Returns the number of their entries.
    pub async fn release_saved_receipts(&self) -> Result<usize, Error> {
        let check_receipt = |kept: KeptReceipt| async move {
            let is_honored = match self.fetch_saved_proof(&kept).await {
                Err(Error::Refused { refusal: Refusal::Invalid(_), .. }) => false,
                result => self.is_saved_in_time(&kept, result?).await,
            };
            if is_honored { self.release_receipt(&kept).await.map(|()| Some(kept.header.id())) } else { Ok(None) }
        };
        let entry_ids =
            stream::iter(self.list_receipts().await?).map(check_receipt).buffer_unordered(CONCURRENT_SEARCH_COUNT);
        Ok(entry_ids.try_collect::<HashSet<_>>().await?.into_iter().flatten().count())
    }

    async fn dispute_receipt(&self, kept: &KeptReceipt) -> Result<ReceiptOutcome, Error> {
        let dispute = Dispute { entry: kept.header.clone(), receipt: kept.receipt.clone() };
        let (case, ledger) = (dispute.to_disputed_entry().id(), self.client.ledger());
        if self.search_timely_anchor(kept).await? {
            return Ok(ReceiptOutcome::Honored);
        }
        let permit = self.shared().watcher.acquire_permit().await;
        // Another device or an earlier process may have opened it, and a second dispute would cost the fee.
        let mut proof = ledger.prove_case(case).await?;
        if proof.is_none() {
            let is_expired = |start_ms: u64, now_ms: u64| now_ms.saturating_sub(start_ms) > DISPUTE_WINDOW_MS;
            // The ledger's clock decides, because this outcome drops the receipt. The device's only saves the call.
            let time_ms = kept.receipt.proposal.time_ms;
            if is_expired(kept.received_ms.min(time_ms), get_unix_ms())
                && is_expired(time_ms, self.client.get_ledger_time_ms().await?)
            {
                return Ok(ReceiptOutcome::Expired);
            }
            self.client.submit_dispute_operation(DisputeOperation::Open(vec![dispute]), &self.key).await?;
        }
        drop(permit);
        let start_time = Instant::now();
        loop {
            match proof {
                Some(RecordProof { record: Record::Dispute(DisputeRecord::Dismissed { reason, .. }), .. }) => {
                    return Ok(match reason {
                        DismissalReason::Saved => ReceiptOutcome::Honored,
                        DismissalReason::Invalid => ReceiptOutcome::Invalidated,
                    });
                }
                Some(verdict @ RecordProof { record: Record::Verdict(_), .. }) => {
                    return self.build_evidence(kept, verdict).await.map(Box::new).map(ReceiptOutcome::Lapsed);
                }
                _ => sleep(get_poll_delay(start_time.elapsed())).await,
            }
            let _permit = self.shared().watcher.acquire_permit().await;
            proof = ledger.prove_case(case).await?;
        }
    }

    async fn fetch_saved_proof(&self, kept: &KeptReceipt) -> Result<(ProviderId, ProveResponse), Error> {
        self.fetch_proof(EntryKey::Id(kept.header.id()), self.get_read_target()).await
    }

    /// Returns true if the given proof of the entry of `kept`, or another primary's, shows that it was saved in time.
    async fn is_saved_in_time(
        &self,
        kept: &KeptReceipt,
        (first_provider, response): (ProviderId, ProveResponse),
    ) -> bool {
        let (proposal, key) = (&kept.receipt.proposal, EntryKey::Id(kept.header.id()));
        if !kept.is_overdue() {
            return true;
        }
        let deadline_ms = proposal.time_ms.saturating_add(RECEIPT_DEADLINE_MS);
        let others = self.record().primaries.0.into_iter().filter(|provider| *provider != first_provider);
        let others = FuturesUnordered::from_iter(others.map(|provider| self.fetch_proof(key, Target::Once(provider))));
        let mut proofs = stream::iter([Ok((first_provider, response))]).chain(others);
        while let Some(result) = proofs.next().await {
            let Ok((provider, response)) = result else { continue };
            let Some(anchor) = self.fetch_anchor(provider, response.anchor, &response.checkpoint).await else {
                continue;
            };
            let period_ms = proposal.time_ms..anchor.record.time_ms;
            if period_ms.end <= deadline_ms
                || self.client.count_uptime_ms(period_ms).await.is_ok_and(|uptime_ms| uptime_ms <= RECEIPT_DEADLINE_MS)
            {
                return true;
            }
        }
        false
    }

    async fn build_evidence(&self, kept: &KeptReceipt, verdict: RecordProof) -> Result<EvidenceFile, Error> {
        let file = self.export_receipt(kept).await?;
        let (entry, receipt, bucket_record) = (file.entry, file.receipt, file.bucket_record);
        let evidence = LapsedReceiptEvidence { entry, receipt, bucket_record, verdict };
        self.client.verify_evidence(Evidence::LapsedReceipt(Box::new(evidence)))
    }
}

impl Client {
    /// Submits an operation of one item.
    async fn submit_dispute_operation(&self, operation: DisputeOperation, sender: &SigningKey) -> Result<(), Error> {
        self.submit_item_operation(Operation::Dispute(operation), 1, sender).await
    }

    pub(crate) fn verify_evidence(&self, evidence: Evidence) -> Result<EvidenceFile, Error> {
        let file = EvidenceFile::new(*self.network_id(), evidence);
        file.verify(self.genesis()).map_err(Error::from_ledger_proof)?;
        Ok(file)
    }
}

/// Returns the wait before the next request for the result of a dispute that has been open for `age`.
///
/// An outage opens many disputes at once, so their requests must not keep the ledger busy.
fn get_poll_delay(age: Duration) -> Duration {
    let verdict_age = Duration::from_millis(ANSWER_TIMEOUT_MS);
    match ANSWER_POLL_AGES.into_iter().chain([verdict_age + MIN_POLL_INTERVAL]).find(|poll_age| *poll_age > age) {
        Some(poll_age) => poll_age - age,
        None => (age - verdict_age).min(MAX_POLL_INTERVAL),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn result_is_requested_when_it_is_due_and_then_ever_less_often() {
        let ages = std::iter::successors(Some(Duration::ZERO), |age| Some(*age + get_poll_delay(*age)));
        let ages_ms: Vec<_> = ages.skip(1).take(9).map(|age| age.as_millis()).collect();
        assert_eq!(ages_ms, [1_000, 4_000, 10_500, 11_000, 12_000, 14_000, 18_000, 26_000, 41_000]);
    }
}
