//! Unpacks gzip and zstd, and refuses what is not text once it is unpacked. Taken for text, it would
//! be nonsense that nobody can delete.

use std::io::{self, BufRead, BufReader, Cursor, ErrorKind, Read, Write};

use flate2::bufread::GzDecoder;
use itertools::Itertools;
use stratum_logparse::is_control;
use zstd::stream::raw::Operation;

pub const BUFFER_BYTES: usize = 64 << 10;
/// A rotation that matches its own archives packs them again each time.
const LAYERS_MAX: usize = 16;
/// Of a pipe, the first line or so many bytes must do: the rest may be long in coming.
const HEADER_BYTES: usize = 512;
/// As `zstd --long=31` needs.
const WINDOW_LOG_MAX: u32 = 31;
const ZSTD_CHECKSUM_FLAG: u8 = 4;
const GZIP_MAGIC: &[u8] = b"\x1f\x8b";
/// Where what is not text has which signature, and what makes text of it.
const CONVERTERS: [(usize, &[u8], &str); 14] = [
    (0, b"\xfd7zXZ\0", "xzcat"),
    (0, b"]\0\0", "lzcat"),
    (0, b"BZh", "bzcat"),
    (0, b"\x04\x22\x4d\x18", "lz4cat"),
    (0, b"PK\x03\x04", "unzip -p"),
    (
        0,
        b"LPKSHHRH",
        "journalctl --output short-iso-precise --file",
    ),
    (0, b"\xff\xfe", "iconv -f UTF-16 -t UTF-8"),
    (0, b"\xfe\xff", "iconv -f UTF-16 -t UTF-8"),
    (0, b"!<arch>\n", "ar p"),
    (0, b"07070", "cpio -i --to-stdout -F"),
    (0, b"%PDF-", "CONVERTER"),
    (0, b"SQLite format 3\0", "CONVERTER"),
    (0, b"age-encryption.org/v1\n", "age -d -i KEY"),
    (257, b"ustar", "tar -xOf"),
];

/// A line begins as text if so many characters in a row are printable, among its first [`START_BYTES`].
/// About one in 100,000 lines of random bytes does.
const PRINTABLE_CHARACTERS: usize = 16;
const START_BYTES: usize = 48;
/// As few have so many bytes, all of printable characters.
const PRINTABLE_LINE_BYTES: usize = 10;
/// Or begin with so many letters and a space.
const WORD_LETTERS: usize = 3;

const NOT_GZIP: &str = "what follows its packed text is not gzip";

type Stream = Box<dyn BufRead>;

pub fn is_packed(start: &[u8]) -> bool {
    start.starts_with(GZIP_MAGIC) || is_zstd(start)
}

/// Whether a line within a text is the start of an archive, or of UTF-16. Neither text nor the bytes that
/// it quotes begin so by chance.
pub fn has_signature(line: &[u8]) -> bool {
    let is_wide = |text: &[u8], characters| {
        let pairs = text.as_chunks().0.get(..characters);
        pairs.is_some_and(|it| it.iter().all(|it| matches!(it, [b' '..=b'~', 0])))
    };
    match line {
        [0x1f, 0x8b, 8, ..]
        | [0xfd, b'7', b'z', b'X', b'Z', 0, ..]
        | [0x04, 0x22, 0x4d, 0x18, ..]
        | [b'P', b'K', 3, 4, ..] => true,
        [b'B', b'Z', b'h', _, rest @ ..] => rest.starts_with(b"1AY&SY"),
        [0xff, 0xfe, text @ ..] | [0xfe, 0xff, 0, text @ ..] => is_wide(text, 1),
        _ => is_zstd(line) || is_wide(line, 4),
    }
}

/// An ordinary frame, or a skippable one (RFC 8878, 3.1.2).
fn is_zstd(start: &[u8]) -> bool {
    matches!(
        start,
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..]
    )
}

