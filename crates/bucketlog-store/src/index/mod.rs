//! Maps buckets, entries and anchors to journal locations and MMR nodes.
//!
//! New rows collect in a [`Memtable`]. They reach the [`Tree`] only once the records behind them are durable,
//! together with a snapshot of the state that says where replay starts.

mod block;
mod head;
mod head_table;
mod manifest;
mod memtable;
mod merge;
mod merge_step;
mod migration;
pub(crate) mod pages;
mod parity;
mod row_map;
mod rows;
mod run_writer;
mod table;
#[cfg(test)]
mod tests;
mod tiers;
mod tree;
pub(crate) mod varint;

#[cfg(feature = "fuzzing")]
pub(crate) use block::BlockCursor;
pub(crate) use head::{Head, HeadPrefix, ProviderTable};
pub(crate) use head_table::HeadTable;
pub(crate) use memtable::{Memtable, Memtables};
pub(crate) use migration::is_old_index;
pub(crate) use row_map::RowMap;
pub(crate) use rows::{BlobState, BucketKey, EntryRow, IndexedEntry, Key, KeyHasher, STRIPE_COUNT, Table, decode_row};
pub(crate) use tiers::{MergeBacklog, MergeLimits, MergeScope};
pub(crate) use tree::Tree;
pub(crate) use varint::Varint;
