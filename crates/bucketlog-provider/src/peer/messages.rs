//! The protocol messages in a link's frame.
//!
//! Each has a header with its length and bucket, so a link divides a frame among the shards without decoding it. A shard
//! decodes its messages just before it handles them, and their memory then stays on one core.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use borsh::BorshSerialize;
use bucketlog_proof::BucketId;
use bucketlog_protocol::leader::get_shard_index;
use bucketlog_protocol::{Input, Message};
use bytes::Bytes;

use super::{Outbox, Peer, PeerTable};

pub(super) const MAX_FRAME_MESSAGES: usize = 1024;
/// The length is big-endian, so that no frame of messages starts with [`super::audits::AUDIT_FRAME_TAG`].
const LENGTH_BYTES: usize = size_of::<u32>();

/// The messages of one frame that belong to one shard.
pub(crate) struct EncodedMessages {
    frame: Arc<ReceivedFrame>,
    offsets: Vec<usize>,
}

pub(super) struct ReceivedFrame {
    pub bytes: Bytes,
    pub peer: Arc<Peer>,
    /// Closing it ends the frame's link.
    pub outbox: Arc<Outbox>,
    /// [`Peer::hello_count`] when the frame arrived.
    pub hello_count: u32,
}

impl ReceivedFrame {
    /// Returns the index and the messages of each shard that has any.
    pub fn split_by_shard(self, shard_count: usize) -> io::Result<Vec<(usize, EncodedMessages)>> {
        let (frame, mut parts) = (Arc::new(self), Vec::new());
        let (mut rest, mut message_count) = (&frame.bytes[..], 0);
        while !rest.is_empty() {
            message_count += 1;
            if message_count > MAX_FRAME_MESSAGES {
                return Err(io::Error::other(format!("a frame has more than {MAX_FRAME_MESSAGES} messages")));
            }
            let offset = frame.bytes.len() - rest.len();
            let shard_index = get_shard_index(&split_message(&mut rest)?.0, shard_count);
            let part_index = parts.iter().position(|(index, _)| *index == shard_index).unwrap_or_else(|| {
                parts.push((shard_index, EncodedMessages { frame: frame.clone(), offsets: Vec::new() }));
                parts.len() - 1
            });
            parts[part_index].1.offsets.push(offset);
        }
        Ok(parts)
    }
}

impl EncodedMessages {
    pub fn count_messages(&self) -> usize {
        self.offsets.len()
    }

    /// Appends the messages to `inputs`. A malformed one ends the link.
    pub fn decode_inputs(&self, peers: &PeerTable, inputs: &mut Vec<Input>) {
        let ReceivedFrame { bytes, peer, outbox, hello_count } = &*self.frame;
        let first_index = inputs.len();
        inputs.reserve(self.offsets.len());
        for offset in &self.offsets {
            match decode_message(&bytes[*offset..]) {
                Ok(message) => inputs.push(Input::Message { sender: peer.id, message }),
                Err(error) => {
                    tracing::debug!(peer = ?peer.id, %error, "closing a link after a malformed message");
                    outbox.close();
                    return inputs.truncate(first_index);
                }
            }
        }
        let mut last_batch = peer.last_batch.lock();
        // A later handshake has not shown these signatures to the peer, whose disk may lack them by now.
        if peer.hello_count.load(Ordering::Relaxed) != *hello_count {
            return inputs.truncate(first_index);
        }
        for input in inputs[first_index..].iter().rev() {
            if let Input::Message { message, .. } = input {
                last_batch.observe_message(&peer.id, message);
            }
        }
        drop(last_batch);
        peer.vote_sample.lock().observe_inputs(&inputs[first_index..], peers.vote_capacity.load(Ordering::Relaxed));
    }
}

pub(super) fn encode_message(message: &Message, frame: &mut Vec<u8>) {
    let header_start = frame.len();
    frame.extend_from_slice(&[0; LENGTH_BYTES]);
    frame.extend_from_slice(&message.bucket().0);
    let body_start = frame.len();
    message.serialize(frame).expect("writing to a Vec cannot fail");
    let length = (frame.len() - body_start) as u32;
    frame[header_start..][..LENGTH_BYTES].copy_from_slice(&length.to_be_bytes());
}

