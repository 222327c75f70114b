//! Takes a text out of a stored value at query time: a field of a JSON or logfmt line, a group of
//! a regular expression, a message's pattern.
//!
//! An [`Extraction`] says what to take, and is part of a scan's request. An [`Extractor`] does it
//! to a column. SQL has a function for each, under [`Extraction::name`], which uses the same code.
//!
//! Invariant: none fails on a row. What is not there is NULL. Each costs time in proportion to the
//! value, and gives a text that is not much longer.

pub mod cards;
mod duration;
mod json;
mod logfmt;
mod members;
mod number;
mod pike;
mod quantity;
mod quoted;
mod regexes;
mod subnet;

use std::{borrow::Cow, collections::BTreeMap, convert::Infallible, sync::Arc};

use arrow::{
    array::{Array, ArrayRef, AsArray, MapArray, StringViewArray, StringViewBuilder},
    compute::cast,
    datatypes::DataType,
};
use md5::{Digest, Md5};
use stratum_model::{Level, token::second_reading};
use stratum_patterns::{LINE_BREAK, PatternList};

pub use self::{
    duration::as_duration,
    logfmt::{fields as logfmt_fields, written_fields as written_logfmt_fields},
    members::{EVERY_KEY, Member, for_each_leaf, members_of_line, members_of_value, union_of},
    number::{EXACT_FLOAT_MAX, Number, as_number},
    quantity::{NAMED_UNITS, Quantity, unit_of},
    regexes::{CompiledRegex, RegexBudget, RegexError, RegexUse, UNINTERRUPTED_STEPS_MAX},
    subnet::Subnet,
};

/// How many values [`Extraction::Lot`] has.
pub const LOTS: usize = 1 << 16;

/// A regular expression that could take too long over so much text is refused before any is read.
const REGEX_TEXT_BYTES_MIN: usize = 64 << 10;

/// What to take out of a value, which is a text for all but [`Self::Values`] and [`Self::AsJson`].
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Extraction {
    /// The text with its values masked, as `stratum_patterns` does it.
    Pattern,
    /// Of a masked text: the first of these patterns that it matches. `LINE_BREAK` parts them.
    FirstPattern(String),
    /// A field of the JSON object in the text. Dots lead into objects and arrays, or are part of a
    /// key.
    Json(String),
    /// The value of `key=value` or `key="a value"`.
    Logfmt(String),
    /// What the first match of a regular expression has in its first group.
    Regex(String),
    /// Of a span's events: the type, message and stack of each exception, on lines of their own.
    Exceptions,
    /// Of an attribute map: its values, on lines of their own. Among others a value is not read as
    /// JSON, so one that is comes again with its escapes decoded.
    Values,
    /// An attribute map as a JSON object.
    AsJson,
    /// The digits of the nanoseconds in a text such as `1.5s`.
    Nanoseconds,
    /// Such a text as a number of this unit: `1500` for `ms`.
    Duration(String),
    /// The name of the level that a text spells: `WARN` for `warning`.
    Level,
    /// One of 65,536 lots: the first four digits of the text's MD5. Counting by it finds a common
    /// text in bounded memory, however many and long the others are.
    Lot,
    /// The first number of a payment card in the text, as masking finds them.
    CardNumber,
    /// The same in the names and values of JSON that a node has written: attributes, events or links.
    CardNumberInJson,
}

// Nodes share scans, so whoever changes what one of these gives must raise `scan::STATES_VERSION`.
stratum_wire::oneof!(Extraction {
    1 Pattern,
    2 Json(path),
    3 Logfmt(key),
    4 Regex(regex),
    5 Exceptions,
    6 Values,
    7 FirstPattern(patterns),
    8 Nanoseconds,
    9 Lot,
    10 Duration(unit),
    11 Level,
    12 AsJson,
    270 CardNumber,
    271 CardNumberInJson,
});

impl Extraction {
    /// The functions that SQL lacks otherwise, and how many constant texts follow the value.
    pub const FUNCTIONS: [(&str, usize); 11] = [
        ("log_pattern", 0),
        ("first_pattern", 1),
        ("json_field", 1),
        ("logfmt_field", 1),
        ("exceptions", 0),
        ("values_text", 0),
        ("json_text", 0),
        ("nanoseconds_text", 0),
        ("duration_text", 1),
        ("level_name", 0),
        ("card_number", 0),
    ];

