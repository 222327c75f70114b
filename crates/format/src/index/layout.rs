//! Places an index's blocks so that a look-up finds one by interpolation, without reading the footer.
//!
//! Keys are hashes, so a block's offset is nearly proportional to its keys. The catalog's entry has that
//! proportion ([`KeyLayout`]), and a look-up reads the few blocks around the offset that it gives: a *probe*.
//!
//! 1. Each block has a *header*: a sync marker, the block's range of keys, and its extent. The header's own
//!    checksum is seeded with the footer's, so it verifies against the entry as a footer does.
//! 2. A block that would start before the probes of its keys is padded forward.
//! 3. One that would end after them goes to the end of the object, and leaves only its header. Those are
//!    mostly the blocks of frequent keys, and take a second read.
//!
//! Invariant: the footer still lists every block. A probe that finds no sound header proves nothing, and the
//! look-up then goes by the footer. journal/index-probes.md has the numbers.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use stratum_model::{Entry, Extent, KeyLayout, Part};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{IndexBlock, footer::Contents, services::ServicesDigest};
use crate::{
    EncodedFile, Key,
    encoded::{Blocks, Description},
    error::Damage,
};

const MARKER: [u8; 8] = *b"\xf5ixblock";
const HEADER_WORDS: usize = 9;
const HEADER_BYTES: usize = 8 * HEADER_WORDS;
/// Of the median block's size. It takes two to hold a block for all of its keys, and the rest absorbs
/// uneven keys.
const PROBE_HALF_BLOCKS: u64 = 7;
/// At most one byte in this many is padding.
const PADDING_DIVISOR: u64 = 50;

/// A block that has no place yet.
pub(super) struct EncodedBlock {
    pub first_key: Key,
    pub bytes: Vec<u8>,
}

/// What a probe tells of a key.
pub struct Probed {
    /// The only block that can have it.
    pub block: IndexBlock,
    /// The block's bytes, verified, if the probe has them.
    pub bytes: Option<Bytes>,
    /// Stands for the names of the services that the block gives by number.
    pub services: ServicesDigest,
}

impl Probed {
    /// What to read for `key`. `None` if the index can only be read through its footer.
    pub fn range(entry: &Entry, key: Key) -> Option<Range<u64>> {
        let Range { start, end } = entry.key_layout?.probe(key.position());
        Some(start..end.min(entry.footer.offset)).filter(|it| !it.is_empty())
    }

    /// `probe` has the bytes of [`Self::range`], not verified. `None` if only the footer can tell.
    pub fn find(entry: &Entry, key: Key, probe: &Bytes) -> Option<Self> {
        let start = Self::range(entry, key)?.start;
        let Header {
            block, services, ..
        } = memchr::memmem::find_iter(probe, &MARKER)
            .filter_map(|at| Header::decode(probe[at..].first_chunk()?, entry.footer))
            .find(|it| it.keys.contains(&key) && entry.holds([it.block.extent].into_iter()))?;
        let at = block.extent.offset.checked_sub(start);
        let bytes = at.and_then(|at| {
            probe
                .get(at as usize..)?
                .get(..block.extent.length as usize)
        });
        let bytes = bytes.filter(|it| block.extent.matches(it));
        Some(Self {
            block,
            bytes: bytes.map(|it| probe.slice_ref(it)),
            services,
        })
    }
}

struct Header {
    /// Those that no other block can have.
    keys: RangeInclusive<Key>,
    block: IndexBlock,
    services: ServicesDigest,
}

impl Header {
    fn encode(&self, footer: Extent) -> [[u8; 8]; HEADER_WORDS] {
        let IndexBlock { first_key, extent } = self.block;
        let words = [
            u64::from_le_bytes(MARKER),
            self.keys.start().0,
            self.keys.end().0,
            first_key.0,
            extent.offset,
            u64::from(extent.length) << 32 | u64::from(extent.checksum),
            self.services.0[0],
            self.services.0[1],
            0,
        ];
        let mut words = words.map(u64::to_le_bytes);
        words[HEADER_WORDS - 1] = Self::checksum(words.as_flattened(), footer).to_le_bytes();
        words
    }

    fn decode(bytes: &[u8; HEADER_BYTES], footer: Extent) -> Option<Self> {
        let word = |at: usize| u64::from_le_bytes(bytes.as_chunks().0[at]);
        let [
            _,
            min,
            max,
            first_key,
            offset,
            sized,
            services @ ..,
            checksum,
        ]: [_; HEADER_WORDS] = std::array::from_fn(word);
        let extent = Extent {
            offset,
            length: (sized >> 32) as u32,
            checksum: sized as u32,
        };
        (checksum == Self::checksum(bytes, footer)).then_some(Self {
            keys: Key(min)..=Key(max),
            block: IndexBlock {
                first_key: Key(first_key),
                extent,
            },
            services: ServicesDigest(services),
        })
    }

