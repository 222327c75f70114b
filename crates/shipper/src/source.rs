//! The lines of a file or of a pipe.
//!
//! Invariant: a file is opened once, and every pass over it gives the text that it had then, or
//! fails. So no rotation can give two passes different files, or one pass parts of two.
//!
//! Where a long line is divided is part of the uids, and must not change.

use std::{
    fmt::Display,
    fs::{File, Metadata},
    io::{self, BufRead, BufReader, ErrorKind, Read},
    mem,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, LazyLock, OnceLock,
        mpsc::{self, Receiver},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use indicatif::ProgressBar;
use nix::{
    sys::statvfs::fstatvfs,
    unistd::{Whence, lseek},
};
use stratum_cli::say;
use stratum_logparse::LINE_BYTES_MAX;

use super::{
    blocks, race,
    unpack::{self, BUFFER_BYTES},
    writers,
};

/// A file's lines are handed over so many bytes at once. One by one, each would wake a thread.
const RUN_BYTES: usize = 16 << 10;
const RUNS_AHEAD_MAX: usize = 256;
/// After each read, so much of the file's start and of its end must be as they were.
const WITNESS_BYTES: u64 = 4096;
/// gzip ends with the length of its text, which has no more zeros unless that is empty.
const TRAILER_ZEROS: u64 = 3;
/// A file system refuses writes while it still counts a few blocks as free.
const FULL_DISK_BLOCKS: u8 = 16;
/// Longer than a tick of the clock that dates files.
const TICK: Duration = Duration::from_millis(20);

/// A regular file, as it was when it was opened.
#[derive(Clone)]
pub struct Source {
    pub file: Arc<File>,
    /// Without links.
    pub path: PathBuf,
    pub metadata: Metadata,
    /// Without the zeros that a program has allocated ahead, and will write over.
    pub length: u64,
    start: Arc<[u8]>,
    end: Arc<[u8]>,
}

/// Each with its line break, if it has one. They come from a thread, so that whoever takes them can
/// stop waiting.
pub struct Lines {
    pub runs: Receiver<Vec<Vec<u8>>>,
    /// Whether an unfinished last line is to be left for a later run. If so, it tells the user.
    pub leaves_last_line: Arc<dyn Fn() -> bool + Send + Sync>,
    /// That line, once `runs` has ended.
    pub left_line: Arc<OnceLock<Vec<u8>>>,
    reader: JoinHandle<io::Result<()>>,
}

impl Source {
    pub fn open(path: &Path) -> io::Result<Self> {
        let path = path.canonicalize().unwrap_or_else(|_| path.to_owned());
        Self::once_settled(Arc::new(File::open(&path)?), path)
    }

    /// The same inode, as it is now.
    pub fn reopen(self) -> io::Result<Self> {
        Self::once_settled(self.file, self.path)
    }

    /// As [`Self::reopen`], at once. It fails with a [change](Self::is_change) unless it has all this text.
    pub fn again(&self) -> io::Result<Self> {
        let new = Self::of(self.file.clone(), self.path.clone())?;
        self.check_unchanged().map(|()| new)
    }

    /// Whether it says that a file was truncated or rewritten.
    pub fn is_change(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|it| it.is::<Changed>())
    }

    /// Whether it ends in zeros, which its program has allocated ahead.
    pub fn has_room(&self) -> bool {
        self.length < self.metadata.len()
    }

    pub fn is_on_full_disk(&self) -> bool {
        fstatvfs(&self.file)
            .is_ok_and(|it| it.blocks() > 0 && it.blocks_available() <= FULL_DISK_BLOCKS.into())
    }

    /// Its disk and its last block are full. A write then sets its time, and adds nothing.
    pub fn cannot_grow(&self) -> bool {
        let block = fstatvfs(&self.file).map_or(0, |it| it.fragment_size() as usize);
        self.is_on_full_disk() && self.length.is_multiple_of(block as u64)
    }

    /// Since its last write.
    pub fn age(&self) -> Duration {
        let written = self.metadata.modified().ok();
        written.and_then(|it| it.elapsed().ok()).unwrap_or_default()
    }

    /// Waits for a tick to pass since the last write, so that any later one gives it another time.
    pub fn once_settled(file: Arc<File>, path: PathBuf) -> io::Result<Self> {
        let age = file.metadata()?.modified()?.elapsed();
        thread::sleep(age.map_or(Duration::ZERO, |it| TICK.saturating_sub(it)));
        Self::of(file, path)
    }

    fn of(file: Arc<File>, path: PathBuf) -> io::Result<Self> {
        race::point("measure");
        let metadata = metadata_between_writes(&file)?;
        let hides_length = || -> io::Result<bool> {
            Ok(file.read_at(&mut [0], 0)? > 0 && file.metadata()?.len() == 0)
        };
        if !metadata.is_file() || (metadata.len() == 0 && hides_length()?) {
            return Err(io::Error::other("this is no regular file; pipe it"));
        }
        let length = metadata.len();
        let written = length_without_zeros(&file, length)?;
        let this = Self {
            file,
            path,
            metadata,
            length,
            start: Arc::default(),
            end: Arc::default(),
        };
        let this = this.cut_to(length)?;
        // In an archive that is unfinished, they would unpack to lines that nobody wrote.
        let is_unfinished = || this.unpack().is_err_and(|it| unpack::is_cut_short(&it));
        let has_zeros = match this.is_packed() {
            true => length - written > TRAILER_ZEROS && is_unfinished(),
            false => written < length,
        };
        if has_zeros {
            this.cut_to(written)
        } else {
            Ok(this)
        }
    }

    fn cut_to(&self, length: u64) -> io::Result<Self> {
        let witness = length.min(WITNESS_BYTES);
        Ok(Self {
            length,
            start: read_at(&self.file, 0, witness)?.into(),
            end: read_at(&self.file, length - witness, witness)?.into(),
            ..self.clone()
        })
    }

    /// Fails if the file no longer begins as it did, or no longer has the bytes with which it ended.
    fn check_unchanged(&self) -> io::Result<()> {
        let end = self.length - self.end.len() as u64;
        for (position, witness) in [(0, &self.start), (end, &self.end)] {
            if read_at(&self.file, position, witness.len() as u64)? != **witness {
                return Err(changed());
            }
        }
        Ok(())
    }

    pub fn is_packed(&self) -> bool {
        unpack::is_packed(&self.start)
    }

    pub fn first_block(&self) -> Option<u64> {
        blocks::first_block(&self.file)
    }

    pub fn pieces(&self) -> io::Result<Pieces> {
        Pieces::of(self.pass(), false)
    }

    /// Of a plain file, from an `offset` at which a piece begins.
    pub fn pieces_from(&self, offset: u64) -> Pieces {
        let pass = Pass {
            position: offset,
            ..self.pass()
        };
        let bytes = (self.length - offset).min(BUFFER_BYTES as u64);
        Pieces::of_text(Box::new(BufReader::with_capacity(bytes as usize, pass)))
    }

    /// All of them, but a last one that may yet grow. `name` is for the message that says so.
    pub fn lines(self, name: PathBuf, progress: ProgressBar) -> Lines {
        progress.set_length(self.length);
        let (source, bar) = (self.clone(), progress.clone());
        let may_grow = LazyLock::new(move || {
            let reason = || writers::reason_to_wait(&source.file, &source.metadata);
            let reason = (!source.is_packed()).then(reason).flatten();
            (reason.map(|it| bar.suspend(|| say!("{} {it}", name.display())))).is_some()
        });
        let leaves_last_line = Arc::new(move || *may_grow);
        let left_line = Arc::new(OnceLock::new());
        Lines {
            leaves_last_line: leaves_last_line.clone(),
            left_line: left_line.clone(),
            ..Lines::from(RUN_BYTES, move |send| {
                self.check_packing()?;
                let mut pieces = Pieces::of(progress.wrap_read(self.pass()), false)?;
                while let Some(piece) = pieces.next().transpose()? {
                    if pieces.has_ended && leaves_last_line() {
                        left_line.get_or_init(|| piece);
                    } else {
                        send(piece)?;
                    }
                }
                Ok(())
            })
        }
    }

    /// Damage may unpack to nonsense, which only the checksum at the end gives away.
    pub fn check_packing(&self) -> io::Result<()> {
        if !self.is_packed() {
            return Ok(());
        }
        // What is no text says so itself.
        self.pieces()?;
        let damaged = |why: &dyn Display| {
            io::Error::other(format!(
                "{why}. None of it is stored; to store what can be unpacked, pipe that"
            ))
        };
        match self.unpack() {
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => Err(damaged(&error)),
            Err(error) if unpack::is_cut_short(&error) && self.was_appended_to_when_cut()? => {
                Err(damaged(&"it was cut short, and then more was appended"))
            }
            _ => Ok(()),
        }
    }

    /// Then the later member unpacks as a part of the unfinished one.
    fn was_appended_to_when_cut(&self) -> io::Result<bool> {
        let Some(length @ 1..) = unpack::last_gzip_header(self.pass())? else {
            return Ok(false);
        };
        Ok(self.cut_to(length)?.unpack().is_err())
    }

    fn unpack(&self) -> io::Result<()> {
        io::copy(&mut unpack::text_of(self.pass(), false)?, &mut io::sink()).map(drop)
    }

    fn pass(&self) -> Pass {
        Pass {
            source: self.clone(),
            position: 0,
        }
    }
}

