//! Merges the pages with which several shards answered one listing.

use std::collections::{BTreeMap, HashMap};
use std::io;

use bytes::Bytes;
use s3s::dto::{CommonPrefix, ListObjectsV2Output, Object};
use s3s::xml::{DeResult, Deserializer, Serialize, Serializer};

use super::protocol::LIST_KEYS_MAX;

/// A listing's parameters.
pub(super) struct Query(HashMap<String, String>);

impl Query {
    pub fn of(uri: &hyper::Uri) -> io::Result<Self> {
        Ok(Self(
            axum::extract::Query::try_from_uri(uri)
                .map_err(io::Error::other)?
                .0,
        ))
    }

    pub fn prefix(&self) -> &str {
        self.0.get("prefix").map_or("", String::as_str)
    }

    pub fn keys_max(&self) -> usize {
        let asked = self.0.get("max-keys").and_then(|keys| keys.parse().ok());
        asked.unwrap_or(LIST_KEYS_MAX).clamp(0, LIST_KEYS_MAX) as usize
    }
}

#[derive(Default)]
struct Merged {
    /// By key. A folder has no object.
    lines: BTreeMap<String, Option<Object>>,
    is_truncated: bool,
}

impl Merged {
    fn absorb(&mut self, page: &[u8]) -> DeResult {
        let mut absorb_element = |xml: &mut Deserializer, name: &[u8]| {
            match name {
                b"Contents" => {
                    let object: Object = xml.content()?;
                    self.lines
                        .insert(object.key.clone().unwrap_or_default(), Some(object));
                }
                b"CommonPrefixes" => drop(self.lines.insert(
                    xml.content::<CommonPrefix>()?.prefix.unwrap_or_default(),
                    None,
                )),
                b"IsTruncated" => self.is_truncated |= xml.content::<bool>()?,
                _ => drop(xml.content::<String>()?),
            }
            Ok(())
        };
        Deserializer::new(page).named_element("ListBucketResult", |xml| {
            xml.for_each_element(&mut absorb_element)
        })
    }
}

/// A shard's continuation token is the last key of its page, so the merged page's last key serves
/// as one for them all.
pub(super) fn merge(pages: &[Bytes], keys_max: usize) -> io::Result<Vec<u8>> {
    let mut merged = Merged::default();
    pages
        .iter()
        .try_for_each(|page| merged.absorb(page))
        .map_err(io::Error::other)?;
    let is_truncated = merged.is_truncated || merged.lines.len() > keys_max;
    let lines: Vec<_> = merged.lines.into_iter().take(keys_max).collect();
    let folders = lines.iter().filter(|(_, object)| object.is_none());
    let page = ListObjectsV2Output {
        next_continuation_token: lines
            .last()
            .filter(|_| is_truncated)
            .map(|(key, _)| key.clone()),
        is_truncated: Some(is_truncated),
        key_count: Some(lines.len() as i32),
        common_prefixes: Some(
            folders
                .map(|(key, _)| CommonPrefix {
                    prefix: Some(key.clone()),
                })
                .collect(),
        ),
        contents: Some(lines.into_iter().filter_map(|(_, object)| object).collect()),
        ..Default::default()
    };
    let mut xml = Vec::new();
    page.serialize(&mut Serializer::new(&mut xml))
        .map_err(io::Error::other)?;
    Ok(xml)
}
