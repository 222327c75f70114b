//! What the names of files tell. They can rule out that two files are one, and never show it.
//!
//! [`original_name`], [`program`] and [`service`] are part of the uids, and must not change.

use std::{path::Path, sync::LazyLock};

use regex::{Captures, Regex};

/// What packing or a backup adds to a name, any number of times.
const COPY_SUFFIXES: [&str; 6] = [".gz", ".zst", ".zstd", ".bak", "~", ".tmp"];
/// Beside numbers, the words that rotation adds to a name.
const ADDED_WORDS: [&str; 9] = ["gz", "zst", "zstd", "bak", "tmp", "old", "log", "T", "Z"];
/// As in `202701` or `27.01.04`.
const DATE_DIGITS_MIN: usize = 6;

static LONG_NUMBER: LazyLock<Regex> =
    LazyLock::new(|| Regex::new("[-_.]?([0-9]{6,})").expect("the pattern is valid"));
/// A Unix time, or a date that begins or ends with its year. A process's or a job's number is neither.
static STAMP: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new("^(?:1[5-9][0-9]{8}|20[23][0-9]|[0-9]{4}20[23][0-9]|(?:0[1-9]|1[0-2])20[23][0-9]$)")
        .expect("the pattern is valid")
});
static ADDRESS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"(?:^|[^.0-9])[0-9]+(?:\.[0-9]+){3}(?:\.[A-Za-z]+)*$")
        .expect("the pattern is valid")
});

static LEADING_DATE: LazyLock<Regex> = LazyLock::new(|| {
    let date = "20[0-9]{2}[-_.]?(?:0[1-9]|1[0-2])[-_.]?(?:0[1-9]|[12][0-9]|3[01])";
    // The name that follows is no mere extension.
    Regex::new(&format!(
        r"^{date}(?:[-_.:T]?[0-9])*Z?(?:[-_]+(\pL.*)|\.(\pL[^.]*\.\pL.*))$"
    ))
    .expect("the pattern is valid")
});

/// What rotation adds, outermost first. Each pattern keeps its two groups.
static SUFFIXES: LazyLock<[Regex; 5]> = LazyLock::new(|| {
    let (month, day) = ("(?:0[1-9]|1[0-2])", "(?:0[1-9]|[12][0-9]|3[01])");
    let dates = [
        format!("20[0-9]{{2}}[-_.]?{month}[-_.]?{day}"),
        format!("20[0-9]{{2}}-{month}"),
        format!("{day}-{day}-20[0-9]{{2}}"),
    ]
    .join("|");
    // A time of day, or a counter within the day.
    let more = "(?:[-_.:T]?[0-9]+)*Z?";
    let unix_time = "1[5-9][0-9]{8}";
    let extension = r"((?:\.[A-Za-z]+)*)$";
    [
        r"^(.+)()\.(?:gz|zst|zstd)$".to_owned(),
        r"^(.+)()(?:\.bak|~)$".to_owned(),
        r"^(.+)()\.old$".to_owned(),
        // A counter, but not the last number of an address such as 10.0.0.1.
        format!(r"^(.*[^.0-9][0-9]*)\.[0-9]+{extension}"),
        format!(r"^(.+?)(?:(?:__|[-_.])?(?:{dates}){more}|[-_.]{unix_time}){extension}"),
    ]
    .map(|pattern| Regex::new(&pattern).expect("the pattern is valid"))
});

/// `app.log` for `app.log.1.gz` or `app-2027-01-01.log`. But `worker-1.log` and `worker-2.log` are
/// the logs of two programs.
pub fn original_name(name: &str) -> String {
    SUFFIXES.iter().fold(name.into(), |name, suffix| {
        suffix.replace(&name, "$1$2").into()
    })
}

/// What is left of a name without all that any rotation might have added. It is too little to tell
/// `job.1.log.1` from `job.2.log.1`, so it serves only for text that cannot recur.
pub fn program(name: &str) -> String {
    let mut shorter = original_name(name);
    if let Some((start, end)) = split_at_counter(name)
        && shorter == name
        && end.matches('.').count() <= 1
        && !ADDRESS.is_match(name)
    {
        shorter = [start, end].concat();
    }
    let unless_stamp = |number: &Captures| match STAMP.is_match(&number[1]) {
        true => String::new(),
        false => number[0].to_owned(),
    };
    match LONG_NUMBER.replace_all(&shorter, unless_stamp) {
        shorter if shorter == name => name.replace(".log", ""),
        shorter => program(&shorter),
    }
}