    fn checksum(header: &[u8], footer: Extent) -> u64 {
        xxh3_64_with_seed(&header[..HEADER_BYTES - 8], footer.checksum.into())
    }
}

/// Makes an object of `blocks`, which are in order. `contents` has only the services so far.
pub(super) fn write(
    blocks: Vec<EncodedBlock>,
    trace_filter: Option<Vec<u8>>,
    mut contents: Contents,
    description: Description,
) -> EncodedFile {
    let layout = fit(description.part, &blocks);
    let places = Vec::from_iter(places(layout, &blocks));
    let (mut object, mut overflow) = (Blocks::default(), Vec::new());
    for (number, (block, place)) in blocks.into_iter().zip(&places).enumerate() {
        object.push(&vec![0; place.padding as usize + HEADER_BYTES]);
        contents.blocks.push((block.first_key.0, Extent::default()));
        match place.is_inline {
            true => contents.blocks[number].1 = object.push(&block.bytes),
            false => overflow.push((number, block.bytes)),
        }
    }
    for (number, bytes) in overflow {
        contents.blocks[number].1 = object.push(&bytes);
    }
    contents.trace_filter = trace_filter.map(|filter| object.push(&filter));
    let file = object.finish(&contents, description);

    let (mut bytes, services) = (Vec::from(file.bytes), contents.services.digest());
    for (number, Place { keys, offset, .. }) in places.into_iter().enumerate() {
        let header = Header {
            keys,
            block: contents.block(number),
            services,
        };
        bytes[offset as usize..][..HEADER_BYTES]
            .copy_from_slice(header.encode(file.footer).as_flattened());
    }
    EncodedFile {
        bytes: bytes.into(),
        key_layout: Some(layout),
        ..file
    }
}

/// Verifies what the footer has no checksum for: there is a header for each block, and else only padding.
pub(super) fn check(entry: &Entry, contents: &Contents, whole: &[u8]) -> Result<(), Damage> {
    let mut listed = Vec::from_iter(contents.extents().chain([entry.footer]));
    listed.sort_unstable();
    let (mut end, mut headers) = (0, 0);
    for extent in listed {
        let mut gap = whole.get(end..extent.offset as usize).unwrap_or_default();
        while let Some(start) = gap.iter().position(|&byte| byte != 0) {
            let header = gap[start..]
                .first_chunk()
                .and_then(|it| Header::decode(it, entry.footer));
            Damage::check(header.is_some(), "a checksum does not match")?;
            (gap, headers) = (&gap[start + HEADER_BYTES..], headers + 1);
        }
        end = extent.range().end as usize;
    }
    let has_all = entry.key_layout.is_none() || headers == contents.blocks.len();
    Damage::check(has_all, "a block has no header")
}

/// The widest spread that needs little padding. A narrower one sends more blocks to the end.
fn fit(part: Part, blocks: &[EncodedBlock]) -> KeyLayout {
    let mut sizes = Vec::from_iter(
        blocks
            .iter()
            .map(|it| (HEADER_BYTES + it.bytes.len()) as u64),
    );
    let (total, median) = (
        sizes.iter().sum::<u64>(),
        *sizes.select_nth_unstable(blocks.len() / 2).1,
    );
    let narrow = |bytes: u64| u32::try_from(bytes).unwrap_or(u32::MAX);
    let mut layouts = (0..=100).rev().map(|percent| KeyLayout {
        part,
        spread_bytes: narrow(total * percent / 100),
        probe_bytes: narrow(median * PROBE_HALF_BLOCKS / 2),
    });
    let padding = |&layout: &_| places(layout, blocks).map(|it| it.padding).sum::<u64>();
    let fitting = layouts.find(|it| padding(it) <= total / PADDING_DIVISOR);
    fitting.expect("without a spread there is no padding")
}

/// Where a block's header goes.
struct Place {
    keys: RangeInclusive<Key>,
    offset: u64,
    /// Before it.
    padding: u64,
    /// Whether the block follows it.
    is_inline: bool,
}

