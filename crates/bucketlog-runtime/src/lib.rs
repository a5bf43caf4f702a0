//! Tasks, timers and clocks for the code that runs on devices.
//!
//! The names and their behavior are tokio's. `tokio::sync`, `tokio::select!` and tokio's I/O traits need no runtime, so
//! portable code uses them directly.
#![warn(missing_docs)]

mod native;

pub use native::*;
