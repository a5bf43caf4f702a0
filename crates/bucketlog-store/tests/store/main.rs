//! Tests of the store through its public API, on real files.

mod compaction;
mod damage;
mod disk;
mod disks;
mod faults;
mod features;
mod model;
mod packs;
mod random_operations;
mod read_errors;
mod read_faults;
mod replay;
mod replay_model;
mod runs;
mod space;
mod startup;
