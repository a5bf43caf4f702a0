//! Signs ledger transactions, and checks that each outcome has the shape of its request.

use bucketlog_proof::{BucketRecord, Operation, SigningKey, Transaction};
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::Outcome;

use crate::{Client, Error, VerificationCause};

impl Client {
    pub(crate) async fn submit_operation(
        &self,
        operation: Operation,
        sender: &SigningKey,
    ) -> Result<Outcome, LedgerError> {
        self.ledger().submit(&Transaction::sign(operation, sender, self.network_id())).await
    }

    /// Submits an operation on `bucket_count` buckets, and returns each one's result in order.
    pub(crate) async fn submit_bucket_operation(
        &self,
        operation: Operation,
        bucket_count: usize,
        sender: &SigningKey,
    ) -> Result<Vec<Result<BucketRecord, Error>>, Error> {
        match self.submit_operation(operation, sender).await? {
            Outcome::Buckets(results) if results.len() == bucket_count => {
                Ok(results.into_iter().map(|result| result.map_err(Error::LedgerRejected)).collect())
            }
            _ => Err(report_mismatch()),
        }
    }

    /// Submits an operation of `item_count` items, and fails if the ledger rejects any of them.
    pub(crate) async fn submit_item_operation(
        &self,
        operation: Operation,
        item_count: usize,
        sender: &SigningKey,
    ) -> Result<(), Error> {
        self.submit_items(operation, item_count, sender).await?.into_iter().collect()
    }

    /// Submits an operation of `item_count` items, and returns each one's result in order.
    pub(crate) async fn submit_items(
        &self,
        operation: Operation,
        item_count: usize,
        sender: &SigningKey,
    ) -> Result<Vec<Result<(), Error>>, Error> {
        match self.submit_operation(operation, sender).await? {
            Outcome::Items(results) if results.len() == item_count => {
                Ok(results.into_iter().map(|result| result.map_err(Error::LedgerRejected)).collect())
            }
            _ => Err(report_mismatch()),
        }
    }
}

pub(crate) fn report_mismatch() -> Error {
    VerificationCause::LedgerMismatch.into()
}
