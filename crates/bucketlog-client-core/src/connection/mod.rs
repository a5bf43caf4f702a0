//! One connection to a provider: its frames, its pending requests and its measurements.

mod progress;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bucketlog_proof::VerifyError;
use bucketlog_proof::authenticator::SessionBinding;
use bucketlog_protocol::device::{
    Decoded, FrameDecoder, FrameEncoder, MAX_RESPONSE_BYTES, MAX_WHOLE_MESSAGE_BYTES, Request, Response,
};
use foldhash::HashSet;

pub(crate) use self::progress::{Lane, Progress, Wait};
use self::window::SendWindow;
use crate::{ConnectionId, OperationId};

/// A write of small messages delays the next one by the provider's append latency over this divisor, so that appends
/// share a packet. See journal/client-send-interval.md.
const SEND_INTERVAL_DIVISOR: u32 = 16;
const MAX_SEND_INTERVAL: Duration = Duration::from_millis(4);
/// The resolution of common timers. A shorter interval is not applied.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(1);
/// With fewer pending requests, as a device has, no write is delayed.
const MIN_DELAYED_REQUEST_COUNT: usize = 3;
/// This many bytes fill their packets, and are not delayed.
const LARGE_WRITE_BYTES: usize = 64 << 10;
/// The most bytes of unanswered appends in whole frames on a link that may be slow. Only chunks are acknowledged, so more
/// would take longer than a timeout without showing any progress.
const MAX_WHOLE_APPEND_BYTES: u64 = 2 << 10;

pub(crate) struct Connection {
    pub id: ConnectionId,
    pub started_at: Duration,
    /// The time until the provider's first packet of the handshake, or 0 before that.
    pub first_packet_delay: Duration,
    /// The shortest round trip, or `None` until the handshake has ended.
    pub round_trip: Option<Duration>,
    /// It is set when the handshake ends.
    pub session_binding: SessionBinding,
    /// The IDs of the attempts that were sent on it, or that wait for the handshake.
    pub request_ids: BTreeSet<u64>,
    pub progress: Progress,
    pub ping: Option<Ping>,
    pub last_used_at: Duration,
    /// When the first request after the latest received byte was queued.
    pub silent_since: Option<Duration>,
    /// Its entry in the deadline queue.
    pub timer_at: Option<Duration>,
    /// True while it is in the core's list of connections to flush.
    pub is_flush_queued: bool,
    encoder: FrameEncoder,
    decoder: FrameDecoder,
    window: SendWindow,
    chains: Vec<Chain>,
    /// The appends that have unsent chunks in `encoder`, and those in `chains`. Each timer of a backlog looks one up.
    chunked_ids: HashSet<u64>,
    chained_ids: HashSet<u64>,
    /// The latest append that [`Self::push_append`] has chunked although it is short.
    last_short_upload_id: Option<u64>,
    next_write_at: Duration,
}

/// At most one ping is pending on a connection.
pub(crate) struct Ping {
    pub request_id: u64,
    pub sent_at: Duration,
    /// The operations that wait for its round trip.
    pub operations: Vec<OperationId>,
}

/// Requests that keep their order although the encoder would let shorter ones overtake.
struct Chain {
    /// The chunked message that must be written completely before the first of `requests`.
    blocking_id: u64,
    /// Each with its ID, and with true if it is chunked whatever its length.
    requests: VecDeque<(u64, Request, bool)>,
}

impl Connection {
    pub fn new(id: ConnectionId, now: Duration) -> Self {
        Self {
            id,
            started_at: now,
            first_packet_delay: Duration::ZERO,
            round_trip: None,
            session_binding: [0; _],
            request_ids: BTreeSet::new(),
            progress: Progress::default(),
            ping: None,
            last_used_at: now,
            silent_since: None,
            timer_at: None,
            is_flush_queued: false,
            encoder: FrameEncoder::default(),
            decoder: FrameDecoder::new(MAX_RESPONSE_BYTES),
            window: SendWindow::default(),
            chains: Vec::new(),
            chunked_ids: HashSet::default(),
            chained_ids: HashSet::default(),
            last_short_upload_id: None,
            next_write_at: now,
        }
    }

    pub fn is_open(&self) -> bool {
        self.round_trip.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.request_ids.is_empty() && self.ping.is_none()
    }

    pub fn push_request(&mut self, id: u64, request: Request, now: Duration) {
        if !matches!(request, Request::Cancel | Request::Credit(_) | Request::Checkpoint(_)) {
            self.silent_since.get_or_insert(now);
        }
        self.encoder.push_message(id, &request);
    }

    /// Queues an append of about `length` bytes, so that it arrives after the request `predecessor_id` if that is given.
    /// Returns true if it is chunked although it fits in one frame.
    pub fn push_append(
        &mut self,
        (id, request): (u64, Request),
        length: u64,
        predecessor_id: Option<u64>,
        now: Duration,
    ) -> bool {
        self.silent_since.get_or_insert(now);
        let is_short_upload = length <= MAX_WHOLE_MESSAGE_BYTES as u64 && self.needs_chunks(length);
        if is_short_upload {
            self.last_short_upload_id = Some(id);
        }
        if let Some(predecessor_id) = predecessor_id.filter(|id| self.is_uploading(*id)) {
            let is_last = |chain: &&mut Chain| chain.requests.back().is_some_and(|item| item.0 == predecessor_id);
            if let Some(chain) = self.chains.iter_mut().rev().find(is_last) {
                self.chained_ids.insert(id);
                chain.requests.push_back((id, request, is_short_upload));
                return is_short_upload;
            }
            if self.chunked_ids.contains(&predecessor_id) {
                self.chained_ids.insert(id);
                self.chains
                    .push(Chain { blocking_id: predecessor_id, requests: [(id, request, is_short_upload)].into() });
                return is_short_upload;
            }
        }
        self.chunked_ids.extend(encode_request(&mut self.encoder, id, &request, is_short_upload).then_some(id));
        is_short_upload
    }

