//! Parity files, from which a damaged page of an index file is restored in place.
//!
//! A parity file has the CRC-32 of each page of one immutable file, then the XOR of each group of pages. Consecutive pages
//! are in different groups, so any burst of up to 1/[`GROUP_PAGE_COUNT`] of the file can be restored.

use std::io;
use std::sync::Arc;

use crate::platform::{Caching, Directory, FileReader};
use crate::progress::{is_data_unreadable, is_device_error};

const PAGE_BYTES: usize = 4096;
const GROUP_PAGE_COUNT: usize = 32;
const READ_PAGE_COUNT: usize = 64;
const CHECKSUM_BYTES: usize = 4;
/// Stands for each byte of an unreadable page. No page of a table consists of it.
const FILLER_BYTE: u8 = 0xff;

/// Writes and syncs the parity of the file `name` in `tables`, under the same name in `parity`.
///
/// It writes nothing if the disk fails to read a page. The next [`repair_pages`] tries again.
pub(super) fn write_parity(tables: &Arc<dyn Directory>, parity: &Arc<dyn Directory>, name: &str) -> io::Result<()> {
    let file = PagedFile::new(tables.open_reader(name, Caching::Buffered)?)?;
    let mut bytes = vec![0; file.get_parity_length()];
    let (checksums, groups) = bytes.split_at_mut(file.page_count * CHECKSUM_BYTES);
    let unreadable_count = file.visit_pages(|index, page| {
        checksums.as_chunks_mut().0[index] = crc32fast::hash(page).to_le_bytes();
        file.add_to_group(groups, index, page);
    })?;
    if unreadable_count > 0 {
        tracing::warn!(table = name, unreadable_count, "cannot read an index file, so its parity waits for the scrub");
        return Ok(());
    }
    let mut writer = parity.create_file(name, Caching::Buffered)?;
    writer.write_at(&bytes, 0)?;
    writer.sync()
}

/// Restores each damaged page of the file `name` in `tables` whose group has no other. Returns their number.
///
/// Writes the parity again if that is what is damaged.
pub(super) fn repair_pages(tables: &Arc<dyn Directory>, parity: &Arc<dyn Directory>, name: &str) -> io::Result<u64> {
    let file = PagedFile::new(tables.open_reader(name, Caching::Buffered)?)?;
    let mut bytes = match parity.read_file(name) {
        Ok(bytes) if bytes.len() == file.get_parity_length() => bytes,
        Err(error) if !is_data_unreadable(&error) => return Err(error),
        _ => return write_parity(tables, parity, name).map(|()| 0),
    };
    let (checksums, groups) = bytes.split_at_mut(file.page_count * CHECKSUM_BYTES);
    let is_intact = |index: usize, page: &[u8]| checksums.as_chunks().0[index] == crc32fast::hash(page).to_le_bytes();
    let mut damaged_pages = Vec::new();
    file.visit_pages(|index, page| match is_intact(index, page) {
        true => file.add_to_group(groups, index, page),
        false => damaged_pages.push((index, page.len())),
    })?;
    if damaged_pages.is_empty() && groups.iter().all(|byte| *byte == 0) {
        return Ok(0);
    }
    // The table is intact if all of its pages match either their checksums or their groups.
    let mut sums = groups.to_vec();
    file.visit_pages(|index, page| {
        if !is_intact(index, page) {
            file.add_to_group(&mut sums, index, page);
        }
    })?;
    if damaged_pages.is_empty() || sums.iter().all(|byte| *byte == 0) {
        tracing::warn!(table = name, "writing the damaged parity of an index file again");
        return write_parity(tables, parity, name).map(|()| 0);
    }
    let (mut writer, mut repaired_count) = (tables.open_writer(name)?, 0);
    let mut has_filler = false;
    for (index, length) in damaged_pages {
        let page = &groups[index % file.group_count * PAGE_BYTES..][..length];
        if is_intact(index, page) && length > CHECKSUM_BYTES && page.iter().all(|byte| *byte == FILLER_BYTE) {
            // Release 0.4 computed this parity after a failed read.
            has_filler = true;
        } else if is_intact(index, page) {
            writer.write_at(page, (index * PAGE_BYTES) as u64)?;
            repaired_count += 1;
        }
    }
    writer.sync()?;
    if has_filler {
        write_parity(tables, parity, name)?;
    }
    Ok(repaired_count)
}

