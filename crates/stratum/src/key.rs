//! `stratum key`.

use std::{fs::File, io::Write, path::PathBuf};

use anyhow::Context;
use stratum_api::{Key, Scope};
use stratum_model::Tenant;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Makes a key and prints it. It is kept nowhere: the file holds only its hash.
    New {
        /// Whose data it reaches. What was written without keys belongs to the default
        #[arg(long, default_value_t)]
        tenant: Tenant,
        /// A comma list of write, read, admin and metrics
        #[arg(
            long,
            alias = "scope",
            value_delimiter = ',',
            default_value = "write,read"
        )]
        scopes: Vec<Scope>,
        /// Adds the key to this file, creating it if need be [default: prints what to add]
        #[arg(long, env = "STRATUM_KEYS", value_name = "FILE")]
        keys: Option<PathBuf>,
    },
}

pub fn run(
    Command::New {
        tenant,
        scopes,
        keys,
    }: Command,
) -> anyhow::Result<()> {
    let (secret, key) = Key::generate(tenant, scopes);
    let Some(path) = keys else {
        print!(
            "{secret}\n\n# Add this to the file of --keys:\n{}",
            key.to_toml()
        );
        return Ok(());
    };
    let append = || {
        File::options()
            .create(true)
            .append(true)
            .open(&path)?
            .write_all(format!("\n{}", key.to_toml()).as_bytes())
    };
    append().with_context(|| format!("cannot write to {}", path.display()))?;
    println!("{secret}");
    eprintln!(
        "Added to {}. Nodes that read it take the key within two seconds.",
        path.display()
    );
    Ok(())
}
