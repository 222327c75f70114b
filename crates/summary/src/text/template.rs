//! What summaries note of a body while it is masked (`stratum_format::template`).

use stratum_format::template::{Maskable, joins, mask_and_visit};

/// In normalized text: the body has ended, and is now read again without JSON's escapes.
pub(super) const SECOND_READING: u8 = 0x03;
/// Of the tokens that have hex letters, and of those that have others.
const HEX_STAMPS: u32 = 0x00ff_ff00;
const OTHER_STAMPS: u32 = 0xff00_0000;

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

/// What the bodies of a template have that it does not show, beside what its stamps say: a bit for each
/// letter in either case, and one for all that is not ASCII. The letters are those of tokens such as `35ms`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Hidden(pub u32);

impl Hidden {
    /// Of a summary that does not say.
    pub const UNKNOWN: Self = Self(u32::MAX);
    /// With the control bytes that normalizing and masking write for such characters, or in place of their own.
    pub const NOT_ASCII: Self = Self(1 << 26);
    /// A colour code leaves no trace in a template, and the long s and the Kelvin sign look like ASCII.
    const UNTRACEABLE: Self = Self(1 << 27);
    const HEX_LETTERS: Self = Self(0b11_1111);

    #[inline]
    fn of_body(body: &[u8]) -> Self {
        let may_start_one = |it: u8| (it == 0x1b) | (it == SECOND_READING) | !it.is_ascii();
        let has = |text: &str| memchr::memmem::find(body, text.as_bytes()).is_some();
        let is_untraceable = body.iter().fold(false, |any, &it| any | may_start_one(it))
            && ["\x1b", "\x03", "\u{17f}", "\u{212a}"].into_iter().any(has);
        Self(u32::from(is_untraceable) * Self::UNTRACEABLE.0)
    }

    #[inline]
    fn bit_of(byte: u8) -> u32 {
        match byte {
            b'a'..=b'z' | b'A'..=b'Z' => 1 << ((byte | 0x20) - b'a'),
            0x01..=0x05 | 0x10..=0x17 | 0x80.. => Self::NOT_ASCII.0,
            _ => 0,
        }
    }

    pub fn is_untraceable(self) -> bool {
        self.0 & Self::UNTRACEABLE.0 != 0
    }

    pub fn has(self, byte: u8) -> bool {
        self.0 & Self::bit_of(byte) != 0
    }

    /// What one of the template's slots may have of it.
    #[inline]
    pub fn in_slot(self, stamp: u32) -> Self {
        let given = |stamps: u32, bits: Self| u32::from(stamp & stamps != 0) * bits.0;
        Self(given(HEX_STAMPS, Self::HEX_LETTERS) | given(OTHER_STAMPS, self))
    }

    /// Those that it has.
    pub fn bytes(self) -> impl Iterator<Item = u8> {
        (0..=u8::MAX).filter(move |&it| self.has(it))
    }

    /// With those that any slot may have.
    pub fn bytes_of_slot(self) -> impl Iterator<Item = u8> {
        (0..=u8::MAX).filter(move |&it| self.has(it) || it.is_ascii_digit() || joins(it))
    }
}

/// Masks one body after another, in the same memory.
#[derive(Default)]
pub(crate) struct Masker {
    /// One for each slot of the last body.
    pub stamps: Vec<u32>,
    pub hidden: Hidden,
    /// With repeats.
    pub short_tokens: Vec<ShortToken>,
}

impl Masker {
    /// Appends the body's template.
    pub fn mask(&mut self, body: &[u8], template: &mut Vec<u8>) {
        self.stamps.clear();
        self.short_tokens.clear();
        self.hidden = Hidden::of_body(body);
        mask_and_visit(body, template, |Maskable { text, stamp, slot }| {
            self.short_tokens.extend(ShortToken::of(text, stamp));
            if stamp & OTHER_STAMPS != 0 {
                self.hidden.0 |= text.iter().fold(0, |all, &it| all | Hidden::bit_of(it));
            }
            match slot.map(|slot| self.stamps.get_mut(slot)) {
                Some(Some(all)) => *all |= stamp,
                Some(None) => self.stamps.push(stamp),
                None => {}
            }
        });
    }
}
