//! `stratum audit`: a search of the audit trail's tenant.

use serde_json::{Value, json};

use crate::{
    client::TIMEOUT_DEFAULT,
    failure::{Failure, Result},
    search,
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Only the requests that had this value, such as a customer's id
    #[arg(long, value_name = "TEXT")]
    asked_for: Option<String>,
    #[command(flatten)]
    search: search::Args,
}

pub async fn run(
    Args {
        asked_for,
        mut search,
    }: Args,
) -> Result<()> {
    let scope = &mut search.scope;
    scope.connection.tenant = Some("_audit".to_owned());
    if let Some(text) = asked_for {
        let (client, request) = (scope.connection.open()?, json!({ "text": text }));
        let found: Value = client
            .post("/api/v1/audit/fingerprints", &request, TIMEOUT_DEFAULT)
            .await
            .map_err(|failure| match failure {
                // Only a node with sign-on has this route.
                Failure::Other(why) if why.starts_with("no such path") => Failure::Mistake(
                    "--asked-for needs sign-on: without --oidc-issuer, the trail keeps no fingerprints".into(),
                ),
                other => other,
            })?;
        let filter = found["query"]
            .as_str()
            .ok_or_else(|| client.not_stratum("it gave no query"))?;
        scope.filters.push(filter.to_owned());
    }
    search::run(search).await
}
