//! [`Rows`] as they travel between nodes of one release. They are never stored so.

use stratum_model::StoredSpan;
use stratum_wire::{Error, convert, message, oneof};

use super::table::{Cell, Pair, Pairs, Rows, Table, Values};
use crate::Fixed;

/// Each list of numbers is packed. NULL texts are told by their start, and NULL integers by a flag.
enum SentValues {
    Texts(Vec<u32>),
    Integers(Vec<i64>, Vec<bool>),
    Ids(Vec<[u8; 16]>),
}
oneof!(SentValues { 1 Texts(cells), 2 Integers(integers, are_present), 3 Ids(ids) });

convert!(
    Values as SentValues,
    |values| match values {
        Values::Texts(cells) => SentValues::Texts(numbers_of(cells.iter().copied())),
        Values::Integers(all) => SentValues::Integers(
            all.iter().map(|it| it.unwrap_or(0)).collect(),
            all.iter().map(Option::is_some).collect()
        ),
        Values::Ids(ids) => SentValues::Ids(ids.iter().map(|it| it.to_le_bytes()).collect()),
    },
    |sent| Ok(match sent {
        SentValues::Texts(numbers) => Values::Texts(cells_of(&numbers).collect()),
        SentValues::Integers(all, are_present) => {
            let each = all.into_iter().zip(are_present);
            Values::Integers(each.map(|(it, is)| is.then_some(it)).collect())
        }
        SentValues::Ids(ids) => Values::Ids(ids.into_iter().map(u128::from_le_bytes).collect()),
    })
);

/// The keys, the rows' ranges, and each pair's key and value.
type SentPairs = (Vec<u32>, Vec<std::ops::Range<u32>>, Vec<u32>, Vec<u32>);

convert!(
    Pairs as SentPairs,
    |it| (
        numbers_of(it.keys.iter().copied()),
        it.rows.clone(),
        it.pairs.iter().map(|pair| pair.key).collect(),
        numbers_of(it.pairs.iter().map(|pair| pair.value))
    ),
    |(keys, rows, keys_of_pairs, values)| {
        let keys = Vec::from_iter(cells_of(&keys));
        let pairs = keys_of_pairs.into_iter().zip(cells_of(&values));
        let pairs = Vec::from_iter(pairs.map(|(key, value)| Pair { key, value }));
        let is_sound = pairs.iter().all(|it| (it.key as usize) < keys.len())
            && (rows.iter()).all(|it| it.start <= it.end && it.end as usize <= pairs.len());
        let malformed = Error::Malformed("a row has attributes that are not there");
        (is_sound.then_some(Pairs { keys, rows, pairs })).ok_or(malformed)
    }
);

struct SentTable {
    text: String,
    fixed: Vec<Values>,
    resource: Pairs,
    attributes: Pairs,
}
message!(SentTable { 1 text, 2 fixed, 3 resource, 4 attributes });

fn numbers_of(cells: impl Iterator<Item = Cell>) -> Vec<u32> {
    cells.flat_map(|it| [it.start, it.length]).collect()
}

fn cells_of(numbers: &[u32]) -> impl Iterator<Item = Cell> {
    (numbers.as_chunks().0.iter()).map(|&[start, length]| Cell { start, length })
}

impl Rows {
    /// For [`Self::spans_sent`].
    pub fn send(self) -> Vec<u8> {
        let Table {
            signal: _,
            text,
            fixed,
            attribute_maps: [resource, attributes],
        } = std::sync::Arc::unwrap_or_clone(self.0);
        stratum_wire::encode(&SentTable {
            text,
            fixed,
            resource,
            attributes,
        })
    }

    /// The spans that were [sent](Self::send). `None` if the bytes are not such.
    pub fn spans_sent(bytes: &[u8]) -> Option<Vec<StoredSpan>> {
        let sent: SentTable = stratum_wire::decode(bytes).ok()?;
        let table = Table {
            signal: stratum_model::Signal::Spans,
            text: sent.text,
            fixed: Some(sent.fixed).filter(|it| it.len() == Fixed::COUNT)?,
            attribute_maps: [sent.resource, sent.attributes],
        };
        table.spans()
    }
}
