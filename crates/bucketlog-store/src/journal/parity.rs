//! Parity of the segments that wait for their footers, from which one damaged block of each stripe is restored in place.
//!
//! A segment's parity file has one [`Slot`] for each stripe. It is derived data: no sync waits for it, a failed write ends it,
//! and a block is restored only if the stripe's checksum confirms the result. See `journal/journal-parity.md`.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::batch::{BLOCK_BYTES, Batch};
use super::segments::Segments;
use crate::platform::{Caching, Directory, FileWriter, check_disk_access, ignore_missing};
use crate::progress::{is_data_unreadable, is_device_error};

const DIRECTORY_NAME: &str = "journal-parity";
/// The parity adds 1.6% to the journal's writes.
const STRIPE_BYTES: u64 = 256 << 10;
const CACHE_LINE_BYTES: usize = 64;
const SLOT_BYTES: usize = 16 + BLOCK_BYTES;

type Block = [u8; BLOCK_BYTES];

#[derive(BorshSerialize, BorshDeserialize)]
struct Slot {
    /// The slot covers this many blocks from the start of its stripe.
    block_count: u64,
    /// The XOR of their hashes.
    checksum: u64,
    /// The XOR of their contents.
    sum: Block,
}

impl Slot {
    /// Adds or removes `block`, which is at `offset` of its segment.
    fn toggle_block(&mut self, block: &Block, offset: u64) {
        self.checksum ^= xxh3_64_with_seed(block, offset);
        self.sum.iter_mut().zip(block).for_each(|(sum, byte)| *sum ^= byte);
    }
}

#[derive(Default)]
pub(crate) struct JournalParity(Mutex<ParityState>);

#[derive(Default)]
struct ParityState {
    directory: Option<Arc<dyn Directory>>,
    /// Those of the segments that have a parity file.
    starts: BTreeSet<u64>,
    /// That of the last segment.
    writer: Option<ParityWriter>,
}

struct ParityWriter {
    file: Box<dyn FileWriter>,
    /// The slots from stripe `first_index` on. The file has the earlier ones.
    slots: Vec<Slot>,
    first_index: u64,
    has_unwritten_blocks: bool,
}

impl JournalParity {
    /// Lists the files in the data directory `root`. After an error, no segment has parity.
    pub fn list(root: &dyn Directory) -> Self {
        let directory = root.open_directory(DIRECTORY_NAME).ok();
        let names = directory.iter().flat_map(|directory| directory.list_names().unwrap_or_default());
        let starts = names.filter_map(|name| u64::from_str_radix(&name, 16).ok()).collect();
        Self(Mutex::new(ParityState { directory, starts, writer: None }))
    }

