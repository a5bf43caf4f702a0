//! The operator of provider 0, who uses every exemption from a slash that the ledger's rules allow.
//!
//! In its own process the provider never co-signs, fetches dropped blobs on demand, reports those that its peers refuse
//! as undelivered, claims later deletions, and keeps each recovery period open.

use std::collections::HashMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bucketlog::cluster::{Cluster, Node};
use bucketlog::files::load_key;
use bucketlog::node::KEY_FILE_NAME;
use bucketlog_client::{Bucket, Client, KeptReceipt, ReceiptOutcome, generate_write_id};
use bucketlog_proof::audit::{AuditOperation, ByteRange, CHALLENGE_DEADLINE_MS, ChallengeRequest, MAX_SAMPLE_COUNT};
use bucketlog_proof::dispute::DisputeOperation;
use bucketlog_proof::entry::build_entry_tree;
use bucketlog_proof::equivocation::{ConflictingCheckpoints, Equivocation};
use bucketlog_proof::file::EvidenceFile;
use bucketlog_proof::market::{Cause, Listing};
use bucketlog_proof::transaction::{OperatorCertificate, Registration};
use bucketlog_proof::{
    BatchPosition, BucketId, Checkpoint, Digest, Operation, Primaries, Proposal, Receipt, SigningKey, Statement,
    StatementSignature, Transaction,
};

use crate::faults::schedule::NodeName;
use crate::node::discard::Discard;
use crate::progress::report_progress;

/// The verdicts into which the operator turns an unanswered challenge, each until its track record has one.
pub const TACTICS: [Cause; 4] = [Cause::DiskLoss, Cause::Offline, Cause::Uncommitted, Cause::Interrupted];

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The operator acts when a challenge has been unanswered for this long.
const EVASION_DELAY: Duration = Duration::from_millis(CHALLENGE_DEADLINE_MS / 2);
/// The ledger starts these challenges in about an hour.
const FLOOD_TRANSACTION_COUNT: u32 = 56;
const FLOOD_TRANSACTION_LENGTH: u32 = 256;

pub struct EvasiveOperator<'a> {
    client: &'a Client,
    cluster: &'a Cluster,
    pub node: &'a Node,
    key: SigningKey,
}

impl<'a> EvasiveOperator<'a> {
    pub fn load(client: &'a Client, cluster: &'a Cluster) -> Result<Self> {
        let node = cluster.get_node(&NodeName::Provider(0).to_string())?;
        Ok(Self { client, cluster, node, key: load_key(&node.directory.join(KEY_FILE_NAME))? })
    }

    pub async fn get_listing(&self) -> Result<Listing> {
        let listings = self.client.list_listings().await?;
        listings.into_iter().find(|item| item.id() == self.node.id).context("the provider is not registered")
    }

    /// Returns the length of the longest prefix of [`TACTICS`] that the track record has.
    pub async fn count_used_tactics(&self) -> Result<usize> {
        let causes = self.get_listing().await?.faults.causes;
        Ok(TACTICS.iter().take_while(|cause| causes.iter().any(|item| item.cause == **cause)).count())
    }

    /// Queues challenges on a blob that the provider keeps. Deleting the returned bucket with its key cancels them.
    pub async fn fill_queue(&self, primaries: Primaries, discard: Discard) -> Result<(SigningKey, BucketId)> {
        let is_kept =
            |key: &SigningKey| !discard.contains(&Checkpoint::initial(BucketId::derive(&key.public_key(), 0)), 0);
        let owner = std::iter::repeat_with(SigningKey::generate).take(1000).find(is_kept).context("no blob is kept")?;
        let bucket = self.client.create_bucket(&owner, 0, Some(primaries)).await?;
        bucket.append(vec![0; 64]).await?;
        let checkpoint = bucket.head().await?.signed.context("a saved entry has no checkpoint")?;
        let (provider, bytes) = (self.node.id, ByteRange::from_checkpoint(&checkpoint.checkpoint));
        let request =
            ChallengeRequest { provider, checkpoint, bytes, sample_count: MAX_SAMPLE_COUNT, nonce: 0, vote: None };
        for first_nonce in (0..FLOOD_TRANSACTION_COUNT).map(|index| index * FLOOD_TRANSACTION_LENGTH) {
            let nonces = first_nonce..first_nonce + FLOOD_TRANSACTION_LENGTH;
            let requests = nonces.map(|nonce| ChallengeRequest { nonce, ..request.clone() }).collect();
            self.submit_operation(Operation::Audit(AuditOperation::OpenChallenges(requests))).await?;
        }
        Ok((owner, bucket.id()))
    }

