//! The buckets that a shard holds in memory, and the schedule of their work. An idle bucket has no timer.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use bucketlog_proof::BucketId;
use foldhash::{HashMap, HashSet};

use crate::attempts::AttemptClass;
use crate::bucket::{Bucket, prefetch_rounds};
use crate::context::{Context, Usage};
use crate::pool::Pool;
use crate::prefetch::{PREFETCH_GROUP_LENGTH, prefetch_value};
use crate::{Storage, StorageError};

/// A deadline and a serial number. Timers with equal deadlines are then appended, and no bucket IDs are compared.
type TimerKey = (u64, u64);

struct Slot {
    bucket: Bucket,
    /// The bucket's share of [`Context::usage`].
    usage: Usage,
    /// The bucket's key in [`BucketTable::timers`]. It may be earlier than the bucket's deadline.
    timer: Option<TimerKey>,
    is_in_eviction_order: bool,
    is_queue_changed: bool,
}

#[derive(Default)]
pub(crate) struct BucketTable {
    slots: HashMap<BucketId, Box<Slot>>,
    spare_slots: Pool<Box<Slot>>,
    timers: BTreeMap<TimerKey, BucketId>,
    timer_count: u64,
    /// True if a link has changed, on which the deadlines depend.
    are_timers_invalid: bool,
    /// Buckets in the order in which they became idle.
    eviction_order: VecDeque<BucketId>,
    /// Buckets whose queues are examined at the end of the step.
    changed_queues: Vec<BucketId>,
    /// Lagging buckets that nobody waits for, with the earliest time to start each. They need not be in memory.
    catch_up_order: VecDeque<(u64, BucketId)>,
    scheduled_catch_ups: HashSet<BucketId>,
}

