//! The text of a log's column `_name`: what deduplication needs that does not follow from the rest of its row.
//!
//! It is a list of items in Base64, so that the names of joined rows can be put end to end. Each but the first kind
//! begins with a sign that is no digit of Base64, and needs feature level 4.
//!
//! | item | bytes | |
//! |---|--:|---|
//! | an id with a receipt | 24 | Its time and its hash. The receipt is that of the row |
//! | `~` and a hash | 6 | That of a line as it was sent (`record_ids::sent_lines`) |
//! | `>` and a tie | 39 | An id of another log, which was left out beside this one, and what a receipt says of that log's row |

use base64::{Engine, prelude::BASE64_STANDARD_NO_PAD as BASE64};

use crate::{Id, StoredAs, record_ids::sent_lines::HASH_BYTES};

/// Each size is a multiple of three, so that an item can be encoded by itself.
const ID_BYTES: usize = 24;
const TIE_BYTES: usize = ID_BYTES + StoredAs::BYTES;
const SENT_SIGN: char = '~';
const TIE_SIGN: char = '>';

/// One of the items of a [`RecordName`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NameItem {
    Id(Id),
    Sent(u64),
    Tie(Id, StoredAs),
}

impl NameItem {
    pub fn write(self, name: &mut String) {
        match self {
            Self::Id(id) => BASE64.encode_string(bytes_of(id), name),
            Self::Tie(id, stored_as) => {
                name.push(TIE_SIGN);
                BASE64.encode_string([&bytes_of(id)[..], &stored_as.to_bytes()].concat(), name);
            }
            Self::Sent(hash) => {
                name.push(SENT_SIGN);
                BASE64.encode_string(&hash.to_le_bytes()[..HASH_BYTES], name);
            }
        }
    }
}

/// The value of a row's `_name`.
#[derive(Clone, Copy)]
pub struct RecordName<'a>(pub &'a str);

impl RecordName<'_> {
    /// The hashes of the lines that were sent for the row, in their order.
    pub fn sent_hashes(self) -> impl Iterator<Item = u64> {
        self.items().filter_map(|it| match it {
            NameItem::Sent(hash) => Some(hash),
            NameItem::Id(_) | NameItem::Tie(..) => None,
        })
    }

    /// Whether the row has ids to give back. If it is empty, they follow from its uid.
    pub fn has_ids(self) -> bool {
        !matches!(self.items().next(), Some(NameItem::Sent(_)))
    }

    /// As far as they can be decoded. Ids come before the hashes of lines.
    pub(crate) fn items(self) -> impl Iterator<Item = NameItem> {
        let mut rest = self.0;
        std::iter::from_fn(move || {
            if let Some(after) = rest.strip_prefix(SENT_SIGN) {
                let mut hash = [0; 8];
                rest = decode(after, &mut hash[..HASH_BYTES])?;
                return Some(NameItem::Sent(u64::from_le_bytes(hash)));
            }
            if let Some(after) = rest.strip_prefix(TIE_SIGN) {
                let mut tie = [0; TIE_BYTES];
                rest = decode(after, &mut tie)?;
                return Some(NameItem::Tie(
                    id_of(*tie.first_chunk()?),
                    StoredAs::from_bytes(*tie.last_chunk()?),
                ));
            }
            let mut id = [0; ID_BYTES];
            rest = decode(rest, &mut id)?;
            Some(NameItem::Id(id_of(id)))
        })
    }
}

fn bytes_of(Id { time, hash }: Id) -> Vec<u8> {
    [&time.to_be_bytes()[..], &hash.to_be_bytes()].concat()
}

fn id_of(bytes: [u8; ID_BYTES]) -> Id {
    Id {
        time: i64::from_be_bytes(*bytes.first_chunk().expect("it is longer")),
        hash: u128::from_be_bytes(*bytes.last_chunk().expect("it is longer")),
    }
}

/// Fills the `bytes` from the start of a `text`, and returns its rest.
fn decode<'a>(text: &'a str, bytes: &mut [u8]) -> Option<&'a str> {
    let (item, rest) = text.split_at_checked(bytes.len() / 3 * 4)?;
    BASE64.decode_slice(item, bytes).ok().map(|_| rest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_are_read_back_and_their_text_never_changes() {
        let items = [
            NameItem::Id(Id { time: -2, hash: 5 }),
            NameItem::Sent(1 << 47 | 3),
        ];
        let mut name = String::new();
        items.iter().for_each(|it| it.write(&mut name));
        assert_eq!(name, "//////////4AAAAAAAAAAAAAAAAAAAAF~AwAAAACA");
        assert_eq!(Vec::from_iter(RecordName(&name).items()), items);
        assert_eq!(RecordName(&name[..40]).items().count(), 1);
        let has_ids = ["", &name, &name[32..]].map(|it| RecordName(it).has_ids());
        assert_eq!(has_ids, [true, true, false]);
    }
}
