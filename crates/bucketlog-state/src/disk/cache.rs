//! The file of a cached item: `BLAKE3 hash of the item || length: u32 || item`. It has no lock and is never synced.

use std::fs::{self, DirEntry, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use bytes::Bytes;

use super::{allow_missing, create_file};
use crate::CacheItem;

/// Ignores the bytes after the item, which remain of a longer one.
pub(super) fn read_item(path: &Path) -> Option<Bytes> {
    let bytes = Bytes::from(fs::read(path).ok()?);
    let (hash, remainder) = bytes.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    let (length, remainder) = remainder.split_first_chunk()?;
    let item = remainder.get(..u32::from_le_bytes(*length) as usize)?;
    (blake3::hash(item) == *hash).then(|| bytes.slice_ref(item))
}

/// Overwrites the start of the file. After a truncation or a rename, ext4 would write it to disk at once.
pub(super) fn write_item(path: &Path, item: Option<&[u8]>) -> io::Result<()> {
    let Some(item) = item else { return allow_missing(fs::remove_file(path)).map(drop) };
    let bytes = [&blake3::hash(item).as_bytes()[..], &(item.len() as u32).to_le_bytes(), item].concat();
    create_file(path, File::options().write(true))?.write_all(&bytes)
}

pub(super) fn describe_item(file: &DirEntry, key: String) -> Option<CacheItem> {
    let metadata = file.metadata().ok().filter(|metadata| metadata.is_file())?;
    let write_time = metadata.modified().ok()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    Some(CacheItem { key, byte_count: metadata.len(), write_time })
}
