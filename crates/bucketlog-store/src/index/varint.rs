//! Variable-length integers inside Borsh values.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use varint_rs::{VarintReader, VarintWriter};

use crate::journal::frame::Location;

/// Takes one byte for each 7 significant bits.
#[derive(Clone, Copy)]
pub(crate) struct Varint(pub u64);

impl BorshSerialize for Varint {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        // Most values have one byte, and the library's loop is not inlined.
        if self.0 < 0x80 { writer.write_all(&[self.0 as u8]) } else { writer.write_u64_varint(self.0) }
    }
}

impl BorshDeserialize for Varint {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        // The library overflows a shift on an eleventh byte.
        io::Read::take(reader, 10).read_u64_varint().map(Self)
    }
}

impl BorshSerialize for Location {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        [self.position, self.length.into()].map(Varint).serialize(writer)
    }
}

impl BorshDeserialize for Location {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self { position: read(reader)?, length: read(reader)? })
    }
}

/// Encodes an integer field as a [`Varint`].
#[inline]
pub(crate) fn write<T: Copy + Into<u64>>(value: &T, writer: &mut impl io::Write) -> io::Result<()> {
    Varint((*value).into()).serialize(writer)
}

#[inline]
pub(crate) fn read<T: TryFrom<u64>>(reader: &mut impl io::Read) -> io::Result<T> {
    T::try_from(Varint::deserialize_reader(reader)?.0).map_err(|_| io::ErrorKind::InvalidData.into())
}