impl BucketTable {
    /// Runs `handle` on bucket `id`, and then whatever follows from it. Returns false if the bucket is unknown.
    pub fn visit<S: Storage>(
        &mut self,
        context: &mut Context<S>,
        id: BucketId,
        handle: impl FnOnce(&mut Bucket, &mut Context<S>) -> Result<(), StorageError>,
    ) -> Result<bool, StorageError> {
        let slot = match self.slots.entry(id) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let Some(state) = context.storage.load_bucket(&id)? else { return Ok(false) };
                let bucket = Bucket::restore(context, state)?;
                let usage = Usage::default();
                let slot = Slot { bucket, usage, timer: None, is_in_eviction_order: false, is_queue_changed: false };
                entry.insert(match self.spare_slots.take_spare() {
                    Some(mut spare) => {
                        self.spare_slots.get_next().into_iter().for_each(|next| prefetch_value::<Slot>(next));
                        *spare = slot;
                        spare
                    }
                    None => Box::new(slot),
                })
            }
        };
        handle(&mut slot.bucket, context)?;
        slot.bucket.advance(context)?;

        let usage = slot.bucket.get_usage();
        context.usage.replace_share(std::mem::replace(&mut slot.usage, usage), usage);
        let deadline_us = slot.bucket.get_deadline_us(context);
        if slot.timer.is_none_or(|(timer_us, _)| deadline_us < Some(timer_us)) {
            self.timer_count += 1;
            let timer = deadline_us.map(|deadline_us| (deadline_us, self.timer_count));
            if let Some(old_timer) = std::mem::replace(&mut slot.timer, timer) {
                self.timers.remove(&old_timer);
            }
            self.timers.extend(timer.map(|timer| (timer, id)));
        }
        if slot.bucket.has_unproposed_work()
            && !slot.bucket.is_proposing()
            && !std::mem::replace(&mut slot.is_queue_changed, true)
        {
            self.changed_queues.push(id);
        }
        let needs_catch_up = slot.bucket.needs_catch_up(context) && !slot.bucket.is_handing_over();
        if slot.bucket.is_idle() {
            if !std::mem::replace(&mut slot.is_in_eviction_order, true) {
                self.eviction_order.push_back(id);
            }
            self.evict_idle_buckets(context.config.cached_bucket_count);
        }
        if needs_catch_up {
            // The missing round is usually still on its way.
            self.schedule_catch_up(id, context.now_us() + context.get_vote_timeout_us());
        }
        Ok(true)
    }

    /// Prepares the CPU's cache for visits to the first [`PREFETCH_GROUP_LENGTH`] of `ids`.
    pub fn prefetch_buckets(&self, ids: impl Iterator<Item = BucketId>) {
        let mut slots = [None; PREFETCH_GROUP_LENGTH];
        for (slot, id) in slots.iter_mut().zip(ids) {
            *slot = self.slots.get(&id).map(Box::as_ref).inspect(|slot| prefetch_value::<Slot>(slot));
        }
        prefetch_rounds(slots.iter().flatten().map(|slot| &slot.bucket));
    }

    pub fn schedule_catch_up(&mut self, id: BucketId, start_us: u64) {
        if self.scheduled_catch_ups.insert(id) {
            self.catch_up_order.push_back((start_us, id));
        }
    }

    /// Makes the next `fire_timers` visit every bucket that has a timer.
    pub fn invalidate_timers(&mut self) {
        self.are_timers_invalid = true;
    }

    pub fn fire_timers(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        let end_us = if std::mem::take(&mut self.are_timers_invalid) { u64::MAX } else { context.now_us() };
        let due_timers = self.timers.iter().take_while(|((timer_us, _), _)| *timer_us <= end_us);
        for (timer, id) in Vec::from_iter(due_timers.map(|(timer, id)| (*timer, *id))) {
            self.timers.remove(&timer);
            if let Some(slot) = self.slots.get_mut(&id) {
                slot.timer = None;
            }
            self.visit(context, id, Bucket::advance_queue)?;
        }
        Ok(())
    }

    pub fn start_catch_ups(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        // The count is bounded so that a long list of buckets that turn out to be current does not delay writes.
        for _ in 0..context.config.max_catch_up_count {
            if self.get_catch_up_start_us(context).is_none_or(|start_us| start_us > context.now_us()) {
                break;
            }
            let Some((_, id)) = self.catch_up_order.pop_front() else { break };
            self.scheduled_catch_ups.remove(&id);
            self.visit(context, id, |bucket, context| {
                if bucket.needs_catch_up(context) {
                    bucket.start_catch_up(context, AttemptClass::Background)
                } else {
                    Ok(())
                }
            })?;
        }
        Ok(())
    }

    pub fn advance_queues(&mut self, context: &mut Context<impl Storage>) -> Result<(), StorageError> {
        for ids in std::mem::take(&mut self.changed_queues).chunks(PREFETCH_GROUP_LENGTH) {
            self.prefetch_buckets(ids.iter().copied());
            for id in ids {
                self.visit(context, *id, Bucket::advance_queue)?;
                if let Some(slot) = self.slots.get_mut(id) {
                    slot.is_queue_changed = false;
                }
            }
        }
        Ok(())
    }

    pub fn get_deadline_us(&self, context: &Context<impl Storage>) -> Option<u64> {
        let timer_us = self.timers.keys().next().map(|(timer_us, _)| *timer_us);
        timer_us.into_iter().chain(self.get_catch_up_start_us(context)).min()
    }

    pub fn count_active(&self) -> usize {
        self.timers.len()
    }

    pub fn count_lagging(&self) -> usize {
        self.catch_up_order.len()
    }

    /// Returns bucket `id` if it is in memory.
    pub fn get_bucket(&self, id: &BucketId) -> Option<&Bucket> {
        self.slots.get(id).map(|slot| &slot.bucket)
    }

    fn get_catch_up_start_us(&self, context: &Context<impl Storage>) -> Option<u64> {
        let (start_us, _) = self.catch_up_order.front()?;
        context.may_start_attempt(AttemptClass::Background).then_some(*start_us)
    }

    fn evict_idle_buckets(&mut self, cached_count: usize) {
        if self.eviction_order.len() <= cached_count {
            return;
        }
        // A large cache evicts a group at a time, whose cache misses overlap.
        let kept_count = cached_count - (cached_count / 16).min(PREFETCH_GROUP_LENGTH - 1);
        self.prefetch_buckets(self.eviction_order.iter().copied().take(self.eviction_order.len() - kept_count));
        while self.eviction_order.len() > kept_count {
            let Some(Entry::Occupied(mut entry)) = self.eviction_order.pop_front().map(|id| self.slots.entry(id))
            else {
                continue;
            };
            entry.get_mut().is_in_eviction_order = false;
            if entry.get().bucket.is_idle() {
                self.spare_slots.add_spare(entry.remove());
            }
        }
    }
}