/// A write sets the time before the length, and must not pass for a rewrite of equal text. It holds the
/// inode's lock between the two, for which XFS makes a read wait, and ext4, btrfs and tmpfs this seek.
fn metadata_between_writes(file: &File) -> io::Result<Metadata> {
    let before = file.metadata()?;
    lseek(file, 0, Whence::SeekData).ok();
    file.read_at(&mut [0], 0)?;
    let after = file.metadata()?;
    Ok(if after.len() > before.len() {
        after
    } else {
        before
    })
}

#[derive(Debug, thiserror::Error)]
#[error(
    "it was truncated or rewritten while it was being read. \
     Run again, and name what it was rotated to as well"
)]
struct Changed;

fn changed() -> io::Error {
    io::Error::other(Changed)
}

fn read_at(file: &File, position: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length as usize];
    match file.read_exact_at(&mut bytes, position) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(changed()),
        outcome => outcome.map(|()| bytes),
    }
}

fn length_without_zeros(file: &File, mut length: u64) -> io::Result<u64> {
    while length > 0 {
        let from = length.saturating_sub(BUFFER_BYTES as u64);
        match read_at(file, from, length - from)?
            .iter()
            .rposition(|it| *it != 0)
        {
            Some(last) => return Ok(from + last as u64 + 1),
            None => length = from,
        }
    }
    Ok(0)
}

