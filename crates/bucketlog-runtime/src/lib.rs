//! Tasks, timers and clocks for the code that runs on devices: tokio's natively, and the event loop's on wasm32.
//!
//! The names and their behavior are tokio's. `tokio::sync`, `tokio::select!` and tokio's I/O traits need no runtime, so
//! portable code uses them directly. Timers and task handles are `Send` on every target.
#![warn(missing_docs)]

#[cfg_attr(target_family = "wasm", path = "web/mod.rs")]
#[cfg_attr(not(target_family = "wasm"), path = "native.rs")]
mod platform;

pub use platform::*;

/// Returns the output of `task`. Dropping the future aborts the task.
pub fn join_task<T>(task: JoinHandle<T>) -> impl Future<Output = T> {
    unwrap_task(AbortOnDropHandle::new(task))
}
