//! The first stage of a step, which hashes the entries of many inputs and verifies their signatures in batches.
//!
//! It only saves work. A handler verifies, one at a time, whatever this stage has skipped or found in a failed batch.

use std::thread::{Builder, Scope};

use bucketlog_proof::authenticator::WriterSecret;
use bucketlog_proof::limits::MAX_ROUND_ENTRIES;
use bucketlog_proof::{
    Authenticator, CachingVerifier, Digest, EntryKind, NetworkId, RoundValue, Signature, SignatureVerifier,
    SignedCheckpoint, SignedDigest, SignedEntry, Statement, StatementSignature,
};
use foldhash::{HashMap, HashMapExt, HashSet, HashSetExt};

use crate::bucket::Bucket;
use crate::context::Context;
use crate::message::RelayedVote;
use crate::relay::RelayMessage;
use crate::table::BucketTable;
use crate::{Input, Message, Storage};

/// A batch is full once it has this many entries and statement signatures.
const BATCH_SIGNATURE_COUNT: usize = 1024;
/// Verifying this many entries takes over 1 ms, and starting a thread about 50 µs.
const MIN_THREAD_ENTRY_COUNT: usize = 124;

/// The result for one entry. Only this module can create one.
#[derive(Clone, Copy)]
pub(crate) struct EntryCheck {
    id: Digest,
    proof: Option<WriterProof>,
}

/// What shows that an entry is its writer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriterProof {
    Signature,
    /// It convinces no other primary, and the signature may be invalid.
    Authenticator,
}

impl EntryCheck {
    pub fn without_proof(id: Digest) -> Self {
        Self { id, proof: None }
    }

    pub fn id(&self) -> Digest {
        self.id
    }

    /// Returns the proof that is known to be valid. If there is one, the blob matches the header too.
    pub fn proof(&self) -> Option<WriterProof> {
        self.proof
    }
}

pub(crate) fn get_entries(input: &Input) -> &[SignedEntry] {
    match input {
        Input::Append { entry, .. } => std::slice::from_ref(entry),
        Input::Message { message: Message::Propose(message), .. } => &message.entries,
        Input::Message { message: Message::Forward { entries, .. }, .. } => entries,
        _ => &[],
    }
}

/// Collects the checks that inputs will need. Malformed signatures are left out.
pub(crate) struct CheckBatch<'a, S> {
    /// That of the shard whose inputs are being added.
    context: &'a Context<S>,
    entries: Vec<EntryTask<'a>>,
    signatures: Vec<SignedDigest>,
    /// One signature covers many statements, and the path of the first is enough to find its digest.
    seen: HashSet<&'a Signature>,
    locked_votes: Vec<LockedVote<'a>>,
}

/// A follower's vote for this primary's proposal. The round needs one of its two followers' signatures verified.
struct LockedVote<'a> {
    bucket: &'a Bucket,
    value: &'a RoundValue,
    signature: &'a StatementSignature,
}

struct EntryTask<'a> {
    signed: &'a SignedEntry,
    /// The entry's bucket, if it is in memory. The entries in its queue are verified already.
    bucket: Option<&'a Bucket>,
    /// False if the handler will probably need only the ID.
    should_verify: bool,
    authenticator: Option<&'a Authenticator>,
}

impl<'a, S: Storage> CheckBatch<'a, S> {
    pub fn new(context: &'a Context<S>) -> Self {
        Self { context, entries: Vec::new(), signatures: Vec::new(), seen: HashSet::new(), locked_votes: Vec::new() }
    }

