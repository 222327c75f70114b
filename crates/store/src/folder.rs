//! A folder as a store. It is the folder that was opened, and not whatever has its path later.
//!
//! Files are reached by path. So if the folder were
//! unmounted, writes would be acknowledged into a new, empty one, and if a copy took its
//! place, files would be deleted from that. Hence every request but a read that succeeds is made only
//! while the path leads to the same inode, and counts only if it still does afterwards.
//!
//! A folder that is a mount point is moved by moving what it holds. So one of the store's main
//! directories must be the same too, and a `data/` on another disk must be there (`folder_disk`).
//!
//! A file is durable only if the entries of all the directories above it are. So each is synced
//! before this process first writes below it, whoever made it.

use std::{
    collections::HashSet,
    fmt,
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use async_trait::async_trait;
use futures::{
    StreamExt, TryStreamExt, future,
    stream::{self, BoxStream},
};
use nix::sys::statvfs::statvfs;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, GetResultPayload, ListResult, MultipartUpload,
    ObjectMeta, ObjectStore, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult,
    Result, UploadPart, local::LocalFileSystem, path::Path,
};
use parking_lot::Mutex;
use stratum_model::Kind;

use crate::{
    folder_disk, folder_hang, folder_links,
    folder_listing::FolderListing,
    folder_sectors, folder_write,
    layout::{Holds, StoreFolder},
};

/// Any one of them may be lost, or be set aside by a recovery.
const MAIN_DIRECTORIES: [&str; 3] = ["cluster", "catalog", "data"];
/// A disk keeps a twentieth of its bytes for the catalog, within these bounds. An idle catalog writes a block at
/// each tick, and deletes those only after some twenty minutes.
const RESERVE_BYTES_MIN: u64 = 2 << 20;
const RESERVE_BYTES_MAX: u64 = 256 << 20;

#[derive(Debug)]
pub(crate) struct Folder {
    pub root: Arc<Root>,
    files: FolderListing,
    /// Directories whose entries are known to be durable.
    synced: Mutex<HashSet<PathBuf>>,
}

#[derive(Debug)]
pub(crate) struct Root {
    pub path: PathBuf,
    itself: Directory,
    /// Each as it was first seen.
    main: [OnceLock<Directory>; MAIN_DIRECTORIES.len()],
    mark: folder_disk::Mark,
    pub looks: folder_hang::Looks,
}

#[derive(Debug)]
struct Directory {
    path: PathBuf,
    /// Keeps its inode from being given to another.
    _open: File,
    device_and_inode: (u64, u64),
}

impl Directory {
    fn open(path: PathBuf) -> io::Result<Self> {
        let open = File::open(&path)?;
        let metadata = open.metadata()?;
        Ok(Self {
            path,
            _open: open,
            device_and_inode: (metadata.dev(), metadata.ino()),
        })
    }

    fn is_in_place(&self) -> io::Result<bool> {
        match fs::metadata(&self.path) {
            Ok(now) => Ok((now.dev(), now.ino()) == self.device_and_inode),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
        }
    }
}

struct Disk {
    /// Zero if its file system states no size.
    bytes: u128,
    free: u128,
}

/// What an upload does to the size of the store.
#[derive(Clone, Copy)]
pub enum Effect {
    Grows,
    /// It replaces a larger object, so it may take half of a disk's reserve.
    Shrinks,
}

impl Disk {
    fn check_room(&self, path: &std::path::Path, bytes: u64, effect: Effect) -> io::Result<()> {
        let reserve = (self.bytes / 20).clamp(RESERVE_BYTES_MIN.into(), RESERVE_BYTES_MAX.into());
        let kept = match effect {
            Effect::Grows => reserve,
            Effect::Shrinks => reserve / 2,
        };
        if self.bytes > 0 && self.free < kept + u128::from(bytes) {
            return Err(io::Error::other(format!(
                "No space left on device: the disk of {} is full, but for up to {} MiB that are \
                 kept for the catalog. Make room, or shorten the retention",
                path.display(),
                reserve.div_ceil(1 << 20),
            )));
        }
        Ok(())
    }
}

impl Root {
    fn check_itself(&self) -> io::Result<()> {
        if !self.itself.is_in_place()? || self.is_emptied()? {
            return Err(io::Error::other(format!(
                "{} has been moved, emptied, replaced or unmounted: put it back, or restart this \
                 node with --store set to where it is now",
                self.path.display()
            )));
        }
        Ok(())
    }

