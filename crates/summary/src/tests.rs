//! Summaries against a search of every row.

use std::sync::Arc;

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_format::{EncodedFile, RowsBuilder, derived, encode_file};
use stratum_model::{token::Needle, *};

use crate::{
    text::{Hidden, Masker, RegexJudge},
    *,
};

type Stored = (Arc<Entry>, Bytes);

const START: Nanos = 20_000 * DAY;
const HOURS: TimeRange = TimeRange {
    min: START,
    max: START + 2 * HOUR - 1,
};

/// Few, and all near some rule, so that they meet in every order.
const TOKENS: [&str; 22] = [
    "timed",
    "Out",
    "status",
    "code",
    "HTTP",
    "get",
    "1",
    "1",
    "503",
    "5030",
    "v2",
    "ab",
    "abc",
    "dead",
    "deadbeef",
    "8f3a77c1",
    "x9z",
    "ошибка",
    "支",
    "\x1b[1m",
    "\x04",
    "aaaaaaaaaaaaaaaaaaaaazzzzzzzzzzzzzzzzzzzzz",
];
const SEPARATORS: [&str; 12] = [
    " ",
    " ",
    " ",
    " ",
    "/",
    ".",
    "-",
    ":",
    "\" ",
    " — ",
    "\0",
    " ----------- ",
];

