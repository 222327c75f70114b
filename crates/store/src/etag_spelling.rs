//! Finds out how a bucket wants the ETag of a conditional PUT to be spelled.
//!
//! HTTP puts it in quotes. Ceph's gateway gives it in quotes, but compares it without them, and so
//! refuses every `If-Match` that has them.
//!
//! 1. A PUT is sent with the tag as the bucket gave it. Once one succeeds, that settles the matter.
//! 2. If one is refused though its object still has that tag, the bare spelling is probed, on an
//!    object of the probe's own. A wrong tag must be refused, and the right one taken.
//! 3. Only then is the PUT sent again without quotes. A store that ignored a header so spelled would
//!    otherwise overwrite a lease.
//!
//! It is done here and not at a node's start, because commands such as `retention` take the lease too.

use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, PutOptions, PutPayload, PutResult, Result,
    UpdateVersion, path::Path,
};
use tokio::sync::OnceCell;

use crate::probe::{RACE_OVER, scratch_path};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Spelling {
    AsGiven,
    Bare,
}

/// What is known of one bucket's spelling.
#[derive(Debug, Default)]
pub(crate) struct EtagSpelling(OnceCell<Spelling>);

impl EtagSpelling {
    pub fn is_bare(&self) -> bool {
        self.0.get() == Some(&Spelling::Bare)
    }

    pub async fn put(
        &self,
        objects: &dyn ObjectStore,
        path: &Path,
        body: PutPayload,
        how: PutOptions,
    ) -> Result<PutResult> {
        let PutMode::Update(UpdateVersion {
            e_tag: Some(tag), ..
        }) = how.mode.clone()
        else {
            return objects.put_opts(path, body, how).await;
        };
        if !self.is_bare() {
            let reply = objects.put_opts(path, body.clone(), how.clone()).await;
            if reply.is_ok() {
                self.0.set(Spelling::AsGiven).ok();
            }
            let is_refused = matches!(reply, Err(Error::Precondition { .. }));
            if !(is_refused && self.is_misspelled(objects, path, &tag).await?) {
                return reply;
            }
        }
        let mode = if_bare_match(&tag);
        objects
            .put_opts(path, body, PutOptions { mode, ..how })
            .await
    }

    async fn is_misspelled(
        &self,
        objects: &dyn ObjectStore,
        path: &Path,
        tag: &str,
    ) -> Result<bool> {
        if !self.0.initialized()
            && (objects.head(path).await).is_ok_and(|it| it.e_tag.as_deref() == Some(tag))
        {
            self.0.get_or_try_init(|| probe(objects)).await?;
        }
        Ok(self.is_bare())
    }
}

async fn probe(objects: &dyn ObjectStore) -> Result<Spelling> {
    let path = scratch_path();
    let spelling = probe_at(objects, &path).await;
    objects.delete(&path).await.ok();
    spelling
}

async fn probe_at(objects: &dyn ObjectStore, path: &Path) -> Result<Spelling> {
    let own = objects
        .put(path, "first".into())
        .await?
        .e_tag
        .unwrap_or_default();
    if is_taken(objects, path, &"0".repeat(32)).await? {
        return Ok(Spelling::AsGiven);
    }
    // Its reply does not tell, since a PUT that is repeated is refused because of its first attempt.
    is_taken(objects, path, &own).await?;
    Ok(match objects.get(path).await?.bytes().await? == "second" {
        true => Spelling::Bare,
        false => Spelling::AsGiven,
    })
}

/// Just after a write, Ceph may say 500 where it means 412.
async fn is_taken(objects: &dyn ObjectStore, path: &Path, tag: &str) -> Result<bool> {
    let put = || async {
        match objects
            .put_opts(path, "second".into(), if_bare_match(tag).into())
            .await
        {
            Err(Error::Precondition { .. }) => Ok(false),
            reply => reply.map(|_| true),
        }
    };
    if let Ok(is_taken) = put().await {
        return Ok(is_taken);
    }
    tokio::time::sleep(RACE_OVER).await;
    put().await
}

fn if_bare_match(tag: &str) -> PutMode {
    PutMode::Update(UpdateVersion {
        e_tag: Some(tag.trim_matches('"').into()),
        version: None,
    })
}