    /// Adds a prefix of one shard's `inputs` until the batch is full, and returns the prefix's length.
    pub fn add_inputs(&mut self, context: &'a Context<S>, table: &'a BucketTable, inputs: &'a [Input]) -> usize {
        self.context = context;
        self.entries.reserve(inputs.len().min(BATCH_SIGNATURE_COUNT));
        let mut admissible_count = context.config.max_queued_entries.saturating_sub(context.usage.queued_entries);
        for (index, input) in inputs.iter().enumerate() {
            if self.entries.len() + self.signatures.len() >= BATCH_SIGNATURE_COUNT {
                return index;
            }
            match input {
                Input::Append { entry, .. } => {
                    let bucket = table.get_bucket(&entry.entry.header.bucket);
                    self.add_entries(get_entries(input), &[], bucket, admissible_count > 0);
                    admissible_count = admissible_count.saturating_sub(1);
                }
                Input::Fetched { response: Some(response), .. } => {
                    response.checkpoint.iter().for_each(|signed| self.add_checkpoint(signed))
                }
                Input::Message { message, .. } => self.add_message(message, table),
                _ => {}
            }
        }
        inputs.len()
    }

    /// Caches the valid statement signatures, and returns the results for [`get_entries`] of each input in turn.
    pub fn verify_checks(mut self) -> Vec<EntryCheck> {
        self.add_locked_votes();
        let Context { verifier, identity, writer_secret, .. } = self.context;
        let verifier = Verifier { cache: verifier, network: &identity.network, writer_secret };
        verifier.verify_in_parallel(&self.entries, self.signatures, self.context.config.verifier_thread_count)
    }

    /// Adds the second vote of each round, unless one of its two is verified anyway, as beside a proposal of its signer.
    fn add_locked_votes(&mut self) {
        let votes = std::mem::take(&mut self.locked_votes);
        if votes.iter().all(|vote| self.seen.contains(&vote.signature.signature)) {
            return;
        }
        let mut first_votes = HashMap::with_capacity(votes.len());
        for LockedVote { bucket, value, signature } in votes {
            let stored = bucket.get_other_vote(value, &signature.signer);
            let Some(first) = first_votes.insert(&value.proposal, signature).or(stored) else { continue };
            let is_seen = |vote: &StatementSignature| self.seen.contains(&vote.signature);
            if !is_seen(signature) && !is_seen(first) && !self.context.is_cached(&Statement::Vote(*value), first) {
                self.add_statement(|| Statement::Vote(*value), signature);
            }
        }
    }

    fn add_message(&mut self, message: &'a Message, table: &'a BucketTable) {
        let is_current =
            |round| table.get_bucket(&message.bucket()).is_some_and(|bucket| bucket.get_next_round() == round);
        match message {
            Message::Propose(message) => {
                let build_statement = || message.support.kind.to_statement(message.proposal.to_value());
                self.add_statement(build_statement, &message.support.signature);
                let bucket = table.get_bucket(&message.proposal.bucket);
                let is_new = bucket.is_none_or(|bucket| bucket.is_new_proposal(&message.proposal));
                self.add_entries(&message.entries, &message.authenticators, bucket, is_new);
            }
            Message::Commit(commit) => {
                self.add_statement(|| Statement::Checkpoint(commit.checkpoint), &commit.cosignature);
                if let RelayedVote::Signed(vote) = &commit.vote {
                    self.add_statement(|| Statement::Vote(commit.value), vote);
                }
            }
            Message::Cosign { checkpoint, cosignature, .. } if is_current(checkpoint.round) => {
                self.add_statement(|| Statement::Checkpoint(*checkpoint), cosignature);
            }
            // Its locked co-signature has the batch signature of this follower's vote, which is cached.
            Message::Checkpoint(SignedCheckpoint { checkpoint, signatures: [first, second], lock_key: Some(_) })
                if second.signer == self.context.identity.key.public_key() =>
            {
                self.add_statement(|| Statement::Checkpoint(*checkpoint), first);
            }
            Message::Checkpoint(signed) => self.add_checkpoint(signed),
            Message::Forward { bucket, entries, .. } => self.add_entries(entries, &[], table.get_bucket(bucket), true),
            Message::Report(report) => report.checkpoint.iter().for_each(|signed| self.add_checkpoint(signed)),
            Message::Relay(RelayMessage::Answer { signed: Some(signed), .. }) => {
                self.add_statement(|| Statement::Fresh(signed.statement), &signed.signature);
            }
            // The locked co-signature has the batch signature of the vote.
            Message::Support { value, support, lock: Some(_), .. } => {
                let bucket = table.get_bucket(&value.bucket);
                self.locked_votes.extend(bucket.map(|bucket| LockedVote {
                    bucket,
                    value,
                    signature: &support.signature,
                }));
            }
            // A proposer does not verify its votes unless it passes them on.
            Message::Support { .. } => {}
            Message::Cosign { .. }
            | Message::Recover { .. }
            | Message::Request(_)
            | Message::Relay(_)
            | Message::Resolved { .. }
            | Message::ReportStraggler { .. }
            | Message::Defer { .. }
            | Message::ConfirmForwards { .. }
            | Message::ForwardsConfirmed { .. }
            | Message::ReportInactive { .. }
            | Message::Ready { .. }
            | Message::Reserve { .. }
            | Message::Grant { .. } => {}
        }
    }

