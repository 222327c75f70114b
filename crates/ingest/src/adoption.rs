//! Commits the uploads that a store's last leader left undecided.
//!
//! Mostly their ingester died before its commit. But if all except the data files has been put back from a
//! backup that lacks the last commits, the bucket has the same bytes, and their records were acknowledged.
//! A commit is right in both cases, provided that a retry would be recognised: a sender that got no
//! answer must reckon with its records being stored. So it is as if those requests arrived only now, and
//! rows that another try has stored meanwhile are left out.
//!
//! No other upload is ever adopted. Its commit would have left a copy in `data/commits/`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use itertools::Itertools;
use stratum_catalog::{Catalog, CommitOutcome};
use stratum_dedup::{FileIds, Findings, Identity, Ids, Selection, UploadedRow};
use stratum_format::{FormatError, Rows};
use stratum_model::{Entry, Kind, Lineage, ObjectName, Version};
use stratum_store::{Store, StoreError};
use tokio::time::sleep;

use crate::{
    flush::ASK_TIMEOUT,
    joined_lines::rest_of_bodies,
    row_finder::{Answer, RowFinder, Subject},
};

/// Larger ones are not read, since nearly all are merged files.
pub(crate) const FILE_BYTES_MAX: u64 = 32 << 20;
/// What an adoption's search for stored rows counts as its memory for writes.
const MEMORY_BYTES: usize = 64 << 20;
/// Between two attempts, and two looks at whether this node leads.
const PAUSE: Duration = Duration::from_secs(1);

type Error = Box<dyn std::error::Error + Send + Sync>;

/// A sound file that an ingester has uploaded, all of whose rows have an identity.
struct Flush {
    entry: Entry,
    whole: Bytes,
    ids: FileIds,
}

/// For a node that has just started. It does so once that node leads, since the first leader after a
/// restore may not last. It gives up when those uploads can be committed no longer.
pub async fn adopt_uploads(catalog: Catalog, store: Store) {
    let (named_by, mut pause) = (catalog.history().map(|it| it.version), PAUSE);
    loop {
        match adopt_all(&catalog, &store, named_by.unwrap_or_default()).await {
            Ok(true) => return,
            Ok(false) => pause = PAUSE,
            Err(error) => {
                tracing::warn!(%error, "could not commit the uploads that the last leader left");
                pause += PAUSE;
            }
        }
        sleep(pause).await;
    }
}

