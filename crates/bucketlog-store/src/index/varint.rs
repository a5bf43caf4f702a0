//! Variable-length integers inside Borsh values.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use varint_rs::{VarintReader, VarintWriter};

/// Takes one byte for each 7 significant bits.
#[derive(Clone, Copy)]
pub(crate) struct Varint(pub u64);

impl BorshSerialize for Varint {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_u64_varint(self.0)
    }
}

impl BorshDeserialize for Varint {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // The library overflows a shift on an eleventh byte.
        io::Read::take(reader, 10).read_u64_varint().map(Self)
    }
}