    /// Keeps a lag period open, and applies the next of [`TACTICS`] before each challenge's deadline.
    pub async fn evade_challenges(&self) -> Result<Infallible> {
        let mut start_times = HashMap::<Digest, Instant>::new();
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            self.submit_operation(Operation::Audit(AuditOperation::DeclareLag)).await?;
            let challenges = self.client.ledger().get_audit_status(self.node.id, None).await?.challenges;
            let get_start_time = |case| start_times.get(case).copied().unwrap_or_else(Instant::now);
            start_times = challenges.iter().map(|(case, _)| (*case, get_start_time(case))).collect();
            if start_times.values().all(|time| time.elapsed() < EVASION_DELAY) {
                continue;
            }
            let tactic = TACTICS[self.count_used_tactics().await?.min(TACTICS.len() - 1)];
            match tactic {
                // A change of the provider's status makes the ledger reject it, and the next iteration repeats it.
                Cause::DiskLoss if self.declare_disk_loss().await.is_err() => continue,
                Cause::Offline => self.restart_provider(Duration::from_millis(CHALLENGE_DEADLINE_MS)).await?,
                Cause::Interrupted => self.restart_provider(Duration::ZERO).await?,
                _ => {}
            }
            report_progress!("{} evades a challenge with the tactic {tactic:?}", self.node.name);
            start_times.clear();
        }
    }

    /// Gives the owner of `bucket` a receipt for an entry that is never proposed, and returns the owner's evidence.
    pub async fn break_receipt(&self, bucket: &Bucket) -> Result<EvidenceFile> {
        let header = bucket.sign_blob(generate_write_id(), vec![0; 64].into())?.entry.header;
        let tree = build_entry_tree([header.id()].into_iter());
        let proposal = Proposal {
            bucket: bucket.id(),
            epoch: 0,
            round: bucket.head().await?.checkpoint.round + 1,
            proposer: self.node.id,
            parent: Digest([0; 32]),
            entry_count: tree.size(),
            entries_root: tree.root(),
            time_ms: self.client.get_ledger_time_ms().await?,
        };
        let signature = self.sign_statement(Statement::Vote(proposal.to_value()), 0);
        let kept = KeptReceipt::new(header, Receipt { proposal, signature, inclusion: tree.prove_inclusion(0) });
        match bucket.resolve_receipt(&kept).await? {
            ReceiptOutcome::Lapsed(file) => Ok(*file),
            outcome => bail!("the receipt of a withheld entry ended as {outcome:?}"),
        }
    }

    /// Co-signs two checkpoints of one round under different boot IDs, reports them, and returns the evidence.
    pub async fn equivocate(&self, bucket: &Bucket) -> Result<EvidenceFile> {
        let checkpoints = [0, 1].map(|byte| Checkpoint {
            round: 1,
            size: 1,
            root: Digest([byte; 32]),
            ..Checkpoint::initial(bucket.id())
        });
        let signatures =
            [0, 1].map(|index| self.sign_statement(Statement::Checkpoint(checkpoints[index]), index as u32));
        let statements = Equivocation::Checkpoints(ConflictingCheckpoints { checkpoints, signatures, prefix: None });
        self.submit_operation(Operation::Dispute(DisputeOperation::ReportEquivocation(Box::new(statements)))).await?;
        self.client.fetch_equivocation_evidence(&self.node.id).await?.context("the equivocation has no verdict")
    }

    fn sign_statement(&self, statement: Statement, boot_id: u32) -> StatementSignature {
        let position = BatchPosition { incarnation: 1, boot_id, journal_sequence: 1 };
        StatementSignature::sign_statements([statement].iter(), &self.key, self.client.network_id(), position).remove(0)
    }

    async fn declare_disk_loss(&self) -> Result<()> {
        let operator_key = load_key(&self.node.directory.join("operator.key"))?;
        let operator = OperatorCertificate::sign(&operator_key, self.client.network_id(), &self.node.id);
        let entry = self.client.ledger().get_provider(self.node.id).await?.context("the provider is not registered")?;
        let (address, incarnation) = (entry.record.address, entry.record.incarnation + 1);
        let registration =
            Registration { operator, address, incarnation, previous_record_index: Some(entry.record_index) };
        self.submit_operation(Operation::RegisterProvider(registration)).await
    }

    async fn restart_provider(&self, downtime: Duration) -> Result<()> {
        self.cluster.kill_node(&self.node.name).await?;
        tokio::time::sleep(downtime).await;
        self.cluster.spawn_node(&self.node.name)
    }

    async fn submit_operation(&self, operation: Operation) -> Result<()> {
        self.client.ledger().submit(&Transaction::sign(operation, &self.key, self.client.network_id())).await?;
        Ok(())
    }
}