    /// Blocks for as long as the disk of `data/` hangs.
    pub fn check(&self) -> io::Result<()> {
        self.check_itself()?;
        self.mark.check(&self.path)?;
        for (name, seen) in MAIN_DIRECTORIES.iter().zip(&self.main) {
            if seen.get().is_none()
                && let Ok(directory) = Directory::open(self.path.join(name))
            {
                seen.set(directory).ok();
            }
        }
        Ok(())
    }

    /// What it says of the disk of `data/` may be from the call before.
    pub fn check_at_once(self: &Arc<Self>) -> io::Result<()> {
        if !folder_disk::is_noted(&self.path) {
            return self.check();
        }
        self.check_itself()?;
        let root = self.clone();
        self.looks.glance(move || root.check())
    }

    /// Leaves the runtime's thread only if `data/` lies elsewhere.
    async fn look(
        self: &Arc<Self>,
        look: impl FnOnce(&Self) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        if !folder_disk::is_noted(&self.path) {
            return look(self);
        }
        let root = self.clone();
        self.looks.wait_for(move || look(&root)).await
    }

    async fn confirm(self: &Arc<Self>) -> Result<()> {
        self.look(Self::check).await.map_err(failed)
    }

    pub async fn ask_for_room(
        self: &Arc<Self>,
        kind: Kind,
        bytes: u64,
        effect: Effect,
    ) -> io::Result<()> {
        let look = self.look(move |root| root.check_room(kind, bytes, effect));
        let answer = tokio::time::timeout(folder_hang::SILENCE_MAX, look).await;
        answer.unwrap_or_else(|_| Err(folder_hang::silence()))
    }

    /// Fails if a data file or a derived object of so many `bytes` would take the disk's reserve. Only
    /// writes of the catalog, the ids and a checkpoint can make room, by expiring files.
    fn check_room(&self, kind: Kind, bytes: u64, effect: Effect) -> io::Result<()> {
        // Its directory may be a link to another disk, or may not be there yet.
        let mut paths = [self.path.join(kind.folder()), self.path.clone()].into_iter();
        let Some((disk, path)) = paths.find_map(|it| Some((statvfs(&it).ok()?, it))) else {
            return Ok(());
        };
        let in_bytes = |blocks| u128::from(blocks) * u128::from(disk.fragment_size());
        let [all, free] = [disk.blocks(), disk.blocks_available()].map(in_bytes);
        Disk { bytes: all, free }.check_room(&path, bytes, effect)
    }

    fn is_emptied(&self) -> io::Result<bool> {
        let mut gone = 0;
        for directory in self.main.iter().filter_map(OnceLock::get) {
            if directory.is_in_place()? {
                return Ok(false);
            }
            gone += 1;
        }
        Ok(gone > 1)
    }
}

impl Folder {
    /// Creates it if need be.
    pub fn open(path: &str) -> Result<Self, Box<dyn std::error::Error>> {
        crate::folder_owner::create_root(path.as_ref())?;
        let path = fs::canonicalize(path)?;
        folder_links::check(&path)?;
        // Any of them may be new. One that may not be read, or cannot be written, is not.
        for above in path.ancestors().skip(1) {
            match sync_directory(above) {
                Err(error) if error.kind() == io::ErrorKind::StorageFull => Err(error)?,
                _ => {}
            }
        }
        Ok(Self {
            files: FolderListing {
                files: Arc::new(LocalFileSystem::new_with_prefix(&path)?.with_fsync(true)),
                root: path.clone(),
            },
            synced: Mutex::new([path.clone()].into()),
            root: Arc::new(Root {
                itself: Directory::open(path.clone())?,
                main: Default::default(),
                mark: Default::default(),
                looks: Default::default(),
                path,
            }),
        })
    }

    async fn in_place<T>(&self, request: impl Future<Output = Result<T>>) -> Result<T> {
        self.root.confirm().await?;
        let result = request.await;
        self.root.confirm().await?;
        result
    }

