//! The checkpoints that a proposer keeps until it has other traffic for their followers.
//!
//! Each is signed again with every batch meanwhile. The follower then verifies one signature for that traffic and for
//! all of these checkpoints. `journal/shared-signatures.md` has the gain.

use std::sync::Arc;

use bucketlog_proof::{ProviderId, SignedCheckpoint, Statement, StatementBatch};
use foldhash::HashSet;

use crate::timing::{CHECKPOINT_DELAY_US, CHECKPOINT_SLACK_US};
use crate::{Message, Output};

/// In the order of their deadlines.
#[derive(Default)]
pub(crate) struct DelayedCheckpoints {
    items: Vec<DelayedCheckpoint>,
    /// The latest batch that has signed some of `items`.
    batch: Option<Arc<StatementBatch>>,
}

struct DelayedCheckpoint {
    follower: ProviderId,
    /// Its first signature is this provider's, from this start of the process.
    signed: SignedCheckpoint,
    deadline_us: u64,
    /// Its statement's index in [`DelayedCheckpoints::batch`].
    leaf_index: Option<usize>,
}

impl DelayedCheckpoints {
    pub fn add_checkpoint(&mut self, follower: ProviderId, signed: SignedCheckpoint, now_us: u64) {
        self.items.push(DelayedCheckpoint {
            follower,
            signed,
            deadline_us: now_us + CHECKPOINT_DELAY_US,
            leaf_index: None,
        });
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        self.items.first().map(|item| item.deadline_us)
    }

    pub fn list_statements(&self) -> impl Iterator<Item = Statement> {
        self.items.iter().map(|item| Statement::Checkpoint(item.signed.checkpoint))
    }

    /// Records that `batch` has [`Self::list_statements`] from `next_index` on, and advances that index.
    pub fn record_batch(&mut self, batch: &Arc<StatementBatch>, next_index: &mut usize) {
        self.batch = (!self.items.is_empty()).then(|| batch.clone());
        for item in &mut self.items {
            item.leaf_index = Some(*next_index);
            *next_index += 1;
        }
    }

    /// Lists the followers whose checkpoints are due, or so nearly that they are not worth another step.
    pub fn list_due_followers(&self, now_us: u64) -> impl Iterator<Item = ProviderId> {
        let is_due = move |item: &&DelayedCheckpoint| item.deadline_us <= now_us + CHECKPOINT_SLACK_US;
        self.items.iter().take_while(is_due).map(|item| item.follower)
    }

    /// Sends the checkpoints for `followers` ahead of `outputs`, which may have their buckets' next rounds.
    pub fn send_checkpoints(&mut self, followers: &HashSet<ProviderId>, outputs: &mut Vec<Output>) {
        let build_output = |DelayedCheckpoint { follower, mut signed, leaf_index, .. }| {
            if let Some((batch, index)) = self.batch.as_ref().zip(leaf_index) {
                signed.signatures[0] = batch.build_signature(index);
            }
            Output::Send { peer: follower, message: Message::Checkpoint(signed), transmission: None }
        };
        let old_length = outputs.len();
        outputs.extend(self.items.extract_if(.., |item| followers.contains(&item.follower)).map(build_output));
        outputs.rotate_left(old_length);
        self.batch.take_if(|_| self.items.is_empty());
    }
}
