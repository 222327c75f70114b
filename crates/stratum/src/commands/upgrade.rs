//! `stratum upgrade`.

use stratum_catalog::Level;
use stratum_store::Store;

use super::direct;
use crate::flags::STORE_DEFAULT;

#[derive(clap::Args)]
pub struct Args {
    /// The store, whether or not any node is running on it
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    store: String,
}

#[tokio::main]
pub async fn run(args: Args) -> anyhow::Result<()> {
    let store = Store::open_existing(&args.store)?;
    let newest = Level::NEWEST;
    match direct::visit(&store, true, async |catalog| catalog.upgrade().await).await? {
        before if before == newest => println!("The feature level is {newest} already."),
        before => println!(
            "Raised the feature level from {before} to {newest}. Earlier releases can no longer use this store."
        ),
    }
    Ok(())
}
