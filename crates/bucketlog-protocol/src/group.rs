//! The shards that one thread drives. They share each step's signature checks, its sync and its signature.

use std::sync::Arc;

use bucketlog_proof::equivocation::Equivocation;
use bucketlog_proof::{BatchPosition, Statement, StatementBatch};
use foldhash::HashSet;

use crate::delayed_checkpoints::LinkActivity;
use crate::leader::get_shard_index;
use crate::shard::LeafIndexes;
use crate::storage::JournalSequence;
use crate::verification::CheckBatch;
use crate::{Input, Now, Output, Shard, ShardStatistics, Storage, StorageError};

/// Shards of one provider, which have the same identity, settings, journal and signature cache.
pub struct ShardGroup<S> {
    /// The driver may add and remove shards between steps.
    pub shards: Vec<Shard<S>>,
    /// The indexes in `shards` of those that take part in the current step.
    step_indexes: Vec<usize>,
    link_activity: LinkActivity,
}

impl<S: Storage> ShardGroup<S> {
    pub fn new(shards: Vec<Shard<S>>) -> Self {
        Self { shards, step_indexes: Vec::new(), link_activity: LinkActivity::default() }
    }

    /// Drains `inputs`, fires due timers, and signs every statement whose records are durable. The group must have all of
    /// the provider's shards, in order.
    ///
    /// Call it when there is input, when the durable sequence number has advanced, and at `get_deadline_us`.
    /// After an error the group must be dropped.
    pub fn step(&mut self, inputs: &mut Vec<Input>, now: Now) -> Result<(), StorageError> {
        let shard_count = self.shards.len();
        for input in inputs.drain(..) {
            match input.get_bucket() {
                Some(bucket) => self.shards[get_shard_index(&bucket, shard_count)].inputs_mut().push(input),
                None => self.shards.iter_mut().for_each(|shard| shard.inputs_mut().push(input.clone())),
            }
        }
        self.prepare_step(now)?;
        self.finish_step(now)?;
        self.request_sync();
        Ok(())
    }

    /// The first half of a step, which handles each shard's [`Shard::inputs_mut`] and due timers.
    pub fn prepare_step(&mut self, now: Now) -> Result<(), StorageError> {
        self.step_indexes.clear();
        for (index, shard) in self.shards.iter_mut().enumerate().filter(|(_, shard)| shard.has_work(now)) {
            shard.context.set_time(now);
            self.step_indexes.push(index);
        }
        while self.step_indexes.iter().any(|index| self.shards[*index].has_inputs()) {
            let mut batch = CheckBatch::new(&self.shards[self.step_indexes[0]].context);
            let input_counts =
                Vec::from_iter(self.step_indexes.iter().map(|index| self.shards[*index].collect_checks(&mut batch)));
            let checks = batch.verify_checks();
            let mut checks = &checks[..];
            for (index, input_count) in self.step_indexes.iter().zip(input_counts) {
                self.shards[*index].handle_inputs(input_count, &mut checks)?;
            }
            assert!(checks.is_empty(), "{} checks belong to no entry", checks.len());
        }
        self.step_indexes.iter().try_for_each(|index| self.shards[*index].fire_timers())
    }

    /// Requests the sync that the waiting statements and migration steps need, and returns its sequence number.
    ///
    /// It must follow every step in bounded time. A driver that calls it between the two halves, and waits for the sync,
    /// gets all of the step's statements under one signature.
    pub fn request_sync(&mut self) -> Option<JournalSequence> {
        let sequence = self.shards.iter().filter_map(Shard::get_required_sequence).max()?;
        self.shards[0].context.storage.request_sync(sequence);
        Some(sequence)
    }

    /// The second half of a step, which signs and sends the statements whose records are durable.
    pub fn finish_step(&mut self, now: Now) -> Result<(), StorageError> {
        self.step_indexes.iter().for_each(|index| self.shards[*index].context.now = now);
        while self.sign_durable_statements()? {}
        self.send_delayed_checkpoints(now);
        self.step_indexes.iter().for_each(|index| self.shards[*index].release_migration_steps());
        Ok(())
    }

    /// Reports whether the ledger's keepalive is late, which is known sooner than the loss of its link.
    pub fn set_ledger_late(&mut self, is_late: bool) {
        self.shards.iter_mut().for_each(|shard| shard.context.is_ledger_late = is_late);
    }

