//! The objects of all buckets, by `bucket/key`, in memory or in a folder.
//!
//! An object never changes: a write replaces it, under one lock that also checks the write's
//! condition.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::{Bound, Range};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

pub(super) type Metadata = HashMap<String, String>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Description {
    pub path: String,
    pub size: u64,
    pub etag: String,
    pub modified: SystemTime,
    pub metadata: Metadata,
}

impl Description {
    pub fn new(path: String, chunks: &[Bytes], metadata: Metadata, modified: SystemTime) -> Self {
        let size = chunks.iter().map(|chunk| chunk.len() as u64).sum();
        Self {
            path,
            size,
            etag: etag(chunks),
            modified,
            metadata,
        }
    }
}

/// As in S3, equal bytes have equal tags, so a lease that is rewritten unchanged fools `If-Match`
/// here too. MD5 would cost more than all the rest of a PUT.
pub(super) fn etag(chunks: &[Bytes]) -> String {
    let mut hasher = Xxh3::new();
    chunks.iter().for_each(|chunk| hasher.update(chunk));
    format!("{:032x}", hasher.digest128())
}

pub(super) struct Object {
    pub description: Description,
    content: Content,
}

enum Content {
    Memory(Vec<Bytes>),
    /// The bytes, then the description as JSON, then the number of bytes. An unlisted file goes
    /// with its last reader.
    File {
        path: PathBuf,
        listed: AtomicBool,
    },
    /// All of somebody else's file, which is never deleted.
    Borrowed(Arc<Path>),
}

impl Object {
    pub fn read(&self, range: Range<u64>) -> io::Result<Vec<Bytes>> {
        /// Handing this thread's other work away costs more than a read this small.
        const INLINE_BYTES_MAX: u64 = 1 << 20;
        let path = match &self.content {
            Content::Memory(chunks) => return Ok(slice(chunks, range)),
            Content::File { path, .. } => path.as_path(),
            Content::Borrowed(path) => path,
        };
        let length = range.end - range.start;
        let read = || {
            let mut bytes = vec![0; length as usize];
            File::open(path)?.read_exact_at(&mut bytes, range.start)?;
            Ok(vec![bytes.into()])
        };
        if length <= INLINE_BYTES_MAX {
            read()
        } else {
            tokio::task::block_in_place(read)
        }
    }

    fn load(path: PathBuf) -> io::Result<Self> {
        let file = File::open(&path)?;
        let trailer_at = file.metadata()?.len().saturating_sub(8);
        let mut size = [0; 8];
        file.read_exact_at(&mut size, trailer_at)?;
        let size = u64::from_le_bytes(size);
        let mut json = vec![
            0;
            trailer_at
                .checked_sub(size)
                .ok_or(io::ErrorKind::InvalidData)? as usize
        ];
        file.read_exact_at(&mut json, size)?;
        Ok(Self {
            description: serde_json::from_slice(&json)?,
            content: Content::File {
                path,
                listed: false.into(),
            },
        })
    }

    fn set_listed(&self, value: bool) {
        if let Content::File { listed, .. } = &self.content {
            listed.store(value, Ordering::Release);
        }
    }
}

impl Drop for Content {
    fn drop(&mut self) {
        if let Self::File { path, listed } = self
            && !*listed.get_mut()
        {
            fs::remove_file(path).ok();
        }
    }
}

fn slice(chunks: &[Bytes], range: Range<u64>) -> Vec<Bytes> {
    let mut start = 0;
    let overlap = |chunk: &Bytes| {
        let within = |at: u64| at.saturating_sub(start).min(chunk.len() as u64) as usize;
        let part = within(range.start)..within(range.end);
        start += chunk.len() as u64;
        (!part.is_empty()).then(|| chunk.slice(part))
    };
    chunks.iter().filter_map(overlap).collect()
}

/// One line of a listing.
pub(super) enum Entry {
    Object(Arc<Object>),
    /// Stands for every path that starts with it.
    Folder(String),
}

pub(super) struct Objects {
    by_path: RwLock<BTreeMap<String, Arc<Object>>>,
    dir: Option<PathBuf>,
    next_file: AtomicU64,
    /// How far the clock that dates objects is ahead of the true time.
    pub clock_shift_seconds: AtomicI64,
}

