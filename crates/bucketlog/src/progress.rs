//! Progress bars on stderr. They are drawn only on a terminal, and erased when dropped.

use bucketlog_client::CopyProgress;
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressFinish, ProgressStyle};

/// Returns a bar that counts bytes. `total_byte_count` may be set later.
pub fn create_byte_bar(action: &'static str, total_byte_count: Option<u64>) -> ProgressBar {
    create_bar(action, total_byte_count, "{prefix} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} {eta} {msg}")
}

/// Returns a bar that counts items.
pub fn create_count_bar(action: &'static str, total_count: usize) -> ProgressBar {
    create_bar(action, Some(total_count as u64), "{prefix} {wide_bar} {human_pos}/{human_len} {eta}")
}

/// Returns a count of items whose total is unknown.
pub fn create_counter(action: &'static str) -> ProgressBar {
    create_bar(action, None, "{spinner} {prefix} {human_pos}")
}

fn create_bar(action: &'static str, length: Option<u64>, template: &str) -> ProgressBar {
    ProgressBar::with_draw_target(length, ProgressDrawTarget::stderr())
        .with_style(ProgressStyle::with_template(template).expect("the template is valid"))
        .with_prefix(action)
        .with_finish(ProgressFinish::AndClear)
}

pub fn set_copy_progress(bar: &ProgressBar, progress: CopyProgress) {
    let is_first = bar.length().is_none();
    bar.set_length(progress.total_byte_count);
    bar.set_position(progress.byte_count);
    bar.set_message(format!("entry {} of {}", progress.size, progress.total_size));
    // What an earlier attempt copied does not count toward the rate.
    if is_first {
        bar.reset_eta();
    }
}

/// Returns a spinner for work of unknown length.
pub fn create_spinner(action: &'static str) -> ProgressBar {
    let spinner = ProgressBar::new_spinner().with_message(action).with_finish(ProgressFinish::AndClear);
    spinner.enable_steady_tick(std::time::Duration::from_millis(100));
    spinner
}
