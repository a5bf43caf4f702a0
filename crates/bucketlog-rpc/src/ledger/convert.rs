//! The protobuf forms of the ledger's types.

use bucketlog_proof::{VerifyError, decode};
use tonic::{Code, Status};

use super::{BucketEntry, FeedBatch, FeedRecord, LedgerError, Outcome, ProviderEntry};
use crate::proto::{self, bucket_result, submit_response};
use crate::wire::{decode_optional, require_field};
use crate::{Wire, describe_status, encode_bytes};

const LEADER_KEY: &str = "bucketlog-leader";

impl From<LedgerError> for Status {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::NotLeader { leader_index } => {
                let mut status = Status::failed_precondition(error.to_string());
                if let Some(index) = leader_index {
                    status.metadata_mut().insert(LEADER_KEY, index.into());
                }
                status
            }
            LedgerError::Overloaded(reason) => Status::resource_exhausted(reason),
            LedgerError::Rejected(reason) => Status::invalid_argument(reason),
            LedgerError::Unavailable(reason) => Status::unavailable(reason),
        }
    }
}

impl From<Status> for LedgerError {
    fn from(status: Status) -> Self {
        match status.code() {
            Code::FailedPrecondition => {
                let value = status.metadata().get(LEADER_KEY);
                Self::NotLeader { leader_index: value.and_then(|value| value.to_str().ok()?.parse().ok()) }
            }
            // tonic reports an oversized message as `OutOfRange`.
            Code::InvalidArgument | Code::OutOfRange => Self::Rejected(describe_status(&status)),
            Code::ResourceExhausted => Self::Overloaded(describe_status(&status)),
            _ => Self::Unavailable(describe_status(&status)),
        }
    }
}

impl Wire for Outcome {
    type Proto = proto::SubmitResponse;

    fn into_proto(self) -> Self::Proto {
        let encode_result = |result| proto::BucketResult {
            result: Some(match result {
                Ok(record) => bucket_result::Result::Record(encode_bytes(&record)),
                Err(reason) => bucket_result::Result::Rejection(reason),
            }),
        };
        let encode_decision = |value: &Option<_>| proto::Decision { value: value.as_ref().map(encode_bytes) };
        let outcome = match self {
            Self::Applied => submit_response::Outcome::Applied(proto::Empty {}),
            Self::Buckets(results) => submit_response::Outcome::Buckets(proto::BucketResults {
                results: results.into_iter().map(encode_result).collect(),
            }),
            Self::Decisions(decisions) => submit_response::Outcome::Decisions(proto::Decisions {
                decisions: decisions.iter().map(encode_decision).collect(),
            }),
            Self::Challenges(challenges) => submit_response::Outcome::Challenges(encode_bytes(&challenges)),
            Self::Items(results) => submit_response::Outcome::Items(proto::ItemResults {
                results: results.into_iter().map(|result| proto::ItemResult { rejection: result.err() }).collect(),
            }),
        };
        proto::SubmitResponse { outcome: Some(outcome) }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let decode_result = |item: proto::BucketResult| match require_field(item.result, "BucketResult")? {
            bucket_result::Result::Record(record) => decode(&record).map(Ok),
            bucket_result::Result::Rejection(reason) => Ok(Err(reason)),
        };
        Ok(match require_field(message.outcome, "SubmitResponse")? {
            submit_response::Outcome::Applied(_) => Self::Applied,
            submit_response::Outcome::Buckets(list) => {
                Self::Buckets(list.results.into_iter().map(decode_result).collect::<Result<_, _>>()?)
            }
            submit_response::Outcome::Challenges(bytes) => Self::Challenges(decode(&bytes)?),
            submit_response::Outcome::Items(list) => {
                Self::Items(list.results.into_iter().map(|item| item.rejection.map_or(Ok(()), Err)).collect())
            }
            submit_response::Outcome::Decisions(list) => Self::Decisions(
                list.decisions.into_iter().map(|item| decode_optional(item.value)).collect::<Result<_, _>>()?,
            ),
        })
    }
}

impl Wire for BucketEntry {
    type Proto = proto::BucketEntry;

    fn into_proto(self) -> Self::Proto {
        let decision = self.decision.as_ref().map(encode_bytes);
        proto::BucketEntry {
            record: encode_bytes(&self.record),
            record_index: self.record_index,
            decision,
            migration: encode_bytes(&self.migration),
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let decision = decode_optional(message.decision)?;
        Ok(Self {
            record: decode(&message.record)?,
            record_index: message.record_index,
            decision,
            migration: decode(&message.migration)?,
        })
    }
}

impl Wire for ProviderEntry {
    type Proto = proto::ProviderEntry;

    fn into_proto(self) -> Self::Proto {
        let position = self.position.as_ref().map(encode_bytes);
        proto::ProviderEntry {
            record: encode_bytes(&self.record),
            record_index: self.record_index,
            position,
            custody: encode_bytes(&self.custody),
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let position = decode_optional(message.position)?;
        Ok(Self {
            record: decode(&message.record)?,
            record_index: message.record_index,
            position,
            custody: decode(&message.custody)?,
        })
    }
}

impl Wire for FeedRecord {
    type Proto = proto::FeedRecord;

    fn into_proto(self) -> Self::Proto {
        proto::FeedRecord { index: self.index, time_ms: self.time_ms, record: encode_bytes(&self.record) }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        Ok(Self { index: message.index, time_ms: message.time_ms, record: decode(&message.record)? })
    }
}

impl Wire for FeedBatch {
    type Proto = proto::FeedBatch;

    fn into_proto(self) -> Self::Proto {
        let Self { records, next_index, is_current, is_pruned } = self;
        proto::FeedBatch {
            records: records.into_iter().map(Wire::into_proto).collect(),
            next_index,
            is_current,
            is_pruned,
        }
    }

    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError> {
        let proto::FeedBatch { records, next_index, is_current, is_pruned } = message;
        let records = records.into_iter().map(Wire::from_proto).collect::<Result<_, _>>()?;
        Ok(Self { records, next_index, is_current, is_pruned })
    }
}
