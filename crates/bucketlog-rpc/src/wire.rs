//! Conversion between domain types and protobuf messages.

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{VerifyError, decode, encode};
use bytes::Bytes;

/// A domain type with a protobuf form.
pub trait Wire: Sized {
    type Proto;

    fn into_proto(self) -> Self::Proto;

    /// Checks structure only. It verifies no signature or proof.
    fn from_proto(message: Self::Proto) -> Result<Self, VerifyError>;
}

/// Returns the canonical encoding of `value` as a protobuf field.
pub fn encode_bytes(value: &impl BorshSerialize) -> Bytes {
    encode(value).into()
}

pub(crate) fn encode_list(values: &[impl BorshSerialize]) -> Vec<Bytes> {
    values.iter().map(encode_bytes).collect()
}

pub(crate) fn decode_optional<T: BorshDeserialize>(field: Option<Bytes>) -> Result<Option<T>, VerifyError> {
    field.map(|bytes| decode(&bytes)).transpose()
}

pub(crate) fn decode_list<T: BorshDeserialize>(fields: Vec<Bytes>) -> Result<Vec<T>, VerifyError> {
    fields.iter().map(|bytes| decode(bytes)).collect()
}

pub(crate) fn require_field<T>(field: Option<T>, format: &'static str) -> Result<T, VerifyError> {
    field.ok_or_else(|| VerifyError::Malformed { format, reason: "no variant is set".into() })
}

/// Replaces control characters, so that a remote party's text is safe to print.
pub(crate) fn sanitize_text(text: &str) -> String {
    const MAX_CHARACTERS: usize = 1024;
    text.chars().take(MAX_CHARACTERS).map(|character| if character.is_control() { ' ' } else { character }).collect()
}
