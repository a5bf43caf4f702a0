//! Runs Bucketlog's nodes: one from its configuration file, or a whole cluster on this machine.

pub mod cluster;
pub mod files;
pub mod node;
