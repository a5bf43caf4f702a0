//! A provider's disk: one checksummed journal for all buckets, and an index that can be rebuilt from it.
//!
//! [`Store`] implements [`bucketlog_protocol::Storage`].
//!
#![cfg_attr(doc, doc = include_str!("../README.md"))]

mod anchor;
mod budget;
mod bulk;
mod compaction;
mod config;
mod damage;
mod deleted_logs;
mod directory;
mod disks;
mod expiry;
mod footers;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod identity;
mod index;
mod journal;
mod loss;
mod maintenance;
mod pack;
pub mod platform;
mod progress;
mod range_reader;
mod reader;
mod record;
mod recovery;
mod replay_analysis;
mod retention;
mod run_repair;
mod run_replay;
mod runs;
mod salvage;
mod salvage_replay;
mod sampling;
mod selection;
mod startup;
mod state;
mod store;
mod stripe;
mod tasks;
mod update;
mod update_encoding;
mod usage;
mod writer;

pub use anchor::{Anchor, AnchorProof};
pub use bulk::{DiskState, DiskStatus, set_draining};
pub use config::StoreConfig;
pub use damage::RepairProgress;
pub use damage::scrub::{ScrubCursor, ScrubStep};
pub use footers::restore::{RestoredJournal, restore_journal};
pub use loss::Loss;
pub use progress::is_disk_full;
pub use reader::StoredCheckpoint;
pub use startup::OpenError;
pub use store::{Store, StoreStatistics};
pub use tasks::BackgroundTask;
