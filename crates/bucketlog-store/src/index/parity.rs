//! Parity files, from which a damaged page of an index file is restored in place.
//!
//! A parity file has the CRC-32 of each page of one immutable file, then the XOR of each group of pages. Consecutive pages
//! are in different groups, so any burst of up to 1/[`GROUP_PAGE_COUNT`] of the file can be restored.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::progress::{is_data_unreadable, is_device_error};

const PAGE_BYTES: usize = 4096;
const GROUP_PAGE_COUNT: usize = 32;
const READ_PAGE_COUNT: usize = 64;
const CHECKSUM_BYTES: usize = 4;

/// Creates the parity file of the file at `path`. It is not synced, since its checksums reject a wrong repair.
pub(super) fn write_parity(path: &Path, parity_path: &Path) -> io::Result<()> {
    let file = PagedFile::new(File::open(path)?)?;
    let mut bytes = vec![0; file.get_parity_length()];
    let (checksums, groups) = bytes.split_at_mut(file.page_count * CHECKSUM_BYTES);
    file.visit_pages(|index, page| {
        checksums.as_chunks_mut().0[index] = crc32fast::hash(page).to_le_bytes();
        file.add_to_group(groups, index, page);
    })?;
    let temporary_path = parity_path.with_extension("temporary");
    fs::write(&temporary_path, bytes).and_then(|()| fs::rename(temporary_path, parity_path))
}

/// Restores each damaged page of the file at `path` whose group has no other. Returns their number.
pub(super) fn repair_pages(path: &Path, parity_path: &Path) -> io::Result<u64> {
    let file = PagedFile::new(File::options().read(true).write(true).open(path)?)?;
    let mut bytes = fs::read(parity_path)?;
    if bytes.len() != file.get_parity_length() {
        return Ok(0);
    }
    let (checksums, groups) = bytes.split_at_mut(file.page_count * CHECKSUM_BYTES);
    let is_intact = |index: usize, page: &[u8]| checksums.as_chunks().0[index] == crc32fast::hash(page).to_le_bytes();
    let mut damaged_pages = Vec::new();
    file.visit_pages(|index, page| match is_intact(index, page) {
        true => file.add_to_group(groups, index, page),
        false => damaged_pages.push((index, page.len())),
    })?;
    let mut repaired_count = 0;
    for (index, length) in damaged_pages {
        let page = &groups[index % file.group_count * PAGE_BYTES..][..length];
        if is_intact(index, page) {
            file.file.write_all_at(page, (index * PAGE_BYTES) as u64)?;
            repaired_count += 1;
        }
    }
    file.file.sync_data().map(|()| repaired_count)
}

struct PagedFile {
    file: File,
    length: usize,
    page_count: usize,
    group_count: usize,
}

impl PagedFile {
    fn new(file: File) -> io::Result<Self> {
        let length = file.metadata()?.len() as usize;
        let page_count = length.div_ceil(PAGE_BYTES);
        Ok(Self { file, length, page_count, group_count: page_count.div_ceil(GROUP_PAGE_COUNT) })
    }

    fn get_parity_length(&self) -> usize {
        self.page_count * CHECKSUM_BYTES + self.group_count * PAGE_BYTES
    }

    fn add_to_group(&self, groups: &mut [u8], index: usize, page: &[u8]) {
        groups[index % self.group_count * PAGE_BYTES..].iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
    }

    /// Passes an unreadable page as a filler, which fails its checksum.
    fn visit_pages(&self, mut visit_page: impl FnMut(usize, &[u8])) -> io::Result<()> {
        let mut buffer = vec![0; READ_PAGE_COUNT * PAGE_BYTES];
        for first_index in (0..self.page_count).step_by(READ_PAGE_COUNT) {
            buffer.truncate(self.length - first_index * PAGE_BYTES);
            let is_read = self.file.read_exact_at(&mut buffer, (first_index * PAGE_BYTES) as u64).is_ok();
            for (index, page) in (first_index..).zip(buffer.chunks_mut(PAGE_BYTES)) {
                match if is_read { Ok(()) } else { self.file.read_exact_at(page, (index * PAGE_BYTES) as u64) } {
                    Err(error) if is_data_unreadable(&error) || is_device_error(&error) => page.fill(0xff),
                    result => result?,
                }
                visit_page(index, page);
            }
        }
        Ok(())
    }
}