    fn add_entries(
        &mut self,
        entries: &'a [SignedEntry],
        authenticators: &'a [Authenticator],
        bucket: Option<&'a Bucket>,
        should_verify: bool,
    ) {
        let should_verify = should_verify && entries.len() <= MAX_ROUND_ENTRIES;
        let mut authenticators = authenticators.iter();
        let build_task = |signed| EntryTask { signed, bucket, should_verify, authenticator: authenticators.next() };
        self.entries.extend(entries.iter().map(build_task));
    }

    fn add_checkpoint(&mut self, signed: &'a SignedCheckpoint) {
        for (statement, signature) in signed.list_statements() {
            self.add_statement(|| statement, signature);
        }
    }

    fn add_statement(&mut self, build_statement: impl FnOnce() -> Statement, signature: &'a StatementSignature) {
        if self.seen.insert(&signature.signature) {
            self.signatures.extend(
                self.context.hash_statement(&build_statement(), signature, &self.context.identity.network).ok(),
            );
        }
    }
}

/// An entry's state before the signatures are verified.
enum PartialCheck {
    Skipped,
    Authenticated,
    Signed { signature_index: usize },
}

#[derive(Clone, Copy)]
struct Verifier<'a> {
    cache: &'a CachingVerifier,
    network: &'a NetworkId,
    writer_secret: &'a WriterSecret,
}

/// Runs `job` on a thread of `builder`, and returns a function that waits for its result. If the process has reached its task
/// limit, that function runs `job` itself.
fn start_job<'scope, T: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    builder: Builder,
    job: impl Fn() -> T + Copy + Send + 'scope,
) -> impl FnOnce() -> T + 'scope {
    let thread = builder.spawn_scoped(scope, job);
    move || thread.map_or_else(|_| job(), |thread| thread.join().expect("verification does not panic"))
}

