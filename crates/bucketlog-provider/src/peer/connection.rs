//! An established link, as a worker drives it: it reads the peer's frames, and sends keepalives.

use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bucketlog_proof::{BatchPosition, encode};
use bucketlog_protocol::link_frames::{LinkDecoder, LinkEvent};
use bucketlog_protocol::link_liveness::{LinkLiveness, TICK_INTERVAL, TickAction};
use bucketlog_protocol::{DiskSpace, Input};
use bucketlog_rpc::LinkStream;
use tokio::time::Instant;

use super::audits::{self, AUDIT_FRAME_TAG};
use super::witness::{POSITION_FRAME_TAG, build_announcement};
use super::{Outbox, Peer};
use crate::session::Session;
use crate::worker::{Connection, ConnectionContext, ReadState};

const MAX_READ_BYTES: usize = 256 << 10;
/// The first byte of a keepalive whose period, in the second byte, exceeds 1. Any other keepalive is empty.
const PERIOD_FRAME_TAG: u8 = u8::MAX - 2;
/// The first byte of a notice that holds the sender's [`DiskSpace`]. A link starts with [`DiskSpace::Free`].
const DISK_SPACE_FRAME_TAG: u8 = u8::MAX - 3;

/// Dropping it ends the link.
pub(super) struct LinkConnection {
    pub outbox: Arc<Outbox>,
    session: Arc<Session>,
    peer: Arc<Peer>,
    socket: RawFd,
    decoder: LinkDecoder,
    tick_time: Instant,
    liveness: LinkLiveness,
    announced_position: Option<BatchPosition>,
    /// `None` if the peer runs release 0.4, which ends a link at that notice.
    announced_disk_space: Option<DiskSpace>,
    peer_disk_space: DiskSpace,
}

impl LinkConnection {
    pub fn new(session: Arc<Session>, peer: Arc<Peer>, stream: LinkStream) -> io::Result<Self> {
        let socket = stream.stream.get_ref().0.get_socket().as_raw_fd();
        let announced_disk_space = (!stream.has_previous_version()).then_some(DiskSpace::Free);
        let outbox = Arc::new(Outbox::new(stream)?);
        session.peers.connection_count.fetch_add(1, Ordering::Relaxed);
        Ok(Self {
            tick_time: find_tick_time(&session, Instant::now()),
            session,
            peer,
            socket,
            outbox,
            decoder: LinkDecoder::default(),
            liveness: LinkLiveness::default(),
            announced_position: None,
            announced_disk_space,
            peer_disk_space: DiskSpace::Free,
        })
    }

    fn handle_notice(&mut self, notice: &[u8]) -> io::Result<()> {
        match notice.split_first() {
            None => {}
            Some((&PERIOD_FRAME_TAG, &[period])) => self.liveness.record_keepalive(period),
            Some((&AUDIT_FRAME_TAG, bytes)) => audits::handle_frame(&self.session, &self.peer, bytes)?,
            Some((&POSITION_FRAME_TAG, bytes)) => {
                *self.peer.announced_position.lock() = Some(borsh::from_slice(bytes)?)
            }
            Some((&DISK_SPACE_FRAME_TAG, bytes)) => {
                self.peer_disk_space = borsh::from_slice(bytes)?;
                self.publish_peer_disk_space();
            }
            Some((tag, _)) => return Err(io::Error::other(format!("a notice has the unknown tag {tag}"))),
        }
        Ok(())
    }

    /// Tells the shards. Each tick repeats it, which replaces what an earlier link has delivered.
    fn publish_peer_disk_space(&self) {
        self.session.shards.windows.record_disk_space(self.peer.id, self.peer_disk_space);
    }

    fn announce_disk_space(&mut self) {
        let space = DiskSpace::from_storage(&self.session.store);
        if self.announced_disk_space.is_some_and(|announced| announced != space) {
            self.announced_disk_space = Some(space);
            self.outbox.send_frame(encode(&(DISK_SPACE_FRAME_TAG, space)));
        }
    }

