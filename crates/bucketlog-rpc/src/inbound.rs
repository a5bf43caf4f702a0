//! Charges a partly received request message to its connection's budget. gRPC buffers a message until it is complete,
//! so a caller could otherwise make a server hold the largest message once for each of its calls.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming};
use tonic::Status;

use crate::budget::{ConnectionBudget, Permit};

/// A compression flag and a big-endian length.
const PREFIX_BYTES: usize = 5;

pub(crate) struct BudgetedBody {
    body: Incoming,
    budget: ConnectionBudget,
    framing: Framing,
    permit: Option<Permit>,
}

/// Follows the boundaries of gRPC messages in a byte stream.
#[derive(Default)]
struct Framing {
    prefix: [u8; PREFIX_BYTES],
    prefix_length: usize,
    /// The bytes that the current message still lacks after its prefix.
    missing_bytes: usize,
}

impl Framing {
    /// Skips `data`, and returns true if a message's prefix ended within it.
    fn skip_data(&mut self, mut data: &[u8]) -> bool {
        let mut has_new_message = false;
        loop {
            let skipped_bytes = self.missing_bytes.min(data.len());
            self.missing_bytes -= skipped_bytes;
            let Some((byte, rest)) = data[skipped_bytes..].split_first() else { return has_new_message };
            data = rest;
            self.prefix[self.prefix_length] = *byte;
            self.prefix_length = (self.prefix_length + 1) % PREFIX_BYTES;
            if self.prefix_length == 0 {
                self.missing_bytes = self.get_message_length();
                has_new_message = true;
            }
        }
    }

    fn get_message_length(&self) -> usize {
        let [_, length @ ..] = self.prefix;
        u32::from_be_bytes(length) as usize
    }
}

impl BudgetedBody {
    pub fn new(body: Incoming, budget: ConnectionBudget) -> Self {
        Self { body, budget, framing: Framing::default(), permit: None }
    }

    fn charge_data(&mut self, data: &[u8]) -> Result<(), Status> {
        if self.framing.skip_data(data) || self.framing.missing_bytes == 0 {
            self.permit = None;
        }
        let length = self.framing.get_message_length();
        // The decoder refuses a longer message as soon as it has the prefix.
        if self.framing.missing_bytes > 0 && self.permit.is_none() && length <= crate::MAX_MESSAGE_BYTES {
            let describe_overload = || Status::resource_exhausted(format!("no buffer is free for {length} bytes"));
            self.permit = Some(self.budget.reserve_inbound(length).ok_or_else(describe_overload)?);
        }
        Ok(())
    }
}

impl Body for BudgetedBody {
    type Data = Bytes;
    type Error = Status;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>, Status>>> {
        Poll::Ready(ready!(Pin::new(&mut self.body).poll_frame(context)).map(|result| {
            let frame = result.map_err(|error| Status::from_error(error.into()))?;
            frame.data_ref().map_or(Ok(()), |data| self.charge_data(data))?;
            Ok(frame)
        }))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_boundaries_are_found_at_any_chunk_length() {
        let stream = [&[0, 0, 0, 0, 2, 7, 7][..], &[0; 5], &[0, 0, 0, 1, 4, 7]].concat();
        for chunk_length in 1..=stream.len() {
            let mut framing = Framing::default();
            stream.chunks(chunk_length).for_each(|chunk| _ = framing.skip_data(chunk));
            assert_eq!((framing.get_message_length(), framing.missing_bytes), (260, 259));
        }
    }
}