/// Decodes the first message of `bytes`.
pub(crate) fn decode_message(mut bytes: &[u8]) -> io::Result<Message> {
    let (bucket, body) = split_message(&mut bytes)?;
    let message: Message = borsh::from_slice(body)?;
    // A second shard would otherwise vote in the message's bucket.
    if message.bucket() != bucket {
        return Err(io::Error::other(format!("a message for bucket {} has the header of {bucket}", message.bucket())));
    }
    Ok(message)
}

/// Removes the first message from `bytes`, and returns the bucket in its header and its body.
fn split_message<'a>(bytes: &mut &'a [u8]) -> io::Result<(BucketId, &'a [u8])> {
    let (length, bucket) = borsh::BorshDeserialize::deserialize(bytes)?;
    let length = u32::from_be_bytes(length) as usize;
    let body = bytes.split_off(..length);
    Ok((bucket, body.ok_or_else(|| io::Error::other(format!("a message of {length} bytes exceeds its frame")))?))
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::PublicKey;

    use super::*;

    const SHARD_COUNT: usize = 2;

    fn build_frame(bucket_bytes: &[u8]) -> ReceivedFrame {
        let mut bytes = Vec::new();
        for (byte, nonce) in bucket_bytes.iter().zip(0..) {
            encode_message(&Message::Grant { bucket: BucketId([*byte; 32]), nonce }, &mut bytes);
        }
        let peer = Arc::new(Peer::new(PublicKey([1; 32]), String::new(), None));
        ReceivedFrame { bytes: bytes.into(), peer, outbox: Arc::default(), hello_count: 0 }
    }

    /// Returns the shard index and the nonce of each message that a shard accepts.
    fn list_deliveries(frame: ReceivedFrame) -> io::Result<Vec<(usize, u64)>> {
        let mut deliveries = Vec::new();
        for (shard_index, messages) in frame.split_by_shard(SHARD_COUNT)? {
            let mut inputs = Vec::new();
            messages.decode_inputs(&PeerTable::default(), &mut inputs);
            deliveries.extend(inputs.iter().map(|input| match input {
                Input::Message { message: Message::Grant { nonce, .. }, .. } => (shard_index, *nonce),
                _ => panic!("unexpected {input:?}"),
            }));
        }
        Ok(deliveries)
    }

    #[test]
    fn each_shard_gets_its_messages_in_order() {
        assert_eq!(list_deliveries(build_frame(&[0, 255, 0, 255])).unwrap(), [(0, 0), (0, 2), (1, 1), (1, 3)]);
    }

    #[test]
    fn truncated_or_overlong_frame_is_refused() {
        for length in 1..build_frame(&[0]).bytes.len() {
            let frame = build_frame(&[0]);
            assert!(list_deliveries(ReceivedFrame { bytes: frame.bytes.slice(..length), ..frame }).is_err());
        }
        assert!(list_deliveries(build_frame(&[0; MAX_FRAME_MESSAGES])).is_ok());
        assert!(list_deliveries(build_frame(&[0; MAX_FRAME_MESSAGES + 1])).is_err());
    }

    #[test]
    fn header_of_another_bucket_ends_the_link() {
        let frame = build_frame(&[0]);
        let (mut bytes, outbox) = (frame.bytes.to_vec(), frame.outbox.clone());
        bytes[LENGTH_BYTES..][..size_of::<BucketId>()].fill(255);
        assert_eq!(list_deliveries(ReceivedFrame { bytes: bytes.into(), ..frame }).unwrap(), []);
        assert!(outbox.is_closed());
    }

    #[test]
    fn frame_that_a_handshake_has_overtaken_is_dropped() {
        let frame = build_frame(&[0]);
        frame.peer.start_handshake();
        assert_eq!(list_deliveries(frame).unwrap(), []);
    }
}
