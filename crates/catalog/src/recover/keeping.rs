//! Adds files to a recovered catalog, less the rows that it has already.

use std::{collections::HashSet, sync::Arc};

use futures::TryStreamExt;
use stratum_model::{Entry, Kind, ObjectName, Tenant};

use super::{
    data_files::{DataFiles, Equality},
    report::Recovery,
    retried_records::retried_records,
    stored_before::StoredBefore,
    surviving::SurvivingObjects,
};
use crate::{
    error::Result,
    leader::Context,
    provenance::{ValidIds, has_file},
    rebuild::{Plan, Upload, ids_of, may_share_rows},
};

impl Recovery {
    pub(super) fn add_repeats(&mut self, repeats: &mut Vec<bool>, found: Vec<bool>) {
        repeats.resize(found.len(), false);
        for (is_repeat, is_found) in repeats.iter_mut().zip(found) {
            self.repeats += u64::from(is_found && !*is_repeat);
            *is_repeat |= is_found;
        }
    }

    /// Keeps what is left of a file without its `repeats` and its repeated `lines`.
    pub(super) async fn keep_rest(
        &mut self,
        (file, repeats, lines): (Arc<Entry>, &[bool], &[bool]),
        is_doubtful: bool,
        surviving: &SurvivingObjects,
        context: &Context,
        files: &dyn DataFiles,
    ) -> Result<()> {
        let origin = file.object.clone();
        let rest = cut(file, repeats, lines, surviving, context, files).await?;
        self.origins
            .extend(rest.as_ref().map(|it| (it.object.clone(), origin)));
        self.keep(rest, is_doubtful);
        Ok(())
    }

    fn keep(&mut self, file: Option<Arc<Entry>>, is_doubtful: bool) {
        let doubtful = file.iter().filter(|_| is_doubtful);
        self.doubtful.extend(doubtful.map(|it| it.object.clone()));
        self.live.extend(file);
    }

    /// Keeps merged files that no catalog listed, each with its repeats so far. While a live file may be lost, an
    /// equal row may be another record, and theirs its last copy. But a row of the same name is the same.
    pub(super) async fn add_unlisted(
        &mut self,
        unlisted: Vec<(Arc<Entry>, Vec<bool>)>,
        surviving: &SurvivingObjects,
        context: &Context,
        files: &dyn DataFiles,
    ) -> Result<()> {
        for (entry, mut repeats) in unlisted {
            let others = sharing_rows(&self.live, &entry);
            if !others.is_empty() {
                let found = files.repeats(&entry, &others, Equality::OnlyName);
                self.add_repeats(&mut repeats, found.await?);
            }
            self.keep_rest((entry, &repeats, &[]), true, surviving, context, files)
                .await?;
        }
        Ok(())
    }

    /// Keeps flushes that may never have been committed, each with its repeats and repeated lines so far and whether it is
    /// doubtful. They come last, since the other files may have given rows up to them.
    pub(super) async fn add_uploads(
        &mut self,
        mut uploads: Vec<(&Upload, Vec<bool>, Vec<bool>, bool)>,
        surviving: &SurvivingObjects,
        context: &Context,
        files: &dyn DataFiles,
    ) -> Result<()> {
        let mut merged = self.live.clone();
        let flushes = surviving
            .inventory
            .uploads
            .iter()
            .filter(|it| it.is_flushed());
        let flushes: HashSet<_> = flushes.map(|it| &it.entry.object).collect();
        merged.retain(|it| it.object.kind == Kind::Data && !flushes.contains(&it.object));
        let (sought, mut lines): (Vec<_>, Vec<_>) =
            (uploads.iter_mut().map(|it| (it.0, &mut it.2))).unzip();
        let found = retried_records(&sought, &mut lines, &merged, files).await?;
        for ((upload, mut repeats, lines, is_doubtful), found) in uploads.into_iter().zip(found) {
            self.add_repeats(&mut repeats, found);
            self.keep_rest(
                (upload.entry.clone(), &repeats, &lines),
                is_doubtful,
                surviving,
                context,
                files,
            )
            .await?;
        }
        Ok(())
    }

