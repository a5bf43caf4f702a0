//! The protobuf forms of a provider's types.

use bucketlog_proof::market::LimitError;
use bucketlog_proof::{Entry, LogRange, SignedEntry, VerifyError, decode};
use bucketlog_protocol::api::{AppendReply, QueuedCause, Refusal};
use bucketlog_protocol::device::Overload;
use prost::Message;
use tonic::metadata::MetadataValue;
use tonic::{Code, Status};

use super::{
    AnchorPath, AppendRequest, AppendResponse, EntryKey, PolicyRequest, ProveRequest, ProveResponse, ProviderError,
    ReadRequest, ReadResponse, SampleRequest,
};
use crate::proto::append_response::Reply;
use crate::proto::refusal::Reason;
use crate::wire::{decode_list, decode_optional, encode_list, require_field, sanitize_text};
use crate::{Wire, describe_status, encode_bytes, proto};

const REFUSAL_KEY: &str = "bucketlog-refusal-bin";

/// Returns the status with which a provider refuses a call.
pub fn encode_refusal(refusal: Refusal) -> Status {
    let code = match refusal {
        Refusal::UnknownBucket => Code::NotFound,
        Refusal::Unauthorized | Refusal::Fenced => Code::PermissionDenied,
        Refusal::Invalid(_) => Code::InvalidArgument,
        Refusal::Overloaded => Code::ResourceExhausted,
        Refusal::NoQuorum | Refusal::CatchingUp | Refusal::Copying { .. } | Refusal::Queued { .. } => Code::Unavailable,
        Refusal::Moved | Refusal::Limit(_) | Refusal::Expired { .. } | Refusal::Withdrawn => Code::FailedPrecondition,
    };
    attach_refusal(Status::new(code, refusal.to_string()), &refusal.into_proto())
}

/// Returns the status with which a node refuses a call for lack of capacity.
pub fn encode_overload(overload: Overload) -> Status {
    attach_refusal(Status::resource_exhausted(overload.to_string()), &overload.into())
}

fn attach_refusal(mut status: Status, refusal: &proto::Refusal) -> Status {
    status.metadata_mut().insert_bin(REFUSAL_KEY, MetadataValue::from_bytes(&refusal.encode_to_vec()));
    status
}

impl From<Overload> for proto::Refusal {
    fn from(Overload { cause, retry_after_ms }: Overload) -> Self {
        Self { detail: cause.name().into(), retry_after_ms: retry_after_ms.into(), ..Refusal::Overloaded.into_proto() }
    }
}

impl From<Status> for ProviderError {
    fn from(status: Status) -> Self {
        let decode_refusal = || {
            let bytes = status.metadata().get_bin(REFUSAL_KEY)?.to_bytes().ok()?;
            Refusal::from_proto(proto::Refusal::decode(bytes).ok()?).ok()
        };
        decode_refusal().map_or_else(|| Self::Unavailable(describe_status(&status)), Self::Refused)
    }
}

impl Wire for Refusal {
    type Proto = proto::Refusal;

    fn into_proto(self) -> Self::Proto {
        let (reason, detail) = match self {
            Self::Invalid(detail) => (Reason::Invalid, detail),
            Self::UnknownBucket => (Reason::UnknownBucket, String::new()),
            Self::Unauthorized => (Reason::Unauthorized, String::new()),
            Self::Fenced => (Reason::Fenced, String::new()),
            Self::Overloaded => (Reason::Overloaded, String::new()),
            Self::NoQuorum => (Reason::NoQuorum, String::new()),
            Self::CatchingUp => (Reason::CatchingUp, String::new()),
            Self::Moved => (Reason::Moved, String::new()),
            Self::Withdrawn => (Reason::Withdrawn, String::new()),
            Self::Limit(error) => {
                let (reason, limit_bytes) = match error {
                    LimitError::Unpaid => (Reason::Unpaid, 0),
                    LimitError::QuotaExceeded { quota_bytes } => (Reason::QuotaExceeded, quota_bytes),
                    LimitError::WriteLimitExceeded { write_limit_bytes } => {
                        (Reason::WriteLimitExceeded, write_limit_bytes)
                    }
                };
                return proto::Refusal { reason: reason.into(), limit_bytes, ..Default::default() };
            }
            Self::Queued { holders, cause } => {
                return proto::Refusal { holders: encode_list(&holders), ..cause.to_refusal().into_proto() };
            }
            Self::Expired { horizon_us } => {
                return proto::Refusal { reason: Reason::Expired.into(), horizon_us, ..Default::default() };
            }
            Self::Copying { size, byte_count } => {
                let reason = Reason::Copying.into();
                return proto::Refusal {
                    reason,
                    copied_size: size,
                    copied_byte_count: byte_count,
                    ..Default::default()
                };
            }
        };
        proto::Refusal { reason: reason.into(), detail, ..Default::default() }
    }

