//! `stratum apply`: saves searches, dashboards and alert rules from files.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
};

use futures::{StreamExt, stream};
use serde_json::{Map, Value};

use crate::{
    client::Connection,
    failure::{Failure, Result},
    output::counted,
};

const KINDS: [&str; 3] = ["searches", "dashboards", "alerts"];
const REQUESTS_IN_FLIGHT_MAX: usize = 16;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// JSON: one document, which gets the file's name, or {"alerts": {NAME: DOCUMENT, ...}, "dashboards": ..., "searches": ...}
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    connection: Connection,
}

/// A kind and a name, and the document.
type Named = ((&'static str, String), Value);

pub async fn run(args: Args) -> Result<()> {
    let mut documents = BTreeMap::new();
    for file in &args.files {
        let wrong = |why: String| Failure::Mistake(format!("{}: {why}", file.display()));
        for ((kind, name), document) in read(file).map_err(wrong)? {
            if documents
                .insert((kind, name.clone()), (file, document))
                .is_some()
            {
                return Err(wrong(format!("{kind}/{name} is given twice")));
            }
        }
    }
    let client = &args.connection.open()?;
    let saves = stream::iter(&documents).map(|((kind, name), (file, document))| async move {
        let escaped = String::from_iter(name.bytes().map(|it| format!("%{it:02X}")));
        let saved = client
            .put(&format!("/api/v1/saved/{kind}/{escaped}"), document)
            .await;
        saved.map_err(|failure| match failure {
            Failure::Mistake(why) => {
                Failure::Mistake(format!("{}: {kind}/{name}: {why}", file.display()))
            }
            other => other,
        })
    });
    let (mut saves, mut refused) = (saves.buffered(REQUESTS_IN_FLIGHT_MAX), 0);
    while let Some(saved) = saves.next().await {
        match saved {
            Err(Failure::Mistake(why)) => {
                say!("{why}");
                refused += 1;
            }
            other => other?,
        }
    }
    say!(
        "{} saved",
        counted(documents.len() as u64 - refused, "document")
    );
    match refused {
        0 => Ok(()),
        _ => Err(Failure::Mistake(format!(
            "{} refused",
            counted(refused, "document")
        ))),
    }
}

fn read(file: &Path) -> std::result::Result<Vec<Named>, String> {
    let text = fs::read_to_string(file).map_err(|it| it.to_string())?;
    let object: Map<String, Value> = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|it| format!("it is no JSON object: {it}"))?;
    if !KINDS.iter().any(|it| object.contains_key(*it)) {
        let has_any = |keys: &[&str]| keys.iter().any(|it| object.contains_key(*it));
        let kind = match has_any(&["panels"]) {
            true => "dashboards",
            false if has_any(&["window", "every", "above", "below", "no_data"]) => "alerts",
            false => "searches",
        };
        let name = file.file_stem().unwrap_or_default().to_string_lossy();
        return Ok(vec![((kind, name.into()), object.into())]);
    }
    let mut all = Vec::new();
    for (key, documents) in object {
        let (Some(kind), Value::Object(documents)) =
            (KINDS.into_iter().find(|it| *it == key), documents)
        else {
            return Err(format!(
                "{key}: the keys are {}, each with an object of documents by name",
                KINDS.join(", ")
            ));
        };
        all.extend(
            documents
                .into_iter()
                .map(|(name, document)| ((kind, name), document)),
        );
    }
    Ok(all)
}
