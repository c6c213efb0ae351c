//! Progress bars. They go to stderr, and only if that is a terminal.

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub fn bar(phase: &str, steps: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:>18} [{bar:30}] {percent:>3}% {msg}")
        .expect("the template is a constant")
        .progress_chars("=> ");
    ProgressBar::new(steps)
        .with_style(style)
        .with_prefix(phase.to_owned())
        .with_finish(ProgressFinish::AndClear)
}
