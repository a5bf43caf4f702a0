//! Everything that a provider exchanges with the ledger.

use std::time::Duration;

mod activations;
mod anchors;
mod batching;
mod claims;
mod disputes;
mod feed;
mod feed_confirmation;
mod listing;
mod lookups;
mod membership;
mod migrations;
mod missed_records;
mod peer_positions;
mod position_claim;
mod registration;
mod restoration;
mod revocations;
mod route;
mod seals;
mod submissions;

use bucketlog_proof::{Operation, Transaction};
use bucketlog_rpc::LedgerError;
use bucketlog_rpc::ledger::Outcome;

pub(crate) use self::anchors::{fetch_ledger_time, post_anchors};
pub(crate) use self::claims::{MAX_QUEUED_CLAIMS, post_claims};
pub(crate) use self::disputes::{OpenDisputes, answer_disputes};
pub(crate) use self::feed::{FeedState, follow_feed};
pub(crate) use self::feed_confirmation::{confirm_feed, confirm_refusal};
pub(crate) use self::listing::{collect_listing_metrics, refresh_listing};
pub(crate) use self::lookups::{StoredLookups, load_lookup, store_lookups, track_address_change};
pub(crate) use self::membership::restore_membership;
pub(crate) use self::migrations::{MAX_QUEUED_STEPS, locate_bucket, post_migration_steps};
pub(crate) use self::position_claim::PositionClaim;
pub(crate) use self::registration::{get_own_entry, register_incarnation};
pub(crate) use self::route::{LedgerRoute, maintain_route};
pub(crate) use self::submissions::{SubmissionQueue, post_submissions};
use crate::node::Node;

/// The silence after which the ledger counts as unreachable. It allows for one failover or election.
pub(super) const LEDGER_TIMEOUT: Duration = Duration::from_secs(3);

pub(crate) async fn submit_operation(node: &Node, operation: Operation) -> Result<Outcome, LedgerError> {
    node.ledger.submit(&Transaction::sign(operation, &node.key, &node.tls.network())).await
}
