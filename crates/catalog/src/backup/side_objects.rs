//! What a store has beside its catalog: saved documents, the states of alert rules, and sign-outs.
//!
//! A backup's snapshot holds their bytes, so its one PUT saves them together with the records. A restore
//! *unpacks* them into their folders. Documents and sign-outs are read even by a node that has no leader, so
//! a run unpacks those too, once its snapshot is written.
//!
//! Invariants, by which a run's write is harmless however late it lands:
//! 1. It only creates what a restore creates too, or mends what is damaged.
//! 2. From one snapshot to the next, a document's revision never falls, and never changes its content.
//! 3. It deletes only a revision below the snapshot's, or what has expired.

use std::collections::{BTreeMap, HashMap};

use futures::{StreamExt, TryStreamExt, stream};
use serde::de::IgnoredAny;
use stratum_model::{Nanos, SECOND};
use stratum_store::{Holds, Side, StoreFolder};

use crate::{
    env::{Bucket, Condition, Listed},
    error::{CatalogError, Result},
    image::SideObject,
    leader::Leadership,
};

const REQUESTS_AT_ONCE_MAX: usize = 32;

/// What the path of a side object says.
#[derive(Clone, Copy)]
struct Name<'a> {
    side: Side,
    /// The same for all revisions of a document.
    key: &'a str,
    /// The revision, or the second of the expiry.
    number: u64,
}

impl<'a> Name<'a> {
    /// `None` if it is not backed up, or no node would have written it.
    fn parse(path: &'a str) -> Option<Self> {
        let side = side_of(StoreFolder::of_path(path)?)?;
        let (folder, file) = path.rsplit_once('/').filter(|it| !it.1.starts_with('.'))?;
        // Backlogs have old, finished alerts, and no bound. A snapshot is loaded whole.
        if side == Side::States && file.starts_with("backlog-") {
            return None;
        }
        let (key, number) = match side {
            Side::Revisions => (folder, file.strip_suffix(".json")?.parse().ok()?),
            Side::States => (path, 0),
            Side::Expiring => (path, file.split_once('-')?.0.parse().ok()?),
        };
        Some(Self { side, key, number })
    }

    fn of(object: &'a SideObject) -> Self {
        Self::parse(&object.path).expect("no others are kept")
    }
}

fn side_of(folder: StoreFolder) -> Option<Side> {
    match folder.holds() {
        Holds::Side(side) => Some(side),
        Holds::Records | Holds::Derived | Holds::Ids | Holds::Catalog | Holds::Local => None,
    }
}

fn is_sound(path: &str, content: &[u8]) -> bool {
    let may_be_deletion = |it: Name| it.side == Side::Revisions && it.number > 1;
    content.is_empty() && Name::parse(path).is_some_and(may_be_deletion) || is_whole(path, content)
}

/// Whether it is sound, and no deletion.
fn is_whole(path: &str, content: &[u8]) -> bool {
    !path.ends_with(".json") || serde_json::from_slice::<IgnoredAny>(content).is_ok()
}

/// The highest revision of each document, and every other side object, by their keys.
#[derive(Clone, Debug, Default)]
pub struct SideObjects(BTreeMap<String, SideObject>);

impl SideObjects {
    pub fn of(objects: &[SideObject]) -> Self {
        let keyed = |it: &SideObject| Some((Name::parse(&it.path)?.key.to_owned(), it.clone()));
        Self(objects.iter().filter_map(keyed).collect())
    }

    pub fn into_vec(self) -> Vec<SideObject> {
        self.0.into_values().collect()
    }

    /// Adds what the folders of the `bucket` have beyond these. It reads none again that is `known`.
    pub async fn read(mut self, bucket: &dyn Bucket, known: &Self) -> Result<Self> {
        let listed = list(bucket).await?;
        let mut newest = BTreeMap::<_, (Name, &Listed)>::new();
        for (name, object) in named(&listed) {
            let own = self.0.get(name.key).map(|it| Name::of(it).number);
            if Some(name.number) > newest.get(name.key).map(|it| it.0.number).or(own) {
                newest.insert(name.key, (name, object));
            }
        }
        let reads = newest
            .into_values()
            .map(|(name, it)| known.fetch(bucket, name, it));
        let reads = stream::iter(Vec::from_iter(reads)).buffered(REQUESTS_AT_ONCE_MAX);
        let found: Vec<_> = reads.try_collect().await?;
        let found = Vec::from_iter(found.into_iter().flatten());
        self.0.extend(Self::of(&found).0);
        Ok(self)
    }