    fn from_proto(mut message: Self::Proto) -> Result<Self, VerifyError> {
        if !message.holders.is_empty() {
            let holders = decode_list(std::mem::take(&mut message.holders))?;
            return Ok(Self::Queued { holders, cause: QueuedCause::from_refusal(&Self::from_proto(message)?) });
        }
        Ok(match require_field(Reason::try_from(message.reason).ok(), "Refusal")? {
            Reason::Invalid => Self::Invalid(sanitize_text(&message.detail)),
            Reason::UnknownBucket => Self::UnknownBucket,
            Reason::Unauthorized => Self::Unauthorized,
            Reason::Fenced => Self::Fenced,
            Reason::Overloaded => Self::Overloaded,
            Reason::NoQuorum => Self::NoQuorum,
            Reason::CatchingUp => Self::CatchingUp,
            Reason::Moved => Self::Moved,
            Reason::Withdrawn => Self::Withdrawn,
            Reason::Unpaid => LimitError::Unpaid.into(),
            Reason::QuotaExceeded => LimitError::QuotaExceeded { quota_bytes: message.limit_bytes }.into(),
            Reason::WriteLimitExceeded => {
                LimitError::WriteLimitExceeded { write_limit_bytes: message.limit_bytes }.into()
            }
            Reason::Expired => Self::Expired { horizon_us: message.horizon_us },
            Reason::Copying => Self::Copying { size: message.copied_size, byte_count: message.copied_byte_count },
        })
    }
}

impl Wire for AppendRequest {
    type Proto = proto::AppendRequest;

    fn into_proto(self) -> Self::Proto {
        proto::AppendRequest {
            request_id: self.request_id,
            header: encode_bytes(&self.entry.entry.header),
            blob: self.entry.entry.blob,
            signature: encode_bytes(&self.entry.signature),
            is_takeover: self.is_takeover,
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let entry = Entry { header: decode(&message.header)?, blob: message.blob };
        let entry = SignedEntry { entry, signature: decode(&message.signature)? };
        Ok(Self {
            authenticators: Default::default(),
            request_id: message.request_id,
            entry,
            is_takeover: message.is_takeover,
        })
    }
}

impl Wire for AppendResponse {
    type Proto = proto::AppendResponse;

    fn into_proto(self) -> Self::Proto {
        let reply = match self.reply {
            AppendReply::Acknowledged(receipt) => Reply::Receipt(encode_bytes(&receipt)),
            AppendReply::Saved { checkpoint, proof, later_peaks } => Reply::Saved(proto::Saved {
                checkpoint: encode_bytes(&checkpoint),
                proof: encode_bytes(&proof),
                later_peaks: encode_list(&later_peaks),
            }),
            AppendReply::Refused(refusal) => Reply::Refusal(refusal.into_proto()),
        };
        proto::AppendResponse { request_id: self.request_id, reply: Some(reply) }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let reply = match require_field(message.reply, "AppendResponse")? {
            Reply::Receipt(receipt) => AppendReply::Acknowledged(decode(&receipt)?),
            Reply::Saved(saved) => AppendReply::Saved {
                checkpoint: decode(&saved.checkpoint)?,
                proof: decode(&saved.proof)?,
                later_peaks: decode_list(saved.later_peaks)?,
            },
            Reply::Refusal(refusal) => AppendReply::Refused(Refusal::from_proto(refusal)?),
        };
        Ok(Self { request_id: message.request_id, reply })
    }
}

impl Wire for ReadRequest {
    type Proto = proto::ReadRequest;

    fn into_proto(self) -> Self::Proto {
        let Self { bucket, grant, first_sequence, max_count, min_round, is_fresh, known_sizes } = self;
        let (bucket, grant) = (encode_bytes(&bucket), grant.as_ref().map(encode_bytes));
        proto::ReadRequest { bucket, grant, first_sequence, max_count, min_round, is_fresh, known_sizes }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let proto::ReadRequest { bucket, grant, first_sequence, max_count, min_round, is_fresh, known_sizes } = message;
        let (bucket, grant) = (decode(&bucket)?, decode_optional(grant)?);
        Ok(Self { bucket, grant, first_sequence, max_count, min_round, is_fresh, known_sizes })
    }
}

impl Wire for ReadResponse {
    type Proto = proto::ReadResponse;

