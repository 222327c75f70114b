//! The lines of a file or of stdin, unpacked if they are compressed.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    mem,
    path::Path,
    sync::mpsc::{self, Receiver},
};

use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;

use super::writers;

/// A longer line becomes several. Even if every byte must be mended to make UTF-8, a record stays
/// under 1 MiB.
pub const LINE_BYTES_MAX: usize = 256 << 10;
const LINES_AHEAD_MAX: usize = 256;
const BUFFER_BYTES: usize = 64 << 10;
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
const ZSTD_MAGIC: &[u8] = b"\x28\xb5\x2f\xfd";
/// How other packed logs begin, and what makes text of them. Taken for text, they would be nonsense
/// that nobody can delete.
const UNREADABLE: [(&[u8], &str); 5] = [
    (b"\xfd7zXZ\0", "xzcat"),
    (b"BZh", "bzcat"),
    (b"\x04\x22\x4d\x18", "lz4cat"),
    (b"PK\x03\x04", "unzip -p"),
    (b"LPKSHHRH", "journalctl --output short-iso-precise --file"),
];

/// Each with its line break, if it has one. They come from a thread, so that whoever takes them can
/// stop waiting.
pub type Lines = Receiver<io::Result<Vec<u8>>>;

pub fn lines(path: &Path, progress: ProgressBar) -> io::Result<Lines> {
    let (raw, file): (Box<dyn Read + Send>, _) = if path == "-" {
        (Box::new(io::stdin()), None)
    } else {
        let file = File::open(path)?;
        progress.set_length(file.metadata()?.len());
        (Box::new(file.try_clone()?), Some(file))
    };
    let (sender, lines) = mpsc::sync_channel(LINES_AHEAD_MAX);
    let path = path.to_owned();
    std::thread::spawn(move || {
        let read = || {
            let mut pieces = Pieces::of(progress.wrap_read(raw))?;
            while let Some(piece) = pieces.next().transpose()? {
                let unfinished = file.as_ref().filter(|_| pieces.has_ended);
                if let Some(reason) = unfinished.and_then(|it| writers::reason_to_wait(&path, it)) {
                    progress.suspend(|| eprintln!("{} {reason}", path.display()));
                } else if sender.send(Ok(piece)).is_err() {
                    break;
                }
            }
            Ok(())
        };
        read().or_else(|error| sender.send(Err(error)))
    });
    Ok(lines)
}

pub fn pieces_of(path: &Path) -> io::Result<Pieces> {
    Pieces::of(File::open(path)?)
}

/// Lines, and the pieces of long ones.
pub struct Pieces {
    text: Box<dyn BufRead>,
    rest: Vec<u8>,
    /// The last piece ended with the text, and not with a line break.
    has_ended: bool,
}

impl Pieces {
    fn of(raw: impl Read + 'static) -> io::Result<Self> {
        Ok(Self {
            text: unpack(BufReader::with_capacity(BUFFER_BYTES, raw))?,
            rest: Vec::new(),
            has_ended: false,
        })
    }
}

impl Iterator for Pieces {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
        // To read on in a file that is being written would divide its lines otherwise than the next
        // run will.
        if self.has_ended {
            return None;
        }
        let mut line = mem::take(&mut self.rest);
        let mut text = (self.text.by_ref()).take((LINE_BYTES_MAX - line.len()) as u64);
        if let Err(error) = text.read_until(b'\n', &mut line) {
            return Some(Err(error));
        }
        let is_whole = line.ends_with(b"\n");
        self.has_ended = line.len() < LINE_BYTES_MAX && !is_whole;
        if !is_whole && !self.has_ended {
            self.rest = line.split_off(start_of_last_character(&line));
        }
        (!line.is_empty()).then_some(Ok(line))
    }
}

/// Of a piece of a long line, whose last character may be cut short.
fn start_of_last_character(piece: &[u8]) -> usize {
    let is_continuation = |byte: &&u8| **byte & 0xc0 == 0x80;
    piece.len()
        - 1
        - piece
            .iter()
            .rev()
            .take(3)
            .take_while(is_continuation)
            .count()
}

fn unpack(mut raw: impl BufRead + 'static) -> io::Result<Box<dyn BufRead>> {
    let start = raw.fill_buf()?;
    if let Some((_, command)) = UNREADABLE
        .iter()
        .find(|(magic, _)| start.starts_with(magic))
    {
        return Err(io::Error::other(format!(
            "this is not text; try: {command} FILE | stratum ingest --service NAME"
        )));
    }
    Ok(if start.starts_with(GZIP_MAGIC) {
        Box::new(BufReader::with_capacity(
            BUFFER_BYTES,
            MultiGzDecoder::new(raw),
        ))
    } else if start.starts_with(ZSTD_MAGIC) {
        Box::new(BufReader::with_capacity(
            BUFFER_BYTES,
            zstd::Decoder::with_buffer(raw)?,
        ))
    } else {
        Box::new(raw)
    })
}