    fn handle_tick(&mut self, now: Instant) -> io::Result<()> {
        self.publish_peer_disk_space();
        self.tick_time = find_tick_time(&self.session, now);
        let (has_sent_frame, has_sent_message) = self.outbox.take_activity();
        if has_sent_message {
            self.liveness.record_message();
        }
        match self.liveness.handle_tick(self.session.peers.connection_count.load(Ordering::Relaxed)) {
            TickAction::Close => return Err(io::ErrorKind::TimedOut.into()),
            TickAction::Wait => return Ok(()),
            TickAction::SendKeepalive { period } => {
                let announcement = build_announcement(&self.session, &mut self.announced_position);
                let keepalive = match period {
                    1 => (!has_sent_frame && announcement.is_none()).then(Vec::new),
                    _ => Some(vec![PERIOD_FRAME_TAG, period]),
                };
                if announcement.is_some() || keepalive.is_some() {
                    self.outbox.send_keepalive(announcement.into_iter().chain(keepalive));
                }
            }
        }
        self.outbox.release_buffers();
        Ok(())
    }
}

/// Returns the tick that is nearest to one interval after `now`. All links tick together, with one wake-up.
fn find_tick_time(session: &Session, now: Instant) -> Instant {
    let origin = session.shards.clock_origin;
    origin + TICK_INTERVAL * ((now - origin).div_duration_f64(TICK_INTERVAL).round() as u32 + 1)
}

impl Connection for LinkConnection {
    fn get_socket(&self) -> RawFd {
        self.socket
    }

    fn is_link(&self) -> bool {
        true
    }

    fn read_inputs(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<ReadState> {
        if !context.is_readable {
            return Ok(ReadState::Drained);
        }
        let Self { session, peer, outbox, decoder, .. } = self;
        let (mut notices, mut message_count, mut byte_count) = (Vec::new(), 0, 0);
        let vote_capacity = session.peers.vote_capacity.load(Ordering::Relaxed);
        // A handshake that closes this link then finds the signature of every message that the shards get from it.
        let (mut last_batch, mut vote_sample) = (peer.last_batch.lock(), peer.vote_sample.lock());
        outbox.check_open(context.waker)?;
        let has_more = outbox.read_plaintext(MAX_READ_BYTES, |mut plaintext| {
            byte_count += plaintext.len();
            while let Some(event) = decoder.decode_next(&mut plaintext).map_err(io::Error::other)? {
                match event {
                    LinkEvent::Notice(notice) => notices.push(notice),
                    LinkEvent::Message(message) => {
                        last_batch.observe_message(&peer.id, &message);
                        vote_sample.observe_message(&message, vote_capacity);
                        let entry_bytes = message.count_entry_bytes();
                        context.push_input(Input::Message { sender: peer.id, message }, entry_bytes);
                        message_count += 1;
                    }
                }
            }
            Ok(())
        });
        drop((last_batch, vote_sample));
        let now_us = (context.now - session.shards.clock_origin).as_micros() as u64;
        if decoder.detect_congestion(now_us) {
            session.shards.windows.record_inbound_congestion(peer.id, now_us);
        }
        session.counters.received_frames.add(message_count + notices.len());
        session.counters.received_bytes.add(byte_count);
        self.liveness.record_bytes();
        // This precedes the notices, because a period in the same read may be later than the message.
        if message_count > 0 {
            self.liveness.record_message();
        }
        let result = notices.iter().try_for_each(|notice| self.handle_notice(notice)).and(has_more);
        let has_more =
            result.inspect_err(|error| tracing::debug!(peer = ?self.peer.id, %error, "cannot read a link"))?;
        Ok(if has_more { ReadState::Readable } else { ReadState::Drained })
    }

    fn write_outputs(&mut self, context: &mut ConnectionContext<'_>) -> io::Result<()> {
        self.outbox.check_open(context.waker)?;
        // The shards may be too far behind for a read.
        if context.is_readable {
            self.liveness.record_bytes();
        }
        if context.now >= self.tick_time {
            self.handle_tick(context.now)?;
        }
        self.announce_disk_space();
        self.outbox.resume_flush();
        Ok(())
    }

    fn get_deadline(&self) -> Option<Instant> {
        Some(self.tick_time)
    }
}

impl Drop for LinkConnection {
    fn drop(&mut self) {
        self.outbox.close_socket();
        self.session.peers.connection_count.fetch_sub(1, Ordering::Relaxed);
        // No later announcement is expected, so this provider would be an outdated witness.
        if self.peer.dialer.lock().is_none() {
            *self.peer.announced_position.lock() = None;
        }
        self.peer.link.send_if_modified(|current| {
            let is_removed = current.take_if(|link| Arc::ptr_eq(&link.outbox, &self.outbox)).is_some();
            if is_removed {
                tracing::debug!(peer = ?self.peer.id, "the link is down");
                self.session.shards.broadcast_input(Input::PeerLink { peer: self.peer.id, is_connected: false });
            }
            is_removed
        });
    }
}