    /// Checks before each item, and after the last.
    fn each_in_place<T: Send + 'static>(
        &self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let root = self.root.clone();
        let items = items.map_ok(Some).chain(stream::iter([Ok(None)]));
        let check = move |item| {
            let root = root.clone();
            async move { root.confirm().await.map(|()| item) }
        };
        items.try_filter_map(check).boxed()
    }

    async fn prepare_directories(&self, object: &Path) -> Result<()> {
        let file = self.root.path.join(object.as_ref());
        let unsynced = file.ancestors().skip(1).map(PathBuf::from);
        let unsynced = Vec::from_iter(unsynced.take_while(|it| !self.synced.lock().contains(it)));
        for directory in unsynced.into_iter().rev() {
            let root = self.root.clone();
            let prepare = move || {
                if directory.parent() == Some(&root.path) {
                    folder_links::claim(&root.path)?;
                }
                match crate::folder_owner::create_directory(&directory) {
                    Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
                    _ => directory.parent().map_or(Ok(()), sync_directory),
                }
                .map(|()| directory)
            };
            match tokio::task::spawn_blocking(prepare).await? {
                Ok(directory) => drop(self.synced.lock().insert(directory)),
                // One above it has been deleted. The next attempt makes that again.
                Err(error) => {
                    *self.synced.lock() = [self.root.path.clone()].into();
                    return Err(failed(error));
                }
            }
        }
        Ok(())
    }

    async fn write(&self, object: &Path, payload: PutPayload, may_replace: bool) -> Result<String> {
        self.prepare_directories(object).await?;
        let file = self.root.path.join(object.as_ref());
        let root = self.root.clone();
        let write = move || {
            folder_disk::mark(&root.path).ok();
            folder_write::write(&file, &payload, may_replace).map_err(|error| {
                let path = file.display().to_string();
                match error.kind() {
                    io::ErrorKind::AlreadyExists => Error::AlreadyExists {
                        path,
                        source: error.into(),
                    },
                    kind => failed(io::Error::new(kind, format!("{path}: {error}"))),
                }
            })
        };
        tokio::task::spawn_blocking(write).await?
    }
}

/// Of a file, which is written as any other once it has them all. A table has some 32 MiB.
#[derive(Debug)]
struct Parts(PathBuf, Vec<PutPayload>);

#[async_trait]
impl MultipartUpload for Parts {
    fn put_part(&mut self, part: PutPayload) -> UploadPart {
        self.1.push(part);
        Box::pin(future::ok(()))
    }

    async fn complete(&mut self) -> Result<PutResult> {
        let (file, payload) = (self.0.clone(), self.1.iter().flatten().cloned().collect());
        let write = move || folder_write::write(&file, &payload, true).map_err(failed);
        Ok(PutResult {
            e_tag: Some(tokio::task::spawn_blocking(write).await??),
            version: None,
            extensions: Default::default(),
        })
    }

    async fn abort(&mut self) -> Result<()> {
        Ok(())
    }
}

fn sync_directory(path: &std::path::Path) -> io::Result<()> {
    #[cfg(test)]
    tests::SYNCED.lock().push(path.into());
    File::open(path)?.sync_all()
}

fn failed(error: io::Error) -> Error {
    Error::Generic {
        store: "folder",
        source: error.into(),
    }
}

