//! A uniform sample of the votes that a peer has sent, which make it liable even if it never co-signs.
//!
//! Storing every vote would add about 300 bytes to each round's journal record.

use bucketlog_proof::SupportKind;
use bucketlog_proof::audit::SignedVote;
use bucketlog_protocol::Message;

/// The most votes that are kept, of all peers together. A provider's peers therefore keep about as many of its own.
pub(super) const MAX_SAMPLED_VOTES: usize = 8192;

/// The signatures are not verified.
#[derive(Default)]
pub(super) struct VoteSample {
    pub votes: Vec<SignedVote>,
    seen_count: usize,
}

impl VoteSample {
    /// Samples `message`, if it is a vote, into a reservoir of `capacity`.
    pub fn observe_message(&mut self, message: &Message, capacity: usize) {
        let Message::Support { value, support, .. } = message else { return };
        // No entry precedes round 1.
        if support.kind != SupportKind::Vote || value.round <= 1 {
            return;
        }
        self.votes.truncate(capacity);
        self.seen_count += 1;
        let build_vote = || SignedVote { value: *value, signature: support.signature.clone() };
        if self.votes.len() < capacity {
            self.votes.push(build_vote());
        } else if let Some(vote) = self.votes.get_mut(rand::random_range(0..self.seen_count)) {
            *vote = build_vote();
        }
    }
}