struct PagedFile {
    file: Box<dyn FileReader>,
    length: usize,
    page_count: usize,
    group_count: usize,
}

impl PagedFile {
    fn new(file: Box<dyn FileReader>) -> io::Result<Self> {
        let length = file.get_length()? as usize;
        let page_count = length.div_ceil(PAGE_BYTES);
        Ok(Self { file, length, page_count, group_count: page_count.div_ceil(GROUP_PAGE_COUNT) })
    }

    fn get_parity_length(&self) -> usize {
        self.page_count * CHECKSUM_BYTES + self.group_count * PAGE_BYTES
    }

    fn add_to_group(&self, groups: &mut [u8], index: usize, page: &[u8]) {
        groups[index % self.group_count * PAGE_BYTES..].iter_mut().zip(page).for_each(|(sum, byte)| *sum ^= byte);
    }

    /// Passes an unreadable page as a filler, which fails its checksum. Returns the number of those pages.
    fn visit_pages(&self, mut visit_page: impl FnMut(usize, &[u8])) -> io::Result<usize> {
        let (mut buffer, mut unreadable_count) = (vec![0; READ_PAGE_COUNT * PAGE_BYTES], 0);
        for first_index in (0..self.page_count).step_by(READ_PAGE_COUNT) {
            buffer.truncate(self.length - first_index * PAGE_BYTES);
            let is_read = self.file.read_exact_at(&mut buffer, (first_index * PAGE_BYTES) as u64).is_ok();
            for (index, page) in (first_index..).zip(buffer.chunks_mut(PAGE_BYTES)) {
                match if is_read { Ok(()) } else { self.file.read_exact_at(page, (index * PAGE_BYTES) as u64) } {
                    Err(error) if is_data_unreadable(&error) || is_device_error(&error) => {
                        page.fill(FILLER_BYTE);
                        unreadable_count += 1;
                    }
                    result => result?,
                }
                visit_page(index, page);
            }
        }
        Ok(unreadable_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::platform::{Platform, SimulatedPlatform};

    /// Returns the directories of the tables and of their parity, and the contents of the table `0`.
    fn write_table(platform: &SimulatedPlatform) -> ([Arc<dyn Directory>; 2], Vec<u8>) {
        let directories = ["/tables", "/parity"].map(|path| platform.open_directory(path.as_ref()).unwrap());
        let bytes = Vec::from_iter((0..3 * PAGE_BYTES).map(|index| (index % 251) as u8));
        directories[0].replace_file("0", &bytes).unwrap();
        (directories, bytes)
    }

    #[test]
    fn failed_read_for_the_parity_changes_no_page() {
        let platform = SimulatedPlatform::new(0, &["tables", "parity"]);
        let ([tables, parity], bytes) = write_table(&platform);
        platform.set_read_error_percent(100);
        write_parity(&tables, &parity, "0").unwrap();
        platform.set_read_error_percent(0);
        assert!(!parity.contains_name("0").unwrap());
        assert_eq!(repair_pages(&tables, &parity, "0").unwrap(), 0);
        assert!(parity.contains_name("0").unwrap() && tables.read_file("0").unwrap() == bytes);
    }

    #[test]
    fn parity_with_a_filler_is_replaced() {
        let platform = SimulatedPlatform::new(0, &["tables", "parity"]);
        let ([tables, parity], bytes) = write_table(&platform);
        platform.corrupt_file("/tables/0".as_ref(), |bytes| bytes[..PAGE_BYTES].fill(0xff));
        write_parity(&tables, &parity, "0").unwrap();
        tables.replace_file("0", &bytes).unwrap();
        assert_eq!(repair_pages(&tables, &parity, "0").unwrap(), 0);
        platform.corrupt_file("/tables/0".as_ref(), |bytes| bytes[0] ^= 1);
        assert_eq!(repair_pages(&tables, &parity, "0").unwrap(), 1);
        assert!(tables.read_file("0").unwrap() == bytes);
    }
}
