//! `stratum apply`: saves searches, dashboards and alert rules from files.

use std::{
    fmt, fs,
    path::{Path, PathBuf},
};

use futures::{StreamExt, stream};
use itertools::Itertools;
use serde::{
    Deserializer,
    de::{MapAccess, Visitor},
};
use serde_json::{Value, value::RawValue};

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

struct Document<'f> {
    file: &'f Path,
    kind: &'static str,
    name: String,
    json: Value,
}

/// A kind and a name, and the text of the document.
type Named = (&'static str, String, Box<RawValue>);
/// An error says what is wrong with a file.
type Checked<T> = std::result::Result<T, String>;
/// Those of a JSON object, in their order, and even if two have one key.
type Members = Vec<(String, Box<RawValue>)>;

pub async fn run(args: Args) -> Result<()> {
    let (documents, mistakes) = read_all(&args.files);
    mistakes.iter().for_each(|it| say!("{it}"));
    let client = &args.connection.open()?;
    let saves = stream::iter(&documents).map(|document| async move {
        let escaped = String::from_iter(document.name.bytes().map(|it| format!("%{it:02X}")));
        let path = format!("/api/v1/saved/{}/{escaped}", document.kind);
        (document, client.put(&path, &document.json).await)
    });
    let mut saves = saves.buffered(REQUESTS_IN_FLIGHT_MAX);
    let (mut refused, mut is_any_denied) = (0, false);
    while let Some((document, saved)) = saves.next().await {
        is_any_denied |= matches!(saved, Err(Failure::Denied(_)));
        match saved {
            // Someone who is limited to some services is denied just the documents of others.
            Err(Failure::Mistake(why) | Failure::Denied(why)) => {
                let (file, kind, name) = (document.file.display(), document.kind, &document.name);
                say!("{file}: {kind}/{name}: {why}");
                refused += 1;
            }
            Err(failure) => return Err(failure),
            Ok(()) if document.kind == "alerts" && has_gaps(&document.json) => say!(
                "{}: alerts/{}: its `window` is shorter than its `every`, so it never reads the time between two windows",
                document.file.display(),
                document.name
            ),
            Ok(()) => {}
        }
    }
    say!(
        "{} saved",
        counted(documents.len() as u64 - refused, "document")
    );
    let refused = refused + mistakes.len() as u64;
    let summary = format!("{} refused", counted(refused, "document"));
    match (refused, is_any_denied) {
        (0, _) => Ok(()),
        (_, true) => Err(Failure::Denied(summary)),
        (_, false) => Err(Failure::Mistake(summary)),
    }
}

fn has_gaps(rule: &Value) -> bool {
    let length = |field: &str| humantime::parse_duration(rule[field].as_str()?).ok();
    (length("window").zip(length("every"))).is_some_and(|(window, every)| window < every)
}

/// The documents that can be sent, and what is wrong with each file or document that cannot.
fn read_all(files: &[PathBuf]) -> (Vec<Document<'_>>, Vec<String>) {
    let (mut found, mut documents, mut mistakes) = (Vec::new(), Vec::new(), Vec::new());
    for file in files {
        for named in read(file).unwrap_or_else(|why| vec![Err(why)]) {
            match named {
                Ok((kind, name, text)) => found.push((kind, name, text, file)),
                Err(why) => mistakes.push(format!("{}: {why}", file.display())),
            }
        }
    }
    let counts = found.iter().counts_by(|it| (it.0, &it.1));
    for (kind, name, text, file) in &found {
        // No URL can name these, so the server could not say what is wrong with them.
        let json = match name.as_str() {
            "" | "." | ".." => Err("a name cannot be empty, `.` or `..`".into()),
            _ if counts[&(*kind, name)] > 1 => Err("it is given twice".into()),
            _ => check_keys(text)
                .and_then(|()| serde_json::from_str(text.get()).map_err(|it| it.to_string())),
        };
        match json {
            Ok(json) => documents.push(Document {
                file,
                kind,
                name: name.clone(),
                json,
            }),
            Err(why) => mistakes.push(format!("{}: {kind}/{name}: {why}", file.display())),
        }
    }
    (documents, mistakes)
}

fn read(file: &Path) -> Checked<Vec<Checked<Named>>> {
    let text = fs::read_to_string(file).map_err(|it| it.to_string())?;
    let no_object = |error| format!("it is no JSON object: {error}");
    let whole: Box<RawValue> =
        serde_json::from_str(text.trim_start_matches('\u{feff}')).map_err(no_object)?;
    let sections = members(&whole).map_err(no_object)?;
    let has_any = |keys: &[&str]| sections.iter().any(|it| keys.contains(&&*it.0));
    if !has_any(&KINDS) {
        let kind = match has_any(&["panels"]) {
            true => "dashboards",
            false if has_any(&["window", "every", "above", "below", "no_data"]) => "alerts",
            false => "searches",
        };
        let name = file.file_stem().unwrap_or_default().to_string_lossy();
        return Ok(vec![Ok((kind, name.into(), whole))]);
    }
    let mut all = Vec::new();
    for (key, section) in sections {
        match (KINDS.into_iter().find(|it| *it == key), members(&section)) {
            (Some(kind), Ok(named)) => {
                all.extend(named.into_iter().map(|it| Ok((kind, it.0, it.1))))
            }
            _ => all.push(Err(format!(
                "{key}: the keys are {}, each with an object of documents by name",
                KINDS.join(", ")
            ))),
        }
    }
    Ok(all)
}

/// A [`Value`] keeps only the last of two fields with one name, so the server would never see the other.
fn check_keys(document: &RawValue) -> Checked<()> {
    let keys = members(document).into_iter().flatten().map(|it| it.0);
    (keys.duplicates().next()).map_or(Ok(()), |key| Err(format!("`{key}` is given twice")))
}

fn members(object: &RawValue) -> serde_json::Result<Members> {
    struct EachMember;
    impl<'de> Visitor<'de> for EachMember {
        type Value = Members;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(
            self,
            mut map: A,
        ) -> std::result::Result<Members, A::Error> {
            std::iter::from_fn(|| map.next_entry().transpose()).collect()
        }
    }
    object.deserialize_map(EachMember)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mistake_refuses_its_own_document_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let files = ["bad.json", "good.json"].map(|it| folder.path().join(it));
        fs::write(&files[1], "{}").unwrap();
        for (text, names, refused) in [
            (r#"{"query": "a",}"#, "good", 1),
            (r#"{"query": "a", "query": "b"}"#, "good", 1),
            (r#"{"searches": {"": {}, "a": {}}}"#, "a good", 1),
            (r#"{"searches": {"a": {}}, "alert": {}}"#, "a good", 1),
            (r#"{"alerts": {"a": {}, "a": {}, "b": {}}}"#, "b good", 2),
            (
                r#"{"alerts": {"a": {}}, "alerts": {"b": {}}}"#,
                "a b good",
                0,
            ),
        ] {
            fs::write(&files[0], text).unwrap();
            let (documents, mistakes) = read_all(&files);
            let found = documents.iter().map(|it| &it.name).join(" ");
            assert_eq!((&*found, mistakes.len()), (names, refused), "{text}");
        }
    }
}
