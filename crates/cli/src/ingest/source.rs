//! The lines of a file or of stdin, unpacked if they are compressed.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    mem,
    path::Path,
    sync::mpsc::{self, Receiver, SyncSender},
};

use flate2::bufread::MultiGzDecoder;
use indicatif::ProgressBar;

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
    let raw: Box<dyn Read + Send> = if path == "-" {
        Box::new(io::stdin())
    } else {
        let file = File::open(path)?;
        progress.set_length(file.metadata()?.len());
        Box::new(file)
    };
    let (sender, lines) = mpsc::sync_channel(LINES_AHEAD_MAX);
    std::thread::spawn(move || {
        read(progress.wrap_read(raw), &sender).or_else(|error| sender.send(Err(error)))
    });
    Ok(lines)
}

fn read(raw: impl Read + 'static, lines: &SyncSender<io::Result<Vec<u8>>>) -> io::Result<()> {
    let mut text = unpack(BufReader::with_capacity(BUFFER_BYTES, raw))?;
    let mut rest = Vec::new();
    loop {
        let mut line = mem::take(&mut rest);
        text.by_ref()
            .take((LINE_BYTES_MAX - line.len()) as u64)
            .read_until(b'\n', &mut line)?;
        let is_whole = line.ends_with(b"\n");
        // To read on in a file that is being written would divide its lines otherwise than the next
        // run will.
        let is_last = line.len() < LINE_BYTES_MAX && !is_whole;
        if !is_whole && !is_last {
            rest = line.split_off(start_of_last_character(&line));
        }
        if line.is_empty() || lines.send(Ok(line)).is_err() || is_last {
            return Ok(());
        }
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
