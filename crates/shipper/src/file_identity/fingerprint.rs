//! Digests of a text's prefixes, by which a later file is compared with it.
//!
//! They are of the unpacked text with plain line breaks. A piece of a long line counts as a line.

use std::{
    io::{self, ErrorKind},
    iter,
};

use blake3::Hasher;
use serde::{Deserialize, Serialize};
use stratum_logparse::without_break;

use super::times::Times;
use crate::source::Source;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Prefix {
    pub lines: u64,
    pub bytes: u64,
    pub digest: String,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Of the first 1, 2, 4, 8 ... whole lines.
    pub checkpoints: Vec<Prefix>,
    /// Of all the text.
    pub whole: Prefix,
    /// As far as the line that makes the text unique, if one does. See [`Times`].
    pub unique: Option<Prefix>,
    /// Likewise for an indented array, whose copies only the load state shows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unique_array: Option<Prefix>,
    /// How many lines make it timed.
    pub timed_lines: Option<u64>,
    /// Its last line may yet grow.
    #[serde(default)]
    pub is_unfinished: bool,
}

/// How a file's text stands to an earlier one, and how many first lines they are shown to share.
#[derive(Clone, Copy, PartialEq)]
pub enum Overlap {
    /// It begins with all of that text.
    Contains(u64),
    /// It is shorter, and has every checkpoint that it reaches.
    Within(u64),
    Differs(u64),
}

impl Overlap {
    pub fn lines(self) -> u64 {
        let (Self::Contains(lines) | Self::Within(lines) | Self::Differs(lines)) = self;
        lines
    }
}

#[derive(Clone, Default)]
pub struct FingerprintBuilder {
    hasher: Hasher,
    times: Times,
    lines: u64,
    /// Without `whole`.
    so_far: Fingerprint,
}

impl FingerprintBuilder {
    /// A last line without a break, which may yet grow, is not `whole`.
    pub fn push(&mut self, piece: &[u8], is_whole: bool) {
        let line = without_break(piece);
        self.hasher.update(line);
        if piece.ends_with(b"\n") {
            self.hasher.update(b"\n");
        }
        self.lines += 1;
        self.so_far.is_unfinished = !is_whole;
        if !is_whole {
            return;
        }
        if self.lines.is_power_of_two() {
            self.so_far.checkpoints.push(self.prefix());
        }
        self.times.add(line);
        if self.times.is_timed() {
            self.so_far.timed_lines.get_or_insert(self.lines);
        }
        if self.times.is_unique() && self.so_far.unique.is_none() {
            self.so_far.unique = Some(self.prefix());
        }
        if self.times.is_unique_array() && self.so_far.unique_array.is_none() {
            self.so_far.unique_array = Some(self.prefix());
        }
    }

    pub fn lines(&self) -> u64 {
        self.lines
    }

    pub fn bytes(&self) -> u64 {
        self.hasher.count()
    }

    pub fn is_unique(&self) -> bool {
        self.times.is_unique()
    }

    pub fn build(&self) -> Fingerprint {
        Fingerprint {
            whole: self.prefix(),
            ..self.so_far.clone()
        }
    }

    fn prefix(&self) -> Prefix {
        Prefix {
            lines: self.lines,
            bytes: self.hasher.count(),
            digest: digest_of(&self.hasher),
        }
    }
}

fn digest_of(hasher: &Hasher) -> String {
    hasher.finalize().to_hex()[..32].to_owned()
}

impl Fingerprint {
    /// With whether the file is an archive that is cut short. Then it is of its whole lines.
    pub fn of(source: &Source) -> io::Result<(Self, bool)> {
        let (mut builder, mut pieces) = (FingerprintBuilder::default(), source.pieces()?);
        while let Some(piece) = pieces.next() {
            match piece {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => {
                    return Ok((builder.build(), true));
                }
                piece => builder.push(&piece?, !pieces.has_ended),
            }
        }
        Ok((builder.build(), false))
    }

    pub fn whole_lines(&self) -> u64 {
        self.whole.lines - u64::from(self.is_unfinished)
    }

    pub fn is_start_of(&self, source: &Source) -> io::Result<bool> {
        // The first line spares reading most files that differ.
        for prefix in self.checkpoints.first().into_iter().chain([&self.whole]) {
            if digest_of_first(source, prefix.bytes)? != prefix.digest {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the checkpoints that both have are equal.
    pub fn may_overlap(&self, other: &Self) -> bool {
        iter::zip(&self.checkpoints, &other.checkpoints).all(|(this, other)| this == other)
    }

    /// This is the fingerprint of `source`, which is read again if the `earlier` text is shorter.
    pub fn overlap(&self, source: &Source, earlier: &Self) -> io::Result<Overlap> {
        let pairs = iter::zip(&self.checkpoints, &earlier.checkpoints);
        let shared = pairs.take_while(|(this, other)| this == other).last();
        let shared = shared.map_or(0, |it| it.0.lines);
        if !self.may_overlap(earlier) {
            return Ok(Overlap::Differs(shared));
        }
        let Prefix { lines, bytes, .. } = earlier.whole;
        let digest = match bytes.cmp(&self.whole.bytes) {
            std::cmp::Ordering::Less => &digest_of_first(source, bytes)?,
            std::cmp::Ordering::Equal => &self.whole.digest,
            std::cmp::Ordering::Greater if shared > 0 => return Ok(Overlap::Within(shared)),
            std::cmp::Ordering::Greater => return Ok(Overlap::Differs(0)),
        };
        Ok(match *digest == earlier.whole.digest {
            true => Overlap::Contains(lines),
            false => Overlap::Differs(shared),
        })
    }
}

fn digest_of_first(source: &Source, bytes: u64) -> io::Result<String> {
    let (mut hasher, mut pieces) = (Hasher::new(), source.pieces()?);
    while hasher.count() < bytes
        && let Some(piece) = pieces.next().transpose()?
    {
        let line_break: &[u8] = if piece.ends_with(b"\n") { b"\n" } else { b"" };
        for part in [without_break(&piece), line_break] {
            hasher.update(&part[..part.len().min((bytes - hasher.count()) as usize)]);
        }
    }
    Ok(digest_of(&hasher))
}
