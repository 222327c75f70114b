//! `stratum-past`: the main benchmark.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> anyhow::Result<()> {
    stratum_past::run(&stratum_past::Args::parse())
}
