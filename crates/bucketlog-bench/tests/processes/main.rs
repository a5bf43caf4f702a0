//! Tests of the executable, each with its own cluster of real processes.

mod devices;
mod external;
mod faults;
mod incidents;
mod interface;
mod migration;
mod support;
