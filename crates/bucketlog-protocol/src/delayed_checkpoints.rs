//! The checkpoints that a proposer keeps until it has other traffic for their followers.
//!
//! Each is signed again with every batch meanwhile. The follower then verifies one signature for that traffic and for
//! all of these checkpoints. They wait longer on a busy link, and no longer once the follower asks for one.
//! `journal/shared-signatures.md` has the gain.

use std::sync::Arc;

use bucketlog_proof::{BucketId, Digest, ProviderId, SignedCheckpoint, Statement, StatementBatch};
use foldhash::{HashMap, HashSet};

use crate::timing::{CHECKPOINT_DELAY_US, CHECKPOINT_EXTENSION_US, CHECKPOINT_SLACK_US};
use crate::{Message, Output};

/// A longer gap between messages counts as this long, so that a quiet link soon counts as busy once it is.
const MAX_GAP_US: u64 = 4 * CHECKPOINT_EXTENSION_US;

/// The time of the latest step with a message for each peer, and the smoothed gap between such steps.
#[derive(Default)]
pub(crate) struct LinkActivity(HashMap<ProviderId, (u64, u64)>);

impl LinkActivity {
    pub fn record_message(&mut self, peer: ProviderId, now_us: u64) {
        let (time_us, gap_us) = self.0.entry(peer).or_insert((0, MAX_GAP_US));
        (*time_us, *gap_us) = (now_us, (7 * *gap_us + now_us.saturating_sub(*time_us).min(MAX_GAP_US)) / 8);
    }

    /// Returns true if `peer` is likely to get a message within [`CHECKPOINT_EXTENSION_US`].
    fn is_busy(&self, peer: &ProviderId) -> bool {
        self.0.get(peer).is_some_and(|(_, gap_us)| *gap_us <= CHECKPOINT_EXTENSION_US)
    }
}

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
    /// The hash of that signature's statement, once a batch has needed it.
    leaf: Option<Digest>,
    deadline_us: u64,
    may_extend: bool,
    /// Its statement's index in [`DelayedCheckpoints::batch`].
    leaf_index: Option<usize>,
}

impl DelayedCheckpoints {
    pub fn add_checkpoint(&mut self, follower: ProviderId, signed: SignedCheckpoint, now_us: u64) {
        self.items.push(DelayedCheckpoint {
            follower,
            signed,
            leaf: None,
            deadline_us: now_us + CHECKPOINT_DELAY_US,
            may_extend: true,
            leaf_index: None,
        });
    }

    pub fn get_deadline_us(&self) -> Option<u64> {
        self.items.iter().map(|item| item.deadline_us).min()
    }

    /// Makes `follower`'s checkpoint of `bucket` due, if there is one.
    pub fn end_delay(&mut self, follower: &ProviderId, bucket: &BucketId) {
        let is_match =
            |item: &&mut DelayedCheckpoint| item.signed.checkpoint.bucket == *bucket && item.follower == *follower;
        self.items.iter_mut().filter(is_match).for_each(|item| (item.deadline_us, item.may_extend) = (0, false));
    }

    /// Appends the checkpoints' statements to the `leaves` of the next batch, which the caller passes to
    /// [`Self::record_batch`]. The two followers of a round share a leaf.
    pub fn add_leaves(&mut self, leaves: &mut Vec<Digest>) {
        for item in &mut self.items {
            let leaf = *item.leaf.get_or_insert_with(|| Statement::Checkpoint(item.signed.checkpoint).hash());
            if leaves.last() != Some(&leaf) {
                leaves.push(leaf);
            }
            item.leaf_index = Some(leaves.len() - 1);
        }
    }

    pub fn record_batch(&mut self, batch: &Arc<StatementBatch>) {
        self.batch = (!self.items.is_empty()).then(|| batch.clone());
    }

    /// Adds the followers whose checkpoints are due, or so nearly that they are not worth another step, to `followers`. The
    /// first deadline of a checkpoint on a busy link is extended instead.
    pub fn collect_due_followers(&mut self, now_us: u64, activity: &LinkActivity, followers: &mut HashSet<ProviderId>) {
        for item in self.items.iter_mut().filter(|item| item.deadline_us <= now_us + CHECKPOINT_SLACK_US) {
            if std::mem::take(&mut item.may_extend) && activity.is_busy(&item.follower) {
                item.deadline_us += CHECKPOINT_EXTENSION_US;
            } else {
                followers.insert(item.follower);
            }
        }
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