    /// `None` if it has been deleted since it was `listed`.
    async fn fetch(
        &self,
        bucket: &dyn Bucket,
        name: Name<'_>,
        listed: &Listed,
    ) -> Result<Option<SideObject>> {
        let (path, modified) = (listed.path.clone(), listed.modified);
        if let Some(known) = self.0.get(name.key).filter(|_| name.side != Side::States)
            && (&known.path, known.modified) == (&path, modified)
            && known.content.len() as u64 == listed.bytes
            && is_sound(&path, &known.content)
        {
            return Ok(Some(known.clone()));
        }
        // A purge empties a revision that has been replaced, which would then pass for a deletion.
        let is_as_listed =
            |bytes: usize| name.side != Side::Revisions || bytes as u64 == listed.bytes;
        match (bucket.read(&path).await?).filter(|it| is_as_listed(it.0.len())) {
            Some((content, _)) => Ok(Some(SideObject {
                path,
                content,
                modified,
            })),
            None if name.side == Side::Revisions => Err(CatalogError::unavailable(format!(
                "{path} was replaced meanwhile"
            ))),
            None => Ok(None),
        }
    }

    /// What a backup is to hold, if its store has these at the time `now` and it had the `earlier` ones. Also
    /// returns the paths of the earlier ones that it keeps because the store has lost them.
    pub fn after(mut self, earlier: &Self, now: Nanos) -> (Self, Vec<String>) {
        let mut kept = Vec::new();
        for (key, old) in &earlier.0 {
            let Name { side, number, .. } = Name::of(old);
            if is_lost(old, self.0.get(key), now) {
                kept.push(old.path.clone());
                self.0.insert(key.clone(), old.clone());
            } else if side == Side::Revisions {
                // After a loss, the store counts a document's revisions from 1 again.
                let new = self.0.entry(key.clone()).or_insert_with(|| old.clone());
                let least = number.saturating_add(u64::from(new.content != old.content));
                if Name::of(new).number < least {
                    new.path = format!("{key}/{least:010}.json");
                }
            }
        }
        (self, kept)
    }

    /// Writes them into the folders of a backup that is becoming a store.
    pub async fn unpack(&self, bucket: &dyn Bucket) -> Result<()> {
        create_all(bucket, self.0.values().collect()).await
    }

    /// Makes the folders of a backup agree with its snapshot, which has these.
    pub async fn unpack_ahead(&self, bucket: &dyn Bucket, leadership: &Leadership) -> Result<()> {
        let listed = list(bucket).await?;
        // So whoever restores the backup will see that snapshot, and has written nothing that was listed.
        leadership.until_seen_afresh().await;
        let lengths: HashMap<_, _> = listed.iter().map(|it| (&it.path, it.bytes)).collect();
        let mut lacking = Vec::from_iter(self.0.values());
        lacking.retain(|it| {
            Name::of(it).side != Side::States
                && lengths.get(&it.path) != Some(&(it.content.len() as u64))
        });
        create_all(bucket, lacking).await?;
        let is_outdated = |name: Name| match self.0.get(name.key) {
            Some(own) => name.number < Name::of(own).number,
            None => name.side == Side::Expiring,
        };
        let outdated = named(&listed).filter(|it| is_outdated(it.0));
        let removals = Vec::from_iter(outdated.map(|it| bucket.remove(&it.1.path)));
        let removals = stream::iter(removals).buffered(REQUESTS_AT_ONCE_MAX);
        removals.try_collect().await
    }

    /// The paths of the damaged side objects in the `bucket`. These are its snapshot's, if it is a backup.
    pub async fn damaged_in(&self, bucket: &dyn Bucket) -> Result<Vec<String>> {
        let mut found = Self::default().read(bucket, &Self::default()).await?.0;
        found.retain(|key, it| {
            let own = self.0.get(key).filter(|own| own.path == it.path);
            !is_sound(&it.path, &it.content) || own.is_some_and(|own| own.content != it.content)
        });
        Ok(found.into_values().map(|it| it.path).collect())
    }
}

/// Whether a store that had the `old` object, and now has the `new` one, has lost it by accident.
fn is_lost(old: &SideObject, new: Option<&SideObject>, now: Nanos) -> bool {
    let Name { side, number, .. } = Name::of(old);
    is_whole(&old.path, &old.content)
        && match (side, new) {
            (_, Some(new)) if new.content == old.content => false,
            (_, Some(new)) if !is_sound(&new.path, &new.content) => true,
            // A deletion leaves a higher revision.
            (Side::Revisions, None) => true,
            (Side::Revisions, Some(new)) => {
                let is_emptied = Name::of(new).number == number && new.content.is_empty();
                is_emptied || Name::of(new).number < number && new.modified <= old.modified
            }
            (Side::Expiring, None) => number >= (now / SECOND) as u64,
            (Side::Expiring, Some(_)) | (Side::States, _) => false,
        }
}

