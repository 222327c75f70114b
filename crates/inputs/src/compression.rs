//! Undoes gzip, zstd and snappy, asking for memory before using it, and stopping at the limit however small
//! the input.

use std::io::Read;

use bytes::Bytes;
use stratum_ingest::WriteError;

/// The most that a request may hold after decompression.
pub const REQUEST_BYTES_MAX: usize = 64 << 20;

/// What RFC 9659 allows over HTTP, 8 MiB, and the most that zstd's decoder takes by default.
const WINDOW_LOGS: (u32, u32) = (23, 27);

pub fn over_the_limit() -> WriteError {
    WriteError::TooLarge("it is over 64 MiB".into())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compression {
    None,
    Gzip,
    Zstd,
}

impl Compression {
    /// From `Content-Encoding` or `grpc-encoding`.
    pub fn from_name(name: &str) -> Option<Self> {
        match name.trim().to_ascii_lowercase().as_str() {
            "" | "identity" | "none" => Some(Self::None),
            "gzip" | "x-gzip" => Some(Self::Gzip),
            "zstd" => Some(Self::Zstd),
            _ => None,
        }
    }

    /// Calls `hold` with the memory that is about to be in use.
    pub fn undo(
        self,
        input: Bytes,
        mut hold: impl FnMut(usize) -> Result<(), WriteError>,
    ) -> Result<Bytes, WriteError> {
        match self {
            Self::None if input.len() > REQUEST_BYTES_MAX => Err(over_the_limit()),
            Self::None => Ok(input),
            Self::Gzip => read_all(
                flate2::bufread::MultiGzDecoder::new(&*input),
                input.len(),
                hold,
            ),
            // The decoder keeps a window, which is a second copy of the latest output.
            Self::Zstd => match read_all(unzstd(&input, WINDOW_LOGS.0)?, input.len(), &mut hold) {
                Err(WriteError::Malformed(_)) => {
                    let with_window = |bytes| hold(2 * bytes);
                    read_all(unzstd(&input, WINDOW_LOGS.1)?, input.len(), with_window)
                }
                outcome => outcome,
            },
        }
    }
}

/// Of snappy's block format, which states its length first.
pub fn unsnap(
    input: &[u8],
    hold: impl FnOnce(usize) -> Result<(), WriteError>,
) -> Result<Vec<u8>, WriteError> {
    let corrupt = |error: snap::Error| corrupt(error.into());
    match snap::raw::decompress_len(input).map_err(corrupt)? {
        length if length > REQUEST_BYTES_MAX => return Err(over_the_limit()),
        length => hold(length)?,
    }
    snap::raw::Decoder::new()
        .decompress_vec(input)
        .map_err(corrupt)
}

fn unzstd(input: &[u8], window_log_max: u32) -> Result<impl Read, WriteError> {
    let mut decoder = zstd::Decoder::with_buffer(input).map_err(corrupt)?;
    decoder.window_log_max(window_log_max).map_err(corrupt)?;
    Ok(decoder)
}

/// Beyond this, output grows by a quarter at a time. Room that is only guessed at counts against `--memory`, and must
/// not have a small node refuse for good a request that fits.
const STEP_BYTES_MAX: usize = 8 << 20;

fn read_all(
    mut reader: impl Read,
    input_bytes: usize,
    mut hold: impl FnMut(usize) -> Result<(), WriteError>,
) -> Result<Bytes, WriteError> {
    let mut output = Vec::new();
    // Telemetry usually shrinks less than this, so one step is the rule.
    let mut step = (input_bytes * 10).max(4096);
    loop {
        let step_max = STEP_BYTES_MAX.max(output.len() / 4);
        step = step.min(step_max).min(REQUEST_BYTES_MAX + 1 - output.len());
        hold(output.len() + step)?;
        output.reserve_exact(step);
        let read = (&mut reader)
            .take(step as u64)
            .read_to_end(&mut output)
            .map_err(corrupt)?;
        if output.len() > REQUEST_BYTES_MAX {
            return Err(over_the_limit());
        }
        if read < step {
            return Ok(output.into());
        }
        step = output.len();
    }
}

fn corrupt(error: std::io::Error) -> WriteError {
    WriteError::Malformed(format!("it cannot be decompressed: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compress(compression: Compression, bytes: &[u8]) -> Bytes {
        let mut out = Vec::new();
        match compression {
            Compression::None => out.extend(bytes),
            Compression::Zstd => out = zstd::encode_all(bytes, 1).unwrap(),
            Compression::Gzip => {
                flate2::read::GzEncoder::new(bytes, flate2::Compression::fast())
                    .read_to_end(&mut out)
                    .unwrap();
            }
        }
        out.into()
    }

    #[test]
    fn a_request_that_hardly_shrinks_takes_little_more_than_its_size() {
        let request = Vec::from_iter((0..16 << 20).map(|_| rand::random_range(b'a'..b'q')));
        for compression in [Compression::Gzip, Compression::Zstd] {
            let (input, mut held) = (compress(compression, &request), 0);
            let output = compression.undo(input, |bytes| {
                held = bytes.max(held);
                Ok(())
            });
            assert!(output.unwrap() == request && held <= 24 << 20, "{held}");
        }
    }

    #[test]
    fn the_limit_is_exact_and_bounds_the_memory() {
        let zeros = vec![0; REQUEST_BYTES_MAX + 1];
        for compression in [Compression::None, Compression::Gzip, Compression::Zstd] {
            let hold = |bytes| {
                if bytes <= zeros.len() {
                    Ok(())
                } else {
                    panic!("asked for {bytes} bytes")
                }
            };
            let undo = |bytes| {
                compression
                    .undo(compress(compression, bytes), hold)
                    .map(|output| output.len())
            };
            assert_eq!(undo(&zeros[1..]), Ok(REQUEST_BYTES_MAX));
            assert_eq!(undo(&zeros), Err(over_the_limit()));
        }
    }

    #[test]
    fn a_stream_cut_short_is_malformed() {
        for compression in [Compression::Gzip, Compression::Zstd] {
            let whole = compress(compression, b"some log lines");
            let cut = compression.undo(whole.slice(..whole.len() - 1), |_| Ok(()));
            assert!(matches!(cut, Err(WriteError::Malformed(_))), "{cut:?}");
        }
    }

    #[test]
    fn a_large_window_is_charged() {
        let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
        encoder.window_log(27).unwrap();
        std::io::Write::write_all(&mut encoder, &vec![0; 20 << 20]).unwrap();
        let mut held = 0;
        let output = Compression::Zstd.undo(encoder.finish().unwrap().into(), |bytes| {
            held = bytes;
            Ok(())
        });
        assert_eq!(output.unwrap().len(), 20 << 20);
        assert!(held >= 40 << 20, "{held}");
    }
}
