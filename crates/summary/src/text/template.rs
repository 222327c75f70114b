//! What summaries note of a body while it is masked (`stratum_format::template`).

use stratum_format::template::{Maskable, mask_and_visit};

/// A token that can be masked, of up to three bytes or of four hex letters, as a number. These are
/// counted row by row, so that `503` and `dead` are terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct ShortToken(pub u32);

impl ShortToken {
    /// The stamps of those: three lengths of each class, and the fourth of hex letters.
    const STAMPS: u32 = 0x0707_0f07;

    #[inline(always)]
    pub fn of(token: &[u8], stamp: u32) -> Option<Self> {
        // Digits have this bit already, and bytes that are not ASCII must not get it.
        let lower = |byte: u8| u32::from(byte | (!byte >> 2 & 0x20));
        let number = || token.iter().fold(0, |sum, &byte| sum << 8 | lower(byte));
        (stamp & Self::STAMPS != 0).then(|| Self(number()))
    }

    /// In lower case.
    pub fn bytes(self) -> impl Iterator<Item = u8> {
        self.0.to_be_bytes().into_iter().filter(|&byte| byte != 0)
    }
}

/// Masks one body after another, in the same memory.
#[derive(Default)]
pub(crate) struct Masker {
    /// One for each slot of the last body.
    pub stamps: Vec<u32>,
    /// With repeats.
    pub short_tokens: Vec<ShortToken>,
}

impl Masker {
    /// Appends the body's template.
    pub fn mask(&mut self, body: &[u8], template: &mut Vec<u8>) {
        self.stamps.clear();
        self.short_tokens.clear();
        mask_and_visit(body, template, |Maskable { text, stamp, slot }| {
            self.short_tokens.extend(ShortToken::of(text, stamp));
            match slot.map(|slot| self.stamps.get_mut(slot)) {
                Some(Some(all)) => *all |= stamp,
                Some(None) => self.stamps.push(stamp),
                None => {}
            }
        });
    }
}
