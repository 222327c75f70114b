//! A query node's part in a purge: it finds the rows, and later empties its caches.
//!
//! The search runs once, on one snapshot, and is never stored, logged or traced: it may quote the very
//! secret that is to go. All that is kept are the tombstones of the rows that it found.

use std::{collections::HashSet, future::ready, sync::Arc};

use futures::TryStreamExt;
use stratum_catalog::Catalog;
use stratum_format::{Fixed, Rows, TombstoneFooter, TombstoneWriter};
use stratum_model::{Entry, Kind, Nanos, Signal, Tenant, Version};
use stratum_plan::ScanRequest;
use stratum_scan::{QueryError, Resources, Result};

use super::{Answering, Engine, QueryOptions, Terms};
use crate::session::Session;

/// Their tombstones are one object, of 74 MB.
const ROWS_MAX: usize = 2_000_000;
const SAMPLE_ROWS_MAX: usize = 10;
const SAMPLE_TEXT_BYTES_MAX: usize = 500;

/// Adds the tombstones of some of a tenant's rows. Only the write path knows how it identifies those.
pub type AddTombstones = fn(&mut TombstoneWriter, &Tenant, &Rows);

/// All the rows that a purge is to remove.
pub struct Matches {
    pub rows: u64,
    /// The files that have them, all of which are to be written again.
    pub files: u64,
    pub bytes: u64,
    pub sample: Vec<SampledRow>,
    /// The most that this node can purge at once.
    pub rows_max: u64,
    signal: Signal,
    as_of: Version,
    tombstones: TombstoneWriter,
}

/// One of the [`Matches`].
pub struct SampledRow {
    pub time: Nanos,
    pub service: String,
    /// The start of a log's body, or a span's name.
    pub text: String,
}

impl Engine {
    /// Finds every stored row that the `request` matches, expired ones too. Without a way to `add` their
    /// tombstones, it is a dry run.
    pub fn find_to_purge<'a>(
        &'a self,
        tenant: &'a Tenant,
        request: ScanRequest,
        options: QueryOptions,
        add: Option<AddTombstones>,
    ) -> Answering<'a, Matches> {
        self.answer_once(
            tenant,
            terms(options),
            move |session: Arc<Session>| async move {
                let account = session.query.account.clone();
                account
                    .run(async move { find(&session, request, add).await })
                    .await
            },
        )
    }

    /// Whether that would find any row.
    pub fn has_any_to_purge<'a>(
        &'a self,
        tenant: &'a Tenant,
        request: ScanRequest,
        options: QueryOptions,
    ) -> Answering<'a, bool> {
        self.answer_once(
            tenant,
            terms(options),
            move |session: Arc<Session>| async move {
                let account = session.query.account.clone();
                let has_any = async move {
                    let found = session.run(request, Arc::default(), |scan| scan.whole_rows());
                    found.try_any(|(_, rows)| ready(!rows.is_empty())).await
                };
                account.run(has_any).await
            },
        )
    }

    /// Stores the tombstones, and returns their entry. From then on the purge will be carried through.
    pub async fn begin_purge(&self, tenant: &Tenant, matches: Matches) -> Result<Entry> {
        let (catalog, store) = (&self.0.catalog, &self.0.resources.store);
        let bytes =
            (matches.tombstones).finish(matches.signal, matches.as_of, catalog.clock()?.now);
        let object = catalog.new_object(tenant, Kind::Tombstones)?;
        let entry = TombstoneFooter::describe(&object, &bytes)?;
        assert_eq!(entry.rows, matches.rows, "a dry run purges nothing");
        catalog.check_name(&object).await?;
        store.put(&object, bytes).await?;
        Ok(catalog.begin_purge(&entry).await?)
    }
}

fn terms(options: QueryOptions) -> Terms {
    Terms {
        options,
        sees_hidden_rows: true,
        ..Terms::of("purge", String::new())
    }
}

async fn find(
    session: &Session,
    request: ScanRequest,
    add: Option<AddTombstones>,
) -> Result<Matches> {
    let (query, signal, mut files) = (&session.query, request.signal, HashSet::new());
    let rows_max =
        ROWS_MAX.min(query.resources.memory.bytes_max() / 4 * 3 / TombstoneWriter::MEMORY_PER_ROW);
    let mut matches = Matches {
        rows: 0,
        files: 0,
        bytes: 0,
        sample: Vec::new(),
        rows_max: rows_max as u64,
        signal,
        as_of: query.snapshot.version(),
        tombstones: TombstoneWriter::default(),
    };
    let memory = query.reserve("tombstones");
    let mut found = session.run(request, Arc::default(), |scan| scan.whole_rows());
    while let Some((file, rows)) = found.try_next().await? {
        matches.rows += rows.len() as u64;
        if files.insert(file.object.unique) {
            (matches.files, matches.bytes) = (matches.files + 1, matches.bytes + file.bytes);
        }
        let room = SAMPLE_ROWS_MAX - matches.sample.len();
        matches.sample.extend(rows.iter().take(room).map(|row| {
            let text = row.text(if signal == Signal::Logs {
                Fixed::Body
            } else {
                Fixed::Name
            });
            let text = text.unwrap_or_default();
            SampledRow {
                time: row.time(),
                service: row.service().to_owned(),
                text: text[..text.floor_char_boundary(SAMPLE_TEXT_BYTES_MAX)].to_owned(),
            }
        }));
        let Some(add) = add else { continue };
        if matches.rows > matches.rows_max {
            return Err(QueryError::TooLarge(format!(
                "over {rows_max} records match, which is the most for one purge on this node: \
                 purge a shorter range at a time, as `stratum purge` does. Nothing was removed"
            )));
        }
        memory.try_resize(matches.rows as usize * TombstoneWriter::MEMORY_PER_ROW)?;
        let _core = query.cpu_permit().await;
        add(&mut matches.tombstones, &query.tenant, &rows);
    }
    matches.sample.sort_by_key(|it| it.time);
    Ok(matches)
}

/// Their keys cannot be listed by object, so they are emptied whole.
pub(super) async fn keep_caches_erased(catalog: Catalog, resources: Arc<Resources>) {
    let erase = || async {
        resources.empty_caches();
        let erased = resources.store.erase_cache().await;
        (erased
            .inspect_err(|error| tracing::warn!(%error, "could not erase the cache for a purge")))
        .is_ok()
    };
    catalog.keep_caches_erased(erase).await;
}