/// The bytes of a [`Source`].
struct Pass {
    source: Source,
    position: u64,
}

impl Read for Pass {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (self.source.length - self.position).min(buffer.len() as u64);
        if length == 0 {
            return Ok(0);
        }
        race::point("read");
        let bytes = read_at(&self.source.file, self.position, length)?;
        self.source.check_unchanged()?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.position += length;
        Ok(bytes.len())
    }
}

type Sink<'a> = &'a mut dyn FnMut(Vec<u8>) -> io::Result<()>;

impl Lines {
    /// Of stdin, which is `-`, or of a pipe with a name, such as the shell's `<(command)`.
    pub fn of_pipe(path: PathBuf, progress: ProgressBar) -> Self {
        // No line waits for the next, which may be long in coming.
        Self::from(0, move |send| {
            let raw: Box<dyn Read> = match path == Path::new("-") {
                true => Box::new(io::stdin()),
                false => Box::new(File::open(path)?),
            };
            Pieces::of(progress.wrap_read(raw), true)?.try_for_each(|piece| send(piece?))
        })
    }

    fn from(run_bytes: usize, read: impl FnOnce(Sink) -> io::Result<()> + Send + 'static) -> Self {
        let (sender, runs) = mpsc::sync_channel(RUNS_AHEAD_MAX);
        let reader = thread::spawn(move || {
            let (mut run, mut bytes) = (Vec::new(), 0);
            let outcome = read(&mut |piece| {
                bytes += size_of_val(&piece) + piece.len();
                run.push(piece);
                if bytes >= run_bytes {
                    bytes = 0;
                    (sender.send(mem::take(&mut run))).map_err(|_| ErrorKind::BrokenPipe)?;
                }
                Ok(())
            });
            sender.send(run).ok();
            outcome
        });
        Self {
            runs,
            leaves_last_line: Arc::new(|| false),
            left_line: Arc::default(),
            reader,
        }
    }