    /// Adds `batch`, which is durable and follows the previous one.
    pub fn add_batch(&self, root: &(dyn Directory + 'static), batch: &Batch) {
        let state = &mut *self.0.lock();
        if batch.start == batch.segment_start {
            state.write_slots();
            state.writer = state.create_writer(root, batch.start).inspect_err(log_error).ok();
        }
        if let Some(writer) = &mut state.writer {
            writer.add_blocks(batch.start - batch.segment_start, batch.buffer.as_slice());
        }
    }

    /// Writes the new slots to the page cache, which outlives the process.
    pub fn write_slots(&self) {
        self.0.lock().write_slots();
    }

    /// Makes the last segment's parity durable, and ends it.
    pub fn close_file(&self) {
        let state = &mut *self.0.lock();
        state.write_slots();
        if let Some((mut writer, directory)) = state.writer.take().zip(state.directory.as_ref()) {
            writer.file.sync().and_then(|()| directory.sync()).inspect_err(log_error).ok();
        }
    }

    /// Durably removes the files of the segments whose starts `is_obsolete` accepts.
    pub fn remove_files(&self, is_obsolete: impl Fn(u64) -> bool) -> io::Result<()> {
        let state = self.0.lock();
        let (Some(directory), mut starts) = (state.directory.clone(), state.starts.clone()) else { return Ok(()) };
        drop(state);
        starts.retain(|start| is_obsolete(*start));
        for start in &starts {
            ignore_missing(directory.remove_file(&get_file_name(*start)))?;
            self.0.lock().starts.remove(start);
        }
        if starts.is_empty() { Ok(()) } else { directory.sync() }
    }

    /// Returns the slot of stripe `index` of the segment at `start`, if it has one.
    fn read_slot(&self, start: u64, index: u64) -> io::Result<Option<Slot>> {
        let state = &mut *self.0.lock();
        state.write_slots();
        let Some(directory) = state.directory.as_ref().filter(|_| state.starts.contains(&start)) else {
            return Ok(None);
        };
        let (file, mut bytes) = (directory.open_reader(&get_file_name(start), Caching::Buffered)?, [0; SLOT_BYTES]);
        match file.read_exact_at(&mut bytes, index * SLOT_BYTES as u64) {
            Err(error) if is_data_unreadable(&error) => Ok(None),
            result => result.and_then(|()| borsh::from_slice(&bytes)).map(Some),
        }
    }
}

impl ParityState {
    fn create_writer(&mut self, root: &(dyn Directory + 'static), start: u64) -> io::Result<ParityWriter> {
        let directory = self.directory.clone().map_or_else(|| root.open_or_create_directory(DIRECTORY_NAME), Ok)?;
        let file = self.directory.insert(directory).create_file(&get_file_name(start), Caching::Buffered)?;
        self.starts.insert(start);
        Ok(ParityWriter { file, slots: Vec::new(), first_index: 0, has_unwritten_blocks: false })
    }

    fn write_slots(&mut self) {
        self.writer.take_if(|writer| writer.write_slots().inspect_err(log_error).is_err());
    }
}

impl ParityWriter {
    /// Adds whole blocks at `offset` of the file, which follow the previous ones.
    fn add_blocks(&mut self, offset: u64, bytes: &[u8]) {
        for (offset, block) in (offset..).step_by(BLOCK_BYTES).zip(bytes.as_chunks().0) {
            // Other threads have written the batch, and the hardware's prefetcher stops at the end of each page.
            for next_offset in (BLOCK_BYTES..2 * BLOCK_BYTES).step_by(CACHE_LINE_BYTES) {
                branches::prefetch_read_data::<u8, 0>(block.as_ptr().wrapping_add(next_offset));
            }
            if offset.is_multiple_of(STRIPE_BYTES) {
                self.slots.push(Slot { block_count: 0, checksum: 0, sum: [0; _] });
            }
            let slot = self.slots.last_mut().expect("a file starts with a stripe");
            slot.toggle_block(block, offset);
            slot.block_count += 1;
            self.has_unwritten_blocks = true;
        }
    }

    fn write_slots(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.has_unwritten_blocks) {
            let mut bytes = Vec::with_capacity(self.slots.len() * SLOT_BYTES);
            self.slots.iter().try_for_each(|slot| slot.serialize(&mut bytes))?;
            self.file.write_at(&bytes, self.first_index * SLOT_BYTES as u64)?;
            self.first_index += self.slots.drain(..self.slots.len() - 1).count() as u64;
        }
        Ok(())
    }
}

impl Segments {
    /// Restores a damaged block at `positions`, which are in one segment, if it can. Returns true if one of their stripes is
    /// intact now, so that the caller should read again. Fails only on a thread that may not wait for the disk.
    pub fn restore_blocks(&self, positions: Range<u64>) -> io::Result<bool> {
        check_disk_access()?;
        let Ok(Some((start, offsets))) = self.locate_positions(positions) else { return Ok(false) };
        let indexes = offsets.start / STRIPE_BYTES..offsets.end.div_ceil(STRIPE_BYTES);
        let results =
            indexes.map_while(|index| self.restore_stripe(start, index, &offsets).inspect_err(log_error).ok()?);
        Ok(results.filter(|is_intact| *is_intact).count() > 0)
    }

