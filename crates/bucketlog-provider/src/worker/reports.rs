//! Reports to the ledger the equivocations that a shard detects.

use std::time::Duration;

use bucketlog_proof::dispute::DisputeOperation;
use bucketlog_proof::equivocation::Equivocation;
use bucketlog_proof::{Operation, Transaction};
use bucketlog_rpc::LedgerError;

use crate::session::Session;

const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) fn report_equivocation(session: &Session, statements: Equivocation) {
    tracing::warn!(provider = %statements.provider(), bucket = %statements.bucket(), "reporting an equivocation");
    let operation = Operation::Dispute(DisputeOperation::ReportEquivocation(Box::new(statements)));
    let transaction = Transaction::sign(operation, &session.identity.key, &session.identity.network);
    let ledger = session.node.ledger.clone();
    session.spawn_task("equivocation report", async move {
        while let Err(LedgerError::Unavailable(reason)) = ledger.submit(&transaction).await {
            tracing::warn!(reason, "cannot report an equivocation yet");
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    });
}
