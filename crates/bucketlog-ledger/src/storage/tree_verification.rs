//! Verifies a tree's files before lsm-tree opens them.
//!
//! lsm-tree stores a checksum of its manifest and of each table, but does not check them, and allocates by lengths
//! that it has not verified yet.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use borsh::BorshDeserialize;
use xxhash_rust::xxh3::Xxh3;

use crate::state::StoreError;

/// Startup verifies this much, newest levels first, so its duration is bounded. Reads verify each block too.
const MAX_VERIFIED_BYTES: u64 = 2 << 30;

/// A table's ID, checksum type, checksum and sequence number.
type TableEntry = (u64, u8, u128, u64);

pub fn verify_tree(tree_path: &Path) -> Result<(), StoreError> {
    let read_pointer = || <(u64, u128)>::deserialize_reader(&mut File::open(tree_path.join("current"))?);
    let (version_id, checksum) = read_pointer().map_err(lsm_tree::Error::Io)?;
    let manifest_path = tree_path.join(format!("v{version_id}"));
    verify_file(&manifest_path, checksum)?;
    let mut verified_bytes = 0;
    for (id, _, checksum, _) in list_tables(&manifest_path)? {
        verified_bytes += verify_file(&tree_path.join("tables").join(id.to_string()), checksum)?;
        if verified_bytes >= MAX_VERIFIED_BYTES {
            break;
        }
    }
    Ok(())
}

/// Reads a verified manifest, which lists the runs of tables of each level.
fn list_tables(manifest_path: &Path) -> io::Result<Vec<TableEntry>> {
    let archive = sfa::Reader::new(manifest_path).map_err(io::Error::other)?;
    let section = archive.toc().section(b"tables").ok_or_else(|| io::Error::other("the manifest lists no tables"))?;
    let reader = &mut section.buf_reader(manifest_path)?;
    let mut tables = Vec::new();
    for _level in 0..u8::deserialize_reader(reader)? {
        for _run in 0..u8::deserialize_reader(reader)? {
            tables.extend(Vec::<TableEntry>::deserialize_reader(reader)?);
        }
    }
    Ok(tables)
}

/// Checks a file's XXH3 checksum and returns its length.
fn verify_file(path: &Path, checksum: u128) -> Result<u64, StoreError> {
    let mut file = File::open(path).map_err(lsm_tree::Error::Io)?;
    let (mut hasher, mut buffer) = (Xxh3::new(), vec![0; 1 << 18]);
    while let length @ 1.. = file.read(&mut buffer)? {
        hasher.update(&buffer[..length]);
    }
    if hasher.digest128() != checksum {
        return Err(StoreError::Corrupt(format!("checksum mismatch in {}", path.display())));
    }
    Ok(file.metadata()?.len())
}
