//! The fingerprints of rows that a parser has made, which hold however another release would have read them.
//!
//! Such a row is sought in these forms beside its own, and the form that finds the most copies counts.

use itertools::Itertools;
use stratum_model::{Delivery, Nanos};

use super::{Fingerprint, Fingerprinter, Sought};
use crate::{SentLine, SentMark, Unsealed, digest::Tag};

/// What a row shows of the lines that were sent for it.
#[derive(Clone, Copy, PartialEq)]
pub enum FirstLine<'a> {
    /// It covers the further lines too, since different logs may begin alike.
    Marked(SentMark),
    /// A row from before feature level 4 has only its body, which says too little unless it came in the same delivery.
    OfBody(&'a str),
}

impl Fingerprinter {
    /// That of a stored row of this `time`.
    pub fn first_line(
        &mut self,
        line: FirstLine,
        time: Nanos,
        delivery: Option<Delivery>,
    ) -> Fingerprint {
        let words = match line {
            FirstLine::Marked(mark) => [time as u128, 0, u128::from_le_bytes(mark.to_bytes())],
            FirstLine::OfBody(body) => {
                let first = body.lines().next().unwrap_or_default();
                [time as u128, 1, SentLine::digest_of([first.as_bytes()])]
            }
        };
        let hash = self.0.combine(Tag::Sent, words);
        self.finish(hash, false, delivery)
    }
}

impl Sought {
    /// The same row, by each form of its first `line`. It has this `time` and `delivery`.
    pub fn by_first_line(
        &self,
        (unsealed, fingerprinter): (Option<Unsealed>, &mut Fingerprinter),
        line: FirstLine,
        time: Nanos,
        delivery: Option<Delivery>,
    ) -> Vec<Self> {
        let deliveries = [
            delivery,
            unsealed.map_or(delivery, |it| it.delivery(delivery)),
        ];
        let sought = |delivery| {
            let own = Fingerprint {
                resource: self.own.resource,
                ..fingerprinter.first_line(line, time, delivery)
            };
            Self {
                row: self.row,
                own,
                by_key: own.hash,
                bare: own.hash,
                content: None,
                other_forms: Vec::new(),
                needs_same_block: own.block.is_some() && matches!(line, FirstLine::OfBody(_)),
            }
        };
        deliveries.into_iter().dedup().map(sought).collect()
    }

    /// The hashes, and then the contents, of the tombstones that it equals as it is read now.
    pub fn as_purged(&self) -> impl Iterator<Item = ([u128; 2], Option<u64>)> {
        let forms = std::iter::once(self).chain(&self.other_forms);
        forms.map(|it| ([it.own.hash, it.by_key], it.content))
    }
}

impl Fingerprint {
    /// As in [`Sought::as_purged`].
    pub fn hash(self) -> u128 {
        self.hash
    }

    /// Whether its row shows a uid.
    pub fn is_name(self) -> bool {
        self.is_name
    }
}
