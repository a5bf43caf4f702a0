//! Tests of the store through its public API, on real files and on simulated disks.

mod bulk;
mod bulk_faults;
mod compaction;
mod crashes;
mod damage;
mod disk;
mod disks;
mod faults;
mod features;
mod fixtures;
mod index;
mod lost_disks;
mod memory_reads;
mod model;
mod packs;
mod random_operations;
mod read_errors;
mod read_faults;
mod repair;
mod replay;
mod replay_model;
mod runs;
mod salvage;
mod simulated_disk;
mod space;
mod startup;
