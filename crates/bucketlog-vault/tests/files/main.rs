//! File operations of several devices on one in-memory log, which can fail or pause any append.

mod bases;
mod collection;
mod commits;
mod deletion;
mod documents;
mod guests;
mod ignore;
mod keys;
mod late_records;
mod losses;
mod model;
mod overlap;
mod queue;
mod ranges;
mod renames;
mod snapshots;
mod sources;
mod stores;
mod support;
mod switches;
mod sync;
mod transfer;
mod turns;
mod version_1;
mod version_3;
