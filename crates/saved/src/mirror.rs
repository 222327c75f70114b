//! Copies the documents into a backup.

use std::collections::HashSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStore, ObjectStoreExt, Result};

use crate::{
    library::READS_MAX,
    revisions::{self, ROOT, Revision},
};

/// Gives `target` each document as it is in `source`. It can be cut short: a document is then in the
/// `target` as it was before, or as it is now.
pub async fn mirror(source: &dyn ObjectStore, target: &dyn ObjectStore) -> Result<()> {
    let (wanted, present) = futures::try_join!(
        revisions::newest(source, ROOT),
        revisions::list(target, ROOT)
    )?;
    let paths =
        |all: &[Revision]| HashSet::<_>::from_iter(all.iter().map(|it| it.object.location.clone()));
    let (wanted, present) = (paths(&wanted), paths(&present));
    let missing = stream::iter(wanted.difference(&present)).map(Ok);
    let copy = |path| async move {
        let bytes = source.get(path).await?.bytes().await?;
        target.put(path, bytes.into()).await.map(drop)
    };
    missing.try_for_each_concurrent(READS_MAX, copy).await?;
    let outdated = stream::iter(present.difference(&wanted)).map(Ok);
    outdated
        .try_for_each_concurrent(READS_MAX, |path| target.delete(path))
        .await
}