    /// Returns true if a short append of `length` bytes must go through the window.
    fn needs_chunks(&mut self, length: u64) -> bool {
        // Short appends keep their order among each other.
        self.last_short_upload_id = self.last_short_upload_id.filter(|id| self.is_uploading(*id));
        let whole_bytes = self.progress.pending_whole_bytes;
        // A single one overtakes an upload.
        let is_overtaking = whole_bytes == 0 && self.progress.has_pending_upload();
        self.last_short_upload_id.is_some()
            || (whole_bytes + length > MAX_WHOLE_APPEND_BYTES && !is_overtaking && !self.window.is_fast())
    }

    /// Lists the requests whose responses have begun to arrive in chunks.
    pub fn list_downloading_ids(&self) -> impl Iterator<Item = u64> {
        self.decoder.list_incomplete_ids()
    }

    /// Returns true if a part of request `id` is not yet written.
    pub fn is_uploading(&self, id: u64) -> bool {
        self.chunked_ids.contains(&id) || self.chained_ids.contains(&id)
    }

    /// Advances the `wait` of request `id`. Chunks that are written after its last one are no progress.
    pub fn update_wait(&self, id: u64, wait: &mut Wait) {
        let (credit, sent_bytes) = (wait.upload_credit_mut(), self.encoder.count_sent_chunk_bytes());
        if credit.end > sent_bytes && !self.is_uploading(id) {
            credit.end = sent_bytes;
        }
        self.progress.update_wait(wait);
    }

    /// Discards what is unsent of request `id`, or else tells the provider to drop it.
    pub fn cancel_request(&mut self, id: u64) {
        let remove = |chain: &mut Chain| chain.requests.remove(chain.requests.iter().position(|item| item.0 == id)?);
        let is_discarded = (self.chained_ids.remove(&id) && self.chains.iter_mut().find_map(remove).is_some())
            || (self.chunked_ids.remove(&id) && self.encoder.cancel_message(id));
        if !is_discarded {
            self.encoder.push_message(id, &Request::Cancel);
            self.decoder.discard_message(id);
        }
    }

    /// Returns the next bytes to write. `append_latency` is the provider's.
    pub fn poll_bytes(&mut self, append_latency: Option<Duration>, now: Duration) -> Option<Vec<u8>> {
        self.release_chains();
        if self.get_delayed_write_time().is_some_and(|time| now < time) {
            return None;
        }
        let mut bytes = Vec::new();
        for id in self.encoder.write_frames(&mut bytes, self.window.get_part_length()) {
            self.chunked_ids.remove(&id);
        }
        self.window.record_write(self.encoder.count_sent_chunk_bytes(), now);
        if bytes.is_empty() {
            return None;
        }
        let interval = (append_latency.unwrap_or_default() / SEND_INTERVAL_DIVISOR).min(MAX_SEND_INTERVAL);
        if interval >= MIN_SEND_INTERVAL && self.request_ids.len() >= MIN_DELAYED_REQUEST_COUNT {
            self.next_write_at = now + interval;
        }
        Some(bytes)
    }

    /// Returns the time until which the queued small messages wait for others.
    pub fn get_delayed_write_time(&self) -> Option<Duration> {
        let is_small = self.encoder.has_whole_frames() && self.encoder.count_unsent_bytes() < LARGE_WRITE_BYTES;
        is_small.then_some(self.next_write_at)
    }

    /// Consumes `input` up to the next complete response to a request. An error ends the connection.
    pub fn decode_response(
        &mut self,
        input: &mut &[u8],
        now: Duration,
    ) -> Result<Option<(u64, Response)>, VerifyError> {
        self.silent_since = None;
        loop {
            let previous_count = self.decoder.count_chunk_bytes();
            let Some(decoded) = self.decoder.decode_next(input)? else { return Ok(None) };
            if let byte_count @ 1.. = self.decoder.count_chunk_bytes() - previous_count {
                self.progress.record_work(Lane::Download, byte_count, now);
            }
            match decoded {
                Decoded::Message { message: Response::Received { chunk_byte_count }, .. } => {
                    if let byte_count @ 1.. = self.window.record_acknowledgement(chunk_byte_count, now) {
                        self.progress.record_work(Lane::Upload, byte_count, now);
                    }
                }
                Decoded::Message { id, message } => return Ok(Some((id, message))),
                Decoded::Started { id, .. } if !self.request_ids.contains(&id) => self.decoder.discard_message(id),
                Decoded::Started { .. } | Decoded::Progress { .. } | Decoded::Aborted { .. } => {}
            }
        }
    }

    fn release_chains(&mut self) {
        self.chains.retain_mut(|chain| {
            while !self.chunked_ids.contains(&chain.blocking_id)
                && let Some((id, request, is_chunked)) = chain.requests.pop_front()
            {
                self.chained_ids.remove(&id);
                self.chunked_ids.extend(encode_request(&mut self.encoder, id, &request, is_chunked).then_some(id));
                chain.blocking_id = id;
            }
            !chain.requests.is_empty()
        });
    }
}

/// Returns true if `request` is queued in chunks.
fn encode_request(encoder: &mut FrameEncoder, id: u64, request: &Request, is_chunked: bool) -> bool {
    if is_chunked {
        encoder.push_chunked_message(id, request);
    }
    is_chunked || encoder.push_message(id, request) > MAX_WHOLE_MESSAGE_BYTES
}
