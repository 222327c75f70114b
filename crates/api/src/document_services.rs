//! The services that a saved document says it is about.

use serde::Deserialize;
use serde_json::value::RawValue;
use stratum_http::access::Services;

/// One that cannot be read is about all.
pub fn services_of(document: &RawValue) -> Services {
    #[derive(Default, Deserialize)]
    struct About {
        #[serde(default)]
        services: Services,
    }
    let object = Some(document.get()).filter(|it| it.starts_with('{'));
    object
        .and_then(|it| serde_json::from_str::<About>(it).ok())
        .unwrap_or_default()
        .services
}
