//! `stratum-past`: the `wide` benchmark, with a month behind it.

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    stratum_past::run(stratum_past::Args::parse()).await
}
