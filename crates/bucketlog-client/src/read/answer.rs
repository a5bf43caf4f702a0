//! One read request to one provider, and the verification of its answer.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_proof::error::{check_field, check_limit};
use bucketlog_proof::mmr::verify_prefix;
use bucketlog_proof::{Checkpoint, LogRange, ReadGrant, VerifiedCheckpoint, VerifyError};
use bucketlog_rpc::provider::{MAX_KNOWN_SIZES, ReadRequest, ReadResponse};
use tokio::time::timeout;

use super::{LogEntry, VerifiedHead};
use crate::failure::Failure;
use crate::provider::Provider;
use crate::state::{Change, Prefix};
use crate::{Bucket, Error, UnavailableCause};

/// The number of unlinked checkpoints at which an append starts a background read to link them.
const LINK_THRESHOLD: usize = MAX_KNOWN_SIZES / 2;
/// The number of unlinked checkpoints at which appends are refused.
const MAX_UNLINKED_COUNT: usize = 1024;

/// What to read. The default reads only the checkpoint.
#[derive(Clone, Copy, Default)]
pub(crate) struct Query {
    pub first_sequence: u64,
    pub max_count: u64,
    pub min_round: u64,
    pub is_fresh: bool,
}

/// A verified answer that is not yet recorded in the bucket's state.
pub(crate) struct Answer {
    pub head: VerifiedHead,
    pub entries: Vec<LogEntry>,
    prefixes: Vec<Prefix>,
}

impl Bucket {
    pub(crate) async fn fetch_answer(&self, provider: Arc<Provider>, query: Query) -> Result<Answer, Failure> {
        let connections = provider.get_connections(self.shared()).await?;
        let known = self.list_known_checkpoints();
        let response = connections.read.read(self.build_request(query, &known)).await?;
        self.verify_response(response, query, &known).await
    }

    /// Returns the verified checkpoint of `provider`, which need not be a primary, without recording it.
    pub(crate) async fn fetch_checkpoint(&self, provider: Arc<Provider>) -> Result<Checkpoint, Failure> {
        Ok(self.fetch_answer(provider, Query::default()).await?.head.checkpoint)
    }

    /// Lists the checkpoints that the next answer must extend, highest first.
    pub(super) fn list_known_checkpoints(&self) -> Vec<Checkpoint> {
        self.state.known.lock().list_checkpoints().take(MAX_KNOWN_SIZES).copied().collect()
    }

    pub(super) fn build_request(&self, query: Query, known: &[Checkpoint]) -> ReadRequest {
        ReadRequest {
            bucket: self.id(),
            grant: (query.max_count > 0).then(|| self.get_read_grant()),
            first_sequence: query.first_sequence,
            max_count: query.max_count,
            min_round: get_min_round(query, known),
            is_fresh: query.is_fresh,
            known_sizes: known.iter().map(|checkpoint| checkpoint.size).collect(),
        }
    }

    pub(crate) fn get_read_grant(&self) -> ReadGrant {
        let shared = self.shared();
        let mut cached = self.state.grant.lock();
        cached.take_if(|grant| grant.reader != self.key.public_key());
        let sign = || Box::new(ReadGrant::sign(&self.key, &shared.network, &self.id(), &shared.identity.public_key()));
        (**cached.get_or_insert_with(sign)).clone()
    }

