//! Fits a bucket's proposals and forwarded entries into the send windows of its links.

use bucketlog_proof::SignedEntry;
use bucketlog_proof::limits::MAX_BLOB_BYTES;

use super::Bucket;
use crate::Storage;
use crate::context::Context;
use crate::message::count_entry_bytes;
use crate::send_window::{LinkCapacity, SendWindow};
use crate::timing::WINDOW_TIMEOUT_US;

/// An entry with a longer blob is bulk.
const MAX_SMALL_BLOB_BYTES: usize = 16 << 10;

pub(super) fn is_bulk_entry(signed: &SignedEntry) -> bool {
    signed.entry.blob.len() > MAX_SMALL_BLOB_BYTES
}

impl LinkCapacity {
    /// Subtracts `signed`, and returns true if there was capacity for it.
    pub(super) fn try_add(&mut self, signed: &SignedEntry) -> bool {
        let has_capacity = 0 < if is_bulk_entry(signed) { self.bulk_bytes } else { self.total_bytes };
        let byte_count = count_entry_bytes(std::slice::from_ref(signed));
        self.bulk_bytes = self.bulk_bytes.saturating_sub(byte_count);
        self.total_bytes = self.total_bytes.saturating_sub(byte_count);
        has_capacity
    }
}

impl Bucket {
    /// Returns the capacity of the links to the peers that the next round waits for. A slow peer does not limit it.
    pub(super) fn get_round_capacity(&self, context: &Context<impl Storage>) -> LinkCapacity {
        // A peer counts as slow only after a proposal, which its full window would otherwise prevent.
        let timeout_us = self.get_takeover_timeout_us(context).max(WINDOW_TIMEOUT_US);
        let has_timed_out =
            self.get_waiting_start_us().is_some_and(|start_us| context.now_us() >= start_us + timeout_us);
        let is_awaited = |index: &usize| !context.is_ledger_live() || self.get_peer(context, *index).is_responsive();
        let awaited = self.list_peer_indexes().into_iter().filter(is_awaited);
        let capacities = awaited.map(|index| self.get_link_capacity(context, index));
        let common = capacities.reduce(|first, second| match has_timed_out && context.is_ledger_live() {
            true => first.max(second),
            false => LinkCapacity {
                bulk_bytes: first.bulk_bytes.min(second.bulk_bytes),
                total_bytes: first.total_bytes.min(second.total_bytes),
            },
        });
        let find_highest = || self.list_windows(context).map(|window| window.get_capacity(context.now_us())).max();
        common.or_else(find_highest).unwrap_or_default()
    }

    pub(super) fn get_link_capacity(&self, context: &Context<impl Storage>, peer_index: usize) -> LinkCapacity {
        context.peers.get_window(self.peer_keys[peer_index]).get_capacity(context.now_us())
    }

    /// Extends the shard's timeouts by the time that this bucket's entries take on its faster link. If that is slow, a
    /// takeover would be no faster than the leader. One peer cannot raise it.
    pub(super) fn record_link_delay(&self, context: &mut Context<impl Storage>) {
        let usage = self.get_usage();
        let byte_count = (usage.queued_bytes + usage.candidate_bytes).min(MAX_BLOB_BYTES);
        let estimate_delay_us = |window: &SendWindow| window.estimate_delay_us(byte_count, context.now_us());
        if byte_count > 0
            && let Some(delay_us) = self.list_windows(context).map(estimate_delay_us).min()
        {
            context.timeouts.record_link_delay(delay_us, context.now_us());
        }
    }

    /// Lists the windows of the connected peers.
    pub(super) fn list_windows<'a>(&self, context: &'a Context<impl Storage>) -> impl Iterator<Item = &'a SendWindow> {
        let keys = self.list_peer_indexes().map(|index| self.peer_keys[index]).into_iter();
        keys.filter(|key| context.peers[*key].is_connected).map(|key| &**context.peers.get_window(key))
    }
}
