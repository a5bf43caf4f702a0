//! Checks that a response answers its request. Nothing here changes any state.

use std::cell::RefCell;

use bucketlog_proof::error::check_field;
use bucketlog_proof::fresh::FreshnessProof;
use bucketlog_proof::mmr::verify_prefix;
use bucketlog_proof::{
    Checkpoint, Digest, EntryHeader, EntryProof, Frontier, Genesis, NetworkId, ProviderId, ReadNonce, Receipt,
    SignatureVerifier, SignedCheckpoint, SignedDigest, VerifiedCheckpoint, VerifyError,
};
use bucketlog_protocol::api::{MAX_RANGE_ENTRIES, Refusal};
use bucketlog_protocol::device::{EntryKey, ReadResponse, Response};

use crate::range::verify_range;
use crate::{
    Answer, BucketState, Failure, KnownCheckpoint, LogEntry, Peaks, Prefix, Query, Saved, Task, VerifiedHead,
    VerifiedTree,
};

/// What a valid response proves.
#[allow(clippy::large_enum_variant, reason = "half of all responses are the large variant")]
pub(crate) enum Claim {
    Receipt(Receipt),
    /// The tree is empty if the answer has no checkpoint.
    Answer(Answer, VerifiedTree),
}

/// Accepts every signature and lists it, so that the caller can verify the signatures of many responses as one batch.
#[derive(Default)]
pub(crate) struct DeferredVerifier(pub RefCell<Vec<SignedDigest>>);

impl SignatureVerifier for DeferredVerifier {
    fn verify_signature(&self, signed: &SignedDigest) -> Result<(), VerifyError> {
        self.0.borrow_mut().push(*signed);
        Ok(())
    }
}

/// A request, as far as its response depends on it.
pub(crate) struct ResponseChecker<'a> {
    pub genesis: &'a Genesis,
    pub network: &'a NetworkId,
    pub bucket: &'a BucketState,
    pub provider: ProviderId,
    /// The checkpoints that a read must extend.
    pub known: &'a [KnownCheckpoint],
    /// The size up to which the first two of `known` must be proven, also inside a collapsed run.
    pub min_proven_size: u64,
    pub nonce: &'a ReadNonce,
    pub verifier: &'a DeferredVerifier,
}