    /// Checks that `response` answers `query` at a checkpoint that extends each of `known`.
    pub(super) async fn verify_response(
        &self,
        response: ReadResponse,
        query: Query,
        known: &[Checkpoint],
    ) -> Result<Answer, Failure> {
        if let Some(signed) = &response.checkpoint {
            self.resolve_epoch(signed.checkpoint.epoch).await?;
        }
        let shared = self.shared();
        let verifier = shared.get_verifier(shared.sample_uncached());
        let verify = |signed| self.state.verify_checkpoint(signed, &shared.network, &verifier);
        let verified = response.checkpoint.map(verify).transpose()?;
        let checkpoint = verified.as_ref().map_or_else(|| Checkpoint::initial(self.id()), |item| *item.checkpoint());
        let min_round = get_min_round(query, known);
        if checkpoint.round < min_round {
            let (expected, actual) = (format!("at least {min_round}"), checkpoint.round.to_string());
            return Err(VerifyError::FieldMismatch { field: "checkpoint round", expected, actual }.into());
        }
        check_field("consistency path count", known.len(), response.consistency_paths.len())?;
        for (known, path) in known.iter().zip(&response.consistency_paths) {
            if !verified.as_ref().is_some_and(|verified| verified.has_collapsed_size(known.size, &response.collapses)) {
                verify_prefix((known.size, &known.root), (checkpoint.size, &checkpoint.root), path)?;
            }
        }
        let mut prefixes: Vec<_> = known.iter().map(|known| Prefix { size: known.size, root: known.root }).collect();
        let mut entries = Vec::new();
        if let Some(verified) =
            verified.as_ref().filter(|_| query.max_count > 0 && query.first_sequence < checkpoint.size)
        {
            entries = verify_range(response.range, verified, query, &mut prefixes)?;
        }
        if checkpoint.is_sealed && checkpoint.epoch == self.record().epoch {
            shared.start_check(&self.state);
        }
        let head = VerifiedHead { checkpoint, signed: verified.map(VerifiedCheckpoint::into_signed) };
        Ok(Answer { head, entries, prefixes })
    }

    pub(super) async fn record_answer(&self, answer: &mut Answer) -> Result<(), Error> {
        if let Some(report) =
            answer.head.signed.as_ref().and_then(|signed| self.shared().examine_checkpoint(&self.state, signed))
        {
            // The caller is about to get an error, and may exit.
            _ = timeout(self.shared().config.read_timeout, report).await;
        }
        self.record_checkpoint(answer.head.checkpoint, std::mem::take(&mut answer.prefixes)).await
    }

    /// Adds a verified checkpoint to the bucket's state, and returns once that is durable.
    pub(crate) async fn record_checkpoint(&self, checkpoint: Checkpoint, prefixes: Vec<Prefix>) -> Result<(), Error> {
        let is_changed = self.state.known.lock().insert_checkpoint(checkpoint, &prefixes)?;
        if is_changed && self.state.is_stored {
            let changes = vec![Change::InsertCheckpoint(checkpoint, prefixes)];
            self.shared().persistence.apply_changes(self.id(), changes).await?;
        }
        Ok(())
    }

    /// Bounds the checkpoints that appends leave unlinked, as they do when other devices write in between.
    pub(crate) fn check_unlinked_checkpoints(&self) -> Result<(), Error> {
        let unlinked_count = self.state.known.lock().unlinked_count();
        if unlinked_count >= LINK_THRESHOLD && !self.state.is_linking.swap(true, Ordering::AcqRel) {
            let bucket = Self { pinned_provider: None, ..self.clone() };
            tokio::spawn(async move {
                if let Err(error) = bucket.read_answer(Query::default()).await {
                    tracing::warn!(bucket = ?bucket.id(), %error, "cannot verify that the known checkpoints agree");
                }
                bucket.state.is_linking.store(false, Ordering::Release);
            });
        }
        if unlinked_count >= MAX_UNLINKED_COUNT {
            return Err(UnavailableCause::UnlinkedCheckpoints { bucket: self.id(), count: unlinked_count }.into());
        }
        Ok(())
    }
}

fn get_min_round(query: Query, known: &[Checkpoint]) -> u64 {
    known.iter().map(|checkpoint| checkpoint.round).fold(query.min_round, u64::max)
}

/// Verifies a range that must not be empty, and adds the trees at both of its ends to `prefixes`.
fn verify_range(
    range: Option<LogRange>,
    verified: &VerifiedCheckpoint,
    query: Query,
    prefixes: &mut Vec<Prefix>,
) -> Result<Vec<LogEntry>, VerifyError> {
    let range = range.filter(|range| !range.is_empty()).ok_or_else(|| VerifyError::Malformed {
        format: "read response",
        reason: format!("entry {} is missing", query.first_sequence),
    })?;
    check_limit("entry count", range.entries.len(), query.max_count.try_into().unwrap_or(usize::MAX))?;
    let end = range.verify(verified, query.first_sequence)?;
    prefixes.extend([&range.start, &end].map(|end| Prefix { size: end.frontier.size(), root: end.frontier.root() }));
    let checkpoint = *verified.checkpoint();
    let entries = range.into_entries(query.first_sequence..query.first_sequence.saturating_add(query.max_count));
    Ok(entries.into_iter().map(|entry| LogEntry::new(entry, checkpoint)).collect())
}
