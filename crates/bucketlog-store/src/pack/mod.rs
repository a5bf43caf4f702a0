//! Packs: the least that a log must keep of a run of deleted blobs and delete entries.
//!
//! A pack is one record that replaces the entry records and the updates of whole rounds. The entries' index rows then
//! only point to it. It is written at the journal's end, so compaction leaves a [`PackReference`] where its updates
//! were, and replay applies the pack from there.
//!
//! A short pack is replaced by a longer one when its neighbors are deleted. Its references stay, and replay then finds the
//! longer one in its first pass.

mod apply;
mod format;
mod outline;
mod reader;
mod writer;

pub(crate) use format::{Pack, PackRecord, PackReference};
pub(crate) use reader::{PackCache, build_pack_cache};