/// Reading it fails with [`ErrorKind::UnexpectedEof`] if all is sound up to that point.
pub fn text_of(raw: impl Read + 'static, is_pipe: bool) -> io::Result<Stream> {
    let mut stream = buffered(raw);
    for _ in 0..=LAYERS_MAX {
        // `copytruncate` leaves such a hole if the program does not open its file to append.
        let hole = skip_zeros(&mut stream)?;
        let (sample, error) = sample_of(&mut stream, is_pipe);
        let rest = Cursor::new(sample.clone())
            .chain(Failing(error))
            .chain(stream);
        stream = if hole == 0 && sample.starts_with(GZIP_MAGIC) {
            buffered(Members(Some(GzDecoder::new(buffered(rest)))))
        } else if hole == 0 && is_zstd(&sample) {
            let mut decoder = zstd::Decoder::new(rest)?;
            decoder.window_log_max(WINDOW_LOG_MAX)?;
            buffered(decoder)
        } else {
            check_text(&sample)?;
            return Ok(buffered(io::repeat(0).take(hole).chain(rest)));
        };
    }
    Err(io::Error::other("it is packed too many times over"))
}

/// Whether it says that the bytes ended within a member or a frame.
pub fn is_cut_short(error: &io::Error) -> bool {
    error.kind() == ErrorKind::UnexpectedEof && error.to_string() != NOT_GZIP
}

/// Where the last header of gzip begins. Packed bytes look like one about once in 30 GB.
pub fn last_gzip_header(raw: impl Read) -> io::Result<Option<u64>> {
    let (mut header, mut last) = ([0; 10], None);
    for (byte, end) in BufReader::with_capacity(BUFFER_BYTES, raw).bytes().zip(1..) {
        header.rotate_left(1);
        header[9] = byte?;
        if matches!(header, [0x1f, 0x8b, 8, 0..32, .., 0 | 2 | 4, 0..=19 | 255]) {
            last = Some(end - header.len() as u64);
        }
    }
    Ok(last)
}

fn buffered(stream: impl Read + 'static) -> Stream {
    Box::new(BufReader::with_capacity(BUFFER_BYTES, stream))
}

fn skip_zeros(stream: &mut Stream) -> io::Result<u64> {
    let mut skipped = 0;
    loop {
        match stream.fill_buf()?.iter().take_while(|it| **it == 0).count() {
            0 => return Ok(skipped),
            zeros => {
                stream.consume(zeros);
                skipped += zeros as u64;
            }
        }
    }
}

/// With the error that cut it short, if one did.
fn sample_of(stream: &mut Stream, is_pipe: bool) -> (Vec<u8>, Option<io::Error>) {
    let mut sample = Vec::new();
    while sample.len() < BUFFER_BYTES
        && !(is_pipe && (sample.len() >= HEADER_BYTES || sample.contains(&b'\n')))
    {
        let length = match stream.fill_buf() {
            Ok([]) => break,
            Ok(more) => {
                sample.extend(more);
                more.len()
            }
            Err(error) => return (sample, Some(error)),
        };
        stream.consume(length);
    }
    (sample, None)
}

fn is_unprintable(character: char) -> bool {
    character.is_control() && !matches!(character, '\t' | '\x1b')
}

fn has_characters(run: &str, count: usize) -> bool {
    run.chars().nth(count - 1).is_some()
}

/// As `recv: ` does.
fn begins_with_word(line: &[u8]) -> bool {
    let letters = line.iter().take_while(|it| it.is_ascii_alphabetic());
    let (word, rest) = line.split_at(letters.count());
    word.len() >= WORD_LETTERS && matches!(rest, [b' ', ..] | [b':', b' ', ..])
}

pub fn begins_as_text(line: &[u8]) -> bool {
    let start = &line[..line.len().min(START_BYTES)];
    let mut runs = (start.utf8_chunks()).flat_map(|it| it.valid().split(is_unprintable));
    let is_telling = |run: &str| {
        has_characters(run, PRINTABLE_CHARACTERS)
            || run.len() >= line.len().max(PRINTABLE_LINE_BYTES)
    };
    begins_with_word(line) || runs.any(is_telling)
}

/// Whether its very first bytes are text, in one line or in several.
fn opens_as_text(bytes: &[u8]) -> bool {
    let valid = bytes.utf8_chunks().next().map_or("", |it| it.valid());
    let mut runs = valid.split(|it| is_unprintable(it) && !matches!(it, '\r' | '\n'));
    begins_with_word(bytes)
        || (runs.next()).is_some_and(|it| has_characters(it, PRINTABLE_CHARACTERS))
}

/// A run counts once, since a crash leaves one.
fn zeros(bytes: &[u8]) -> usize {
    bytes.iter().dedup().filter(|it| **it == 0).count()
}

