//! A stand-in for cloud object storage.

#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args) -> anyhow::Result<()> {
    anyhow::bail!("the S3 stand-in is not built yet")
}