    /// Keeps their rows that equal none of the files so far.
    pub(super) async fn add_foreign_files(
        &mut self,
        foreign: Plan<'_>,
        valid_ids: &ValidIds,
        surviving: &SurvivingObjects,
        context: &Context,
        files: &dyn DataFiles,
    ) -> Result<()> {
        let own = self.live.clone();
        let stored = StoredBefore::ever(context, surviving);
        let history = surviving
            .checkpoint_of_files()
            .and_then(|it| it.history.as_ref());
        let was_replaced = |file: &Entry| {
            history.is_some_and(|it| has_file(&it.baseline.doubted_epochs, &file.object))
                && !valid_ids
                    .losses
                    .iter()
                    .any(|it| file.times.overlaps(it.times))
        };
        for file in foreign.files {
            let (entry, mut repeats) = (file.entry, file.repeats);
            if !file.overlaps.is_empty() {
                let found = files.repeats(&entry, &file.overlaps, Equality::Record);
                self.add_repeats(&mut repeats, found.await?);
            }
            let lines = foreign.flushed.repeated_lines.get(&entry.object);
            let lines = lines.map_or(&[][..], |it| it);
            let is_same_file = |it: &&Upload| it.entry.object == entry.object;
            let upload = surviving.foreign.uploads.iter().find(is_same_file);
            let flush = upload.filter(|it| it.is_flushed());
            let others = sharing_rows(&own, &entry);
            if !others.is_empty() {
                let found = match flush {
                    None => files.repeats(&entry, &others, Equality::Name).await?,
                    Some(_) if was_replaced(&entry) => {
                        files.repeats(&entry, &others, Equality::Content).await?
                    }
                    Some(flush) => repeats_of_flush(flush, &others, &stored, files).await?,
                };
                self.add_repeats(&mut repeats, found);
            }
            self.keep_rest((entry, &repeats, lines), true, surviving, context, files)
                .await?;
        }
        Ok(())
    }

    /// The same for files that lie under another's name. They are written again under one of their own.
    pub(super) async fn add_misplaced(
        &mut self,
        surviving: &SurvivingObjects,
        context: &Context,
        files: &dyn DataFiles,
    ) -> Result<()> {
        let stored = StoredBefore::ever(context, surviving);
        for (upload @ Upload { entry, .. }, tenant) in &surviving.misplaced {
            let mut renamed = Entry::clone(entry);
            renamed.object = new_name(tenant, surviving, context);
            let (others, mut repeats) = (sharing_rows(&self.live, &renamed), Vec::new());
            let found = match upload.is_flushed() {
                true => repeats_of_flush(upload, &others, &stored, files).await?,
                false => files.repeats(entry, &others, Equality::Name).await?,
            };
            self.add_repeats(&mut repeats, found);
            if repeats.contains(&false) {
                let rest = files.cut(entry, &repeats, &[], renamed.object).await?;
                self.keep(Some(Arc::new(rest)), true);
            }
        }
        Ok(())
    }
}

fn sharing_rows(live: &[Arc<Entry>], file: &Entry) -> Vec<Arc<Entry>> {
    let data = live.iter().filter(|it| it.object.kind == Kind::Data);
    data.filter(|it| may_share_rows(it, file))
        .cloned()
        .collect()
}

/// For each row of a foreign file, whether one of the `others` has its record. An equal row shows that only
/// together with its id, or with the deliveries and the other rows of its block.
async fn repeats_of_flush(
    flush: &Upload,
    others: &[Arc<Entry>],
    stored: &StoredBefore,
    files: &dyn DataFiles,
) -> Result<Vec<bool>> {
    let ids = ids_of(files, &[flush]).try_next().await?;
    let ids = ids.unwrap_or_default();
    // Beside an id, deliveries do not count: the other try may have been stored by a release that kept none.
    let equal = files
        .repeats(&flush.entry, others, Equality::Content)
        .await?;
    let mut stored = stored.rows_of(flush, files).await?.into_iter();
    let mut found = Vec::from_iter(equal.iter().map(|it| it & (stored.next() == Some(true))));
    if ids.has_deliveries && found.contains(&false) {
        let equal = files.repeats(&flush.entry, others, Equality::Name).await?;
        let same = found.iter_mut().zip(ids.same_records(&equal));
        same.for_each(|(is_found, is_same)| *is_found |= is_same);
    }
    Ok(found)
}

/// What is left of a file without its `repeats`.
async fn cut(
    file: Arc<Entry>,
    repeats: &[bool],
    lines: &[bool],
    surviving: &SurvivingObjects,
    context: &Context,
    files: &dyn DataFiles,
) -> Result<Option<Arc<Entry>>> {
    if repeats.contains(&true) && !repeats.contains(&false) {
        return Ok(None);
    }
    if !repeats.contains(&true) && lines.is_empty() {
        return Ok(Some(file));
    }
    let output = new_name(&file.object.tenant, surviving, context);
    Ok(Some(Arc::new(
        files.cut(&file, repeats, lines, output).await?,
    )))
}

/// It is below the new floor, so that no later recovery opens it.
pub(super) fn new_name(
    tenant: &Tenant,
    surviving: &SurvivingObjects,
    context: &Context,
) -> ObjectName {
    ObjectName {
        tenant: tenant.clone(),
        kind: Kind::Data,
        began: surviving.newest,
        unique: context.host.random(),
    }
}