/// Text in any encoding that extends ASCII has few control characters, or few kinds of them, such as
/// a separator of fields.
fn is_binary(bytes: &[u8]) -> bool {
    let controls = bytes
        .iter()
        .copied()
        .dedup()
        .filter(is_control)
        .collect_vec();
    // Of random bytes 9% are control characters.
    let is_random = controls.len() * 20 >= bytes.len() && controls.iter().unique().count() >= 4;
    is_random || is_wide(bytes)
}

/// As UTF-16 is.
fn is_wide(bytes: &[u8]) -> bool {
    zeros(bytes) >= 2 && zeros(bytes) * 5 >= bytes.len()
}

fn check_text(sample: &[u8]) -> io::Result<()> {
    let is_unicode = str::from_utf8(sample).is_ok();
    let first_line = sample.split(|it| *it == b'\n').next().unwrap_or_default();
    // Text may begin with a short signature by chance.
    let is_odd = !is_unicode || sample.iter().any(is_control);
    let converter = (CONVERTERS.iter())
        .find(|(at, magic, _)| sample.get(*at..).is_some_and(|it| it.starts_with(magic)))
        .filter(|it| is_odd || it.1.len() >= 8)
        // Digits may be a postal code, unless a zero ends the name of the first member.
        .filter(|it| !it.1[0].is_ascii_digit() || sample.contains(&0));
    // Its space is ASCII's `@`, and ASCII's space, digits and line break are control characters in it.
    let is_ebcdic = !is_unicode
        && sample.contains(&b'@')
        && !sample
            .iter()
            .any(|it| matches!(it, b' ' | b'\n' | b'0'..=b'9'));
    let has_binary_header = zeros(&first_line[..first_line.len().min(HEADER_BYTES)]) >= 6;
    let has_signature = converter.is_some_and(|it| it.0 == 0);
    // Whatever bytes such a log goes on to quote are for `noise` to judge.
    let lines = sample.split_inclusive(|it| *it == b'\n').collect_vec();
    let text_lines = lines.iter().filter(|it| begins_as_text(it)).count();
    let is_log = opens_as_text(sample) || (text_lines > 1 && text_lines * 2 > lines.len());
    if (is_log && converter.is_none())
        || !(is_binary(sample) || is_ebcdic || has_binary_header || has_signature)
    {
        return Ok(());
    }
    let command = match converter {
        Some(converter) => converter.2,
        None if is_ebcdic => "iconv -f IBM1047 -t UTF-8",
        None => "CONVERTER",
    };
    Err(io::Error::other(format!(
        "this is not text, so none of it is stored; try: {command} FILE | stratum ingest --service NAME"
    )))
}

/// Unpacks a member of gzip or a frame of zstd, only to find where it ends.
pub enum EndFinder {
    Gzip(Box<flate2::write::GzDecoder<io::Sink>>),
    Zstd(zstd::stream::raw::Decoder<'static>),
}

impl EndFinder {
    /// `None` if `start` begins neither, or a frame without a checksum. If that were cut short, it could
    /// seem to end within the text that follows.
    pub fn of(start: &[u8]) -> Option<Self> {
        if start.starts_with(GZIP_MAGIC) {
            let decoder = flate2::write::GzDecoder::new(io::sink());
            return Some(Self::Gzip(Box::new(decoder)));
        }
        matches!(start, [0x28, 0xb5, 0x2f, 0xfd, flags, ..] if flags & ZSTD_CHECKSUM_FLAG != 0)
            .then(|| zstd::stream::raw::Decoder::new().ok().map(Self::Zstd))?
    }

    /// Whether it ended with the last byte that it was given. Gzip says so only when asked.
    pub fn has_ended(&mut self) -> bool {
        match self {
            Self::Gzip(decoder) => decoder.try_finish().is_ok(),
            Self::Zstd(_) => false,
        }
    }

    /// Takes the next bytes, and returns those that follow the end, if it is among them. Damage is an error.
    pub fn after_end<'b>(&mut self, mut bytes: &'b [u8]) -> io::Result<Option<&'b [u8]>> {
        while !bytes.is_empty() {
            match self {
                Self::Gzip(decoder) => match decoder.write(bytes)? {
                    0 => return decoder.try_finish().map(|()| Some(bytes)),
                    length => bytes = &bytes[length..],
                },
                Self::Zstd(decoder) => {
                    let status = decoder.run_on_buffers(bytes, &mut [0; 4096])?;
                    bytes = &bytes[status.bytes_read..];
                    if status.remaining == 0 {
                        return Ok(Some(bytes));
                    }
                }
            }
        }
        Ok(None)
    }
}