    /// Reports whether the ledger may have records, such as a purchase, that the feed has not delivered.
    pub fn set_feed_behind(&mut self, is_behind: bool) {
        self.shards.iter_mut().for_each(|shard| shard.context.is_feed_behind = is_behind);
    }

    pub fn drain_outputs(&mut self) -> impl Iterator<Item = Output> {
        self.shards.iter_mut().flat_map(|shard| shard.outputs_mut().drain(..))
    }

    /// Returns conflicting statements of peers, which the driver reports to the ledger.
    pub fn drain_equivocations(&mut self) -> impl Iterator<Item = Equivocation> {
        self.shards.iter_mut().flat_map(|shard| shard.context.equivocations.unreported.drain(..))
    }

    /// Returns the monotonic time of the next timer.
    pub fn get_deadline_us(&self) -> Option<u64> {
        self.shards.iter().filter_map(Shard::get_deadline_us).min()
    }

    /// Returns true if a statement waits for the durable sequence number to advance.
    pub fn is_waiting_for_sync(&self) -> bool {
        self.shards.iter().any(Shard::is_waiting_for_sync)
    }

    pub fn get_statistics(&self) -> ShardStatistics {
        self.shards.iter().map(Shard::get_statistics).sum()
    }

    /// Sends each follower its delayed checkpoints if one is due, or if the step has another message for it.
    fn send_delayed_checkpoints(&mut self, now: Now) {
        let contexts = self.shards.iter().map(|shard| &shard.context);
        if contexts.clone().all(|context| context.delayed_checkpoints.get_deadline_us().is_none()) {
            return;
        }
        let mut followers = HashSet::default();
        for output in contexts.flat_map(|context| &context.outputs) {
            if let Output::Send { peer, .. } = output
                && followers.insert(*peer)
            {
                self.link_activity.record_message(*peer, now.monotonic_us);
            }
        }
        for Shard { context, .. } in &mut self.shards {
            context.delayed_checkpoints.collect_due_followers(now.monotonic_us, &self.link_activity, &mut followers);
        }
        for Shard { context, .. } in &mut self.shards {
            context.delayed_checkpoints.send_checkpoints(&followers, &mut context.outputs);
        }
    }

    /// Signs, as one batch, the statements of all shards whose records are durable. Returns false if there are none.
    ///
    /// This is the only place where a provider signs a statement.
    fn sign_durable_statements(&mut self) -> Result<bool, StorageError> {
        let Some(&first_index) = self.step_indexes.first() else { return Ok(false) };
        let journal_sequence = self.shards[first_index].context.storage.get_durable_sequence();
        let (mut paired_count, mut single_count) = (0, 0);
        for index in &self.step_indexes {
            let durable = self.shards[*index].take_durable_statements(journal_sequence);
            (paired_count, single_count) = (paired_count + durable.paired.len(), single_count + durable.single.len());
        }
        if paired_count + single_count == 0 {
            return Ok(false);
        }
        // All pairs come first, so that each has sibling leaves.
        let lists = self.step_indexes.iter().map(|index| &self.shards[*index].durable);
        let statements = lists.clone().flat_map(|list| &list.paired).chain(lists.flat_map(|list| &list.single));
        let mut leaves = Vec::with_capacity(2 * (paired_count + single_count));
        leaves.extend(statements.map(Statement::hash));
        self.shards.iter_mut().for_each(|shard| shard.context.delayed_checkpoints.add_leaves(&mut leaves));
        let identity = &self.shards[first_index].context.identity;
        let position = BatchPosition { incarnation: identity.incarnation, boot_id: identity.boot_id, journal_sequence };
        let batch = Arc::new(StatementBatch::sign(leaves, &identity.key, &identity.network, position));
        self.shards.iter_mut().for_each(|shard| shard.context.delayed_checkpoints.record_batch(&batch));
        let context = &mut self.shards[first_index].context;
        context.statistics.signed_batch_count += 1;
        // Peers return this signature in checkpoints.
        context.verifier.insert_valid(batch.signed);
        let mut leaf_indexes = LeafIndexes { paired: 0, single: paired_count };
        for index in &self.step_indexes {
            self.shards[*index].handle_signatures(&batch, &mut leaf_indexes)?;
        }
        Ok(true)
    }
}

impl<S: Storage> From<Shard<S>> for ShardGroup<S> {
    fn from(shard: Shard<S>) -> Self {
        Self::new(vec![shard])
    }
}
