//! Searches and damages the files of the demo's nodes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};
use memchr::memmem;

/// Fails if a file under `path` contains one of `secrets`. Returns the number of files.
pub(super) fn check_secrets_absent(path: &Path, secrets: &[&str]) -> Result<usize> {
    if path.is_dir() {
        return path.read_dir()?.map(|entry| check_secrets_absent(&entry?.path(), secrets)).sum();
    }
    let bytes = fs::read(path)?;
    let contains_secret = secrets.iter().any(|secret| memmem::find(&bytes, secret.as_bytes()).is_some());
    ensure!(!contains_secret, "{} contains a client's secret", path.display());
    Ok(1)
}

/// Overwrites each copy of `blob` in the segments of `journal_directory` with zeros. Returns false if there is none.
pub(super) fn damage_blob(journal_directory: &Path, blob: &[u8]) -> Result<bool> {
    let mut is_damaged = false;
    for entry in journal_directory.read_dir()? {
        let path = entry?.path();
        for offset in memmem::find_iter(&fs::read(&path)?, blob) {
            let segment = File::options().write(true).open(&path)?;
            segment.write_all_at(&vec![0; blob.len()], offset as u64)?;
            segment.sync_data()?;
            is_damaged = true;
        }
    }
    Ok(is_damaged)
}
