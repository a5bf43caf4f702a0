//! A shard with its connections and its inbox, which move between workers together.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_protocol::Shard;
use bucketlog_store::Store;

use super::connection_table::ConnectionTable;
use super::inbox::{Delivery, Inbox};
use super::router::move_inputs;
use crate::hook::ShardHook;
use crate::service::ReplyQueue;
use crate::session::Session;

/// The capacity that a list of inputs keeps after a burst.
const RETAINED_INPUT_COUNT: usize = 512;

/// Everything but the shard, which its worker's group holds.
pub(super) struct Partition {
    pub index: usize,
    pub inbox: Arc<Inbox>,
    pub connections: ConnectionTable,
    pub replies: ReplyQueue,
    pub hook: Option<Box<dyn ShardHook>>,
    delivery: Delivery,
}

pub(super) type MovedPartition = Box<(Partition, Shard<Store>)>;

pub(super) fn create_partitions(session: &Session) -> io::Result<Vec<MovedPartition>> {
    let (node, inboxes) = (&session.node, &session.shards.inboxes);
    let (verifier, stragglers) = (&session.shards.verifier, &session.shards.stragglers);
    let (config, windows) = (node.config.to_shard_config(node.genesis.window), &session.shards.windows);
    let create_partition = |(index, inbox): (usize, &Arc<Inbox>)| {
        let partition = Partition {
            index,
            inbox: inbox.clone(),
            connections: ConnectionTable::new(index, inbox.clone())?,
            replies: ReplyQueue::default(),
            hook: node.create_hook.as_ref().map(|create_hook| create_hook(&session.identity)),
            delivery: Delivery::default(),
        };
        let (identity, store) = (session.identity.clone(), session.store.clone());
        let shard = Shard::with_shared_state(
            config.clone(),
            identity,
            store,
            verifier.clone(),
            windows.clone(),
            stragglers.clone(),
        );
        Ok(Box::new((partition, shard)))
    };
    inboxes.iter().enumerate().map(create_partition).collect()
}

impl Partition {
    /// Moves the inbox's inputs to `shard`, and returns their number.
    pub fn take_inputs(&mut self, session: &Session, shard: &mut Shard<Store>) -> usize {
        let (delivery, inputs) = (&mut self.delivery, shard.inputs_mut());
        self.inbox.take_delivery(delivery);
        if !delivery.inputs.is_empty() {
            move_inputs(&mut delivery.inputs, inputs);
        }
        // The lists are exchanged, so each of them would otherwise keep the size of the feed's largest batch.
        if inputs.len() <= RETAINED_INPUT_COUNT / 4 {
            inputs.shrink_to(RETAINED_INPUT_COUNT);
        }
        if let Some(hook) = &mut self.hook {
            hook.intercept_inputs(inputs, &session.store);
        }
        inputs.len()
    }

    /// Reports to the senders that their inputs have been handled.
    pub fn release_senders(&mut self, session: &Session) {
        let Delivery { connection_bytes, permits, barriers, .. } = &mut self.delivery;
        if *connection_bytes > 0 {
            session.shards.connection_bytes.fetch_sub(std::mem::take(connection_bytes), Ordering::Relaxed);
        }
        permits.clear();
        barriers.drain(..).for_each(|barrier| _ = barrier.send(()));
    }
}