    /// Returns whether stripe `index` of the segment at `start` is intact now, or `None` if its parity ends before `offsets`.
    fn restore_stripe(&self, start: u64, index: u64, offsets: &Range<u64>) -> io::Result<Option<bool>> {
        let Some(mut slot) = self.parity.read_slot(start, index)? else { return Ok(None) };
        let first_offset = index * STRIPE_BYTES;
        let end_offset = first_offset + slot.block_count.saturating_mul(BLOCK_BYTES as u64).min(STRIPE_BYTES);
        let Some((directory, name)) = self.find_file(start).filter(|_| end_offset > offsets.start) else {
            return Ok(None);
        };
        let (file, mut candidates, mut is_unreadable) =
            (directory.open_reader(&name, Caching::Buffered)?, Vec::new(), false);
        for offset in (first_offset..end_offset).step_by(BLOCK_BYTES) {
            let mut block = [0; BLOCK_BYTES];
            match file.read_exact_at(&mut block, offset) {
                // More than one is probably an outage of the disk.
                Err(error) if is_device_error(&error) && !is_unreadable => {
                    (candidates, is_unreadable) = (vec![(offset, block)], true);
                }
                // A truncated file may be an old copy, which needs the operator's consent.
                Err(error) if is_data_unreadable(&error) => return Ok(None),
                Err(error) => return Err(error),
                Ok(()) if is_unreadable || offset >= offsets.end || offset + BLOCK_BYTES as u64 <= offsets.start => (),
                Ok(()) => candidates.push((offset, block)),
            }
            slot.toggle_block(&block, offset);
        }
        if slot.checksum == 0 && !is_unreadable {
            return Ok(Some(true));
        }
        for (offset, block) in candidates {
            let original: Block = std::array::from_fn(|index| block[index] ^ slot.sum[index]);
            if slot.checksum == xxh3_64_with_seed(&block, offset) ^ xxh3_64_with_seed(&original, offset) {
                tracing::warn!(path = ?directory.path().join(&name), offset, "restoring a damaged block from its parity");
                let mut writer = directory.open_writer(&name)?;
                return writer.write_at(&original, offset).and_then(|()| writer.sync()).map(|()| Some(true));
            }
        }
        Ok(Some(false))
    }

    /// Writes the parity of the compacted segment at `positions`, unless it has all of its footers.
    pub fn write_compacted_parity(&self, positions: &Range<u64>) {
        let write_file = |(directory, name): (&dyn Directory, String)| {
            let file = directory.open_reader(&name, Caching::Buffered)?;
            let mut writer = self.parity.0.lock().create_writer(&*self.disks()[0].root, positions.start)?;
            let (length, mut bytes) = (file.get_length()?, vec![0; STRIPE_BYTES as usize]);
            for offset in (0..length).step_by(bytes.len()) {
                bytes.truncate((length - offset) as usize);
                file.read_exact_at(&mut bytes, offset)?;
                writer.add_blocks(offset, &bytes);
                writer.write_slots()?;
            }
            file.evict_pages()
        };
        if let Some(Err(error)) =
            self.find_file(positions.start).filter(|_| !self.footers.covers_range(positions)).map(write_file)
        {
            log_error(&error);
        }
    }

    /// Removes the parity of the segments that have all of their footers, or are gone.
    pub fn remove_obsolete_parity(&self) {
        let is_obsolete = |start| {
            self.find_start(start) != Some(start)
                || self.find_next_start(start).is_some_and(|end| self.footers.covers_range(&(start..end)))
        };
        self.parity.remove_files(is_obsolete).inspect_err(log_error).ok();
    }
}

fn get_file_name(start: u64) -> String {
    format!("{start:016x}")
}

fn log_error(error: &io::Error) {
    tracing::warn!(%error, "cannot use the journal's parity");
}
