//! Tests of the store through its public API, on real files.

mod damage;
mod disk;
mod faults;
mod features;
mod model;
mod random_operations;