fn text(random: &mut SmallRng, tokens: usize) -> String {
    let mut part = |choices: &[&'static str]| *choices.choose(random).unwrap();
    (0..tokens)
        .flat_map(|_| [part(&TOKENS), part(&SEPARATORS)])
        .collect()
}

/// A few characters of a body, or tokens at random.
fn needle(random: &mut SmallRng, bodies: &[String]) -> String {
    let (from, length) = (random.random_range(0..12), random.random_range(1..24));
    match random.random() {
        true => bodies
            .choose(random)
            .unwrap()
            .chars()
            .skip(from)
            .take(length)
            .collect(),
        false => text(random, 1 + length % 3),
    }
}

fn stored(file: EncodedFile) -> Stored {
    let object = ObjectName {
        tenant: Tenant::default(),
        kind: file.kind,
        began: Version(1),
        unique: 1,
    };
    (Arc::new(file.entry(object)), file.bytes)
}

/// The bodies are of one service, and spread evenly over `times`.
fn summarize(bodies: &[String], times: TimeRange) -> Stored {
    summarize_at(1e6, bodies, times)
}

fn summarize_at(rows_per_second: f64, bodies: &[String], times: TimeRange) -> Stored {
    summarize_services(rows_per_second, bodies, times, |_| "shop".to_owned())
}

fn summarize_services(
    rows_per_second: f64,
    bodies: &[String],
    times: TimeRange,
    service_of: impl Fn(Nanos) -> String,
) -> Stored {
    let mut rows = RowsBuilder::new(Signal::Logs);
    for (number, body) in (0..).zip(bodies) {
        rows.set_origin(&Origin {
            resource: vec![("service.name".into(), service_of(number).as_str().into())],
            ..Origin::default()
        });
        let time = times.min + (times.max - times.min) / bodies.len() as Nanos * number;
        rows.push_log(&Log {
            time,
            body: body.as_str().into(),
            ..Log::default()
        });
    }
    let (entry, bytes) = stored(encode_file(&[rows.finish()]).unwrap());
    let mut summarizer = Summarizer::new(Signal::Logs, 0);
    summarizer.add_file(&entry, &bytes).unwrap();
    stored(summarizer.finish(rows_per_second).remove(0))
}

fn footer((entry, bytes): &Stored) -> SummaryFooter {
    SummaryFooter::decode(
        entry,
        &derived::verified(&entry.object, bytes, entry.footer).unwrap(),
    )
    .unwrap()
}

fn blocks(summary: &Stored, lookup: &Lookup) -> Vec<Block> {
    let footer = footer(summary);
    let extents = footer.blocks_for(lookup, &footer.labels_of(None)).unwrap();
    let bytes = |extent| derived::verified(&summary.0.object, &summary.1, extent).unwrap();
    Vec::from_iter((extents.into_iter()).map(|it| footer.block(&bytes(it)).unwrap()))
}

/// How many rows surely have it, and whether others may.
fn count(summaries: &[Stored], term: &Term, resolution: Resolution) -> (i64, bool) {
    let (terms, grouping, mut sum, mut is_unsure) = ([term], Grouping::finest(None), 0, false);
    for tile in Tile::cut(HOURS, resolution) {
        let mut counts = TermCounts::new(tile, 1, grouping);
        for summary in (summaries.iter()).filter(|it| it.0.part.contains(term.position())) {
            let mut reader = TermReader::new(tile, &terms, grouping);
            for lookup in term.lookups(tile) {
                for block in blocks(summary, &lookup) {
                    reader.add(&[(0, &lookup)], &block, &mut counts).unwrap();
                }
            }
        }
        for rows in (0..counts.labels().count()).flat_map(|label| counts.rows(label)) {
            sum += rows.sure.iter().sum::<i64>();
            is_unsure |= rows.unsure.contains(&1);
        }
    }
    (sum, is_unsure)
}

fn matches(bodies: &[String], needle: &str) -> i64 {
    let (needle, scratch) = (Needle::new(needle).unwrap(), &mut Vec::new());
    bodies
        .iter()
        .filter(|body| needle.is_in(body, scratch))
        .count() as i64
}

#[test]
fn a_template_never_contradicts_its_body() {
    let (random, mut masker, mut decided) =
        (&mut SmallRng::seed_from_u64(1), Masker::default(), [0; 2]);
    for _ in 0..200_000 {
        let body = [text(random, 6)];
        let needle = needle(random, &body);
        let Some(phrase) = Phrase::new(&needle) else {
            continue;
        };
        let mut template = Vec::new();
        masker.mask(body[0].as_bytes(), &mut template);
        let (truth, is_in) = (
            phrase.is_in(&template, &masker.stamps),
            matches(&body, &needle) == 1,
        );
        assert_eq!(truth | Some(is_in).into(), truth, "{needle:?} in {body:?}");
        let unstamped = phrase.is_in_template(&template);
        assert_eq!(unstamped | truth, unstamped, "{needle:?} in {body:?}");
        decided[usize::from(is_in)] += usize::from(truth.is_decided());
    }
    assert!(decided.iter().all(|&count| count > 10_000), "{decided:?}");
}

#[test]
fn a_template_never_contradicts_a_regex() {
    const PIECES: [&str; 16] = [
        "", "", ".*", ".", r"\d+", r"\b", r"\w{2}", r"\S+ ", "|", "(?i)", "$", "|^", "[^a-z]", "s",
        "k", "m",
    ];
    let (random, mut masker, mut decided) =
        (&mut SmallRng::seed_from_u64(6), Masker::default(), [0; 2]);
    for _ in 0..4_000 {
        let bodies = [(); 30].map(|()| match (text(random, 5), random.random_range(0..12)) {
            (text, 0) => format!(r#"{{"a":"b\nc {}"}}"#, text.escape_default()),
            (text, 1) => text.replace('s', "\u{17f}"),
            (text, 2) => format!("5µs 7\u{212a} {text}"),
            (text, 3) => format!("{text}35Ms 5µs"),
            (text, _) => text,
        });
        let pattern = String::from_iter([(); 2].map(|()| {
            let cut = String::from_iter(
                needle(random, &bodies)
                    .chars()
                    .take(random.random_range(0..6)),
            );
            ::regex::escape(&cut) + PIECES.choose(random).unwrap()
        }));
        let Some(regex) = TemplateRegex::new(&regex_syntax::parse(&pattern).unwrap()) else {
            continue;
        };
        let (mut judge, plain) = (
            RegexJudge::new(&regex),
            ::regex::Regex::new(&pattern).unwrap(),
        );
        for body in &bodies {
            let (mut template, is_in) = (Vec::new(), plain.is_match(body));
            masker.mask(body.as_bytes(), &mut template);
            let truth = judge.is_in(&template, &masker.stamps, masker.hidden);
            assert_eq!(truth | Some(is_in).into(), truth, "{pattern:?} in {body:?}");
            assert!(
                !judge
                    .is_in(&template, &masker.stamps, Hidden::UNKNOWN)
                    .is_decided()
            );
            decided[usize::from(is_in)] += usize::from(truth.is_decided());
        }
    }
    assert!(decided.iter().all(|&count| count > 2_000), "{decided:?}");
}

#[test]
fn every_character_that_a_template_shows_as_other_ascii_is_noted() {
    let mut masker = Masker::default();
    for character in '\u{80}'..=char::MAX {
        let mut template = Vec::new();
        masker.mask(character.encode_utf8(&mut [0; 4]).as_bytes(), &mut template);
        let is_plain = template.iter().all(|&it| Hidden::NOT_ASCII.has(it));
        assert!(
            is_plain && !template.is_empty() || masker.hidden.is_untraceable(),
            "{character:?}"
        );
    }
}

#[test]
fn terms_count_each_row_once_however_summaries_are_merged_and_cut() {
    let random = &mut SmallRng::seed_from_u64(2);
    let bodies: Vec<_> = (0..1_200)
        .map(|number| text(random, 1 + number % 12))
        .collect();
    let apart: Vec<_> = bodies
        .chunks(200)
        .map(|bodies| summarize(bodies, HOURS))
        .collect();
    let merged = |inputs: &[Stored], cut| {
        Vec::from_iter(
            merge_summaries(inputs, cut)
                .unwrap()
                .into_iter()
                .map(stored),
        )
    };
    let summaries = [
        merged(&apart[..3], false),
        merged(&merged(&apart[3..5], false), true),
        apart[5..].to_vec(),
    ]
    .concat();
    let mut exact = 0;
    for round in 0..600 {
        let needle = needle(random, &bodies);
        let Some(term) = Phrase::new(&needle).and_then(|it| it.term().cloned()) else {
            continue;
        };
        let (rows, is_unsure) = count(&summaries, &term, Resolution::ALL[round % 4]);
        assert!(
            is_unsure || rows == matches(&bodies, &needle),
            "{needle:?}: {rows}"
        );
        assert!(!is_unsure || !term.is_exact(), "{needle:?}");
        exact += usize::from(term.is_exact() && rows > 0);
    }
    assert!(exact > 60, "{exact}");
}

#[test]
fn a_dense_term_is_promoted_and_then_read_from_few_cells() {
    // Every ten seconds of two hours have each line.
    let lines =
        ["red", "green", "blue", "cyan", "pink", "gold"].map(|it| format!("timed out on {it}"));
    let bodies = Vec::from_iter(lines.iter().cycle().take(6 * 1_440).cloned());
    let (mut all, mut summaries) = (Vec::new(), Vec::new());
    let halves = [0, 1].map(|hour| TimeRange::window(START + hour * HOUR, HOUR));
    for times in [
        HOURS,
        halves[1],
        halves[0],
        TimeRange::window(START, MINUTE),
    ] {
        summaries.push(summarize(&bodies, times));
        summaries = vec![stored(
            merge_summaries(&summaries, false).unwrap().remove(0),
        )];
        all.extend_from_slice(&bodies);
        for needle in ["timed", "timed out", "timed out on gold", "on gold"] {
            let term = Phrase::new(needle).unwrap().term().unwrap().clone();
            for resolution in Resolution::ALL {
                let expected = (matches(&all, needle), false);
                assert_eq!(count(&summaries, &term, resolution), expected, "{needle}");
            }
        }
    }
    let term = Phrase::new("timed out").unwrap().term().unwrap().clone();
    let cells = cells_by_hour(&summaries[0], &term);
    assert!(cells < 6 * 720 * 2 / 3, "{cells}");
}

/// How many a query by the hour reads.
fn cells_by_hour(summary: &Stored, term: &Term) -> usize {
    let tile = Tile::cut(HOURS, Resolution::Hour)[0];
    let cells = term.lookups(tile).map(|lookup| {
        let mut cells = 0;
        for block in blocks(summary, &lookup) {
            let unpacked = block.unpack().unwrap();
            let found = block
                .find(&lookup)
                .flat_map(|(key, _)| unpacked.series(key));
            found.for_each(|series| series.visit(|_, _| cells += 1));
        }
        cells
    });
    cells.sum()
}

#[test]
fn a_word_of_many_quiet_services_is_promoted_in_the_busy_ones() {
    let bodies = vec!["up".to_owned(); 12_000];
    let times = TimeRange::window(START, 40 * MINUTE);
    let service = |row| format!("s{}", if row % 8 == 0 { row } else { row % 23 });
    let summary = [summarize_services(1e6, &bodies, times, service)];
    let term = Phrase::new("up").unwrap().term().unwrap().clone();
    for resolution in Resolution::ALL {
        assert_eq!(count(&summary, &term, resolution), (12_000, false));
    }
    assert!(cells_by_hour(&summary[0], &term) < 1_600);
}

#[test]
fn one_service_needs_few_of_the_blocks_of_a_common_term() {
    let bodies = vec!["up".to_owned(); 12_000 * 6];
    let times = TimeRange::window(START, MINUTE);
    let summary = summarize_services(1e6, &bodies, times, |row| format!("s{}", row % 12_000));
    let (footer, tile) = (
        footer(&summary),
        Tile::cut(times, Resolution::TenSeconds)[0],
    );
    let terms = [&Term::totals()];
    for service in (0..12_100).step_by(47) {
        let names = [format!("s{service}")];
        let (grouping, mut read) = (Grouping::finest(Some(&names)), 0);
        let mut counts = TermCounts::new(tile, 1, grouping);
        let mut reader = TermReader::new(tile, &terms, grouping);
        for lookup in terms[0].lookups(tile) {
            for extent in footer
                .blocks_for(&lookup, &footer.labels_of(Some(&names)))
                .unwrap()
            {
                let bytes = derived::verified(&summary.0.object, &summary.1, extent).unwrap();
                (reader.add(&[(0, &lookup)], &footer.block(&bytes).unwrap(), &mut counts)).unwrap();
                read += 1;
            }
        }
        let rows = (0..counts.labels().count()).flat_map(|label| counts.rows(label));
        let rows: i64 = rows.flat_map(|it| it.sure).sum();
        assert_eq!(rows, if service < 12_000 { 6 } else { 0 });
        assert!(read <= 3, "{read}");
    }
}

#[test]
fn the_templates_of_a_large_segment_can_be_fetched_without_its_header() {
    let random = &mut SmallRng::seed_from_u64(7);
    let bodies =
        Vec::from_iter((0..9_000).map(|_| [(); 36].map(|()| random_word(random)).join(" ")));
    let summary = summarize(&bodies, TimeRange::window(START, MINUTE));
    let bytes = |extent| derived::verified(&summary.0.object, &summary.1, extent).unwrap();
    let entry = &footer(&summary)
        .segments(&SegmentName::of_service("shop"))
        .unwrap()[0];
    let segment = Segment::decode(entry, &bytes(entry.header())).unwrap();
    let blocks = Vec::from_iter(segment.template_extents().map(bytes));
    assert!(bytes(entry.templates().unwrap()) == blocks.concat());
}

#[test]
fn a_thin_store_counts_numbers_by_its_long_periods_too() {
    let bodies = Vec::from_iter((0..7_000).map(|row| format!("took {}", row % 50)));
    let summary = [summarize_at(1.0, &bodies, HOURS)];
    assert_eq!(footer(&summary[0]).gaps().len(), 3);
    let term = Phrase::new("42").unwrap().term().unwrap().clone();
    assert_eq!(count(&summary, &term, Resolution::Hour), (140, false));
}

#[test]
fn what_people_type_is_one_term() {
    let is_term = |needle| {
        Phrase::new(needle)
            .unwrap()
            .term()
            .is_some_and(Term::is_exact)
    };
    for needle in [
        "timeout",
        "503",
        "v2",
        "dead",
        "timed out",
        "status 503",
        "HTTP/1.1\" 503",
        "could not be read",
    ] {
        assert!(is_term(needle), "{needle}");
    }
    for needle in [
        "len: 752",
        "10.2.0.17",
        "5030",
        "it could not be read",
        "dead end",
    ] {
        assert!(!is_term(needle), "{needle}");
    }
}

/// For each template of its first segment.
fn segment_truths(summary: &Stored, needle: &str) -> Vec<u8> {
    let bytes = |extent| derived::verified(&summary.0.object, &summary.1, extent).unwrap();
    let (entry, mut truths) = (
        footer(summary)
            .segments(&SegmentName::of_service("shop"))
            .unwrap()
            .remove(0),
        Vec::new(),
    );
    for extent in Segment::decode(&entry, &bytes(entry.header()))
        .unwrap()
        .template_extents()
    {
        let phrases = [Phrase::new(needle).unwrap()];
        (TemplateJudge::new(&phrases, &[]).judge(&bytes(extent), &mut truths)).unwrap();
    }
    truths
}

fn random_word(random: &mut SmallRng) -> String {
    (0..7).map(|_| random.random_range('g'..='z')).collect()
}

#[test]
fn an_access_log_loses_only_its_rare_phrases_and_its_templates() {
    let random = &mut SmallRng::seed_from_u64(3);
    let words: Vec<_> = (0..400).map(|_| random_word(random)).collect();
    let mut line = |number: usize| {
        let path = [(); 6]
            .map(|()| words.choose(random).unwrap().as_str())
            .join("/");
        let path = if number.is_multiple_of(3) {
            "api/cart"
        } else {
            &path
        };
        format!(
            "\"GET /{path} HTTP/1.1\" {} 17",
            if number.is_multiple_of(9_000) {
                503
            } else {
                200
            }
        )
    };
    let bodies: Vec<_> = (0..200_000).map(&mut line).collect();
    let summary = [summarize(&bodies, TimeRange::window(START, MINUTE))];
    let check = |needle: &str, is_known: bool| {
        let (rows, is_unsure) = count(
            &summary,
            Phrase::new(needle).unwrap().term().unwrap(),
            Resolution::Minute,
        );
        assert_eq!(is_unsure, !is_known, "{needle}");
        assert!(
            is_unsure || rows == matches(&bodies, needle),
            "{needle}: {rows}"
        );
    };
    for needle in [
        "HTTP/1.1\" 503",
        "GET /api/cart",
        "timed out",
        &words[0],
        &format!("GET /{}", words[0]),
        &format!("{} failed", words[0]),
        &format!("{}/{}", words[0], words[1]),
    ] {
        check(needle, true);
    }
    check(&bodies[1][6..][..31], false);

    assert_eq!(segment_truths(&summary[0], "cart"), [Truth::ANY.to_byte()]);
}

#[test]
fn random_words_leave_a_gap_and_cost_little() {
    let random = &mut SmallRng::seed_from_u64(4);
    let bodies: Vec<_> = (0..120_000)
        .map(|_| [(); 6].map(|()| random_word(random)).join(" "))
        .collect();
    let summary = summarize(&bodies, TimeRange::window(START, MINUTE));
    assert!(summary.1.len() < 10_000, "{} bytes", summary.1.len());
    let services: Vec<_> = footer(&summary)
        .gaps()
        .iter()
        .map(|gap| gap.service.clone())
        .collect();
    assert_eq!(services, vec![Some("shop".to_owned()); 4]);
}

/// Blocks that are damaged behind their checksums, as by a bug in a writer.
#[test]
fn fuzz_blocks() {
    let random = &mut SmallRng::seed_from_u64(5);
    let summary = summarize(&[(); 20].map(|()| text(random, 5)), HOURS);
    let footer = footer(&summary);
    let sound =
        derived::verified(&summary.0.object, &summary.1, footer.extent(0).unwrap()).unwrap();
    stratum_fuzz::run(3_000, 512 << 20, |random| {
        let mut bytes = sound.to_vec();
        stratum_fuzz::mutate(&mut bytes, random);
        let Ok(block) = footer.block(&bytes) else {
            return false;
        };
        let (tile, grouping) = (
            Tile::cut(HOURS, Resolution::Hour)[0],
            Grouping::finest(None),
        );
        let (term, counts) = (Term::totals(), &mut TermCounts::new(tile, 1, grouping));
        let (totals, terms) = (term.lookups(tile).next().unwrap(), [&term]);
        let mut reader = TermReader::new(tile, &terms, grouping);
        reader.add(&[(0, &totals)], &block, counts).is_ok()
    });
}

/// Spans of a few services and names, in [`HOURS`].
fn summarize_spans(spans: &[(usize, Span)], rows_per_second: f64, keeps_longest: bool) -> Stored {
    let mut rows = RowsBuilder::new(Signal::Spans);
    for (service, span) in spans {
        rows.set_origin(&Origin {
            resource: vec![("service.name".into(), service.to_string().as_str().into())],
            ..Origin::default()
        });
        rows.push_span(span);
    }
    let (entry, bytes) = stored(encode_file(&[rows.finish()]).unwrap());
    let mut summarizer = Summarizer::new(Signal::Spans, 0).keeping_longest(keeps_longest);
    summarizer.add_file(&entry, &bytes).unwrap();
    stored(summarizer.finish(rows_per_second).remove(0))
}

#[test]
fn each_span_is_in_a_posting_that_knows_its_longest_unless_an_input_did_not() {
    let random = &mut SmallRng::seed_from_u64(9);
    let spans = Vec::from_iter((0..12_000).map(|_| {
        let span = Span {
            start: random.random_range(HOURS.min..=HOURS.max),
            name: (*["get", "get", "get", "put"].choose(random).unwrap()).into(),
            duration_ns: random.random_range(-1..1000) << random.random_range(0..30),
            ..Span::new(TraceId([1; 16]), SpanId([1; 8]))
        };
        (random.random_range(0..3), span)
    }));
    let name = Field::of(&stratum_format::Column::Fixed(stratum_format::Fixed::Name)).unwrap();
    for (last_rate, last_keeps) in [(1e6, true), (1e6, false), (700.0, true), (1.0, true)] {
        let inputs = [
            summarize_spans(&spans[..6_000], 1e6, true),
            summarize_spans(&spans[6_000..11_900], 1e6, true),
            summarize_spans(&spans[11_900..], last_rate, last_keeps),
        ];
        let summary = stored(merge_summaries(&inputs, false).unwrap().remove(0));
        for (resolution, value) in Resolution::ALL
            .into_iter()
            .zip(["get", "put", "get", "put"])
        {
            let (term, footer) = (Term::value(&name, value).unwrap(), footer(&summary).into());
            let reader = PostingReader::new(footer, &[&term], HOURS, resolution, None).unwrap();
            let mut postings = Vec::new();
            for &extent in &reader.extents {
                let bytes = derived::verified(&summary.0.object, &summary.1, extent).unwrap();
                let all = stratum_format::Severities(u16::MAX);
                reader.read(&bytes, all, &mut postings).unwrap();
            }
            let has = |posting: &Posting, (service, span): &(usize, Span)| {
                reader.times_of(posting).contains(span.start)
                    && span.name == value
                    && reader.label(posting.label).unwrap().0 == service.to_string()
            };
            for (number, span) in spans.iter().enumerate().filter(|it| it.1.1.name == value) {
                let least = match span.1.duration_ns {
                    _ if number >= 11_900 && !last_keeps => i64::MAX,
                    ..0 => i64::MAX - 1,
                    duration => duration,
                };
                let holds =
                    |it: &Posting| has(it, span) && it.longest.at_most(i64::MAX - 1) >= least;
                let is_in_gap = reader.gaps.iter().any(|it| it.times.contains(span.1.start));
                assert!(is_in_gap || postings.iter().any(holds), "{span:?}");
            }
            for posting in postings
                .iter()
                .filter(|it| last_keeps || it.longest != Longest::UNKNOWN)
            {
                let bucket = DurationBucket::of(posting.longest.at_most(i64::MIN));
                let is_longest =
                    |it: &_| has(posting, it) && DurationBucket::of(it.1.duration_ns) == bucket;
                assert!(spans.iter().any(is_longest), "{posting:?}");
            }
            if last_rate == 1e6 {
                let rows = postings.iter().map(|it| it.rows as usize).sum::<usize>();
                assert_eq!(rows, spans.iter().filter(|it| it.1.name == value).count());
            }
        }
    }
}
