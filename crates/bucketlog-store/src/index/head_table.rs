//! The encoded heads of one stripe's buckets. A write overwrites its head in place, under the stripe's lock.

use foldhash::HashMap;

use super::BucketKey;

/// The memory that a row takes in addition to its bytes.
const ROW_OVERHEAD_BYTES: usize = 80;
/// A row's length changes with the number of its MMR peaks. Its buffer changes in steps of this size.
const CAPACITY_STEP_BYTES: usize = 64;

#[derive(Default)]
pub(crate) struct HeadTable {
    rows: HashMap<BucketKey, Vec<u8>>,
    byte_count: usize,
    max_bytes: usize,
    /// A row that was read from the index is outdated if a write and an eviction have happened since.
    eviction_count: u64,
}

impl HeadTable {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, ..Self::default() }
    }

    pub fn get_row(&self, bucket: BucketKey) -> Option<&[u8]> {
        self.rows.get(&bucket).map(Vec::as_slice)
    }

    pub fn eviction_count(&self) -> u64 {
        self.eviction_count
    }

    pub fn insert_row(&mut self, bucket: BucketKey, bytes: &[u8]) {
        let row = self.rows.entry(bucket).or_insert_with(|| {
            self.byte_count += ROW_OVERHEAD_BYTES;
            Vec::new()
        });
        if !(bytes.len()..bytes.len() + 2 * CAPACITY_STEP_BYTES).contains(&row.capacity()) {
            self.byte_count -= row.capacity();
            *row = Vec::with_capacity(bytes.len().next_multiple_of(CAPACITY_STEP_BYTES));
            self.byte_count += row.capacity();
        }
        row.clear();
        row.extend_from_slice(bytes);
        if self.byte_count > self.max_bytes {
            self.evict_rows();
        }
    }

    /// Removes a random eighth of the rows, or more until the rest fits.
    fn evict_rows(&mut self) {
        self.eviction_count += 1;
        while self.byte_count > self.max_bytes {
            let evicted = self.rows.extract_if(|_, _| rand::random_ratio(1, 8));
            self.byte_count -= evicted.map(|(_, row)| row.capacity() + ROW_OVERHEAD_BYTES).sum::<usize>();
        }
    }
}