    /// From what [`Self::name`] and [`Self::arguments`] give.
    pub fn named(name: &str, arguments: &[&str]) -> Option<Self> {
        Some(match (name, arguments) {
            ("log_pattern", []) => Self::Pattern,
            ("first_pattern", &[patterns]) => Self::FirstPattern(patterns.into()),
            ("json_field", &[path]) => Self::Json(path.into()),
            ("logfmt_field", &[key]) => Self::Logfmt(key.into()),
            ("regexp_match", &[regex]) => Self::Regex(regex.into()),
            ("exceptions", []) => Self::Exceptions,
            ("values_text", []) => Self::Values,
            ("json_text", []) => Self::AsJson,
            ("nanoseconds_text", []) => Self::Nanoseconds,
            ("duration_text", &[unit]) => Self::Duration(unit.into()),
            ("level_name", []) => Self::Level,
            ("card_number", []) => Self::CardNumber,
            _ => return None,
        })
    }

    /// Of its function in SQL.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Pattern => "log_pattern",
            Self::FirstPattern(_) => "first_pattern",
            Self::Json(_) => "json_field",
            Self::Logfmt(_) => "logfmt_field",
            Self::Regex(_) => "regexp_match",
            Self::Exceptions => "exceptions",
            Self::Values => "values_text",
            Self::AsJson => "json_text",
            Self::Nanoseconds => "nanoseconds_text",
            Self::Duration(_) => "duration_text",
            Self::Level => "level_name",
            Self::Lot => "md5",
            Self::CardNumber | Self::CardNumberInJson => "card_number",
        }
    }

    /// Whether its value is an attribute map, and no text.
    pub fn takes_a_map(&self) -> bool {
        matches!(self, Self::Values | Self::AsJson)
    }

    /// Those of its function, after the value.
    pub fn arguments(&self) -> Vec<&str> {
        match self {
            Self::Pattern
            | Self::Exceptions
            | Self::Values
            | Self::AsJson
            | Self::Nanoseconds
            | Self::Level
            | Self::CardNumber
            | Self::CardNumberInJson
            | Self::Lot => Vec::new(),
            Self::FirstPattern(text)
            | Self::Json(text)
            | Self::Logfmt(text)
            | Self::Duration(text)
            | Self::Regex(text) => vec![text],
        }
    }
}

/// An [`Extraction`] that is ready to run.
#[derive(Clone, Debug)]
pub struct Extractor {
    extraction: Extraction,
    regex: Option<Arc<CompiledRegex>>,
    patterns: Option<Arc<PatternList>>,
}

impl Extractor {
    /// Only a regular expression can be invalid.
    pub fn new(extraction: &Extraction, regexes: &RegexBudget) -> Result<Self, RegexError> {
        let regex = match extraction {
            Extraction::Regex(regex) => Some(regexes.compile(regex, RegexUse::Capture)?),
            _ => None,
        };
        if regex.iter().any(|it| !it.can_search(REGEX_TEXT_BYTES_MIN)) {
            let reason = "it repeats too much: write * or + in place of large counts";
            return Err(RegexError::Invalid(reason.to_owned()));
        }
        let patterns = match extraction {
            Extraction::FirstPattern(all) => Some(PatternList::new(all.split(LINE_BREAK)).into()),
            _ => None,
        };
        Ok(Self {
            extraction: extraction.clone(),
            patterns,
            regex,
        })
    }

    /// Takes string views, or maps of texts if it [`Extraction::takes_a_map`], and gives string views.
    pub fn apply(&self, values: &ArrayRef) -> ArrayRef {
        let Ok(found) = self.apply_while(values, || Ok::<_, Infallible>(()));
        found
    }

