//! In which pass a file begins, if that is within the hour that the end of summer time repeats.
//!
//! Its first lines cannot tell, but what follows them can: if the clock does not go back within the file,
//! and its second pass runs on into the next hour or the file's last write, it is the second.

use stratum_model::Nanos;

use crate::{
    layout::{DISORDER_MAX, TimeOffer},
    line::LineReader,
    stamp::Calendar,
    text,
};

/// A file is searched no further for its first time.
const OPENING_LINES_MAX: usize = 512;

/// Takes only the first of the `lines`, unless their time is in that hour.
pub fn begins_in_second_pass(
    lines: impl Iterator<Item = impl AsRef<[u8]>>,
    calendar: Calendar,
    written: Nanos,
) -> bool {
    let mut reader = LineReader::default();
    let mut times = lines.map(|line| {
        let text = text::of_bytes(line.as_ref());
        let (offer, _) = reader.read(text.trim_start_matches('\0').trim_end(), calendar);
        offer.time.filter(|it| !it.is_guess)
    });
    let in_second_pass = |offer: TimeOffer| offer.again;
    let Some(first) = times.by_ref().take(OPENING_LINES_MAX).flatten().next() else {
        return false;
    };
    let Some(mut last) = in_second_pass(first) else {
        return false;
    };
    let mut end = written;
    for offer in times
        .flatten()
        .filter(|it| it.layout.form == first.layout.form)
    {
        match in_second_pass(offer) {
            Some(time) if time < last - DISORDER_MAX => return false,
            Some(time) => last = time,
            None => {
                end = offer.time;
                break;
            }
        }
    }
    end.abs_diff(last) <= DISORDER_MAX as u64
}
