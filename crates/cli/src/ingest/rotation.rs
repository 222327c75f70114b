//! The name that a log file had before it was rotated.

use std::{path::Path, sync::LazyLock};

use regex::Regex;

/// So many of [`SUFFIXES`] mark a copy of a generation, and the rest tell generations apart.
const SUFFIXES_OF_COPIES: usize = 2;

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
pub fn original_name(path: &Path) -> String {
    without(&*SUFFIXES, path)
}

/// `app.log.1` for `app.log.1.gz`, and `app.log` for `app.log.bak`.
pub fn generation_name(path: &Path) -> String {
    without(&SUFFIXES[..SUFFIXES_OF_COPIES], path)
}

/// Whether a rotated generation keeps its name for good, as one with a date and no counter does.
pub fn is_final(generation_name: &str) -> bool {
    let [.., old, counter, _date] = &*SUFFIXES;
    !old.is_match(generation_name) && !counter.is_match(generation_name)
}

/// The generation's name, if it has a date and is final.
pub fn dated_name(path: &Path) -> Option<String> {
    let name = generation_name(path);
    (is_final(&name) && name != original_name(path)).then_some(name)
}

fn without(suffixes: &[Regex], path: &Path) -> String {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    suffixes.iter().fold(name.into(), |name, suffix| {
        suffix.replace(&name, "$1$2").into()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_rotation_adds_is_taken_off() {
        let check = |original: &str, rotated: &[&str]| {
            for name in rotated.iter().chain([&original]) {
                assert_eq!(original_name(&Path::new("/var/log").join(name)), original);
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
}
