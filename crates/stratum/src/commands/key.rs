//! `stratum key`.

use std::{
    fs::File,
    io::{Read, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use chrono::{DateTime, TimeDelta, Utc};
use stratum_http::access::{Key, Keys, Scope};
use stratum_model::Tenant;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Makes a key and prints it. It is kept nowhere: the file holds only its hash.
    New {
        /// Whose data it reaches. What was written without keys belongs to the default
        #[arg(long, default_value_t)]
        tenant: Tenant,
        /// A comma list of write, read, edit, purge, admin and metrics
        #[arg(
            long,
            alias = "scope",
            value_delimiter = ',',
            default_value = "write,read"
        )]
        scopes: Vec<Scope>,
        /// A comma list of the only services that it reaches, in which * stands for any text
        #[arg(long, value_delimiter = ',')]
        services: Option<Vec<String>>,
        /// What the audit trail calls it
        #[arg(long)]
        name: Option<String>,
        /// When it stops working: a length such as 90d, a date, or a time
        #[arg(long, value_name = "WHEN", value_parser = expiry)]
        expires: Option<DateTime<Utc>>,
        /// Adds the key to this file, creating it if need be [default: prints what to add]
        #[arg(long, env = "STRATUM_KEYS", value_name = "FILE")]
        keys: Option<PathBuf>,
    },
}

pub fn run(
    Command::New {
        tenant,
        scopes,
        services,
        name,
        expires,
        keys,
    }: Command,
) -> anyhow::Result<()> {
    let (secret, mut key) = Key::generate(tenant, scopes);
    (key.services, key.name, key.expires) = (services.into(), name, expires);
    let Some(path) = keys else {
        print!(
            "{secret}\n\n# Add this to the file of --keys:\n{}",
            key.to_toml()
        );
        return Ok(());
    };
    add(&path, &key).with_context(|| format!("added no key to {}", path.display()))?;
    println!("{secret}");
    eprintln!(
        "Added to {}. Nodes that read it take the key within two seconds.",
        path.display()
    );
    Ok(())
}

fn expiry(text: &str) -> Result<DateTime<Utc>, String> {
    if let Some(moment) = Key::parse_expiry(text) {
        return Ok(moment);
    }
    let length = stratum_search::parse_retention(text).map_err(|why| {
        format!("{why}. Expected such as 90d, 2027-06-01 or 2027-06-01T12:00:00Z")
    })?;
    let moment = TimeDelta::from_std(length)
        .ok()
        .and_then(|it| Utc::now().checked_add_signed(it));
    moment.ok_or_else(|| "it is too far off".to_owned())
}

/// Appends in one write, which keeps the file's owner, links and mounts, as replacing it would not.
fn add(path: &Path, key: &Key) -> anyhow::Result<()> {
    let mut options = File::options();
    let mut file = options.create(true).read(true).append(true).open(path)?;
    ensure!(file.metadata()?.is_file(), "it is no regular file");
    // Some file systems have no locks. Only a failed write needs one.
    file.lock().ok();
    let (mut text, addition) = (String::new(), format!("\n{}", key.to_toml()));
    let length = file.read_to_string(&mut text)?;
    let parsed = (text + &addition).parse::<Keys>();
    parsed.context("nodes cannot use that file, so correct it first")?;
    let written = (file.write_all(addition.as_bytes())).and_then(|()| file.sync_data());
    Ok(written.inspect_err(|_| drop(file.set_len(length as u64)))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_m_is_no_expiry() {
        assert!(expiry("6m").unwrap_err().contains("minutes or months"));
        assert!(expiry("6min").unwrap() < expiry("6months").unwrap());
    }

    #[test]
    fn no_key_is_added_to_a_file_that_nodes_cannot_use() {
        let dir = tempfile::tempdir().unwrap();
        let (path, typo) = (dir.path().join("keys"), "[limits.a]\nconcurrent_querys = 5");
        std::fs::write(&path, typo).unwrap();
        let (_, key) = Key::generate(Tenant::default(), vec![Scope::Read]);
        let error = format!("{:#}", add(&path, &key).unwrap_err());
        assert!(error.contains("line 2"), "{error}");
        assert_eq!(std::fs::read_to_string(&path).unwrap(), typo);
    }
}
