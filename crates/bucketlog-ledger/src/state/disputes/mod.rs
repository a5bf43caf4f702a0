//! Receipt disputes and equivocation reports.
//!
#![cfg_attr(doc, doc = include_str!("README.md"))]

mod command;
mod equivocation;
mod evidence;
mod limits;
mod receipts;
mod version_1;

use bucketlog_proof::dispute::DISPUTE_FEE;
use bucketlog_proof::{BucketId, Digest, ProviderId, PublicKey};

use self::command::Request;
pub use self::command::{DisputeCommand, Request as DisputeRequest, VerifiedAnswer};
use super::store::{Table, TableId};
use super::{ApplyError, Ledger, Outcome, Rejection, Store, StoreError, split_error};

/// The result of each request that took effect or was charged.
const REQUESTS: Table<Digest, Result<(), String>> = Table::new(TableId::DisputeRequests);

/// Why the ledger refused a dispute, an answer or a report.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DisputeRejection {
    #[error("{0}")]
    Unverified(String),
    #[error("bucket {bucket} has no epoch {epoch}")]
    UnknownEpoch { bucket: BucketId, epoch: u32 },
    #[error("the receipt is {age_ms} ms old, and the dispute window is {window_ms} ms")]
    Expired { age_ms: u64, window_ms: u64 },
    #[error("dispute {case} was opened before")]
    Repeated { case: Digest },
    #[error("dispute {case} does not exist")]
    UnknownCase { case: Digest },
    #[error("too many disputes against provider {provider} are queued; retry later")]
    QueueFull { provider: ProviderId },
    #[error("the entry is saved, but the answer has no anchor within the deadline")]
    NoTimelyAnchor,
    #[error("the entry exceeds only limits that were raised before the receipt")]
    OutdatedLimits,
    #[error("the bucket's limits had room for the entry")]
    WithinLimits,
    #[error("the entry's writer is the owner or its device, and needs no grant")]
    OwnerEntry,
}

impl From<DisputeRejection> for ApplyError {
    fn from(rejection: DisputeRejection) -> Self {
        Self::Rejected(rejection.into())
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_dispute_command(&mut self, command: &DisputeCommand) -> Result<Outcome, StoreError> {
        let results: Result<_, StoreError> = match command {
            DisputeCommand::Open(requests) => {
                requests.iter().map(|request| self.execute_request(request, Self::open_dispute)).collect()
            }
            DisputeCommand::OpenWithReceipts(requests) => {
                let open_dispute = |(request, receipt): &(_, _)| {
                    self.execute_request(request, |ledger, disputer, promise| {
                        ledger.open_dispute(disputer, promise).map(|()| ledger.store_receipt(promise, receipt))
                    })
                };
                requests.iter().map(open_dispute).collect()
            }
            DisputeCommand::Answer { sender, answers } => {
                let apply_answer = |answer: &Result<_, String>| match answer {
                    Ok(answer) => {
                        Ok(split_error(self.answer_dispute(sender, answer))?.map_err(|error| error.to_string()))
                    }
                    Err(reason) => Ok(Err(reason.clone())),
                };
                answers.iter().map(apply_answer).collect()
            }
            DisputeCommand::Testify { sender, testimonies } => {
                let apply_testimony = |testimony| {
                    Ok(split_error(self.record_non_inclusion(sender, testimony))?.map_err(|error| error.to_string()))
                };
                testimonies.iter().map(apply_testimony).collect()
            }
            DisputeCommand::ReportEquivocation(request) => {
                let result = self.execute_request(request, |ledger, _, report| ledger.convict_equivocation(report));
                result.map(|result| vec![result])
            }
        };
        results.map(Outcome::Items)
    }

    /// Executes `request` once, and charges its sender if the request itself is at fault for a refusal.
    fn execute_request<T>(
        &mut self,
        request: &Request<T>,
        execute: impl FnOnce(&mut Self, &PublicKey, &T) -> Result<(), ApplyError>,
    ) -> Result<Result<(), String>, StoreError> {
        if let Some(result) = REQUESTS.get(&self.store, &request.id)? {
            return Ok(result);
        }
        let record_count = self.appended.len();
        let result = match &request.item {
            Ok(item) => split_error(execute(self, &request.sender, item))?,
            Err(reason) => Err(DisputeRejection::Unverified(reason.clone()).into()),
        };
        let is_final = match &result {
            // A report that changes nothing is free, so it must leave no row.
            Ok(()) => self.appended.len() > record_count || self.summary.rules < super::RulesVersion::V2,
            Err(Rejection::Dispute(DisputeRejection::QueueFull { .. }) | Rejection::Market(_)) => false,
            Err(_) => self.charge_fee(&request.sender)?,
        };
        let result = result.map_err(|rejection| rejection.to_string());
        if is_final {
            REQUESTS.put(&mut self.store, &request.id, &result);
            self.schedule_row_deletion(REQUESTS.encode_key(&request.id));
        }
        Ok(result)
    }

    /// Returns false if `sender` cannot pay.
    fn charge_fee(&mut self, sender: &PublicKey) -> Result<bool, StoreError> {
        if split_error(self.hold_credits(sender, DISPUTE_FEE))?.is_err() {
            return Ok(false);
        }
        self.burn_credits(DISPUTE_FEE).map(|()| true)
    }
}
