//! A slow query's answer so far, drawn on the terminal and drawn over as it changes.

use std::io::{self, IsTerminal};

use console::{Term, style, truncate_str};

/// Leaves nothing on the screen once it is dropped.
pub struct Preview {
    terminal: Term,
    lines: usize,
}

impl Preview {
    /// `None` in a pipe, which gets only the exact answer.
    pub fn on_terminal() -> Option<Self> {
        let terminal = Term::buffered_stderr();
        (io::stdout().is_terminal() && terminal.features().is_attended())
            .then_some(Self { terminal, lines: 0 })
    }

    /// Only what fits the screen, since a line that has wrapped or scrolled cannot be drawn over.
    pub fn show(&mut self, text: &str, progress: f64) -> io::Result<()> {
        let (height, width) = self.terminal.size();
        let status = format!(
            "Searched {:.0}% so far. Ctrl-C stops.",
            (progress * 100.0).floor()
        );
        let status = style(status).for_stderr().yellow().to_string();
        let lines = text
            .lines()
            .take(usize::from(height).saturating_sub(2))
            .chain([&*status]);
        self.terminal
            .clear_last_lines(std::mem::take(&mut self.lines))?;
        for line in lines {
            self.terminal.write_line(&truncate_str(
                line,
                usize::from(width).saturating_sub(1),
                "…",
            ))?;
            self.lines += 1;
        }
        self.terminal.flush()
    }
}

impl Drop for Preview {
    fn drop(&mut self) {
        if self.lines > 0 {
            let _ = self
                .terminal
                .clear_last_lines(self.lines)
                .and_then(|()| self.terminal.flush());
        }
    }
}