impl ResponseChecker<'_> {
    /// The result holds only if the signatures that this adds to `verifier` are valid.
    pub fn check_response(&self, task: &Task, response: Response) -> Result<Claim, Failure> {
        let mut tree = VerifiedTree::default();
        let answer = match (task, response) {
            (_, Response::Refused(refusal)) => return Err(Failure::Refused(sanitize_refusal(refusal))),
            (_, Response::Overloaded(overload)) => return Err(Failure::Overloaded(overload)),
            (Task::Append { entry, .. }, Response::Acknowledged(receipt)) => {
                let epoch = receipt.proposal.epoch;
                let record = self.bucket.find_record(epoch).ok_or(Failure::UnknownEpoch(epoch))?;
                receipt.verify(&entry.entry.header, self.network, &record.primaries, self.verifier)?;
                return Ok(Claim::Receipt(receipt));
            }
            (Task::Append { entry, .. }, Response::Saved { checkpoint, proof, later_peaks }) => {
                let (header, checkpoint) = (entry.entry.header.clone(), self.check_checkpoint(checkpoint)?);
                tree.frontier = verify_entry(&header, &proof, &later_peaks, &checkpoint)?;
                tree.prefixes.extend(Prefix::from_entry_proof(&proof, checkpoint.checkpoint().size));
                Answer::Saved(Saved { sequence: proof.sequence, header, checkpoint, proof })
            }
            (Task::Read(_) | Task::Subscribe { .. }, Response::Read(response)) => {
                let (head, entries) = self.check_read(*response, task.get_query(), &mut tree)?;
                Answer::Read(head, entries)
            }
            (Task::FreshRead(query), Response::FreshRead { response, proof }) => {
                let (head, entries) = self.check_read(*response, *query, &mut tree)?;
                Answer::Read(self.check_freshness(head, &proof)?, entries)
            }
            (Task::Prove { entry: key, .. }, Response::Proof(response)) => {
                let checkpoint = self.check_checkpoint(response.checkpoint.clone())?;
                match *key {
                    EntryKey::Sequence(sequence) => check_field("sequence", sequence, response.proof.sequence)?,
                    EntryKey::Id(entry_id) => check_field("entry ID", entry_id, response.header.id())?,
                }
                tree.frontier = verify_entry(&response.header, &response.proof, &response.later_peaks, &checkpoint)?;
                Answer::Proof(self.provider, response)
            }
            (Task::GetPolicy { .. }, Response::Policy { policy, version }) => Answer::Policy(policy, version),
            (Task::Sample(challenge), Response::Sample(answer)) => {
                Answer::Samples(answer.verify(challenge, self.network, self.verifier)? as u64)
            }
            (Task::GetFetchCounters { .. }, Response::FetchCounters(counters)) => Answer::FetchCounters(counters),
            (Task::GetWriterKey, Response::WriterKey(key)) => Answer::WriterKey(self.provider, key),
            (Task::ClaimPossession { .. }, Response::ClaimQueued) => Answer::ClaimQueued,
            (Task::Locate { epoch }, Response::Location(lookup)) => {
                if let Some(lookup) = &lookup {
                    let (record, _) = lookup.verify(&self.bucket.id(), self.genesis, self.verifier)?;
                    check_field("epoch", epoch.unwrap_or(record.epoch), record.epoch)?;
                }
                Answer::Location(lookup)
            }
            _ => return Err(report_malformed("its type does not match the request")),
        };
        Ok(Claim::Answer(answer, tree))
    }

    fn check_checkpoint(&self, signed: SignedCheckpoint) -> Result<VerifiedCheckpoint, Failure> {
        let epoch = signed.checkpoint.epoch;
        let record = self.bucket.find_record(epoch).ok_or(Failure::UnknownEpoch(epoch))?;
        Ok(signed.verify(self.network, &record.bucket, &record.primaries, self.verifier)?)
    }

    fn check_read(
        &self,
        response: ReadResponse,
        query: Query,
        tree: &mut VerifiedTree,
    ) -> Result<(VerifiedHead, Vec<LogEntry>), Failure> {
        let verified = response.checkpoint.map(|signed| self.check_checkpoint(signed)).transpose()?;
        let checkpoint = verified.as_ref().map_or(Checkpoint::initial(self.bucket.id()), |item| *item.checkpoint());
        let min_round = get_min_round(query, self.known);
        if checkpoint.round < min_round {
            let (expected, actual) = (format!("at least {min_round}"), checkpoint.round.to_string());
            return Err(VerifyError::FieldMismatch { field: "checkpoint round", expected, actual }.into());
        }
        check_field("consistency path count", self.known.len(), response.consistency_paths.len())?;
        for (index, (known, path)) in self.known.iter().zip(&response.consistency_paths).enumerate() {
            let Checkpoint { size, root, .. } = known.checkpoint;
            let Err(error) = verify_prefix((size, &root), (checkpoint.size, &checkpoint.root), path) else {
                tree.prefixes.push(Prefix { size, root: Some(root) });
                continue;
            };
            let split =
                verified.as_ref().and_then(|item| Some((item, item.find_split_run(size, &response.collapses)?)));
            let (verified, (run, horizon)) = split.ok_or(error)?;
            if verify_before_run(known, run.sequences.start, verified, path)? < self.min_proven_size && index < 2 {
                // The run contains an append that waits for this read, so its sequence number cannot be confirmed.
                return Err(Refusal::Expired { horizon_us: horizon.write_time_us }.into());
            }
            tree.prefixes.push(Prefix { size, root: None });
        }
        tree.frontier = Frontier::verify_peaks(response.peaks, checkpoint.size, &checkpoint.root)?;
        let has_entries = query.max_count > 0 && query.first_sequence < checkpoint.size;
        let entries = match verified.as_ref().filter(|_| has_entries) {
            Some(verified) => verify_range(response.range, verified, query, &mut tree.prefixes)?,
            None => Vec::new(),
        };
        let signed = verified.map(VerifiedCheckpoint::into_signed);
        Ok((VerifiedHead { checkpoint, signed, policy_hash: None }, entries))
    }

    fn check_freshness(&self, head: VerifiedHead, proof: &FreshnessProof) -> Result<VerifiedHead, Failure> {
        // A proof of any epoch suffices, because it shows that the epoch was still active after the read began.
        let epoch = proof.get_epoch();
        let record = self.bucket.find_record(epoch).ok_or(Failure::UnknownEpoch(epoch))?;
        let freshness = proof.verify(self.nonce, &head.checkpoint, &record, self.genesis, self.verifier)?;
        Ok(VerifiedHead { policy_hash: freshness.policy_hash, ..head })
    }
}

