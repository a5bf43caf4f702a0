//! Version 2 of the protocol, which the devices of release 0.4 speak.

use bucketlog_proof::{Entry, EntryKind, encode};

use super::Response;
use crate::api::{QueuedCause, Refusal};

const UPGRADE_MESSAGE: &str = "this program is too old for the bucket, whose policy was written by a later release; \
                               upgrade it to a release after Bucketlog 0.4";

impl Response {
    /// Returns the refusal that replaces this response, if a device of release 0.4 cannot decode it.
    ///
    /// That release reports a later policy as a provider's fault. It shows [`Refusal::Invalid`], and does not retry.
    pub fn convert_to_version_2(&self) -> Option<Self> {
        let is_later_policy = |blob: &[u8]| matches!(blob, [4..=u8::MAX, 0xff, 0xff, 0xff, ..]);
        let is_later_entry = |entry: &Entry| entry.header.kind == EntryKind::Policy && is_later_policy(&entry.blob);
        let has_later_policy = match self {
            Self::Refused(Refusal::Queued { cause, .. }) => {
                // That release would take any other cause as final, although the entry may still be saved.
                let refusal = if *cause == QueuedCause::NoQuorum { Refusal::NoQuorum } else { Refusal::CatchingUp };
                return Some(Self::Refused(refusal));
            }
            Self::Policy { policy, .. } => is_later_policy(&encode(policy)),
            Self::Read(response) | Self::FreshRead { response, .. } => {
                response.range.iter().flat_map(|range| &range.entries).any(is_later_entry)
            }
            _ => false,
        };
        has_later_policy.then(|| Self::Refused(Refusal::Invalid(UPGRADE_MESSAGE.into())))
    }
}

#[test]
fn refusal_of_a_queued_entry_has_the_encoding_of_release_0_4() {
    let transient_causes = [(QueuedCause::NoQuorum, [8, 4]), (QueuedCause::Referral, [8, 5])];
    let final_causes = [QueuedCause::Unauthorized, QueuedCause::Fenced].map(|cause| (cause, [8, 5]));
    for (cause, expected) in transient_causes.into_iter().chain(final_causes) {
        let response = Response::Refused(Refusal::Queued { holders: vec![bucketlog_proof::PublicKey([1; 32])], cause });
        assert_eq!(encode(&response.convert_to_version_2().unwrap()), expected);
    }
}