    /// A regular expression can take long, so it calls `check` for each text, and within a long one.
    /// It is left as soon as that fails.
    pub fn apply_while<E>(
        &self,
        values: &ArrayRef,
        mut check: impl FnMut() -> Result<(), E>,
    ) -> Result<ArrayRef, E> {
        if let Some(maps) = values.as_map_opt() {
            return Ok(Arc::new(match self.extraction {
                Extraction::AsJson => json_of(maps),
                _ => values_of(maps),
            }));
        }
        let (mut found, mut scratch) = (
            StringViewBuilder::with_capacity(values.len()),
            String::new(),
        );
        let mut regex = (self.regex.as_ref()).map(|it| (it, it.regex.create_captures()));
        for text in values.as_string_view() {
            if let Some((text, (compiled, groups))) = text.zip(regex.as_mut()) {
                check()?;
                found.append_option(compiled.first_group(text, groups, &mut check)?);
                continue;
            }
            found.append_option(text.and_then(|text| match &self.extraction {
                Extraction::Pattern => {
                    stratum_patterns::mask(text, &mut scratch);
                    Some(Cow::Borrowed(scratch.as_str()))
                }
                Extraction::FirstPattern(_) => {
                    self.patterns.as_ref()?.first_match(text).map(Cow::Borrowed)
                }
                Extraction::Json(path) => json::field(text, path).map(Cow::Owned),
                Extraction::Logfmt(key) => logfmt::field(text, key),
                Extraction::Exceptions => json::exceptions(text).map(Cow::Owned),
                Extraction::Regex(_) | Extraction::Values | Extraction::AsJson => None,
                Extraction::Nanoseconds => as_duration(text).map(|it| it.to_string().into()),
                Extraction::Duration(unit) => duration::in_unit(text, unit).map(Cow::Owned),
                Extraction::Level => Level::from_text(text).map(|it| it.name().into()),
                Extraction::CardNumber => cards::first_card(text).map(Cow::Borrowed),
                Extraction::CardNumberInJson => cards::first_card_in_json(text).map(Cow::Owned),
                Extraction::Lot => Some(lot_of(text).into()),
            }));
        }
        Ok(Arc::new(found.finish()))
    }
}

/// What [`Extraction::Lot`] gives.
pub fn lot_of(text: &str) -> String {
    let digest = Md5::digest(text);
    format!("{:02x}{:02x}", digest[0], digest[1])
}

fn json_of(maps: &MapArray) -> StringViewArray {
    let [keys, values] = [maps.keys(), maps.values()]
        .map(|it| cast(it, &DataType::Utf8View).expect("an attribute is text"));
    let (keys, values) = (keys.as_string_view(), values.as_string_view());
    let entry = |at: usize| {
        (
            keys.value(at),
            values.is_valid(at).then(|| values.value(at)),
        )
    };
    let object = |(row, bounds): (usize, &[i32])| {
        let entries = BTreeMap::from_iter((bounds[0] as usize..bounds[1] as usize).map(entry));
        (maps.is_valid(row)).then(|| serde_json::to_string(&entries).expect("its keys are texts"))
    };
    maps.value_offsets()
        .windows(2)
        .enumerate()
        .map(object)
        .collect()
}

