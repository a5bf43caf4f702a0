//! Protobuf decoding whose memory is bounded. An empty element takes 2 bytes on the wire and over 100 once decoded.

use std::any::TypeId;
use std::marker::PhantomData;

use bytes::Buf;
use prost::Message;
use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use tonic::Status;
use tonic::codec::{Codec, DecodeBuf, Decoder};
use tonic_prost::ProstEncoder;

use crate::proto;

/// The most fields of one message, counting each element of a list. It exceeds the valid appends that fit a batch.
pub const MAX_FIELD_COUNT: usize = 32_768;
/// The longest `ReadRequest`, whose list of integers grows eightfold when it is decoded.
const MAX_READ_REQUEST_BYTES: usize = 4096;
/// The fields of `ReadResponse` that are messages with lists of their own.
const READ_RESPONSE_NESTED_TAGS: [u32; 2] = [2, 3];

/// The codec of every generated client and server. It encodes `T` and decodes `U`.
pub struct BoundedCodec<T, U>(PhantomData<(T, U)>);

impl<T, U> Default for BoundedCodec<T, U> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<T: Message + 'static, U: Message + Default + 'static> Codec for BoundedCodec<T, U> {
    type Encode = T;
    type Decode = U;
    type Encoder = ProstEncoder<T>;
    type Decoder = Self;

    fn encoder(&mut self) -> Self::Encoder {
        ProstEncoder::default()
    }

    fn decoder(&mut self) -> Self {
        Self::default()
    }
}

impl<T, U: Message + Default + 'static> Decoder for BoundedCodec<T, U> {
    type Item = U;
    type Error = Status;

    fn decode(&mut self, buffer: &mut DecodeBuf<'_>) -> Result<Option<U>, Status> {
        decode_bounded(buffer.copy_to_bytes(buffer.remaining())).map(Some)
    }
}

/// Decodes a message, unless it has more than [`MAX_FIELD_COUNT`] fields.
pub fn decode_bounded<U: Message + Default + 'static>(bytes: bytes::Bytes) -> Result<U, Status> {
    let describe_error = |reason: String| Status::invalid_argument(format!("malformed protobuf message: {reason}"));
    if TypeId::of::<U>() == TypeId::of::<proto::ReadRequest>() && bytes.len() > MAX_READ_REQUEST_BYTES {
        return Err(describe_error(format!("it has {} bytes, expected at most {MAX_READ_REQUEST_BYTES}", bytes.len())));
    }
    let is_read_response = TypeId::of::<U>() == TypeId::of::<proto::ReadResponse>();
    let nested_tags = if is_read_response { &READ_RESPONSE_NESTED_TAGS[..] } else { &[] };
    // A field takes at least 2 bytes, so a short message needs no count.
    if bytes.len() > 2 * MAX_FIELD_COUNT {
        let field_count = count_fields(&bytes, nested_tags).map_err(|error| describe_error(error.to_string()))?;
        if field_count > MAX_FIELD_COUNT {
            return Err(describe_error(format!("it has {field_count} fields, expected at most {MAX_FIELD_COUNT}")));
        }
    }
    U::decode(bytes).map_err(|error| describe_error(error.to_string()))
}

/// Counts the fields of a message, and those of the messages in its fields with `nested_tags`.
fn count_fields(mut bytes: &[u8], nested_tags: &[u32]) -> Result<usize, prost::DecodeError> {
    let mut field_count = 0;
    while !bytes.is_empty() {
        let (tag, wire_type) = decode_key(&mut bytes)?;
        let start = bytes;
        skip_field(wire_type, tag, &mut bytes, DecodeContext::default())?;
        field_count += 1;
        if wire_type == WireType::LengthDelimited && nested_tags.contains(&tag) {
            let mut field = &start[..start.len() - bytes.len()];
            decode_varint(&mut field)?;
            field_count += count_fields(field, &[])?;
        }
    }
    Ok(field_count)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_again<U: Message + Default + 'static>(message: &U) -> Result<U, String> {
        decode_bounded(message.encode_to_vec().into()).map_err(|status| status.message().to_owned())
    }

    #[test]
    fn long_lists_are_refused_before_they_are_decoded() {
        let request = proto::AppendRequest { request_id: 1, ..Default::default() };
        let mut batch = proto::AppendBatch { requests: vec![request; MAX_FIELD_COUNT] };
        assert_eq!(decode_again(&batch).as_ref(), Ok(&batch));
        batch.requests.push(Default::default());
        assert!(decode_again(&batch).unwrap_err().contains("32769 fields"));

        let range = proto::LogRange { entries: vec![Default::default(); MAX_FIELD_COUNT], ..Default::default() };
        let response = proto::ReadResponse { range: Some(range), ..Default::default() };
        assert!(decode_again(&response).unwrap_err().contains("32769 fields"));
        let request = proto::ReadRequest { known_sizes: vec![0; MAX_READ_REQUEST_BYTES], ..Default::default() };
        assert!(decode_again(&request).unwrap_err().contains("expected at most 4096"));
    }
}