async fn list(bucket: &dyn Bucket) -> Result<Vec<Listed>> {
    let mut listed = Vec::new();
    for &folder in StoreFolder::ALL {
        if side_of(folder).is_some() {
            listed.extend(bucket.list_in_full(folder.name()).await?);
        }
    }
    Ok(listed)
}

fn named(listed: &[Listed]) -> impl Iterator<Item = (Name<'_>, &Listed)> {
    (listed.iter()).filter_map(|it| Some((Name::parse(&it.path)?, it)))
}

async fn create_all(bucket: &dyn Bucket, objects: Vec<&SideObject>) -> Result<()> {
    let writes = Vec::from_iter(objects.into_iter().map(|it| create(bucket, it)));
    let writes = stream::iter(writes).buffered(REQUESTS_AT_ONCE_MAX);
    writes.try_collect().await
}

/// One that is there and whole stays, since a node may have written it.
async fn create(bucket: &dyn Bucket, SideObject { path, content, .. }: &SideObject) -> Result<()> {
    match bucket.read(path).await? {
        None => (bucket
            .write_if(path, content.clone(), Condition::Absent)
            .await)
            .map(drop),
        Some((found, _)) if found == content || is_whole(path, &found) => Ok(()),
        Some((_, tag)) => bucket.replace(path, content.clone(), tag).await,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its number, its content, and when it was written.
    type Revision = (u64, &'static str, Nanos);

    fn document(revision: Option<Revision>) -> SideObjects {
        let object = revision.map(|(number, content, modified)| SideObject {
            path: format!("saved/alerts/shop/0a/{number:010}.json"),
            content: content.into(),
            modified,
        });
        SideObjects::of(object.as_slice())
    }

    #[test]
    fn a_backup_follows_what_was_saved_and_keeps_what_was_lost() {
        // What the store has, what the backup gets, and whether that is reported.
        let cases = [
            (Some((3, "[3]", 30)), (3, "[3]", 30), false),
            (Some((4, "[4]", 40)), (4, "[4]", 40), false),
            (Some((4, "", 40)), (4, "", 40), false),
            (None, (3, "[3]", 30), true),
            (Some((2, "[2]", 20)), (3, "[3]", 30), true),
            (Some((3, "", 40)), (3, "[3]", 30), true),
            (Some((4, "[4", 40)), (3, "[3]", 30), true),
            // It was saved again after a loss.
            (Some((1, "[1]", 40)), (4, "[1]", 40), false),
            (Some((3, "[1]", 40)), (4, "[1]", 40), false),
            (Some((1, "[3]", 40)), (3, "[3]", 40), false),
            (Some((2, "", 40)), (4, "", 40), false),
        ];
        for (stored, expected, is_reported) in cases {
            let mut backup = document(Some((3, "[3]", 30)));
            for _ in 0..2 {
                let kept;
                (backup, kept) = document(stored).after(&backup, 0);
                assert_eq!(backup.0, document(Some(expected)).0, "{stored:?}");
                assert_eq!(!kept.is_empty(), is_reported, "{stored:?}");
            }
        }
    }

    #[tokio::test]
    async fn a_revision_that_is_emptied_after_its_listing_is_no_deletion() {
        const PATH: &str = "saved/searches/shop/0a/0000000002.json";
        let bucket = crate::system::StoreBucket::new(stratum_store::Store::in_memory());
        bucket.write(PATH, "[2]".into()).await.unwrap();
        let (listed, known) = (list(&bucket).await.unwrap(), SideObjects::default());
        let fetch = || known.fetch(&bucket, Name::parse(PATH).unwrap(), &listed[0]);
        assert_eq!(fetch().await.unwrap().unwrap().content, "[2]");
        bucket.write(PATH, "".into()).await.unwrap();
        assert!(fetch().await.unwrap_err().is_retryable());
    }

    #[tokio::test]
    async fn a_snapshot_has_the_states_of_alerts_and_not_their_backlogs() {
        let paths = ["shard-0", "backlog-0-a-1"].map(|it| format!("alerts/shop/{it}.json"));
        let bucket = crate::system::StoreBucket::new(stratum_store::Store::in_memory());
        for path in &paths {
            bucket.write(path, "[1]".into()).await.unwrap();
        }
        let known = SideObjects::default();
        let found = SideObjects::default().read(&bucket, &known).await.unwrap();
        assert_eq!(Vec::from_iter(found.0.into_keys()), paths[..1]);
    }

    #[test]
    fn a_sign_out_that_the_store_has_lost_is_kept_until_it_expires() {
        let earlier = SideObjects::of(&[SideObject {
            path: "cluster/sign-outs/100-7".into(),
            ..SideObject::default()
        }]);
        for (now, count) in [(100, 1), (101, 0)] {
            let (backup, _) = SideObjects::default().after(&earlier, now * SECOND);
            assert_eq!(backup.0.len(), count);
        }
    }
}
