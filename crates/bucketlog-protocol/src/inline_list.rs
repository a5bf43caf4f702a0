//! Encodes a `SmallVec` like a `Vec`, for Borsh's `serialize_with` and `deserialize_with`.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::{Array, SmallVec};

pub fn write_list<T: BorshSerialize>(list: &[T], writer: &mut impl io::Write) -> io::Result<()> {
    list.serialize(writer)
}

/// The list grows with the items that are read, so a false length reserves no memory.
pub fn read_list<A: Array<Item: BorshDeserialize>>(reader: &mut impl io::Read) -> io::Result<SmallVec<A>> {
    (0..u32::deserialize_reader(reader)?).map(|_| A::Item::deserialize_reader(reader)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_equals_that_of_a_vec() {
        for length in 0..5 {
            let expected = Vec::from_iter(0..length);
            let mut bytes = Vec::new();
            write_list(&SmallVec::<[u64; 2]>::from_slice(&expected), &mut bytes).unwrap();
            assert_eq!(bytes, borsh::to_vec(&expected).unwrap());
            assert_eq!(read_list::<[u64; 2]>(&mut &bytes[..]).unwrap()[..], expected);
            assert!(read_list::<[u64; 2]>(&mut &bytes[..bytes.len() - 1]).is_err());
        }
        assert!(read_list::<[u64; 2]>(&mut &[0xff; 12][..]).is_err());
    }
}
