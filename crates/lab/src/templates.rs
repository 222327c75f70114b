//! Measures how irregular a log is, so that generated logs can be held against real ones.
//!
//! A line's *template* is its text with numbers and ids masked: each token that has a digit, or is
//! of eight or more hexadecimal letters, and whole UUIDs. A row is *rare* if its template occurs
//! under four times in its block of 65,536 rows.

use std::borrow::Cow;
use std::fmt;
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::time::Duration;

use ahash::{HashMap, HashSet};
use itertools::Itertools;
use regex::Regex;
use xxhash_rust::xxh3::xxh3_64;

use crate::kestrel::{Profile, Record, Service, Signal, Stream};
use crate::load::parse_count;

const BLOCK_ROWS: usize = 65_536;
const RARE_BELOW: usize = 4;

static VARIABLE: LazyLock<Regex> = LazyLock::new(|| {
    let uuid = "[[:xdigit:]]{8}(-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}";
    Regex::new(&format!(
        "{uuid}|[[:alpha:]]*[0-9][[:alnum:]]*|[a-fA-F]{{8,}}"
    ))
    .expect("this pattern is valid")
});

/// A line's template.
pub fn mask(line: &str) -> Cow<'_, str> {
    VARIABLE.replace_all(line, "\u{1}")
}

#[derive(clap::Args)]
pub struct Args {
    /// Logs to measure, with a record on each line. Without any, a generated log is.
    files: Vec<PathBuf>,
    #[arg(long, value_enum, default_value = "dense")]
    profile: Profile,
    /// By rank in traffic, from 0.
    #[arg(long, default_value_t = 0)]
    service: u16,
    /// At most, of each log.
    #[arg(long, default_value = "1M", value_parser = parse_count)]
    rows: u64,
    /// Print the generated lines instead.
    #[arg(long)]
    print: bool,
}

pub fn run(
    Args {
        files,
        profile,
        service,
        rows,
        print,
    }: Args,
) -> anyhow::Result<()> {
    if files.is_empty() {
        let lines = generated(profile, Service(service)).take(rows as usize);
        if print {
            lines.for_each(|line| println!("{line}"));
        } else {
            println!("{}", Irregularity::of(lines));
        }
    }
    for path in files {
        let lines = BufReader::new(std::fs::File::open(&path)?)
            .split(b'\n')
            .map_while(Result::ok);
        let lines = lines
            .map(|line| String::from_utf8_lossy(&line).into_owned())
            .take(rows as usize);
        println!("{}: {}", path.display(), Irregularity::of(lines));
    }
    Ok(())
}

/// One service's lines in order of time, from a day of a billion records.
fn generated(profile: Profile, service: Service) -> impl Iterator<Item = String> {
    let stream = Stream::history(
        1,
        1_000_000_000,
        Duration::from_secs(86_400),
        1_800_000_000_000_000_000,
    )
    .of(profile);
    (0..stream.slices()).flat_map(move |slice| {
        let is_own =
            |record: &Record| record.pod.service == service && record.signal() == Signal::Logs;
        let records = stream.slice(slice).records.into_iter().filter(is_own);
        records
            .sorted_by_key(|record| record.time)
            .map(|record| record.body())
    })
}

/// What makes a log hard to summarise.
#[derive(Debug)]
struct Irregularity {
    rows: usize,
    mean_bytes: usize,
    p99_bytes: usize,
    /// With zstd at level 3, a block at a time.
    compressed_bytes_per_row: f64,
    templates: usize,
    /// Templates grow as rows to this power, from a sixteenth of the rows to all.
    growth: f64,
    rare_share: f64,
    /// Distinct tokens that are not masked.
    words: usize,
}

impl Irregularity {
    fn of(lines: impl Iterator<Item = String>) -> Self {
        let (mut lengths, mut templates, mut compressed_bytes) = (Vec::new(), Vec::new(), 0);
        let (mut distinct, mut words) = (HashSet::default(), HashSet::default());
        for block in &lines.chunks(BLOCK_ROWS) {
            let mut text = String::new();
            for line in block {
                let masked = mask(&line);
                let template = xxh3_64(masked.as_bytes());
                if distinct.insert(template) {
                    words.extend(
                        masked
                            .split(|it: char| !it.is_alphanumeric())
                            .map(|word| xxh3_64(word.as_bytes())),
                    );
                }
                templates.push(template);
                lengths.push(line.len());
                text.push_str(&line);
            }
            compressed_bytes +=
                zstd::bulk::compress(text.as_bytes(), 3).map_or(0, |bytes| bytes.len());
        }
        let rare_in = |block: &[u64]| {
            let mut counts: HashMap<u64, usize> = HashMap::default();
            block
                .iter()
                .for_each(|template| *counts.entry(*template).or_default() += 1);
            counts
                .into_values()
                .filter(|count| *count < RARE_BELOW)
                .sum::<usize>()
        };
        let rows = lengths.len().max(1);
        let early = templates.iter().take(rows / 16).unique().count().max(1);
        lengths.sort_unstable();
        Self {
            rows: lengths.len(),
            mean_bytes: lengths.iter().sum::<usize>() / rows,
            p99_bytes: lengths.get(rows * 99 / 100).copied().unwrap_or(0),
            compressed_bytes_per_row: compressed_bytes as f64 / rows as f64,
            templates: distinct.len(),
            growth: (distinct.len() as f64 / early as f64).log(16.0),
            rare_share: templates.chunks(BLOCK_ROWS).map(rare_in).sum::<usize>() as f64
                / rows as f64,
            words: words.len(),
        }
    }
}

impl fmt::Display for Irregularity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            rows,
            mean_bytes,
            p99_bytes,
            compressed_bytes_per_row,
            templates,
            growth,
            rare_share,
            words,
        } = self;
        write!(
            f,
            "{rows} rows of {mean_bytes} bytes (p99 {p99_bytes}), {compressed_bytes_per_row:.1} compressed; "
        )?;
        write!(f, "{templates} templates, growing as rows^{growth:.2}; ")?;
        write!(f, "{:.1}% of rows rare; {words} words", rare_share * 100.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lifelike_logs_are_as_irregular_as_real_ones() {
        // Service, growth of templates, share of rare rows.
        for (service, growth, rare_share) in [
            (0, 0.5..0.75, 0.02..0.09),
            (1, 0.5..0.75, 0.02..0.09),
            (2, 0.8..0.95, 0.5..0.7),
            (3, 0.5..0.75, 0.02..0.09),
        ] {
            let found =
                Irregularity::of(generated(Profile::Dense, Service(service)).take(4 * BLOCK_ROWS));
            assert!(
                growth.contains(&found.growth) && rare_share.contains(&found.rare_share),
                "{service}: {found}"
            );
            assert!(
                found.mean_bytes > 100 && found.compressed_bytes_per_row > 10.0,
                "{service}: {found}"
            );
        }
    }
}