/// `app.log` for `20270103-app.log`.
pub fn without_leading_date(name: &str) -> String {
    LEADING_DATE.replace(name, "$1$2").into()
}

/// Up to the first dot.
pub fn service(name: &str) -> String {
    let prefix = Path::new(name).file_prefix().unwrap_or_default();
    prefix.to_string_lossy().into()
}

/// What comes before the last counter and its dot, and what follows that counter.
fn split_at_counter(name: &str) -> Option<(&str, &str)> {
    name.rmatch_indices('.').find_map(|(at, _)| {
        let digits = name[at + 1..].split('.').next()?;
        let is_counter = digits.len() <= 3 && is_number(digits) && digits.parse::<u32>().is_ok();
        is_counter.then(|| (&name[..at], &name[at + 1 + digits.len()..]))
    })
}

fn is_number(word: &str) -> bool {
    word.starts_with(|it: char| it.is_ascii_digit())
}

/// Its runs of digits, and those of letters.
fn words(name: &str) -> impl Iterator<Item = &str> {
    let parts = name.split(|it: char| !it.is_alphanumeric());
    let runs = parts.flat_map(|it| {
        it.as_bytes()
            .chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit())
    });
    runs.filter_map(|it| str::from_utf8(it).ok())
}

/// Logrotate's `renamecopy` calls `app.log` `app.log.tmp` while it copies it to `app.log.1`.
pub fn without_tmp(name: &str) -> &str {
    name.strip_suffix(".tmp").unwrap_or(name)
}

/// A key to sort by. Rotation and copying add to a name, so an original comes before what is made of it.
pub fn originals_first(name: &str) -> (usize, usize) {
    (without_tmp(name).len(), name.len())
}

/// Whether rotation could make `name` of `old` by adding a counter after a dot, a date or a suffix.
/// It does not make `worker-2.log` of `worker.log`.
pub fn extends(name: &str, old: &str) -> bool {
    let old = without_tmp(old);
    let adds_only_such_words = || {
        let mut missing = words(old).peekable();
        let is_explained = |word| {
            missing.next_if_eq(&word).is_some() || is_number(word) || ADDED_WORDS.contains(&word)
        };
        words(name).all(is_explained) && missing.next().is_none()
    };
    let digits = |name: &str| name.bytes().filter(u8::is_ascii_digit).count();
    name.len() > old.len()
        && adds_only_such_words()
        && (name.starts_with(old)
            || digits(name) >= digits(old) + DATE_DIGITS_MIN
            || without_copy_suffixes(name) != name
            || program(name) == program(old))
}

/// The names that give this one when a counter or a date is put after them, and it is perhaps packed.
pub fn logs_rotated_to(name: &str) -> impl Iterator<Item = &str> {
    let plain = [".gz", ".zst"].iter().find_map(|it| name.strip_suffix(it));
    let plain = plain.unwrap_or(name);
    let is_added = |it: char| it.is_ascii_digit() || "-_.:TZ".contains(it);
    let shortest = plain.trim_end_matches(is_added).len().max(1);
    let has_number = plain.ends_with(|it: char| it.is_ascii_digit() || it == 'Z');
    let ends = plain.match_indices(['-', '_', '.']).map(|it| it.0);
    (ends.filter(move |end| has_number && *end >= shortest)).map(|end| &plain[..end])
}

/// As `app.1.log` has, which rotation may have made of `app.log`, or a first replica may write.
pub fn has_inner_counter(name: &str) -> bool {
    let original = original_name(name);
    !name.starts_with(&original) && SUFFIXES[3].replace(name, "$1$2") == original
}

/// As `app.log.2.gz` and `app.log.1` are. `worker.2.log` and `worker.1.log` may be two programs.
pub fn are_generations(name: &str, other: &str) -> bool {
    let original = original_name(name);
    [name, other].map(|it| it.len() > original.len() && it.starts_with(&original)) == [true; 2]
        && original_name(other) == original
}

/// As `app.log.1.gz` and `app.log.1.bak` are of `app.log.1`, and that is of `app.log.1.gz`.
pub fn is_copy_of(name: &str, original: &str) -> bool {
    let is_unpacked = || SUFFIXES[0].replace(original, "$1") == name;
    name != original
        && without_copy_suffixes(name) == without_copy_suffixes(original)
        && (name.starts_with(original) || is_unpacked())
}