fn values_of(maps: &MapArray) -> StringViewArray {
    let values = cast(maps.values(), &DataType::Utf8View).expect("an attribute is text");
    let (values, offsets) = (values.as_string_view(), maps.value_offsets());
    let (mut all, mut text) = (StringViewBuilder::with_capacity(maps.len()), String::new());
    for row in 0..maps.len() {
        text.clear();
        let entries =
            (offsets[row] as usize..offsets[row + 1] as usize).filter(|&it| values.is_valid(it));
        for value in entries.map(|entry| values.value(entry)) {
            text.extend([value, "\n"]);
            text.extend(second_reading(value).map(|decoded| decoded + "\n"));
        }
        all.append_option(maps.is_valid(row).then_some(&text));
    }
    all.finish()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[track_caller]
    fn check(name: &str, arguments: &[&str], text: &str, expected: Option<&str>) {
        let extraction = Extraction::named(name, arguments).unwrap();
        assert_eq!(
            (extraction.name(), &*extraction.arguments()),
            (name, arguments)
        );
        let texts: ArrayRef = Arc::new(StringViewArray::from(vec![Some(text), None]));
        let found = Extractor::new(&extraction, &RegexBudget::default())
            .unwrap()
            .apply(&texts);
        assert_eq!(Vec::from_iter(found.as_string_view()), [expected, None]);
    }

    #[test]
    fn json() {
        let line = r#"12:00 paid {"order": {"total": 12.50, "items": ["a\"", 2]}, "http.status": 200, "no": null} ok"#;
        check("json_field", &["order.total"], line, Some("12.50"));
        check("json_field", &["order.items.0"], line, Some("a\""));
        check("json_field", &["order.items"], line, Some(r#"["a\"", 2]"#));
        check("json_field", &["http.status"], line, Some("200"));
        check("json_field", &["no"], line, None);
        check("json_field", &["total"], line, None);
        check("json_field", &["a"], r#"{"a": 1"#, None);
        let second = r#"GET /{id} {} {"b": {"a": 1}} {"c": NaN, "}": {"a": 2}} { "a": 3}"#;
        check("json_field", &["a"], second, Some("3"));
    }

    #[test]
    fn each_escape_is_undone_whatever_the_others_are() {
        let cut = r#"{"m": "\"\ud83d\ude00\/\n\ud83d", "o": {"m": "\ude00\u00e9"}}"#;
        check("json_field", &["m"], cut, Some("\"😀/\n\u{fffd}"));
        check("json_field", &["o.m"], cut, Some("\u{fffd}é"));
        for (value, expected) in [
            (r#""bad \x00 in \"q\"""#, "bad \0 in \"q\""),
            (r#""\t\x1b\xc3\xa9\xff\U0001f600\\""#, "\t\x1bé\u{fffd}😀\\"),
            (r#""\xé \u12""#, r"\xé \u12"),
            (r#""C:\temp\app""#, r"C:\temp\app"),
            (r#""D:\x64\bin""#, r"D:\x64\bin"),
            (r#""cut \"#, r"cut \"),
        ] {
            let line = format!("err={value}");
            check("logfmt_field", &["err"], &line, Some(expected));
        }
    }

    #[test]
    fn a_path_whose_backslashes_all_look_like_escapes_is_kept() {
        for (value, expected) in [
            (r"D:\x86\bin", r"D:\x86\bin"),
            (r"c:\temp\new", r"c:\temp\new"),
            (r"C:\\temp\\new", r"C:\temp\new"),
            (r#"E:\"full\""#, r#"E:"full""#),
            (r"error:\nfull", "error:\nfull"),
        ] {
            let line = format!("path=\"{value}\"");
            check("logfmt_field", &["path"], &line, Some(expected));
        }
    }

    #[test]
    fn logfmt() {
        let line = r#"at 12:00 msg="a \"b\" took=1" subtook=2 took=3ms, empty= last=é"#;
        check("logfmt_field", &["msg"], line, Some(r#"a "b" took=1"#));
        check("logfmt_field", &["took"], line, Some("3ms"));
        check("logfmt_field", &["empty"], line, Some(""));
        check("logfmt_field", &["last"], line, Some("é"));
        check("logfmt_field", &["at"], line, None);
        let line = "GET /orders?status=open status=200 from /?page=2";
        check("logfmt_field", &["status"], line, Some("200"));
        check("logfmt_field", &["page"], line, Some("2"));
    }

    #[test]
    fn a_key_is_found_whatever_its_colours_and_only_whole() {
        for line in [
            "\x1b[32m INFO\x1b[0m \x1b[3mtook\x1b[0m\x1b[2m=\x1b[0m5",
            "\x1b paid \x1b[36mtook=\x1b[0m\x1b[1m\"5\"\x1b[0m",
            "db/took=9 db@took=8 took=5",
            "INFO:root:took=5",
        ] {
            check("logfmt_field", &["took"], line, Some("5"));
        }
        check("logfmt_field", &["db/took"], "took=5 db/took=9", Some("9"));
    }

    #[test]
    fn a_value_ends_with_the_brackets_around_its_pair() {
        for (line, expected) in [
            ("INFO span{took=5}: paid", "5"),
            ("outer{id=1}:inner{took=5}: paid", "5"),
            ("Order(user=User(id=1, name=bob), took=5)", "5"),
            ("[took=f(5)]", "f(5)"),
            ("[main] took=(0,5]", "(0,5]"),
            ("[main] why=\"(\" took=:)", ":)"),
            ("call=Call{id=1 took=5}", "5"),
            ("before=a(b took=c)d", "c)d"),
            ("cut=[1,2, took=:-)", ":-)"),
            ("#033[32mINFO#033[0m took=c}d", "c}d"),
        ] {
            check("logfmt_field", &["took"], line, Some(expected));
        }
    }

    #[test]
    fn the_others() {
        check("regexp_match", &[r"\w+ (\d+)"], "it took 12 ms", Some("12"));
        check("regexp_match", &[r"(\d+)"], "it hung", None);
        check("log_pattern", &[], "it took 12 ms", Some("it took <*> ms"));
        check("first_pattern", &["a b↵<_> c↵a <_>"], "a c", Some("<_> c"));
        check("first_pattern", &["a b↵<_> c↵a <_>"], "b b", None);
        let events = r#"[{"name":"retry","attributes":{"why":"busy"}},
            {"name":"exception","attributes":{"exception.type":"Oops","exception.stacktrace":"a\n\tb"}}]"#;
        check("exceptions", &[], events, Some("Oops\na\n\tb\n"));
        check("exceptions", &[], "[]", None);
        check("duration_text", &["ms"], "1.5s", Some("1500"));
        check("duration_text", &["s"], "250ms", Some("0.25"));
        check("duration_text", &["s"], "250", None);
        check("level_name", &[], "Warning", Some("WARN"));
        assert_eq!(lot_of("a"), "0cc1");
    }
}