/// Gives its error once, and then ends.
struct Failing(Option<io::Error>);

impl Read for Failing {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        self.0.take().map_or(Ok(0), Err)
    }
}

/// The members of a gzip file, which zeros may pad.
struct Members(Option<GzDecoder<Stream>>);

impl Read for Members {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(mut member) = self.0.take() {
            let length = member.read(buffer)?;
            if length > 0 || buffer.is_empty() {
                self.0 = Some(member);
                return Ok(length);
            }
            let mut rest = member.into_inner();
            skip_zeros(&mut rest)?;
            match rest.fill_buf()?.first() {
                None => {}
                Some(byte) if *byte == GZIP_MAGIC[0] => self.0 = Some(GzDecoder::new(rest)),
                Some(_) => return Err(io::Error::new(ErrorKind::UnexpectedEof, NOT_GZIP)),
            }
        }
        Ok(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn gzip(bytes: &[u8]) -> Vec<u8> {
        let mut packer = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        packer.write_all(bytes).unwrap();
        packer.finish().unwrap()
    }

    fn read(bytes: &[u8], is_pipe: bool) -> io::Result<Vec<u8>> {
        let mut text = Vec::new();
        text_of(Cursor::new(bytes.to_vec()), is_pipe)?.read_to_end(&mut text)?;
        Ok(text)
    }

    #[test]
    fn all_valid_gzip_and_zstd_is_read() {
        let zstd = |bytes| zstd::bulk::compress(bytes, 1).unwrap();
        let mut long = zstd::Encoder::new(Vec::new(), 1).unwrap();
        long.window_log(28).unwrap();
        long.write_all(b"a\nb\n").unwrap();
        for packed in [
            [gzip(b"a\n"), gzip(b""), gzip(b"b\n"), vec![0; 512]].concat(),
            [
                b"\x5a\x2a\x4d\x18\x01\0\0\0\n".to_vec(),
                zstd(b"a\n"),
                zstd(b"b\n"),
            ]
            .concat(),
            gzip(&gzip(&zstd(b"a\nb\n"))),
            long.finish().unwrap(),
        ] {
            for is_pipe in [false, true] {
                assert_eq!(read(&packed, is_pipe).unwrap(), b"a\nb\n", "{packed:?}");
            }
        }
    }

    #[test]
    fn only_text_passes() {
        let check = |bytes: &[u8], is_text| {
            for bytes in [bytes, &gzip(bytes)] {
                assert_eq!(read(bytes, false).is_ok(), is_text, "{bytes:?}");
            }
        };
        let hole = [0; 100_000];
        check(b"", true);
        check(b"BZh is up\n", true);
        check(b"07070 M\xfcller\n", true);
        check(b"gr\xfc\xdfe\x1b[0m\x08\x08\x07\r\n", true);
        check(b"\x92\x8d\x81@\x8a\xae\n", true);
        check(&b"8=FIX\x019=5\x0135=0\x01\n".repeat(9), true);
        check(&[&hole[..], b"up\n", &hole, b"up again\n"].concat(), true);

        let mut random = [0; 4000];
        blake3::Hasher::new().finalize_xof().fill(&mut random);
        check(&random, false);
        for start in ["recv: ", "2027-01-01 04:00:00 ", "up\nup\nup\nup\nup\nup\n"] {
            check(&[start.as_bytes(), &random].concat(), true);
        }
        check(b"started: java\0-a\0-b\0-c\0-d\0-e\0-f\nup\n", true);
        let framed = |length| {
            [
                b"\x01\0\0\0\0\0\0",
                &[length][..],
                b"no route to the bank\n",
            ]
            .concat()
        };
        check(&[21, 22, 23, 24].map(framed).concat(), true);
        check(&[b"SQLite format 3\0", &random[..]].concat(), false);
        check(
            &[b"age-encryption.org/v1\n-> X25519 ", &random[..]].concat(),
            false,
        );
        check(&[&hole[..], &random].concat(), false);
        check(b"\xa4\x97@\x81\x87\x81\x89\x95%", false);
        check(b"!<arch>\napp.log/ 0 0 0 644 3 `\nup\n", false);
        check(b"\r\0\n\0u\0p\0", false);
        check(b"\xff\xfe\xe5\x65\x2c\x67", false);
        let header = b"app.log\0\0 644\0 0\0 0\0 17\0 1\0 1\0";
        check(&[&header[..], &b"up\n".repeat(999)].concat(), false);
    }
}
