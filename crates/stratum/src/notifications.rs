//! Where this node sends alerts.

use std::{net::SocketAddr, path::PathBuf};

use stratum_alerts::{
    Notifier, Receiver,
    ReceiverKind::{Alertmanager, Webhook},
};

use crate::flags::Flags;

/// `advertised` is the address at which its peers reach it.
pub fn notifier(flags: &Flags, advertised: &str) -> reqwest::Result<Notifier> {
    let urls = [
        (Alertmanager, &flags.alertmanager),
        (Webhook, &flags.alert_webhook),
    ];
    let receivers = urls
        .into_iter()
        .flat_map(|(kind, urls)| urls.iter().cloned().map(move |url| Receiver { kind, url }));
    let site = match &flags.public_url {
        Some(url) => url.to_string(),
        None => own_url(flags.http, advertised, flags.tls_cert.is_some()),
    };
    Notifier::new(receivers.collect(), &site)
}

/// For the states of alerts that the bucket does not take. Other stores' nodes may have the same `--cache-dir`.
pub fn folder(flags: &Flags, advertised: &str) -> PathBuf {
    let id = stratum_saved::id_of(&format!("{} {advertised}", flags.store));
    flags.cache_dir().join(format!("stratum-alerts-{id}"))
}

fn own_url(http: SocketAddr, advertised: &str, has_tls: bool) -> String {
    let scheme = if has_tls { "https" } else { "http" };
    match advertised.rsplit_once(':') {
        Some((host, _)) if http.ip().is_unspecified() => {
            format!("{scheme}://{host}:{}", http.port())
        }
        _ => format!("{scheme}://{http}"),
    }
}
