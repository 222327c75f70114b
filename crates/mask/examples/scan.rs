//! Prints each line of standard input in which masking finds a card number, as it is and masked. Then it tells how long a line
//! takes. It counts false alarms in logs that have no cards.
//!
//!     cargo run --release -p stratum-mask --example scan < app.log

use std::{io::Read, sync::Arc, time::Instant};

use stratum_mask::Masker;
use stratum_model::Masking;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut input = Vec::new();
    std::io::stdin().read_to_end(&mut input)?;
    let lines = Vec::from_iter(input.split(|it| *it == b'\n'));
    let masking = Masking {
        cards: true,
        ..Masking::default()
    };
    let mut scanner = Arc::new(Masker::new(&masking)?).scanner();
    let began = Instant::now();
    let masked = Vec::from_iter(
        lines
            .iter()
            .filter_map(|it| Some([it.to_vec(), scanner.bytes(it)?])),
    );
    let (count, took) = (lines.len(), began.elapsed());
    for line in masked.iter().flatten() {
        println!("{}", String::from_utf8_lossy(line));
    }
    let (bytes, nanos) = (input.len() / count, took.as_nanos() / count as u128);
    eprintln!(
        "{} of {count} lines, of {bytes} bytes and {nanos} ns each",
        masked.len()
    );
    Ok(())
}
