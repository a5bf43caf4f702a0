//! A provider's fetches over a link of limited bandwidth, scheduled by the real [`FetchQueue`].
//!
//! The responses in transit share the link equally. A source answers only the first request of a batch.

use std::collections::BTreeMap;

use bucketlog_proof::{ProviderId, encode};
use bucketlog_protocol::Input;
use bucketlog_protocol::api::FetchResponse;
use bucketlog_protocol::fetch_queue::{Call, FetchQueue, IDLE_TIMEOUT_US, PROGRESS_INTERVAL_US};

use crate::packet::Packet;

#[derive(Default)]
pub struct Downlink {
    bytes_per_second: u64,
    /// The lower rates of each response of some sources.
    pub source_bytes_per_second: BTreeMap<ProviderId, u64>,
    pub received_bytes: u64,
    queues: BTreeMap<ProviderId, FetchQueue>,
    /// By request ID.
    transfers: BTreeMap<u64, Transfer>,
    report_times_us: BTreeMap<ProviderId, u64>,
    poll_us: u64,
}

struct Transfer {
    peer: ProviderId,
    call: Call,
    /// The call fails at this time unless its response has begun to arrive.
    deadline_us: u64,
    response: Option<Box<FetchResponse>>,
    remaining_bytes: u64,
}

impl Downlink {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, ..Self::default() }
    }

    pub(crate) fn get_queue(&mut self, peer: ProviderId) -> &mut FetchQueue {
        self.queues.entry(peer).or_default()
    }

    /// Returns the next packet to send, and its recipient.
    pub(crate) fn start_call(&mut self, request_id: u64, now_us: u64) -> Option<(ProviderId, Packet)> {
        let (peer, call) = self.queues.iter_mut().find_map(|(peer, queue)| Some((*peer, queue.start_call(now_us)?)))?;
        let (request, deadline_us) = (call.requests[0], now_us + IDLE_TIMEOUT_US);
        self.transfers.insert(request_id, Transfer { peer, call, deadline_us, response: None, remaining_bytes: 0 });
        Some((peer, Packet::Fetch { request_id, request }))
    }

    /// Starts to receive a response, or fails its call if that is `None`.
    pub(crate) fn receive_response(&mut self, request_id: u64, response: Option<Box<FetchResponse>>) {
        if let Some(transfer) = self.transfers.get_mut(&request_id).filter(|transfer| transfer.response.is_none()) {
            transfer.remaining_bytes = response.as_ref().map_or(0, |response| encode(response).len() as u64);
            (transfer.response, transfer.deadline_us) = (response, 0);
        }
    }

    /// Receives the bytes since the previous poll, and returns the resulting inputs.
    pub(crate) fn poll_inputs(&mut self, now_us: u64) -> Vec<Input> {
        let (mut inputs, elapsed_us) = (Vec::new(), now_us - std::mem::replace(&mut self.poll_us, now_us));
        let active = Vec::from_iter(self.transfers.values_mut().filter(|transfer| transfer.remaining_bytes > 0));
        let shared_rate = self.bytes_per_second / active.len().max(1) as u64;
        for &mut Transfer { peer, ref mut remaining_bytes, .. } in active {
            let rate = self.source_bytes_per_second.get(&peer).map_or(shared_rate, |rate| shared_rate.min(*rate));
            let byte_count = (rate * elapsed_us / 1_000_000).min(*remaining_bytes);
            *remaining_bytes -= byte_count;
            self.received_bytes += byte_count;
            let report_us = self.report_times_us.entry(peer).or_default();
            if *report_us + PROGRESS_INTERVAL_US <= now_us {
                *report_us = now_us;
                inputs.push(Input::FetchProgress { peer, call_ages_us: self.queues[&peer].list_call_ages_us(now_us) });
            }
        }
        let is_finished = |_: &u64, item: &mut Transfer| item.remaining_bytes == 0 && item.deadline_us <= now_us;
        for (_, Transfer { peer, call, response, .. }) in self.transfers.extract_if(.., is_finished) {
            self.queues.entry(peer).or_default().finish_call(&call, 1, now_us);
            let response = response.map(|response| Box::new(response.convert_range()));
            inputs.push(Input::Fetched { peer, request: call.requests[0], response });
        }
        inputs
    }
}
