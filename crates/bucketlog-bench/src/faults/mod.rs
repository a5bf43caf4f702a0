//! Fault schedules, and their injection into a cluster of real processes.

pub mod detection;
pub mod disk;
pub mod external;
pub mod injector;
pub mod outages;
pub mod random;
pub mod schedule;