#[async_trait]
impl ObjectStore for Folder {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        if matches!(options.mode, PutMode::Update(_)) || !options.attributes.is_empty() {
            return Err(Error::NotImplemented {
                operation: "a PUT with attributes, or on the condition of a tag".into(),
                implementer: self.to_string(),
            });
        }
        let write = || self.write(path, payload.clone(), options.mode == PutMode::Overwrite);
        let file = self.root.path.join(path.as_ref());
        let tag = match self.in_place(write()).await {
            // A directory has been deleted since it was last written to.
            Err(_) if file.parent().is_some_and(|it| !it.exists()) => {
                *self.synced.lock() = [self.root.path.clone()].into();
                self.in_place(write()).await?
            }
            tag => tag?,
        };
        Ok(PutResult {
            e_tag: Some(tag),
            version: None,
            extensions: Default::default(),
        })
    }

    /// Only the catalog's tables come this way. They count once a PUT of its manifest lists them.
    async fn put_multipart_opts(
        &self,
        path: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.in_place(self.prepare_directories(path)).await?;
        let file = self.root.path.join(path.as_ref());
        Ok(Box::new(Parts(file, Vec::new())))
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let is_head = options.head;
        let mut found = self.files.get_opts(path, options.clone()).await;
        if found.is_err() {
            // The folder may have been away during that try, and be back by now.
            found = self.in_place(self.files.get_opts(path, options)).await;
        }
        if is_head || is_waited_for(path) {
            return found;
        }
        read_control_object(found?).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.files.delete_stream(self.each_in_place(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.each_in_place(self.files.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.each_in_place(self.files.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.in_place(self.files.list_with_delimiter(prefix)).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.in_place(async {
            self.prepare_directories(to).await?;
            self.files.copy_opts(from, to, options).await
        })
        .await
    }
}

/// Whether its readers try again for a while, since an error may pass. Zeros would end that wait.
fn is_waited_for(path: &Path) -> bool {
    let holds = StoreFolder::of_path(path.as_ref()).map(StoreFolder::holds);
    matches!(holds, Some(Holds::Records | Holds::Derived | Holds::Ids))
}

/// A bad sector reads as zeros, so that it counts as damage and not as an outage.
async fn read_control_object(found: GetResult) -> Result<GetResult> {
    let GetResultPayload::File(file, path) = found.payload else {
        return Ok(found);
    };
    let range = found.range.clone();
    let read = tokio::task::spawn_blocking(move || {
        let bytes = folder_sectors::read_open(&file, &path, range);
        bytes.map_err(|source| Error::Generic {
            store: "folder",
            source: Unread { path, source }.into(),
        })
    });
    let bytes = stream::iter([Ok(read.await??.into())]);
    Ok(GetResult {
        payload: GetResultPayload::Stream(bytes.boxed()),
        ..found
    })
}

#[derive(Debug, thiserror::Error)]
#[error("cannot read {path}: {source}")]
struct Unread {
    path: PathBuf,
    source: io::Error,
}

impl fmt::Display for Folder {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.files, formatter)
    }
}

#[cfg(test)]
mod tests {
    use object_store::ObjectStoreExt;

    use super::*;

    pub static SYNCED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

    #[test]
    fn a_file_is_not_missing_if_its_folder_was_away_only_during_the_read() {
        let dir = tempfile::tempdir().unwrap();
        let [path, moved] = ["store", "moved"].map(|name| dir.path().join(name));
        let (folder, file) = (
            Folder::open(path.to_str().unwrap()).unwrap(),
            Path::from("data/file"),
        );
        // With one thread for them, blocking calls run in turn.
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime
            .enable_all()
            .max_blocking_threads(1)
            .build()
            .unwrap();
        runtime.block_on(async {
            folder.put(&file, "rows".into()).await.unwrap();
            let (resume, paused) = std::sync::mpsc::channel();
            tokio::task::spawn_blocking(move || paused.recv());
            fs::rename(&path, &moved).unwrap();
            let mut read = std::pin::pin!(folder.get(&file));
            assert!(futures::poll!(&mut read).is_pending());
            resume.send(()).unwrap();
            let put_back = tokio::task::spawn_blocking(move || fs::rename(moved, path));
            put_back.await.unwrap().unwrap();
            assert_eq!(read.await.unwrap().bytes().await.unwrap(), "rows");
        });
    }

    #[tokio::test]
    async fn nothing_is_done_at_the_path_while_the_folder_is_elsewhere() {
        let dir = tempfile::tempdir().unwrap();
        let [path, moved] = ["store", "moved"].map(|name| dir.path().join(name));
        let folder = Folder::open(path.to_str().unwrap()).unwrap();
        let (old, new) = (Path::from("data/old"), Path::from("data/new"));
        folder.put(&old, "rows".into()).await.unwrap();

        fs::rename(&path, &moved).unwrap();
        folder.put(&new, "rows".into()).await.unwrap_err();
        folder.list(None).try_next().await.unwrap_err();
        let unread = folder.get(&old).await.unwrap_err();
        assert!(unread.to_string().contains("has been moved"), "{unread}");
        assert!(!path.exists());

        fs::create_dir_all(path.join("data")).unwrap();
        fs::copy(moved.join("data/old"), path.join("data/old")).unwrap();
        folder.put(&new, "rows".into()).await.unwrap_err();
        folder.delete(&old).await.unwrap_err();
        assert!(path.join("data/old").exists() && !path.join("data/new").exists());

        fs::remove_dir_all(&path).unwrap();
        fs::rename(&moved, &path).unwrap();
        folder.put(&new, "rows".into()).await.unwrap();
    }

    /// As `mv store/* moved/` does, which is how a mount point is moved.
    #[tokio::test]
    async fn nothing_is_done_in_a_folder_whose_contents_are_elsewhere() {
        let dir = tempfile::tempdir().unwrap();
        let [path, moved] = ["store", "moved"].map(|name| dir.path().join(name));
        let folder = Folder::open(path.to_str().unwrap()).unwrap();
        let names = ["catalog", "cluster", "data"];
        let put = async |name| folder.put(&Path::from(name).join("x"), "rows".into()).await;
        for name in names {
            put(name).await.unwrap();
        }
        fs::create_dir(&moved).unwrap();
        for name in names {
            fs::rename(path.join(name), moved.join(name)).unwrap();
        }
        put("data").await.unwrap_err();
        assert!(!path.join("data").exists());
        // A write that was under way may have made one again.
        fs::create_dir(path.join("catalog")).unwrap();
        put("catalog").await.unwrap_err();

        // The loss of some of them is the catalog's to deal with.
        fs::rename(moved.join("data"), path.join("data")).unwrap();
        put("data").await.unwrap();
    }

    #[tokio::test]
    async fn every_directory_above_a_file_is_synced_whoever_made_it() {
        let dir = tempfile::tempdir().unwrap();
        let top = dir.path().canonicalize().unwrap();
        let folder = Folder::open(top.join("new/store").to_str().unwrap()).unwrap();
        fs::create_dir_all(top.join("new/store/data/tenant")).unwrap();
        let object = "data/tenant/file".into();
        folder.put(&object, "rows".into()).await.unwrap();
        for above in ["", "new", "new/store", "new/store/data"] {
            assert!(SYNCED.lock().contains(&top.join(above)), "{above}");
        }
    }

    #[tokio::test]
    async fn what_root_uploads_in_parts_is_the_folders_owners() {
        let dir = tempfile::tempdir().unwrap();
        // Only root can. For anybody else the owner is right anyway.
        std::os::unix::fs::chown(dir.path(), Some(65534), Some(65534)).ok();
        let folder = Folder::open(dir.path().to_str().unwrap()).unwrap();
        let mut upload = folder.put_multipart(&"catalog/table".into()).await.unwrap();
        let parts = ["one ", "two"].map(|it| upload.put_part(it.into()));
        future::try_join_all(parts.into_iter().rev()).await.unwrap();
        upload.complete().await.unwrap();
        let file = dir.path().join("catalog/table");
        assert_eq!(fs::read(&file).unwrap(), b"one two");
        let owners = [&*file, dir.path()].map(|it| fs::metadata(it).unwrap().uid());
        assert_eq!(owners[0], owners[1]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn an_upload_needs_room_only_on_the_disk_that_it_goes_to() {
        let dir = tempfile::tempdir().unwrap();
        let root = Folder::open(dir.path().to_str().unwrap()).unwrap().root;
        assert!(
            root.check_room(Kind::Data, u64::MAX, Effect::Grows)
                .is_err()
        );
        // It states no size, and so has room for anything.
        std::os::unix::fs::symlink("/proc", dir.path().join("data")).unwrap();
        root.check_room(Kind::Data, u64::MAX, Effect::Grows)
            .unwrap();
    }

    #[test]
    fn a_tiny_disk_keeps_more_than_a_twentieth() {
        let disk = Disk {
            bytes: 12 << 20,
            free: 2 << 20,
        };
        disk.check_room("store".as_ref(), 1, Effect::Grows)
            .unwrap_err();
    }

    #[test]
    fn an_upload_may_not_take_the_last_bytes_of_a_disk() {
        let disk = |free| Disk {
            bytes: 40 << 20,
            free,
        };
        assert!(
            disk(3 << 20)
                .check_room("store".as_ref(), 1 << 20, Effect::Grows)
                .is_ok()
        );
        let fits = |bytes| {
            disk(3 << 20)
                .check_room("store".as_ref(), bytes, Effect::Shrinks)
                .is_ok()
        };
        assert!(fits(2 << 20) && !fits(3 << 20));
        let refusal = disk(3 << 20)
            .check_room("store".as_ref(), 2 << 20, Effect::Grows)
            .unwrap_err();
        assert!(refusal.to_string().contains("is full"), "{refusal}");
    }
}
