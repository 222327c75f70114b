//! Segments against adding up every row.

use std::collections::BTreeMap;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_format::{AttributeMap, Severity, derived::Damage};
use stratum_model::{Extent, Kind, ObjectName, Tenant, Version};

use super::*;
use crate::{Field, FieldValue};

/// A host, a duration's bucket, a route and a tick. The route gives the severity, and the host the version.
type Row = [u32; 4];
/// The class of each of those.
type Question = [Vec<u32>; 4];

const VALUES: [u32; 4] = [40, 30, 6, 360];

fn field(map: AttributeMap, name: &str) -> Field {
    Field::attribute(map, name).unwrap()
}

fn add_label(labels: &mut LabelsBuilder, severity: u32, pairs: &[(Field, u32)]) -> u32 {
    let pair = |(field, value): &(Field, u32)| {
        let mut text = Vec::new();
        field.write(Some(value.to_string().as_bytes()), &mut text);
        labels.pair(&text)
    };
    let pairs = Vec::from_iter(pairs.iter().map(pair));
    labels.label(severity as u8, pairs.into_iter())
}

fn encode(rows: &[Row]) -> EncodedSegment {
    let mut cube = Cube::default();
    let [host, version] = ["host", "version"].map(|it| field(AttributeMap::Resource, it));
    let stream = |it| {
        add_label(
            &mut cube.streams,
            0,
            &[(host.clone(), it), (version.clone(), it % 2)],
        )
    };
    let streams = Vec::from_iter((0..VALUES[0]).map(stream));
    let route = field(AttributeMap::Attributes, "route");
    let own = |it| add_label(&mut cube.attributes, it % 2, &[(route.clone(), it)]);
    let attributes = Vec::from_iter((0..VALUES[2]).map(own));
    cube.cells
        .extend(rows.iter().map(|&[host, bucket, route, tick]| {
            Cell::new(
                [streams[host as usize], bucket, attributes[route as usize]],
                tick as u16,
                1,
            )
        }));
    cube.encode(SegmentName::of_service("shop"), 3)
}

/// As an object of its own.
fn stored(segment: EncodedSegment) -> (SegmentEntry, Bytes) {
    let entry = SegmentEntry {
        body: Extent::of(0, &segment.body),
        header: Extent::of(segment.body.len() as u64, &segment.header),
        ..segment.entry
    };
    (entry, [segment.body, segment.header].concat().into())
}

fn merge(
    inputs: &[(SegmentEntry, Bytes)],
) -> Result<Vec<EncodedSegment>, stratum_format::FormatError> {
    let object = ObjectName {
        tenant: Tenant::default(),
        kind: Kind::Summary,
        began: Version(1),
        unique: 1,
    };
    let (inputs, mut outputs) = (
        inputs.iter().map(|it| (&it.0, &object, &it.1)).collect(),
        Vec::new(),
    );
    merge_segments(inputs, usize::MAX, |it| outputs.push(it)).map(|()| outputs)
}

type Sums = BTreeMap<[usize; 4], i64>;

/// Also gives the bytes that it read.
fn answer(
    (entry, bytes): &(SegmentEntry, Bytes),
    question: &Question,
) -> Result<(Sums, usize), Damage> {
    let at = |extent: Extent| &bytes[extent.offset as usize..][..extent.length as usize];
    let segment = Segment::decode(entry, at(entry.header))?;
    let classes = |labels: DistinctLabels, of: &[u32]| {
        let class = |place: &u32| match &labels.distinct[*place as usize].values[0] {
            FieldValue::Text(text) => text.parse().ok().and_then(|it: usize| of.get(it).copied()),
            _ => None,
        };
        labels
            .places
            .iter()
            .map(|it| class(it).unwrap_or(UNWANTED))
            .collect()
    };
    let classes = Classes {
        streams: classes(
            segment.streams(&[field(AttributeMap::Resource, "host")]),
            &question[0],
        ),
        contents: question[1]
            .iter()
            .copied()
            .cycle()
            .take(segment.contents())
            .collect(),
        attributes: classes(
            segment.attributes(&[field(AttributeMap::Attributes, "route")]),
            &question[2],
        ),
        ticks: question[3].clone(),
    };
    let mut reading = Reading::new(&segment, &classes).unwrap();
    let extents = Vec::from_iter(reading.extents());
    for (number, &extent) in extents.iter().enumerate() {
        reading.add(number, at(extent))?;
    }
    let mut sums = Sums::new();
    reading.finish(|it| {
        let classes = |content| [it.stream, content, it.attributes, it.tick].map(|it| it as usize);
        sums.extend(
            it.contents()
                .map(|(content, rows)| (classes(content), rows)),
        );
    });
    Ok((sums, extents.iter().map(|it| it.length as usize).sum()))
}

fn add_up(rows: &[Row], question: &Question) -> Sums {
    let mut sums = Sums::new();
    for row in rows {
        let classes = [0, 1, 2, 3].map(|it| question[it][row[it] as usize]);
        if !classes.contains(&UNWANTED) {
            *sums.entry(classes.map(|it| it as usize)).or_default() += 1;
        }
    }
    sums
}

