//! What a row keeps of how it was sent, so that equal rows of different records differ in their files.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};

/// A row has one only if all that it says could also be said by another record. It goes with the row
/// through every merge, and no query shows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Delivery {
    /// It came under the idempotency key of this hash. An equal record under another key is another.
    Key(u64),
    /// Its block has no identity, so only a retry of its whole request has the same record. This is a
    /// hash of that request, or random if that has no identity either.
    Request(u32),
    /// Its block has an identity, and this hash. An equal log of another block may be another. From feature
    /// level 3 on, a block that is known in any order has the hash of its sorted records.
    Block(u32),
}

impl Delivery {
    /// Begins its text, and is in no signature of a value.
    pub const SEPARATOR: char = '@';
    /// After the separator, in the text of a [`Self::Key`].
    pub const KEY_LETTER: char = 'k';
    const REQUEST_LETTER: char = 'r';
    const BLOCK_LETTER: char = 'b';

    pub fn write(self, out: &mut String) {
        let (letter, bytes) = match self {
            Self::Key(hash) => (Self::KEY_LETTER, &hash.to_le_bytes()[..]),
            Self::Request(hash) => (Self::REQUEST_LETTER, &hash.to_le_bytes()[..]),
            Self::Block(hash) => (Self::BLOCK_LETTER, &hash.to_le_bytes()[..]),
        };
        out.extend([Self::SEPARATOR, letter]);
        URL_SAFE_NO_PAD.encode_string(bytes, out);
    }

    /// From what [`Self::write`] puts after the separator.
    pub fn parse(text: &str) -> Option<Self> {
        let (mut letters, mut bytes) = (text.chars(), [0; 8]);
        let letter = letters.next()?;
        (URL_SAFE_NO_PAD.decode_slice(letters.as_str(), &mut bytes)).ok()?;
        let hash = u64::from_le_bytes(bytes);
        match letter {
            Self::KEY_LETTER => Some(Self::Key(hash)),
            Self::REQUEST_LETTER => Some(Self::Request(hash as u32)),
            Self::BLOCK_LETTER => Some(Self::Block(hash as u32)),
            _ => None,
        }
    }
}