fn places(layout: KeyLayout, blocks: &[EncodedBlock]) -> impl Iterator<Item = Place> {
    let mut end = 0;
    blocks.iter().enumerate().map(move |(number, block)| {
        let next_key = blocks.get(number + 1).map(|it| it.first_key.0);
        let min = if number == 0 { Key(0) } else { block.first_key };
        let max = Key(next_key.unwrap_or(1 << Key::BITS) - 1);
        let padding = layout.probe(max.position()).start.saturating_sub(end);
        let (offset, length) = (end + padding, block.bytes.len() as u64);
        end = offset + HEADER_BYTES as u64;
        let is_inline = end + length <= layout.probe(min.position()).end;
        end += if is_inline { length } else { 0 };
        Place {
            keys: min..=max,
            offset,
            padding,
            is_inline,
        }
    })
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use stratum_model::{Kind, ObjectName, Signal, TimeRange, Version};

    use super::*;
    use crate::{
        IndexFooter,
        index::{posting::Posting, writer::IndexWriter},
        names::Names,
    };

    /// An index of a 256th of the keys, each with so many postings.
    fn index(postings_of: impl Fn(usize) -> u32) -> (Entry, Bytes, Vec<Key>) {
        let (mut random, part) = (
            SmallRng::seed_from_u64(1),
            Part::WHOLE.divide(256).nth(7).unwrap(),
        );
        let mut keys =
            Vec::from_iter((0..60_000).map(|_| Key(random.random_range(7 << 37..8 << 37))));
        keys.sort_unstable();
        keys.dedup();
        let (mut writer, mut services) = (IndexWriter::new(Signal::Logs, part), Names::default());
        services.push("cart");
        for (number, &key) in keys.iter().enumerate() {
            let mut second = random.random_range(0..1000);
            let posting = |_| {
                second += random.random_range(3..6);
                Posting {
                    key,
                    service: 0,
                    first: second,
                    last: second,
                }
            };
            writer.append(&Vec::from_iter((0..postings_of(number)).map(posting)));
        }
        let file = writer
            .finish(&services, &TimeRange { min: 0, max: 1 }.into())
            .unwrap();
        let object = ObjectName {
            tenant: Default::default(),
            kind: Kind::Index,
            began: Version(0),
            unique: 0,
        };
        (file.entry(object), file.bytes, keys)
    }

    fn probe(entry: &Entry, whole: &Bytes, key: Key) -> Option<Probed> {
        let range = Probed::range(entry, key)?;
        Probed::find(
            entry,
            key,
            &whole.slice(range.start as usize..range.end as usize),
        )
    }

    /// Of a thousand look-ups, at least `in_one_read_min` have their block in their probe.
    #[track_caller]
    fn check(postings_of: impl Fn(usize) -> u32, in_one_read_min: usize) {
        let (entry, whole, keys) = index(postings_of);
        let footer = IndexFooter::decode(&entry, &whole[entry.footer.offset as usize..]).unwrap();
        let mut in_one_read = 0;
        for &key in keys.iter().step_by(60) {
            let found = probe(&entry, &whole, key).unwrap();
            assert_eq!(Some(found.block), footer.block_of(key));
            assert_eq!(found.services, footer.services().digest());
            in_one_read += usize::from(found.bytes.is_some());
        }
        assert!(in_one_read >= in_one_read_min, "{in_one_read}");
        IndexFooter::check(&entry, &whole).unwrap();
        let listed: u64 = footer.all_extents().map(|it| u64::from(it.length)).sum();
        assert!(entry.footer.offset * 100 <= listed * 104);
    }

    #[test]
    fn a_probe_finds_the_block_that_the_footer_names() {
        check(|_| 3, 1000);
        check(|key| if key % 100 == 0 { 200 } else { 2 }, 900);
        check(|key| if key % 5000 == 0 { 15_000 } else { 1 }, 300);
    }

    #[test]
    fn a_probe_trusts_no_damaged_byte_and_no_other_object() {
        let (entry, whole, keys) = index(|_| 1);
        let key = keys[keys.len() / 2];
        let start = probe(&entry, &whole, key).unwrap().block.extent.offset as usize;
        for at in start - HEADER_BYTES..start + 8 {
            let mut damaged = whole.to_vec();
            damaged[at] ^= 1;
            let damaged = Bytes::from(damaged);
            assert!(IndexFooter::check(&entry, &damaged).is_err());
            let found = probe(&entry, &damaged, key);
            assert_eq!(found.map(|it| it.bytes), (at >= start).then_some(None));
        }
        let mut other = entry;
        other.footer.checksum ^= 1;
        assert!(probe(&other, &whole, key).is_none());
    }
}
