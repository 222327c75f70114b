//! A program and logrotate, as the system calls that `strace` shows of logrotate 3.21, to be made one at a time.

use std::{
    collections::VecDeque,
    fs::{self, File},
    io::Write,
    mem,
    path::PathBuf,
    thread,
    time::Duration,
};

use flate2::{Compression, write::GzEncoder};

const LOG: &str = "app.log";
const HIDDEN: &str = "app.log.tmp";
const ROTATED: &str = "app.log.1";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    Create,
    CopyTruncate,
    RenameCopy,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Packing {
    None,
    Compress,
    DelayCompress,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Text {
    /// Timed, and not unique.
    Seconds,
    Plain,
    /// Every line is `ok`.
    Monotone,
}

#[derive(Debug)]
enum Call {
    /// Logrotate takes longer to start than the clock of the file system takes to tick.
    Start,
    /// Also creates the file.
    Append(String, Vec<u8>),
    Rename(String, String),
    Truncate(String),
    /// From the first file to the second.
    CopyTime(String, String),
    Unlink(String),
}

pub struct Logrotate {
    folder: PathBuf,
    scheme: (Move, Packing),
    text: Text,
    calls: VecDeque<Call>,
    /// The log's text, once all calls are made.
    live: Vec<u8>,
    /// Each rotated file's text and suffix likewise, the oldest first.
    rotated: Vec<(Vec<u8>, &'static str)>,
    pub lines: Vec<String>,
    /// What has happened, for the message of a failure.
    pub trace: Vec<String>,
}

impl Logrotate {
    pub fn new(folder: PathBuf, scheme: (Move, Packing), text: Text) -> Self {
        Self {
            folder,
            scheme,
            text,
            calls: VecDeque::new(),
            live: Vec::new(),
            rotated: Vec::new(),
            lines: Vec::new(),
            trace: Vec::new(),
        }
    }

    pub fn plan_lines(&mut self, count: usize) {
        let (first, text) = (self.lines.len(), self.text);
        self.lines.extend((first..first + count).map(|n| {
            let time = chrono::DateTime::from_timestamp(1_700_000_000 + n as i64, 0).unwrap();
            match text {
                Text::Seconds => format!("{} INFO event {n}", time.format("%FT%TZ")),
                Text::Plain => format!("event {n}"),
                Text::Monotone => "ok".into(),
            }
        }));
        let bytes = (self.lines[first..].join("\n") + "\n").into_bytes();
        self.live.extend(&bytes);
        self.calls.push_back(Call::Append(LOG.into(), bytes));
    }

    pub fn plan_rotation(&mut self) {
        self.calls.push_back(Call::Start);
        for (age, (_, suffix)) in (1..=self.rotated.len()).rev().zip(&self.rotated) {
            let [old, new] = [age, age + 1].map(|it| format!("{LOG}.{it}{suffix}"));
            self.calls.push_back(Call::Rename(old, new));
        }
        let text = mem::take(&mut self.live);
        self.rotated.push((text.clone(), ""));
        if self.scheme.1 == Packing::DelayCompress && self.rotated.len() > 1 {
            self.plan_packing(2);
        }
        match self.scheme.0 {
            Move::Create => self.calls.extend([
                Call::Rename(LOG.into(), ROTATED.into()),
                Call::Append(LOG.into(), Vec::new()),
            ]),
            Move::CopyTruncate => {
                self.plan_copy(ROTATED, &text);
                self.calls.push_back(Call::Truncate(LOG.into()));
            }
            Move::RenameCopy => {
                (self.calls).push_back(Call::Rename(LOG.into(), HIDDEN.into()));
                self.plan_copy(ROTATED, &text);
                self.calls.push_back(Call::Unlink(HIDDEN.into()));
            }
        }
        if self.scheme.1 == Packing::Compress {
            self.plan_packing(1);
        }
    }

    fn plan_copy(&mut self, name: &str, bytes: &[u8]) {
        let (start, end) = bytes.split_at(bytes.len() * 4 / 5);
        (self.calls).extend([&[], start, end].map(|it| Call::Append(name.into(), it.into())));
    }

    fn plan_packing(&mut self, age: usize) {
        let (text, suffix) = self.rotated.iter_mut().nth_back(age - 1).unwrap();
        *suffix = ".gz";
        let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
        packer.write_all(text).unwrap();
        let (plain, packed) = (format!("{LOG}.{age}"), format!("{LOG}.{age}.gz"));
        self.plan_copy(&packed, &packer.finish().unwrap());
        (self.calls).extend([Call::CopyTime(plain.clone(), packed), Call::Unlink(plain)]);
    }

    pub fn is_done(&self) -> bool {
        self.calls.is_empty()
    }

    /// Makes so many of the planned calls, or all.
    pub fn run(&mut self, calls: usize) {
        let path = |name: &String| self.folder.join(name);
        for call in self.calls.drain(..calls.min(self.calls.len())) {
            match &call {
                Call::Start => thread::sleep(Duration::from_millis(12)),
                Call::Append(name, bytes) => {
                    let file = File::options().create(true).append(true).open(path(name));
                    file.unwrap().write_all(bytes).unwrap();
                }
                Call::Rename(old, new) => fs::rename(path(old), path(new)).unwrap(),
                Call::Truncate(name) => fs::write(path(name), "").unwrap(),
                Call::CopyTime(old, new) => {
                    let time = path(old).metadata().unwrap().modified().unwrap();
                    File::open(path(new)).unwrap().set_modified(time).unwrap();
                }
                Call::Unlink(name) => fs::remove_file(path(name)).unwrap(),
            }
            self.trace.push(match call {
                Call::Append(name, bytes) => format!("Append({name:?}, {})", bytes.len()),
                call => format!("{call:?}"),
            });
        }
    }

    /// Stops when both a file and its whole copy are there.
    pub fn run_until_unlink(&mut self) {
        let is_unlink = |it: &Call| matches!(it, Call::Unlink(_));
        self.run(self.calls.iter().position(is_unlink).unwrap());
    }
}
