//! The progress of a long step, on standard error.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use indicatif::{HumanDuration, ProgressBar, ProgressStyle};

/// A shorter step prints nothing, unless standard error is a terminal.
const LINE_INTERVAL: Duration = Duration::from_secs(30);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// Shows one step until it is dropped: as a bar on a terminal, and otherwise as a line at each interval.
pub struct Progress {
    bar: ProgressBar,
    /// The thread ends when the sender is dropped.
    printer: Option<(Sender<()>, JoinHandle<()>)>,
}

impl Progress {
    pub fn start(description: &'static str) -> Self {
        Self::show_bar(ProgressBar::no_length().with_message(description), "{spinner} {msg}, {elapsed}")
    }

    /// For a step that calls [`Self::advance`] `count` times.
    pub fn with_count(description: &'static str, count: usize) -> Self {
        let template = "{msg} {wide_bar} {human_pos}/{human_len}, {eta} left";
        Self::show_bar(ProgressBar::new(count as u64).with_message(description), template)
    }

    fn show_bar(bar: ProgressBar, template: &str) -> Self {
        bar.set_style(ProgressStyle::with_template(template).expect("the template is valid"));
        if !bar.is_hidden() {
            bar.enable_steady_tick(TICK_INTERVAL);
            return Self { bar, printer: None };
        }
        let ((sender, receiver), printed_bar) = (channel(), bar.clone());
        let printer = std::thread::spawn(move || {
            while receiver.recv_timeout(LINE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                eprintln!("{}", format_line(&printed_bar));
            }
        });
        Self { bar, printer: Some((sender, printer)) }
    }

    pub fn advance(&self) {
        self.bar.inc(1);
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
        if let Some((sender, printer)) = self.printer.take() {
            drop(sender);
            _ = printer.join();
        }
    }
}

/// Shows `description` while `run` runs.
pub fn run_step<T>(description: &'static str, run: impl FnOnce() -> T) -> T {
    let _progress = Progress::start(description);
    run()
}

fn format_line(bar: &ProgressBar) -> String {
    let line = format!("{}: {} s", bar.message(), bar.elapsed().as_secs());
    match bar.length().filter(|_| bar.position() > 0) {
        Some(length) => format!("{line}, {} of {length}, about {} left", bar.position(), HumanDuration(bar.eta())),
        None => line,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_has_the_count_once_a_step_has_advanced() {
        let progress = Progress::with_count("Replaying contacts", 20);
        assert!(format_line(&progress.bar).ends_with(" s"));
        progress.advance();
        let line = format_line(&progress.bar);
        assert!(line.starts_with("Replaying contacts: ") && line.contains(" s, 1 of 20, about "), "{line}");
    }
}