impl Verifier<'_> {
    fn verify_in_parallel(
        self,
        tasks: &[EntryTask<'_>],
        signatures: Vec<SignedDigest>,
        max_thread_count: usize,
    ) -> Vec<EntryCheck> {
        let thread_count = max_thread_count.min(tasks.len() / MIN_THREAD_ENTRY_COUNT);
        if thread_count < 2 {
            return self.verify_entries(tasks, signatures);
        }
        let (own_tasks, other_tasks) = tasks.split_at(tasks.len().div_ceil(thread_count));
        std::thread::scope(|scope| {
            let start_thread = |part| start_job(scope, Builder::new(), move || self.verify_entries(part, Vec::new()));
            let threads: Vec<_> = other_tasks.chunks(own_tasks.len()).map(start_thread).collect();
            let mut checks = self.verify_entries(own_tasks, signatures);
            checks.extend(threads.into_iter().flat_map(|finish_job| finish_job()));
            checks
        })
    }

    /// `signatures` are those of statements. They share the entries' batches.
    fn verify_entries(self, tasks: &[EntryTask<'_>], mut signatures: Vec<SignedDigest>) -> Vec<EntryCheck> {
        // A signature of one entry is needed only once, so caching it would cost more than it saves.
        let mut reusable_indexes: Vec<usize> = (0..signatures.len()).collect();
        signatures.reserve(tasks.len());
        let start_check = |task: &EntryTask<'_>| {
            let SignedEntry { entry, signature } = task.signed;
            let id = entry.header.id();
            if !task.should_verify || task.bucket.is_some_and(|bucket| bucket.is_queued(&id)) {
                return (id, PartialCheck::Skipped);
            }
            let is_authentic = |mac| self.writer_secret.is_authentic(mac, &entry.header.writer, &id, signature);
            if entry.header.kind == EntryKind::Blob && task.authenticator.is_some_and(is_authentic) {
                return (id, PartialCheck::Authenticated);
            }
            let Ok(signed) = task.signed.to_signed_digest_with_id(&id, self.network) else {
                return (id, PartialCheck::Skipped);
            };
            if signatures.last() != Some(&signed) {
                reusable_indexes.extend((signature.inclusion.size > 1).then_some(signatures.len()));
                signatures.push(signed);
            }
            (id, PartialCheck::Signed { signature_index: signatures.len() - 1 })
        };
        let partial_checks: Vec<_> = tasks.iter().map(start_check).collect();
        let is_valid = self.cache.verify_in_batches(&signatures);
        for index in reusable_indexes.into_iter().filter(|index| is_valid[*index]) {
            self.cache.insert_valid(signatures[index]);
        }
        // The blobs come last, so that the handlers find them in the CPU's cache.
        let finish_check = |(task, (id, partial)): (&EntryTask<'_>, (Digest, PartialCheck))| {
            let proof = match partial {
                PartialCheck::Skipped => None,
                PartialCheck::Authenticated => Some(WriterProof::Authenticator),
                PartialCheck::Signed { signature_index } => is_valid[signature_index].then_some(WriterProof::Signature),
            };
            EntryCheck { id, proof: proof.filter(|_| task.signed.entry.verify_blob().is_ok()) }
        };
        tasks.iter().zip(partial_checks).map(finish_check).collect()
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{BucketId, Entry, SigningKey, WriteId};

    use super::*;

    #[test]
    fn threads_keep_the_order_and_verify_no_invalid_entry() {
        let (key, network) = (SigningKey::from_seed(&[1; 32]), NetworkId([2; 32]));
        let create_entry = |index: usize| {
            let write_id = WriteId::from_time(index as u64, [0; 5]);
            Entry::new(BucketId([3; 32]), EntryKind::Blob, write_id, key.public_key(), vec![4].into()).unwrap()
        };
        let sign_pair = |index| SignedEntry::sign_entries([index, index + 1].map(create_entry).into(), &key, &network);
        let mut entries: Vec<_> = (0..3 * MIN_THREAD_ENTRY_COUNT).step_by(2).flat_map(sign_pair).collect();
        let (blob_index, signature_index, header_index) = (1, entries.len() - 3, entries.len() - 1);
        entries[blob_index].entry.blob = vec![5].into();
        entries[signature_index].signature.signature.0[40] ^= 1;
        entries[header_index].entry.header.write_id.0[15] ^= 1;

        let tasks = Vec::from_iter(entries.iter().map(|signed| EntryTask {
            signed,
            bucket: None,
            should_verify: true,
            authenticator: None,
        }));
        let writer_secret = &WriterSecret::derive(&key, &network);
        let verifier = Verifier { cache: &CachingVerifier::new(1024), network: &network, writer_secret };
        let checks = verifier.verify_in_parallel(&tasks, Vec::new(), 3);
        assert!(checks.iter().map(EntryCheck::id).eq(entries.iter().map(|signed| signed.entry.header.id())));
        assert_eq!([blob_index, signature_index, header_index].map(|index| checks[index].proof), [None; 3]);
        assert!(
            checks[blob_index + 1..2 * MIN_THREAD_ENTRY_COUNT]
                .iter()
                .all(|check| check.proof == Some(WriterProof::Signature))
        );
    }

    #[test]
    fn job_runs_although_its_thread_cannot_start() {
        let builder = Builder::new().stack_size(usize::MAX / 2);
        let thread_id = std::thread::scope(|scope| start_job(scope, builder, || std::thread::current().id())());
        assert_eq!(thread_id, std::thread::current().id());
    }
}
