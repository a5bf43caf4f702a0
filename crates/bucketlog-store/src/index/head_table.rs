//! The encoded heads of one stripe's buckets. A write overwrites its head in place, under the stripe's lock.
//!
//! A row's length changes with the number of its MMR peaks. Separate allocations would leave many size classes half empty, so
//! all rows share one buffer, which is compacted when it is full.

use foldhash::HashMap;

use super::BucketKey;

/// Lets a row gain one peak and longer counters without moving.
const SPARE_ROW_BYTES: u32 = 40;

#[derive(Default)]
pub(crate) struct HeadTable {
    spans: HashMap<BucketKey, Span>,
    bytes: Vec<u8>,
    max_bytes: usize,
    /// A row that was read from the index is outdated if a write and an eviction have happened since.
    eviction_count: u64,
}

#[derive(Clone, Copy)]
struct Span {
    offset: u32,
    length: u32,
    capacity: u32,
}

impl HeadTable {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes: max_bytes.min(i32::MAX as usize), ..Self::default() }
    }

    pub fn get_row(&self, bucket: BucketKey) -> Option<&[u8]> {
        self.spans.get(&bucket).map(|span| &self.bytes[span.offset as usize..][..span.length as usize])
    }

    pub fn eviction_count(&self) -> u64 {
        self.eviction_count
    }

    pub fn insert_row(&mut self, bucket: BucketKey, row: &[u8]) {
        let length = row.len() as u32;
        if let Some(span) = self.spans.get_mut(&bucket).filter(|span| length <= span.capacity) {
            span.length = length;
            return self.bytes[span.offset as usize..][..row.len()].copy_from_slice(row);
        }
        let capacity = length + SPARE_ROW_BYTES;
        if self.bytes.capacity() - self.bytes.len() < capacity as usize {
            self.compact_rows();
            self.bytes.reserve_exact(self.bytes.len() / 8 + capacity as usize);
        }
        let offset = self.bytes.len();
        self.bytes.extend_from_slice(row);
        self.bytes.resize(offset + capacity as usize, 0);
        self.spans.insert(bucket, Span { offset: offset as u32, length, capacity });
    }

    /// Evicts the oldest rows until the rest leaves a ninth of the limit free, and removes the gaps between those.
    fn compact_rows(&mut self) {
        let table_bytes = self.spans.capacity() * size_of::<(BucketKey, Span)>() * 8 / 7;
        let max_row_bytes = self.max_bytes.saturating_sub(table_bytes) / 9 * 8;
        let mut rows: Vec<_> = self.spans.drain().collect();
        rows.sort_unstable_by_key(|(_, span)| span.offset);
        rows.iter_mut().for_each(|(_, span)| span.capacity = span.capacity.min(span.length + SPARE_ROW_BYTES));
        let (mut row_bytes, mut end) = (rows.iter().map(|(_, span)| span.capacity as usize).sum::<usize>(), 0);
        for (bucket, span) in rows {
            if row_bytes > max_row_bytes {
                row_bytes -= span.capacity as usize;
                self.eviction_count += 1;
                continue;
            }
            self.bytes.copy_within(span.offset as usize..(span.offset + span.length) as usize, end as usize);
            self.spans.insert(bucket, Span { offset: end, ..span });
            end += span.capacity;
        }
        self.bytes.truncate(end as usize);
    }
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::BucketId;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::index::KeyHasher;

    #[test]
    fn table_stays_within_its_limit_and_returns_only_latest_rows() {
        for (max_bytes, is_eviction_expected) in [(64 << 10, true), (1 << 20, false)] {
            let (mut table, mut expected) = (HeadTable::new(max_bytes), HashMap::default());
            let mut random = StdRng::seed_from_u64(1);
            for _ in 0..3000 {
                let bucket = KeyHasher([1; 32]).hash_bucket(&BucketId([random.random(); 32]));
                let row = vec![random.random::<u8>(); random.random_range(150..600)];
                table.insert_row(bucket, &row);
                assert_eq!(table.get_row(bucket), Some(&row[..]));
                expected.insert(bucket, (row, table.eviction_count()));
                for (bucket, (row, eviction_count)) in &expected {
                    assert!(
                        table.get_row(*bucket).map_or(table.eviction_count() > *eviction_count, |actual| actual == row)
                    );
                }
                assert!(table.bytes.capacity() <= max_bytes);
            }
            assert_eq!(table.eviction_count() > 0, is_eviction_expected);
        }
    }
}
