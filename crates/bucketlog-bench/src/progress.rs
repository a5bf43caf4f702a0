//! Progress on stderr.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// Prints a line to stderr, and ignores a closed stream, with which `eprintln!` panics.
macro_rules! report_progress {
    ($($argument:tt)*) => {{
        use std::io::Write;
        writeln!(std::io::stderr(), $($argument)*).ok();
    }};
}

pub(crate) use report_progress;

/// Returns a bar that is drawn only on a terminal, and is erased when dropped.
pub fn create_progress_bar(message: &'static str, length: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len} {eta}").expect("valid template");
    ProgressBar::new(length as u64).with_style(style).with_message(message).with_finish(ProgressFinish::AndClear)
}
