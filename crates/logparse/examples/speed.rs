//! Prints how many lines of each file the parser reads in a second, on one core.
//!
//!     bench/inputs.py files --lines 200000 --folder /tmp/lines
//!     cargo run --release --workspace --example speed -- /tmp/lines/*

use std::{
    hint::black_box,
    time::{Duration, Instant},
};

use stratum_logparse::{Calendar, Parser, Sequel, TimeZone, pieces};

/// The server's.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PASSES: usize = 5;
const RECORDS_PER_TAKE: usize = 2000;

fn main() -> std::io::Result<()> {
    for path in std::env::args().skip(1) {
        let text = std::fs::read(&path)?;
        let mut passes = [(); PASSES].map(|()| time_to_parse(&text));
        passes.sort();
        let seconds = passes[PASSES / 2].as_secs_f64();
        println!(
            "{:>9.0} lines/s {:>4.0} MB/s {path}",
            pieces(&text).count() as f64 / seconds,
            text.len() as f64 / seconds / 1e6
        );
    }
    Ok(())
}

fn time_to_parse(text: &[u8]) -> Duration {
    let calendar = Calendar {
        zone: TimeZone::UTC,
        date_order: None,
        written: None,
    };
    let (mut parser, started) = (Parser::new(calendar, Duration::MAX), Instant::now());
    for piece in pieces(text) {
        parser.push(piece, ());
        if parser.records() >= RECORDS_PER_TAKE {
            black_box(parser.take(Sequel::Lines));
        }
    }
    black_box(parser.take(Sequel::End));
    started.elapsed()
}
