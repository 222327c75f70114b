//! What the names of files tell. They can rule out that two files are one, and never show it.
//!
//! [`original_name`], [`program`] and [`service`] are part of the uids, and must not change.

use std::{net::IpAddr, path::Path, sync::LazyLock};

use regex::{Captures, Regex};

/// What packing or a backup adds to a name, any number of times.
const COPY_SUFFIXES: [&str; 5] = [".gz", ".zst", ".zstd", ".bak", "~"];
/// Beside numbers, the words that rotation adds to a name.
const ADDED_WORDS: [&str; 8] = ["gz", "zst", "zstd", "bak", "old", "log", "T", "Z"];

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
    if let Some((start, _, end)) = split_at_counter(name)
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

/// Its runs of digits, and those of letters.
pub fn words(name: &str) -> Vec<&str> {
    let parts = name.split(|it: char| !it.is_alphanumeric());
    let runs = parts.flat_map(|it| {
        it.as_bytes()
            .chunk_by(|a, b| a.is_ascii_digit() == b.is_ascii_digit())
    });
    runs.filter_map(|it| str::from_utf8(it).ok()).collect()
}

fn is_number(word: &str) -> bool {
    word.starts_with(|it: char| it.is_ascii_digit())
}

/// Whether rotation could make `name` of `shorter`: it only adds numbers, and a few words.
pub fn adds_to(name: &str, shorter: &str) -> bool {
    name.len() > shorter.len() && adds_words(&words(name), &words(shorter))
}

/// Whether it has enough further digits for one.
pub fn adds_date(name: &str, shorter: &str) -> bool {
    let digits = |name: &str| name.bytes().filter(u8::is_ascii_digit).count();
    digits(name) >= digits(shorter) + 6
}

pub fn adds_words(words: &[&str], fewer: &[&str]) -> bool {
    let mut missing = fewer.iter().peekable();
    let is_explained = |word: &&str| {
        missing.next_if(|it| *it == word).is_some() || is_number(word) || ADDED_WORDS.contains(word)
    };
    words.iter().all(is_explained) && missing.next().is_none()
}

/// As `worker-1` and `worker-2` do.
pub fn differ_in_numbers(this: &str, other: &str) -> bool {
    let [these, others] = [this, other].map(|name| {
        let parts = name.split(|it: char| it.is_ascii_digit());
        parts.filter(|it| !it.is_empty())
    });
    let has_number = |name: &str| name.contains(|it: char| it.is_ascii_digit());
    this != other && has_number(this) && has_number(other) && these.eq(others)
}

/// As `app.log.1.gz` is of `app.log.1`.
pub fn is_copy_of(name: &str, original: &str) -> bool {
    let mut shorter = COPY_SUFFIXES.iter().filter_map(|it| name.strip_suffix(it));
    shorter.any(|it| it == original || is_copy_of(it, original))
}

pub fn without_backup_suffix(name: &str) -> &str {
    name.trim_end_matches('~').trim_end_matches(".bak")
}

pub fn without_copy_suffixes(name: &str) -> &str {
    let shorter = COPY_SUFFIXES.iter().find_map(|it| name.strip_suffix(it));
    shorter.map_or(name, without_copy_suffixes)
}

/// What comes before the last counter and its dot, that counter, and what follows it.
fn split_at_counter(name: &str) -> Option<(&str, u32, &str)> {
    name.rmatch_indices('.').find_map(|(at, _)| {
        let digits = name[at + 1..]
            .split('.')
            .next()
            .filter(|it| it.len() <= 3 && is_number(it))?;
        Some((
            &name[..at],
            digits.parse().ok()?,
            &name[at + 1 + digits.len()..],
        ))
    })
}

/// Without the counter, if it has one, and without what packing adds.
pub fn without_counter(name: &str) -> Option<String> {
    let plain = SUFFIXES[0].replace(name, "$1");
    split_at_counter(&plain).map(|(start, _, end)| [start, end].concat())
}

/// Whether both have a counter, and differ only in that and in being packed.
pub fn is_renumbered(name: &str, other: &str) -> bool {
    without_counter(name).is_some_and(|it| Some(it) == without_counter(other))
}

/// The last one.
pub fn counter(name: &str) -> Option<u32> {
    Some(split_at_counter(name)?.1)
}

/// The one of `worker.2.log`, which is before the extension of a file that is not packed.
pub fn inner_counter(name: &str) -> Option<u32> {
    let (_, counter, end) = split_at_counter(name)?;
    (!end.is_empty() && without_copy_suffixes(name) == name).then_some(counter)
}

/// All those before the extension: the 2 and the 1 of `worker.2.1.log`.
pub fn inner_counters(name: &str) -> Vec<u32> {
    let (Some(last), Some(shorter)) = (inner_counter(name), without_counter(name)) else {
        return Vec::new();
    };
    [inner_counters(&shorter), vec![last]].concat()
}

/// As `web-1` and `web-2` are, or two addresses. Those of backups have dates, or counters after dots.
pub fn are_folders_of_replicas(this: &str, other: &str) -> bool {
    let is_name = |it: &str| it.contains(char::is_alphabetic) || it.parse::<IpAddr>().is_ok();
    let are_replicas = |(this, other): (&str, &str)| {
        is_name(this) && differ_in_numbers(&program(this), &program(other))
    };
    this.split('/').zip(other.split('/')).any(are_replicas)
}

/// As in `app.log.0`, which java.util.logging writes to.
pub fn has_counter_0(name: &str) -> bool {
    name.ends_with(".0") || name.contains(".0.")
}

pub fn is_packed(name: &str) -> bool {
    SUFFIXES[0].is_match(name)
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
}