/// Returns false if this node does not lead yet. One upload that fails does not stop the others.
async fn adopt_all(catalog: &Catalog, store: &Store, named_by: Version) -> Result<bool, Error> {
    let Some(files) = catalog.undecided_uploads(named_by).await? else {
        return Ok(false);
    };
    let mut outcome = Ok(true);
    for file in files {
        match adopt(catalog, store, &file).await {
            Ok(true) => tracing::warn!(%file, "committed an upload that the catalog lacked"),
            Ok(false) => {}
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}

/// Returns whether it has stored any of the file's rows.
pub(crate) async fn adopt(
    catalog: &Catalog,
    store: &Store,
    file: &ObjectName,
) -> Result<bool, Error> {
    let Some(flush) = read(store, file).await? else {
        return Ok(false);
    };
    // It may hold what is now to be masked. Its commit, had there been one, would have come before that change.
    if file.began < catalog.write_rules(&file.tenant).await?.masking_since {
        return Ok(false);
    }
    // Before the question, as any flush is named.
    let name = catalog.new_object(&file.tenant, Kind::Data)?;
    let (entry, whole) = (flush.entry.clone(), flush.whole.clone());
    let (parts, places) =
        tokio::task::spawn_blocking(move || stratum_format::given_rows(&entry, &whole)).await??;
    let rows = parts.iter().flat_map(Rows::iter).map(|row| UploadedRow {
        time: row.time(),
        service: row.service(),
        level: row.severity().name(),
        delivery: row.delivery(),
    });
    let rows = places
        .iter()
        .zip(rows)
        .sorted_by_key(|it| it.0)
        .map(|it| it.1)
        .collect_vec();
    let rows = flush.ids.by_record(&rows);
    // From here on, a row's place is that of its first record.
    let rows_of_records = flush.ids.rows_of_records().collect_vec();
    let first_record = |place| rows_of_records.partition_point(|it| it < place);
    let places = places.iter().map(first_record).collect_vec();
    let mut requests = flush.ids.identities(&rows);
    let answer = ask(catalog, &flush.entry, &mut requests).await?;
    let horizon = answer.known.horizon;
    // Then a retry's ids may be gone, as when this node has been paused since it listed the file. The leader
    // would refuse the file itself, but not its rows under the new name.
    if horizon.expired.may_be_since(file.began) || horizon.lost.may_be_since(file.began) {
        return Ok(false);
    }
    let finder = RowFinder::new(catalog.clone(), store.clone(), MEMORY_BYTES, 1);
    let mut selection = select(&finder, &answer, &requests, (&parts, &places)).await?;
    // Whether those were stored is not known. No search would find them, but a tail would repeat them.
    let mut rows = rows.iter();
    for (kept, request) in std::iter::zip(&mut selection.kept_rows, &requests) {
        let all = kept
            .take()
            .unwrap_or_else(|| vec![true; request.row_count()]);
        let all = std::iter::zip(all, &mut rows)
            .map(|(is_kept, row)| is_kept && row.time >= horizon.dropped_before);
        *kept = Some(all.collect_vec()).filter(|it| it.contains(&false));
    }
    let mut outcome = CommitOutcome::Withdrawn;
    if answer.known.stored.is_empty() && selection.kept_rows.iter().all(Option::is_none) {
        // Its ingester may be alive. The leader takes both their commits for one.
        outcome = catalog
            .commit(flush.entry.clone(), Arc::new(flush.ids.to_ids()))
            .await?;
    }
    // A registrar withdraws a commit that is slow, and this one may have been acknowledged.
    if outcome == CommitOutcome::Withdrawn
        && let Some(rest) =
            upload_rest(catalog, store, flush, (&requests, &selection), name).await?
    {
        outcome = catalog
            .commit_unless(rest, None, selection.ids, false, || false)
            .await?;
    }
    match outcome {
        CommitOutcome::Committed(_) => Ok(true),
        CommitOutcome::AlreadyStored => Err("some of its records were stored meanwhile".into()),
        CommitOutcome::BelowFloor | CommitOutcome::Backlogged | CommitOutcome::Withdrawn => {
            Ok(false)
        }
    }
}

/// About the ids of the `requests` of an upload, until they need no further ones.
async fn ask(
    catalog: &Catalog,
    upload: &Entry,
    requests: &mut [Identity],
) -> Result<Answer, Error> {
    let tenant = &upload.object.tenant;
    let holder = catalog.new_holder().of(tenant);
    loop {
        let identities = requests.iter().collect_vec();
        let (all, history) = (Selection::of_new(&identities).ids, catalog.history());
        let known = catalog
            .hold(
                holder.clone(),
                Identity::question(&identities, &all),
                ASK_TIMEOUT,
            )
            .await?;
        let answer = Answer::new(
            catalog,
            (tenant, upload.signal),
            (known, history),
            &identities,
        )
        .await?;
        let mut has_changed = false;
        for request in &mut *requests {
            has_changed |= request.take_further_ids(&answer.known.stored, &all, &answer.floors)?;
        }
        if !has_changed {
            return Ok(answer);
        }
    }
}

/// For the `requests` of an upload, whose rows are these `parts` and have these `places` among those of all requests.
async fn select(
    finder: &RowFinder,
    answer: &Answer,
    requests: &[Identity],
    (parts, places): (&[Rows], &[usize]),
) -> Result<Selection, Error> {
    let (mut findings, mut verdicts) = (
        vec![Findings::default(); requests.len()],
        vec![Ok(()); requests.len()],
    );
    let (places, mut first): (Arc<[u32]>, _) = (places.iter().map(|&it| it as u32).collect(), 0);
    let mut subjects = Vec::from_iter(std::iter::zip(requests, &mut findings).map(
        |(identity, findings)| {
            let numbers = Some((places.clone(), first));
            first += identity.row_count() as u32;
            Subject {
                identity,
                findings,
                parts,
                unmasked: None,
                numbers,
            }
        },
    ));
    let selection = finder.select(answer, &mut subjects, &mut verdicts).await;
    verdicts.into_iter().collect::<Result<(), _>>()?;
    Ok(selection)
}

/// Uploads under this `name` the rows of a `flush` that the `selection` keeps of its `requests`, if there are any.
async fn upload_rest(
    catalog: &Catalog,
    store: &Store,
    Flush { entry, whole, ids }: Flush,
    (requests, selection): (&[Identity], &Selection),
    name: ObjectName,
) -> Result<Option<Entry>, Error> {
    let of_request = |(request, kept): (&Identity, &Option<Vec<bool>>)| {
        (0..request.row_count())
            .map(|at| kept.as_ref().is_some_and(|it| !it[at]))
            .collect_vec()
    };
    let repeats = std::iter::zip(requests, &selection.kept_rows)
        .flat_map(of_request)
        .collect_vec();
    if !repeats.contains(&false) {
        return Ok(None);
    }
    let rows = ids.by_row(repeats.iter().copied());
    let mut ids = FileIds::of(&requests.iter().collect_vec(), selection, Some(name.began));
    ids.uploaded_as = Some(name.unique);
    let lineage = Lineage {
        ids: stratum_wire::encode(&ids).into(),
        ..Lineage::default()
    };
    let encode = move || -> Result<_, Error> {
        let bodies = rest_of_bodies(&entry, &whole, &repeats)?;
        Ok(stratum_format::flush_without_repeats(
            &entry, &whole, &rows, &bodies, &lineage,
        )?)
    };
    let file = tokio::task::spawn_blocking(encode).await??;
    catalog.check_name(&name).await?;
    let rest = file.entry(name);
    store.put(&rest.object, file.bytes).await?;
    Ok(Some(rest))
}

/// The entry and the ids of an uploaded `file`, if it is one that would be adopted.
pub async fn adoptable(store: &Store, file: &ObjectName) -> Result<Option<(Entry, Ids)>, Error> {
    Ok((read(store, file).await?).map(|it| (it.entry, it.ids.to_ids())))
}

/// `None` unless it is such a file. An error says nothing about it.
async fn read(store: &Store, file: &ObjectName) -> Result<Option<Flush>, Error> {
    let bytes = match store.head(file).await {
        Ok(found) if found.bytes <= FILE_BYTES_MAX => found.bytes,
        Ok(_) | Err(StoreError::Missing(_)) => return Ok(None),
        Err(error) => return Err(error.into()),
    };
    let whole = store.get(file, bytes).await?;
    let described = stratum_format::describe(file, &whole)
        .and_then(|it| stratum_format::verify_checksums(&it.entry, &whole).map(|_| it));
    let described = match described {
        Err(FormatError::Damaged { .. }) if store.confirms_damage(file, whole.clone()).await? => {
            return Ok(None);
        }
        described => described?,
    };
    let (entry, ids) = (
        described.entry,
        stratum_wire::decode::<FileIds>(&described.lineage.ids)?,
    );
    let is_adoptable = ids.fits(entry.rows) && ids.stands_alone();
    Ok(is_adoptable.then_some(Flush { entry, whole, ids }))
}