    /// Once `runs` has ended: whether that was the end of the text.
    pub fn finish(self) -> io::Result<()> {
        (self.reader.join()).unwrap_or_else(|_| Err(io::Error::other("reading it met a bug")))
    }
}

/// Lines, and the pieces of long ones.
pub struct Pieces {
    text: Box<dyn BufRead>,
    rest: Vec<u8>,
    /// The last piece ended with the text, and not with a line break.
    pub has_ended: bool,
}

impl Pieces {
    fn of(raw: impl Read + 'static, is_pipe: bool) -> io::Result<Self> {
        unpack::text_of(raw, is_pipe).map(Self::of_text)
    }

    fn of_text(text: Box<dyn BufRead>) -> Self {
        Self {
            text,
            rest: Vec::new(),
            has_ended: false,
        }
    }
}

impl Iterator for Pieces {
    type Item = io::Result<Vec<u8>>;

    fn next(&mut self) -> Option<Self::Item> {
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

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn an_unfinished_archive_gives_only_lines_that_were_written() {
        let line = |n: u64| format!("order {} of {n}\n", n * n % 9973);
        let text = String::from_iter((0..5000).map(line));
        let mut packer = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        io::Write::write_all(&mut packer, text.as_bytes()).unwrap();
        let whole = packer.finish().unwrap();
        let read = |parts: [&[u8]; 2]| {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, parts.concat()).unwrap();
            let lines = Source::open(file.path())
                .unwrap()
                .lines("".into(), ProgressBar::hidden());
            let read = Vec::from_iter(lines.runs.iter().flatten().flatten());
            (
                String::from_utf8_lossy(&read).into_owned(),
                lines.finish().is_ok(),
            )
        };
        for cut in (1..9).map(|it| &whole[..it * 997]) {
            let (stored, is_whole) = read([cut, &[0; 4096]]);
            assert!(text.starts_with(&stored) && !is_whole);
            assert_eq!(read([cut, &whole[..200]]), (String::new(), false));
            assert!(read([&whole, cut]).0.starts_with(&text));
        }
        assert_eq!(read([&whole, &[0; 4096]]), (text, true));
    }

    #[test]
    fn a_file_that_is_appended_to_never_seems_to_be_written_over() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut source = Source::open(file.path()).unwrap();
        thread::scope(|scope| {
            let append = |_| io::Write::write_all(&mut file.as_file(), &[b'x'; 5000]).unwrap();
            let writer = scope.spawn(move || (0..20_000).for_each(append));
            while !writer.is_finished() {
                let new = source.again().unwrap();
                let times = [&source, &new].map(|it| it.metadata.modified().unwrap());
                assert!(new.length > source.length || times[0] == times[1]);
                source = new;
            }
        });
    }

    #[test]
    fn a_pass_gives_the_text_that_was_opened_or_fails() {
        let old = "old\n".repeat(100_000);
        let hole = "\0".repeat(old.len()) + "new\n";
        let grown = old.clone() + "more\n";
        for (new, is_whole) in [
            ("", false),
            (&hole, false),
            (&old.replace('o', "c"), false),
            (&grown, true),
        ] {
            let file = tempfile::NamedTempFile::new().unwrap();
            fs::write(&file, &old).unwrap();
            let mut pieces = Source::open(file.path()).unwrap().pieces().unwrap();
            fs::write(&file, new).unwrap();
            let mut read = 0;
            let outcome = pieces.try_for_each(|piece| {
                assert_eq!(piece?, b"old\n");
                read += 1;
                io::Result::Ok(())
            });
            assert_eq!((outcome.is_ok(), read == 100_000), (is_whole, is_whole));
        }
    }
}
