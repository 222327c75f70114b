//! Lists a folder in place of `LocalFileSystem`, whose listings fall short in four ways:
//!
//! - they end with an error at the first name that is no valid path, such as macOS's `Icon\r`. Stratum
//!   writes no such names, so here they are passed over;
//! - they enter every folder, and fail at one that may not be read, such as `lost+found`, or at a link
//!   that leads back up. Here only folders that Stratum could have made are entered;
//! - they hide `NAME#1`, the file to which a PUT writes before it renames it. A node that is killed
//!   leaves that behind, and [`remove_unfinished`] finds it;
//! - they can show a revision as emptied, and lack the one that replaced it just before. That would pass for a deletion.

use std::{
    collections::HashSet,
    fmt, fs, io,
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, path::Path,
};
use stratum_model::{Kind, Tenant};

use crate::layout::{Holds, Side, StoreFolder};

#[derive(Debug)]
pub(crate) struct FolderListing {
    pub files: Arc<dyn ObjectStore>,
    pub root: PathBuf,
}

/// Deletes what PUTs left under `prefix` at least `age` ago, if the object that they were writing
/// `is_own`. None of those was acknowledged, and a PUT that is still under way would only fail.
pub(crate) async fn remove_unfinished(
    root: PathBuf,
    prefix: Path,
    age: Duration,
    is_own: impl Fn(&str) -> bool,
) -> Result<()> {
    let mut files = walk(root.clone(), prefix);
    while let Some(file) = files.try_next().await? {
        let is_old = || {
            SystemTime::from(file.last_modified)
                .elapsed()
                .is_ok_and(|it| it >= age)
        };
        if target_of(&file.location).is_some_and(&is_own) && is_old() {
            tracing::warn!(path = %file.location, "deleting what an unfinished write has left");
            let path = root.join(file.location.as_ref());
            blocking(move || unless_gone(fs::remove_file(path))).await?;
        }
    }
    Ok(())
}

/// The object that was being written, if this is a staging file.
fn target_of(path: &Path) -> Option<&str> {
    let (target, number) = path.as_ref().rsplit_once('#')?;
    (!number.is_empty() && number.bytes().all(|it| it.is_ascii_digit())).then_some(target)
}

/// Staging files included.
fn walk(root: PathBuf, prefix: Path) -> BoxStream<'static, Result<ObjectMeta>> {
    let step = move |mut folders: Vec<Path>| {
        let root = root.clone();
        async move {
            let Some(folder) = folders.pop() else {
                return Ok::<_, Error>(None);
            };
            let found = read_folder(root, folder).await?;
            folders.extend(found.common_prefixes);
            Ok(Some((stream::iter(found.objects).map(Ok), folders)))
        }
    };
    stream::try_unfold(vec![prefix], step).try_flatten().boxed()
}

async fn read_folder(root: PathBuf, folder: Path) -> Result<ListResult> {
    blocking(move || {
        let mut found = ListResult {
            common_prefixes: Vec::new(),
            objects: Vec::new(),
            extensions: Default::default(),
        };
        let path = root.join(folder.as_ref());
        let holds = StoreFolder::of_path(folder.as_ref()).map(StoreFolder::holds);
        let has_revisions = holds == Some(Holds::Side(Side::Revisions));
        let (mut seen, mut may_lack_any) = (HashSet::new(), true);
        while std::mem::take(&mut may_lack_any) {
            let entries = unless_gone(fs::read_dir(&path)).map_err(naming(&path))?;
            for entry in entries.into_iter().flatten() {
                let entry = entry.map_err(naming(&path))?;
                let parse = |name| Path::parse(format!("{folder}/{name}")).ok();
                let location = entry.file_name().into_string().ok().and_then(parse);
                let Some(location) =
                    location.filter(|it| !has_revisions || seen.insert(it.clone()))
                else {
                    continue;
                };
                // It follows links, and one that leads nowhere is gone.
                let metadata = match unless_gone(fs::metadata(entry.path())) {
                    Err(_) if !could_be_own_folder(&location) && entry.path().is_symlink() => {
                        continue;
                    }
                    metadata => metadata.map_err(naming(&entry.path()))?,
                };
                may_lack_any |= has_revisions && metadata.as_ref().is_none_or(|it| it.len() == 0);
                match metadata {
                    Some(it) if it.is_dir() && could_be_own_folder(&location) => {
                        found.common_prefixes.push(location)
                    }
                    Some(it) if it.is_file() => found.objects.push(ObjectMeta {
                        location,
                        last_modified: it.modified()?.into(),
                        size: it.len(),
                        e_tag: None,
                        version: None,
                    }),
                    _ => {}
                }
            }
        }
        found.common_prefixes.sort();
        Ok(found)
    })
    .await
}

/// Objects of a [`Kind`] lie in `kind/xx/tenant/`. The names of all other folders have only what a
/// tenant's may have, and they lie not much deeper.
fn could_be_own_folder(path: &Path) -> bool {
    const DEPTH_MAX: usize = 6;
    let is_name = |name: &str| name.parse::<Tenant>().is_ok();
    let parts = Vec::from_iter(path.as_ref().split('/'));
    if !Kind::LISTED.iter().any(|kind| kind.folder() == parts[0]) {
        return parts.len() <= DEPTH_MAX && parts.into_iter().all(is_name);
    }
    match parts[1..] {
        [] => true,
        [spread] => is_spread(spread),
        [spread, tenant] => is_spread(spread) && is_name(tenant),
        _ => false,
    }
}

/// Whether it is the `xx` of `kind/xx/tenant/`.
pub(crate) fn is_spread(name: &str) -> bool {
    name.len() == 2 && name.bytes().all(|it| it.is_ascii_hexdigit())
}

fn naming(path: &std::path::Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

fn unless_gone<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    use io::ErrorKind::{NotADirectory, NotFound};
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        outcome => outcome.map(Some),
    }
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T> {
    let outcome = tokio::task::spawn_blocking(work).await?;
    outcome.map_err(|error| Error::Generic {
        store: "folder",
        source: error.into(),
    })
}

#[async_trait]
impl ObjectStore for FolderListing {
    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        walk(self.root.clone(), prefix.cloned().unwrap_or_default())
            .try_filter(|file| future::ready(target_of(&file.location).is_none()))
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut found = read_folder(self.root.clone(), prefix.cloned().unwrap_or_default()).await?;
        found.objects.retain(|it| target_of(&it.location).is_none());
        Ok(found)
    }

    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.files.put_opts(path, payload, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.files.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.files.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(paths)
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.files.copy_opts(from, to, options).await
    }
}

impl fmt::Display for FolderListing {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.files, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_emptied_revision_is_never_listed_without_a_later_one() {
        const FOLDER: &str = "saved/searches/shop/0a";
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join(FOLDER);
        fs::create_dir_all(&folder).unwrap();
        let write = move |number: u32, content: &str| {
            let staged = folder.join("staged#1");
            fs::write(&staged, content).unwrap();
            fs::rename(staged, folder.join(format!("{number:010}.json"))).unwrap();
        };
        write(0, "{}");
        let writer = std::thread::spawn(move || {
            for number in 1..2000 {
                write(number, "{}");
                write(number - 1, "");
            }
        });
        while !writer.is_finished() {
            let listed = read_folder(root.path().into(), FOLDER.into())
                .await
                .unwrap();
            let revisions = listed
                .objects
                .iter()
                .filter(|it| target_of(&it.location).is_none());
            let last = revisions.max_by_key(|it| &it.location).unwrap();
            assert_ne!(last.size, 0, "{} passes for a deletion", last.location);
        }
        writer.join().unwrap();
    }
}