/// Checks that `checkpoint` contains the entry of `header`, and returns its peaks.
fn verify_entry(
    header: &EntryHeader,
    proof: &EntryProof,
    later_peaks: &[Digest],
    checkpoint: &VerifiedCheckpoint,
) -> Result<Frontier, VerifyError> {
    let leaf = proof.to_leaf(header);
    checkpoint.verify_leaf(&leaf, &proof.path)?;
    Frontier::from_path(leaf.hash(), (proof.sequence, checkpoint.checkpoint().size), &proof.path, later_peaks)
}

/// Checks that `checkpoint` has the entries of `known` that precede a run from `run_start` on. Returns the number of
/// entries that need no further proof.
fn verify_before_run(
    known: &KnownCheckpoint,
    run_start: u64,
    checkpoint: &VerifiedCheckpoint,
    path: &[Digest],
) -> Result<u64, Failure> {
    match &known.peaks {
        Peaks::Verified(frontier) => {
            let prefix = frontier.to_prefix(run_start);
            checkpoint.verify_extension(prefix.size(), &prefix.root(), path)?;
            Ok(prefix.size())
        }
        Peaks::Missing => Err(Failure::MissingPeaks),
        Peaks::Unavailable => Ok(run_start),
    }
}

impl Task {
    /// Returns the range that the next response must have, which is none unless the task reads entries.
    pub(crate) fn get_query(&self) -> Query {
        match *self {
            Self::Read(query) | Self::FreshRead(query) => query,
            Self::Subscribe { next_sequence } => {
                Query { first_sequence: next_sequence, max_count: MAX_RANGE_ENTRIES, min_round: 0 }
            }
            _ => Query::default(),
        }
    }
}

impl Answer {
    pub(crate) fn get_checkpoint(&self) -> Option<&SignedCheckpoint> {
        match self {
            Self::Saved(saved) => Some(saved.checkpoint.signed()),
            Self::Read(head, _) => head.signed.as_ref(),
            Self::Proof(_, response) => Some(&response.checkpoint),
            _ => None,
        }
    }
}

pub(crate) fn get_min_round(query: Query, known: &[KnownCheckpoint]) -> u64 {
    known.iter().map(|known| known.checkpoint.round).fold(query.min_round, u64::max)
}

pub(crate) fn report_malformed(reason: &str) -> Failure {
    VerifyError::Malformed { format: "response", reason: reason.to_owned() }.into()
}

/// Keeps a provider's text from controlling or flooding the terminal that shows an error.
fn sanitize_refusal(refusal: Refusal) -> Refusal {
    const MAX_CHARACTERS: usize = 512;
    let Refusal::Invalid(text) = refusal else { return refusal };
    Refusal::Invalid(text.chars().filter(|character| !character.is_control()).take(MAX_CHARACTERS).collect())
}
