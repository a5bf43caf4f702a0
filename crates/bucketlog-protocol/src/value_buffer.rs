//! Reads values of known length from a byte stream that is cut at arbitrary positions.

use std::borrow::Cow;

use borsh::BorshDeserialize;
use bucketlog_proof::{VerifyError, decode};

/// The beginning of a value that the input has cut. It holds no memory otherwise.
#[derive(Debug, Default)]
pub(crate) struct ValueBuffer(Vec<u8>);

impl ValueBuffer {
    /// Returns the next `length` bytes, or buffers all of `input` if it has fewer. The next call then repeats `length`.
    pub fn take_bytes<'a>(&mut self, input: &mut &'a [u8], length: usize) -> Option<Cow<'a, [u8]>> {
        let missing_bytes = length - self.0.len();
        let bytes = input.split_off(..input.len().min(missing_bytes)).unwrap_or_default();
        if bytes.len() == length {
            return Some(bytes.into());
        }
        if !bytes.is_empty() {
            self.0.reserve_exact(missing_bytes);
            self.0.extend_from_slice(bytes);
        }
        (self.0.len() == length).then(|| std::mem::take(&mut self.0).into())
    }

    /// Like [`Self::take_bytes`], and decodes them.
    pub fn take_value<T: BorshDeserialize>(
        &mut self,
        input: &mut &[u8],
        length: usize,
    ) -> Result<Option<T>, VerifyError> {
        self.take_bytes(input, length).map(|bytes| decode(&bytes)).transpose()
    }
}
