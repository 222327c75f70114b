//! From the flags to who is let in, and over what.

use std::{fs, num::NonZero, sync::Arc};

use anyhow::{Context, anyhow, ensure};
use stratum_http::access::{
    Gate, Keys,
    sign_on::{SignOn, SignOnConfig},
};
use stratum_net::{Certificate, Listening, RequestBudget};

use crate::{flags::Flags, machine, reload};

/// Four times what a connection buffers at most, and few do so at once.
const MEMORY_BYTES_PER_CONNECTION: u64 = 256 << 10;

/// Six times what an anonymous connection can hold, since a node has three ports.
const MEMORY_BYTES_PER_ANONYMOUS_CONNECTION: u64 = 2 << 20;

pub fn anonymous_connections_max(memory_bytes: u64) -> usize {
    (memory_bytes / MEMORY_BYTES_PER_ANONYMOUS_CONNECTION) as usize
}

pub fn gate(flags: &Flags) -> anyhow::Result<Gate> {
    let Some(path) = &flags.keys else {
        return Ok(if flags.no_auth {
            Gate::for_anyone()
        } else {
            Gate::for_this_machine()
        });
    };
    let file = path.clone();
    // A pipe is read only once.
    let read_now = move || fs::read_to_string(file.is_file().then_some(&file)?).ok();
    let (gate, set_keys) = Gate::for_keys(read_now);
    let on_failure = set_keys.clone();
    reload::follow(
        "--keys",
        [path.clone()],
        move || on_failure(None),
        move |[bytes]| {
            let keys: Keys = str::from_utf8(bytes)?.parse()?;
            if keys.is_empty() {
                tracing::warn!(
                    "--keys lists no key, so nobody is let in; add one with `stratum key new`"
                );
            }
            set_keys(Some(keys));
            Ok(())
        },
    )
    .map_err(|error| {
        anyhow!("{error:#}. Correct the file, or make one with `stratum key new --keys FILE`")
    })?;
    Ok(gate.with_sign_on(sign_on(flags)?))
}

fn sign_on(flags: &Flags) -> anyhow::Result<Option<SignOn>> {
    let (Some(issuer), Some(client_id), Some(path)) = (
        &flags.oidc_issuer,
        &flags.oidc_client_id,
        &flags.oidc_client_secret_file,
    ) else {
        return Ok(None);
    };
    let secret = fs::read_to_string(path).context("cannot read --oidc-client-secret-file")?;
    ensure!(
        !secret.trim().is_empty(),
        "--oidc-client-secret-file is empty"
    );
    let sign_on = SignOn::new(SignOnConfig {
        issuer: issuer.clone(),
        client_id: client_id.clone(),
        client_secret: secret.trim().to_owned(),
        groups_claim: flags.oidc_groups_claim.clone(),
        session_lifetime: flags.session_lifetime,
        public_url: flags.public_url.clone(),
        has_tls: flags.tls_cert.is_some(),
    });
    sign_on
        .map(Some)
        .map_err(|error| anyhow!("--oidc-issuer: {error}"))
}

pub fn listening(flags: &Flags, gate: Gate, memory_bytes: u64) -> anyhow::Result<Listening> {
    let mut tls = None;
    if let (Some(chain), Some(key)) = (&flags.tls_cert, &flags.tls_key) {
        let certificate = Arc::new(Certificate::default());
        tls = Some(certificate.clone().tls());
        let paths = [chain.clone(), key.clone()];
        reload::follow(
            "--tls-cert and --tls-key",
            paths,
            || (),
            move |[chain, key]| Ok(certificate.load(chain, key)?),
        )?;
    }
    // The two ports leave half of the descriptors to the bucket and the peers.
    let affordable =
        (memory_bytes / MEMORY_BYTES_PER_CONNECTION).min(machine::open_files_max() / 4) as usize;
    let connections_max = flags.connections_max.map_or(affordable, NonZero::get);
    Ok(Listening {
        tls,
        node_keys: None,
        anonymous_max: anonymous_connections_max(memory_bytes),
        is_credential: Arc::new(move |authorization| gate.knows_key(authorization)),
        requests: RequestBudget::new(memory_bytes as usize / 8),
        idle_timeout: flags.idle_timeout,
        connections_max,
    })
}