fn random_rows(random: &mut SmallRng, count: usize) -> Vec<Row> {
    (0..count)
        .map(|_| VALUES.map(|it| random.random_range(0..it)))
        .collect()
}

fn random_question(random: &mut SmallRng) -> Question {
    [0, 1, 2, 3].map(|dimension| {
        let (one, way) = (
            random.random_range(0..VALUES[dimension]),
            random.random_range(0..9),
        );
        let step = if dimension == 3 {
            [1, 6, 30, 90][random.random_range(0..4)]
        } else {
            1
        };
        let class = |value: u32| match way {
            0 => value / step,
            1 => value / step % 2,
            2 if value / step != one / step => UNWANTED,
            3 if value / step == one / step => UNWANTED,
            4 => u32::from(value / step == one / step),
            6 if value < one => UNWANTED,
            5 if value / step % 2 == 1 => UNWANTED,
            _ => 0,
        };
        (0..VALUES[dimension]).map(class).collect()
    })
}

#[test]
fn every_projection_adds_up_as_the_rows_do() {
    let random = &mut SmallRng::seed_from_u64(1);
    let rows = random_rows(random, 1_500_000);
    let pieces = Vec::from_iter(rows.chunks(500_000).map(|it| stored(encode(it))));
    let [merged] = &Vec::from_iter(merge(&pieces).unwrap().into_iter().map(stored))[..] else {
        panic!("they are of one size and hour");
    };
    let mut frugal = 0;
    for round in 0..150 {
        let (rows, segment) = if round % 2 == 0 {
            (&rows[..], merged)
        } else {
            (&rows[..500_000], &pieces[0])
        };
        let question = random_question(random);
        let (sums, bytes) = answer(segment, &question).unwrap();
        assert!(sums == add_up(rows, &question), "round {round}");
        frugal += usize::from(bytes * 10 < segment.1.len());
    }
    assert!(frugal > 100, "{frugal}");

    // By ten seconds and bucket, which only the base has for one host.
    let mut all_but_one = VALUES.map(|it| vec![0; it as usize]);
    (all_but_one[0][7], all_but_one[1], all_but_one[3]) =
        (UNWANTED, (0..30).collect(), (0..360).collect());
    let (sums, bytes) = answer(merged, &all_but_one).unwrap();
    assert!(sums == add_up(&rows, &all_but_one));
    assert!(bytes * 4 < merged.1.len(), "{bytes} of {}", merged.1.len());
}

#[test]
fn a_large_family_of_names_is_one_pair_and_its_members_are_unknown() {
    let own = |name: &str| field(AttributeMap::Attributes, name);
    let mut builder = LabelsBuilder::default();
    add_label(&mut builder, 0, &[(own("http.route"), 1)]);
    for number in 0..1_000 {
        add_label(&mut builder, 0, &[(own(&format!("flag.f{number}")), 1)]);
    }
    let labels = builder.finish().0;
    let values = |name| {
        Vec::from_iter(
            labels
                .distinct(&[own(name)])
                .distinct
                .into_iter()
                .map(|it| (it.severity, it.values)),
        )
    };
    let expect = |values: &[FieldValue]| {
        Vec::from_iter(
            values
                .iter()
                .map(|it| (Severity::default(), vec![it.clone()])),
        )
    };
    assert_eq!(labels.len(), 2);
    assert_eq!(
        values("flag.f7"),
        expect(&[FieldValue::Unknown, FieldValue::Null])
    );
    assert_eq!(
        values("http.route"),
        expect(&[FieldValue::Null, FieldValue::Text("1".into())])
    );
    assert_eq!(values("http.method"), expect(&[FieldValue::Null]));
}

/// Segments that are damaged behind their checksums, as by a bug in a writer.
#[test]
fn fuzz_segments() {
    let random = &mut SmallRng::seed_from_u64(2);
    let (sound, question) = (encode(&random_rows(random, 200)), random_question(random));
    stratum_fuzz::run(3_000, 512 << 20, |random| {
        let mut parts = [sound.body.to_vec(), sound.header.to_vec()];
        let which = random.random_range(0..2);
        stratum_fuzz::mutate(&mut parts[which], random);
        let [body, header] = parts.map(Bytes::from);
        let segment = stored(EncodedSegment {
            entry: sound.entry.clone(),
            body,
            header,
        });
        answer(&segment, &question).is_ok() & merge(&[segment.clone(), segment]).is_ok()
    });
}

proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig::with_cases(20_000))]

    #[test]
    fn a_template_gives_the_pattern_of_its_bodies(
        body in r#"(a|ab|dead|deadbeef|x7|7|503|status|Sun|Err|É|K|中|ㄅ|ー|、|—|[-.:,=?"(){}\[\] \n\\]|\x1b\[1m|\x1b\[|[\x01-\x05]|<\*>){0,14}"#
    ) {
        let (mut template, mut expected) = (Vec::new(), String::new());
        stratum_format::template::mask(body.as_bytes(), &mut template);
        stratum_patterns::mask(&body, &mut expected);
        let found = stratum_patterns::of_template(&template, stratum_format::template::SLOT);
        proptest::prop_assert!(found.as_ref().is_none_or(|it| *it == expected), "{found:?} {expected:?}");
    }
}
