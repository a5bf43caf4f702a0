//! Process-wide settings of a node.

use std::io::IsTerminal;
use std::panic::{self, AssertUnwindSafe};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getppid, getrlimit, setrlimit};
use tokio::runtime::{Builder, Runtime};
use tracing_subscriber::EnvFilter;

/// If set, the node is killed when its parent, which has this process ID, exits.
pub(crate) const PARENT_PID_VARIABLE: &str = "BUCKETLOG_PARENT_PID";

const TASK_LIMIT_MESSAGE: &str =
    "cannot start a thread; raise the task limit (`ulimit -u` or `TasksMax`), or lower `threads`";
const MAX_THREADS: usize = 1024;
/// An idle blocking thread exits after this time, which frees its allocator pages. With Tokio's 10 s, periodic tasks kept
/// every thread of the largest burst alive. See `journal/provider-memory.md`.
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_millis(200);

/// Sets up logging and the allocator, binds the process to its parent if requested, and raises the open-file limit.
pub fn prepare_process() -> Result<()> {
    if let Ok(parent_pid) = std::env::var(PARENT_PID_VARIABLE) {
        #[cfg(target_os = "linux")]
        rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
        let is_parent_running = getppid().is_some_and(|pid| pid.as_raw_pid().to_string() == parent_pid);
        ensure!(is_parent_running, "parent process {parent_pid} has exited");
    }
    // With transparent huge pages, the default keeps 2 MiB resident while any part of it is in use. The unit is KiB.
    mimalloc::option_set(mimalloc::sys::mi_option_arena_purge_min_size, 64);
    let filter = EnvFilter::try_from_env("BUCKETLOG_LOG").unwrap_or_else(|_| "warn,bucketlog=info".into());
    let subscriber = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // The default reports a failed write with `eprintln!`, which panics when the log's disk is full.
        .log_internal_errors(false);
    match std::env::var("BUCKETLOG_LOG_FORMAT").as_deref() {
        Ok("json") => subscriber.json().flatten_event(true).init(),
        Ok("text") | Err(_) => subscriber.init(),
        Ok(format) => bail!("BUCKETLOG_LOG_FORMAT is {format:?}, expected \"text\" or \"json\""),
    }
    if let Err(error) = raise_open_file_limit() {
        tracing::warn!(%error, "cannot raise the open-file limit");
    }
    Ok(())
}

/// Raises the soft limit on open files, which is often 1,024, to the hard limit.
pub fn raise_open_file_limit() -> std::io::Result<()> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// With one thread, tasks run on the calling thread and never wake another.
pub(super) fn build_runtime(thread_count: usize) -> Result<Runtime> {
    ensure!((1..=MAX_THREADS).contains(&thread_count), "threads is {thread_count}, expected 1 to {MAX_THREADS}");
    let mut builder = if thread_count == 1 { Builder::new_current_thread() } else { Builder::new_multi_thread() };
    builder.thread_keep_alive(IDLE_THREAD_TIMEOUT);
    let runtime = builder.worker_threads(thread_count).enable_all().build();
    let runtime = runtime.context("cannot start the async runtime").map_err(explain_task_limit)?;
    // Tokio reports this thread's failure to start only by a panic. No task runs yet, so the hook hides no other panic.
    let panic_hook = panic::take_hook();
    panic::set_hook(Box::new(|_| ()));
    let result = panic::catch_unwind(AssertUnwindSafe(|| runtime.spawn_blocking(retain_blocking_thread)));
    panic::set_hook(panic_hook);
    ensure!(result.is_ok(), TASK_LIMIT_MESSAGE);
    Ok(runtime)
}

/// Keeps a task in the blocking pool until the runtime shuts down.
///
/// At the task limit, `spawn_blocking` queues its task if the pool has a thread, and otherwise panics. Each call returns,
/// so that the queue also advances if this is the only thread.
fn retain_blocking_thread() {
    std::thread::sleep(IDLE_THREAD_TIMEOUT / 2);
    tokio::task::spawn_blocking(retain_blocking_thread);
}

/// Adds advice to the error by which a thread fails to start.
pub(super) fn explain_task_limit(error: anyhow::Error) -> anyhow::Error {
    // Transparent errors hide the `io::Error` from a downcast.
    let is_thread_error = format!("{error:#}").contains(&std::io::Error::from(Errno::AGAIN).to_string());
    if is_thread_error { error.context(TASK_LIMIT_MESSAGE) } else { error }
}