impl Objects {
    /// Files are not synced: they survive the process, not the machine.
    pub fn open(dir: Option<PathBuf>) -> io::Result<Self> {
        let objects = Self {
            by_path: RwLock::default(),
            dir,
            next_file: 0.into(),
            clock_shift_seconds: 0.into(),
        };
        let Some(dir) = &objects.dir else {
            return Ok(objects);
        };
        fs::create_dir_all(dir)?;
        let mut files = BTreeMap::new();
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            let Some(number) = path
                .file_stem()
                .and_then(|stem| stem.to_str()?.parse::<u64>().ok())
            else {
                continue;
            };
            objects.next_file.fetch_max(number + 1, Ordering::Relaxed);
            match path.extension().and_then(|extension| extension.to_str()) {
                Some("object") => drop(files.insert(number, path)),
                Some("upload") => fs::remove_file(path)?,
                _ => {}
            }
        }
        for path in files.into_values() {
            install(&mut objects.by_path.write(), Object::load(path)?);
        }
        Ok(objects)
    }

    pub fn now(&self) -> SystemTime {
        let seconds = self.clock_shift_seconds.load(Ordering::Relaxed);
        let shift = Duration::from_secs(seconds.unsigned_abs());
        if seconds < 0 {
            SystemTime::now() - shift
        } else {
            SystemTime::now() + shift
        }
    }

    pub fn get(&self, path: &str) -> Option<Arc<Object>> {
        self.by_path.read().get(path).cloned()
    }

    /// Stores an object if `admit` accepts the one that it would replace. The two are one atomic
    /// step.
    pub fn put<E>(
        &self,
        description: Description,
        chunks: Vec<Bytes>,
        admit: impl FnOnce(Option<&Description>) -> Result<(), E>,
    ) -> io::Result<Result<(), E>> {
        let mut content = match &self.dir {
            None => Content::Memory(chunks),
            Some(dir) => {
                tokio::task::block_in_place(|| self.write_file(dir, &description, &chunks))?
            }
        };
        let mut by_path = self.by_path.write();
        if let Err(refusal) = admit(
            by_path
                .get(&description.path)
                .map(|object| &object.description),
        ) {
            return Ok(Err(refusal));
        }
        if let Content::File { path, .. } = &mut content {
            fs::rename(&*path, path.with_extension("object"))?;
            path.set_extension("object");
        }
        let replaced = install(
            &mut by_path,
            Object {
                description,
                content,
            },
        );
        // Freeing a large object takes a while.
        drop(by_path);
        drop(replaced);
        Ok(Ok(()))
    }

    /// Serves the file under each of `paths`, without reading or copying it.
    pub fn borrow(&self, file: &Path, paths: Vec<String>) -> io::Result<()> {
        let (size, file) = (fs::metadata(file)?.len(), Arc::<Path>::from(file));
        let name = Bytes::copy_from_slice(file.as_os_str().as_encoded_bytes());
        let alike = Description::new(String::new(), &[name], Metadata::new(), self.now());
        let mut by_path = self.by_path.write();
        for path in paths {
            let object = Object {
                description: Description {
                    path,
                    size,
                    ..alike.clone()
                },
                content: Content::Borrowed(file.clone()),
            };
            install(&mut by_path, object);
        }
        Ok(())
    }

    fn write_file(
        &self,
        dir: &Path,
        description: &Description,
        chunks: &[Bytes],
    ) -> io::Result<Content> {
        let path = dir.join(format!(
            "{}.upload",
            self.next_file.fetch_add(1, Ordering::Relaxed)
        ));
        let mut file = File::create(&path)?;
        let content = Content::File {
            path,
            listed: false.into(),
        };
        chunks.iter().try_for_each(|chunk| file.write_all(chunk))?;
        file.write_all(&serde_json::to_vec(description)?)?;
        file.write_all(&description.size.to_le_bytes())?;
        Ok(content)
    }

    pub fn delete(&self, path: &str) -> bool {
        let removed = self.by_path.write().remove(path);
        removed.inspect(|object| object.set_listed(false)).is_some()
    }

    /// Up to `limit` entries that start with `prefix` and sort after `after`. Each costs one
    /// look-up at most, however many objects a folder holds.
    pub fn list(
        &self,
        prefix: &str,
        delimiter: Option<&str>,
        after: &str,
        limit: usize,
    ) -> Vec<Entry> {
        let by_path = self.by_path.read();
        let from = |bound: Bound<&str>| by_path.range::<str, _>((bound, Bound::Unbounded));
        let mut paths = from(if after < prefix {
            Bound::Included(prefix)
        } else {
            Bound::Excluded(after)
        });
        let mut entries = Vec::new();
        while entries.len() < limit
            && let Some((path, object)) = paths.next()
            && let Some(rest) = path.strip_prefix(prefix)
        {
            match delimiter.and_then(|delimiter| Some(rest.find(delimiter)? + delimiter.len())) {
                None => entries.push(Entry::Object(object.clone())),
                Some(length) => {
                    let folder = &path[..prefix.len() + length];
                    paths = from(Bound::Excluded(&format!("{folder}{}", char::MAX)));
                    if folder > after {
                        entries.push(Entry::Folder(folder.to_owned()));
                    }
                }
            }
        }
        entries
    }
}

/// Makes `object` the one at its path, and returns the one that was.
fn install(by_path: &mut BTreeMap<String, Arc<Object>>, object: Object) -> Option<Arc<Object>> {
    object.set_listed(true);
    by_path
        .insert(object.description.path.clone(), Arc::new(object))
        .inspect(|replaced| replaced.set_listed(false))
}