    fn into_proto(self) -> Self::Proto {
        proto::ReadResponse {
            checkpoint: self.checkpoint.as_ref().map(encode_bytes),
            range: self.range.map(Wire::into_proto),
            collapses: encode_list(&self.collapses),
            peaks: encode_list(&self.peaks),
            consistency_paths: self
                .consistency_paths
                .iter()
                .map(|path| proto::Path { hashes: encode_list(path) })
                .collect(),
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        Ok(Self {
            checkpoint: decode_optional(message.checkpoint)?,
            range: message.range.map(Wire::from_proto).transpose()?,
            collapses: decode_list(message.collapses)?,
            peaks: decode_list(message.peaks)?,
            consistency_paths: message
                .consistency_paths
                .into_iter()
                .map(|path| decode_list(path.hashes))
                .collect::<Result<_, _>>()?,
        })
    }
}

impl Wire for LogRange {
    type Proto = proto::LogRange;

    fn into_proto(self) -> Self::Proto {
        let encode_entry = |entry: Entry| proto::Entry { header: encode_bytes(&entry.header), blob: entry.blob };
        let entries = self.entries.into_iter().map(encode_entry).collect();
        proto::LogRange {
            start: encode_bytes(&self.start),
            entries,
            runs: encode_list(&self.runs),
            deletions: encode_list(&self.deletions),
            path: encode_list(&self.path),
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let decode_entry = |entry: proto::Entry| Ok(Entry { header: decode(&entry.header)?, blob: entry.blob });
        let entries = message.entries.into_iter().map(decode_entry).collect::<Result<_, VerifyError>>()?;
        Ok(Self {
            start: decode(&message.start)?,
            entries,
            runs: decode_list(message.runs)?,
            deletions: decode_list(message.deletions)?,
            path: decode_list(message.path)?,
        })
    }
}

impl Wire for ProveRequest {
    type Proto = proto::ProveRequest;

    fn into_proto(self) -> Self::Proto {
        let Self { bucket, grant, entry, is_earliest, min_round } = self;
        let entry = Some(match entry {
            EntryKey::Sequence(sequence) => proto::prove_request::Entry::Sequence(sequence),
            EntryKey::Id(id) => proto::prove_request::Entry::EntryId(encode_bytes(&id)),
        });
        proto::ProveRequest {
            bucket: encode_bytes(&bucket),
            grant: encode_bytes(&grant),
            entry,
            is_earliest,
            min_round,
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let proto::ProveRequest { bucket, grant, entry, is_earliest, min_round } = message;
        let entry = match require_field(entry, "ProveRequest")? {
            proto::prove_request::Entry::Sequence(sequence) => EntryKey::Sequence(sequence),
            proto::prove_request::Entry::EntryId(id) => EntryKey::Id(decode(&id)?),
        };
        Ok(Self { bucket: decode(&bucket)?, grant: decode(&grant)?, entry, is_earliest, min_round })
    }
}

impl Wire for ProveResponse {
    type Proto = proto::ProveResponse;

    fn into_proto(self) -> Self::Proto {
        let encode_anchor = |anchor: AnchorPath| proto::AnchorPath {
            root: encode_bytes(&anchor.root),
            inclusion: encode_bytes(&anchor.inclusion),
        };
        proto::ProveResponse {
            header: encode_bytes(&self.header),
            proof: encode_bytes(&self.proof),
            checkpoint: encode_bytes(&self.checkpoint),
            later_peaks: encode_list(&self.later_peaks),
            anchor: self.anchor.map(encode_anchor),
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let decode_anchor = |anchor: proto::AnchorPath| {
            Ok::<_, VerifyError>(AnchorPath { root: decode(&anchor.root)?, inclusion: decode(&anchor.inclusion)? })
        };
        Ok(Self {
            header: decode(&message.header)?,
            proof: decode(&message.proof)?,
            checkpoint: decode(&message.checkpoint)?,
            later_peaks: decode_list(message.later_peaks)?,
            anchor: message.anchor.map(decode_anchor).transpose()?,
        })
    }
}

impl Wire for PolicyRequest {
    type Proto = proto::PolicyRequest;

    fn into_proto(self) -> Self::Proto {
        let Self { bucket, grant, min_round } = self;
        proto::PolicyRequest { bucket: encode_bytes(&bucket), grant: encode_bytes(&grant), min_round }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        Ok(Self { bucket: decode(&message.bucket)?, grant: decode(&message.grant)?, min_round: message.min_round })
    }
}

impl Wire for SampleRequest {
    type Proto = proto::SampleRequest;

    fn into_proto(self) -> Self::Proto {
        proto::SampleRequest { grant: encode_bytes(&self.grant), challenge: encode_bytes(&self.challenge) }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        Ok(Self { grant: decode(&message.grant)?, challenge: decode(&message.challenge)? })
    }
}