fn without_copy_suffixes(name: &str) -> &str {
    let shorter = COPY_SUFFIXES.iter().find_map(|it| name.strip_suffix(it));
    shorter.map_or(name, without_copy_suffixes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_rotation_adds_is_taken_off() {
        let check = |original: &str, rotated: &[&str]| {
            for name in rotated.iter().chain([&original]) {
                assert_eq!(original_name(name), original);
            }
        };
        check(
            "messages",
            &[
                "messages.1",
                "messages-20270101.gz",
                "messages-2027010123",
                "messages-20270101-1798776000.zst",
                "messages-1798776000",
                "messages.old",
            ],
        );
        check(
            "app.log",
            &[
                "app.log.12.gz",
                "app.3.log",
                "app.log.2027-01-01",
                "app.log.2027-01-01_04-00-00",
                "app.log-20270101",
                "app-2027-01.log",
                "app-2027-01-01.log.gz",
                "app-2027-01-01.log.1",
                "app.2027-01-01.0.log.gz",
                "app-2027-01-01T04-00-00.000.log",
                "app-12-31-2026-1.log.gz",
                "app20270101_001.log",
                "app__2027-01-01_12-00-00.log",
            ],
        );
        check("worker-1.log", &["worker-1.log.1", "worker-1-20270101.log"]);
        check("10.0.0.1.log", &["10.0.0.1.log.2"]);
        check("0.log", &["0.log.20270101-040000.gz"]);
        for name in ["app.err.log", "job-4711.log", "2027-01-01.log"] {
            check(name, &[]);
        }
    }

    #[test]
    fn a_program_is_the_same_through_any_number_of_rotations() {
        for (name, expected) in [
            ("ceph-osd.0.log", "ceph-osd"),
            ("ceph-osd.0.log.1.gz.bak", "ceph-osd"),
            ("messages-202701.gz", "messages"),
            ("app.log-04012027.log.gz", "app"),
            ("catalina.2026-12-31.log-20270104.gz", "catalina"),
            ("consul-1799000000123456789.log", "consul"),
            ("app.err.log.1", "app.err"),
            ("worker-1.log.2", "worker-1"),
            ("worker-412345.log.2", "worker-412345"),
            ("10.0.0.1.log", "10.0.0.1"),
            ("10.0.0.1.2.log.gz", "10.0.0.1"),
            ("ceph-osd.0.1.log", "ceph-osd"),
            ("app.1.2", "app"),
        ] {
            assert_eq!(program(name), expected);
        }
    }

    #[test]
    fn rotation_extends_a_name_but_makes_no_other_programs() {
        for (name, old, expected) in [
            ("app.log.1", "app.log", true),
            ("app.1.log", "app.log", true),
            ("app-1.log.gz", "app.log", true),
            ("app.log.1", "app.log.tmp", true),
            (
                "0.log.20270104-040000.gz.tmp",
                "0.log.20270104-040000",
                true,
            ),
            ("SystemOut_27.01.04_10.00.00.log", "SystemOut.log", true),
            ("worker-2.log", "worker.log", false),
            ("worker.2.log", "worker.1.log", false),
            ("worker.2.log.1", "worker.1.log", false),
            ("app.err.log", "app.log", false),
            ("app.log", "app.log.1", false),
        ] {
            assert_eq!(extends(name, old), expected, "{name} {old}");
        }
    }

    #[test]
    fn only_a_counter_or_a_date_after_the_whole_name_is_a_rotation() {
        let is_log = |it| ["app.log", "0.log", "syslog"].contains(&it);
        for (name, expected) in [
            ("app.log.1", true),
            ("app.log.12.gz", true),
            ("app.log-20270104.zst", true),
            ("0.log.20270104-040000.gz", true),
            ("syslog.2027-01-04T04:00:00Z", true),
            ("0.log.20270104-040000.gz.tmp", false),
            ("app.log.bak", false),
            ("app.log.gz", false),
            ("app.log.old.1", false),
            ("app.log1", false),
            ("app.1.log", false),
        ] {
            assert_eq!(logs_rotated_to(name).any(is_log), expected, "{name}");
        }
    }
}
