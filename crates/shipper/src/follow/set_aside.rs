//! Forbidden lines, kept in the state's folder until the key is widened. So rotation cannot take them.
//!
//! A *segment* is a file of requests as they were sent, one after the other.
//!
//! Each destination has a folder, as it has positions. A follower also sends what was set aside under other keys
//! from the same source, since its key may have replaced them. It leaves that in place: it may be another tenant's.
//! And it notes that source in its own folder, so as to find those segments after a change of its patterns.
//!
//! Invariants:
//!
//! - A request is synced before its lines count as answered.
//! - A segment is locked for as long as it may grow, and is not read meanwhile.
//! - It is deleted only once each of its lines is stored at its own destination, or is in a later one there.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use nix::sys::statvfs::fstatvfs;
use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest as Request;
use prost::Message;

use super::listing::paths_in;
use crate::{
    file_identity::{
        now,
        uid::{identity_of, is_further_line},
    },
    upload::compress,
};

/// Before compression. A segment is sent as one request.
const SEGMENT_BYTES: usize = 4 << 20;

const FOLDER_PREFIX: &str = "forbidden-";

pub struct SetAside {
    state_folder: PathBuf,
    /// Of its destination, within that.
    folder: PathBuf,
    /// It stands for the patterns and the address, and begins the names of segments.
    source: String,
    /// Whether any segment waits, besides those that are taken.
    has_any: bool,
    /// The last segment while it takes more, and its bytes before compression.
    open: Option<(File, usize)>,
    /// What all segments take of the disk.
    bytes: u64,
}

impl SetAside {
    pub fn new(state_folder: &Path, destination: &str, source: String) -> Self {
        Self {
            state_folder: state_folder.to_owned(),
            folder: state_folder.join(format!("{FOLDER_PREFIX}{destination}")),
            source,
            has_any: false,
            open: None,
            bytes: 0,
        }
    }

    pub fn is_empty(&self) -> bool {
        !self.has_any
    }

    pub fn is_own(&self, segment: &Path) -> bool {
        segment.starts_with(&self.folder)
    }

    /// It takes no more of the disk than it leaves, since the logs and the load state need room too.
    pub fn keep(&mut self, request: &Request) -> io::Result<()> {
        let plain = request.encode_to_vec();
        // After a failure it stays closed, since it may end within a request.
        let (mut file, plain_bytes) = match self.open.take() {
            Some(open) if open.1 < SEGMENT_BYTES => open,
            _ => (self.begin_segment()?, 0),
        };
        let (disk, compressed) = (fstatvfs(&file)?, compress(&plain));
        let free = u128::from(disk.blocks_available()) * u128::from(disk.fragment_size());
        if u128::from(self.bytes + 2 * compressed.len() as u64) > free {
            self.open = Some((file, plain_bytes));
            return Err(ErrorKind::StorageFull.into());
        }
        self.bytes += compressed.len() as u64;
        file.write_all(&compressed)?;
        file.sync_data()?;
        self.open = Some((file, plain_bytes + plain.len()));
        Ok(())
    }

    fn begin_segment(&mut self) -> io::Result<File> {
        fs::create_dir_all(&self.folder)?;
        let path = self.folder.join(format!("{}-{}.zst", self.source, now()));
        let draft = path.with_extension("new");
        let file = (File::options().create_new(true).write(true).mode(0o600)).open(&draft)?;
        file.lock()?;
        fs::rename(draft, &path)?;
        for folder in path.ancestors().skip(1).take(2) {
            File::open(folder)?.sync_all()?;
        }
        self.has_any = true;
        Ok(file)
    }

    /// All that are there now. Each is to be [settled](Self::settle).
    pub fn take_segments(&mut self) -> Vec<PathBuf> {
        (self.open, self.has_any) = (None, false);
        let folders = paths_in(&self.state_folder).filter(|it| is_named(it, FOLDER_PREFIX));
        let notes = paths_in(&self.folder).filter(|it| has_extension(it, "source"));
        let earlier = notes.filter_map(|it| Some(it.file_stem()?.to_str()?.to_owned()));
        let sources = Vec::from_iter(earlier.chain([self.source.clone()]));
        let segments = (folders.flat_map(|it| paths_in(&it)))
            .filter(|it| has_extension(it, "zst"))
            .filter(|it| self.is_own(it) || sources.iter().any(|source| is_named(it, source)));
        let mut segments = Vec::from_iter(segments);
        if segments.iter().any(|it| !self.is_own(it)) {
            // What fails now is tried again with the next start.
            let note = self.folder.join(format!("{}.source", self.source));
            (fs::create_dir_all(&self.folder).and_then(|()| File::create(note))).ok();
        }
        segments.sort();
        self.bytes = segments.iter().map(|it| length_of(it)).sum();
        segments
    }

    pub fn settle(&mut self, segment: &Path, is_needed: bool) {
        let length = length_of(segment);
        if !is_needed && self.is_own(segment) && fs::remove_file(segment).is_ok() {
            self.bytes = self.bytes.saturating_sub(length);
        }
        self.has_any |= is_needed;
    }
}

fn is_named(path: &Path, prefix: &str) -> bool {
    (path.file_name()).is_some_and(|it| it.to_string_lossy().starts_with(prefix))
}

fn has_extension(path: &Path, extension: &str) -> bool {
    path.extension().is_some_and(|it| it == extension)
}

fn length_of(path: &Path) -> u64 {
    path.metadata().map_or(0, |it| it.len())
}

/// Each log once, though it may have been read twice. A last request that was cut off never counted as answered.
/// It fails with [`ErrorKind::WouldBlock`] while another follower writes the segment.
pub fn read(segment: &Path) -> io::Result<Request> {
    File::open(segment)?.try_lock_shared()?;
    let (bytes, mut request) = (fs::read(segment)?, Request::default());
    let mut rest = &bytes[..];
    while let Ok(length) = zstd::zstd_safe::find_frame_compressed_size(rest) {
        request.merge(&zstd::decode_all(&rest[..length])?[..])?;
        rest = &rest[length..];
    }
    let mut seen = HashSet::new();
    for group in &mut request.resource_logs {
        for scope in &mut group.scope_logs {
            let mut are_new = Vec::new();
            for lines in scope.log_records.chunk_by(|_, next| is_further_line(next)) {
                let is_new = |it: &&_| identity_of(it).is_none_or(|uid| seen.insert(uid));
                let is_new = lines.iter().filter(is_new).count() > 0;
                are_new.extend(lines.iter().map(|_| is_new));
            }
            let mut are_new = are_new.into_iter();
            scope.log_records.retain(|_| are_new.next() == Some(true));
        }
    }
    Ok(request)
}

#[cfg(test)]
mod tests {
    use opentelemetry_proto::tonic::{
        common::v1::{AnyValue, KeyValue, any_value::Value},
        logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
    };

    use super::{super::halves::lines_in, *};

    fn request_of(uids: &[&str]) -> Request {
        let log = |uid: &&str| LogRecord {
            attributes: vec![KeyValue {
                key: "log.record.uid".into(),
                value: Some(AnyValue {
                    value: Some(Value::StringValue((*uid).into())),
                }),
                ..KeyValue::default()
            }],
            ..LogRecord::default()
        };
        let scope_logs = vec![ScopeLogs {
            log_records: uids.iter().map(log).collect(),
            ..ScopeLogs::default()
        }];
        Request {
            resource_logs: vec![ResourceLogs {
                scope_logs,
                ..ResourceLogs::default()
            }],
        }
    }

    #[test]
    fn a_segment_that_is_cut_anywhere_has_each_line_of_its_whole_requests_once() {
        let folder = tempfile::tempdir().unwrap();
        let mut kept = SetAside::new(folder.path(), "key", "logs".into());
        let ends = [&["a", "b"][..], &["b", "c"], &["d"]].map(|uids| {
            kept.keep(&request_of(uids)).unwrap();
            kept.bytes
        });
        let segments = kept.take_segments();
        let file = File::options()
            .read(true)
            .write(true)
            .open(&segments[0])
            .unwrap();
        file.lock_shared().unwrap();
        for length in (0..=ends[2]).rev() {
            file.set_len(length).unwrap();
            let whole = ends.iter().filter(|it| **it <= length).count();
            assert_eq!(lines_in(&read(&segments[0]).unwrap()), [0, 2, 3, 4][whole]);
        }
    }

    #[test]
    fn a_segment_is_found_after_the_key_and_then_the_patterns_have_changed() {
        let folder = tempfile::tempdir().unwrap();
        let follower = |key, source: &str| SetAside::new(folder.path(), key, source.into());
        follower("old", "logs").keep(&request_of(&["a"])).unwrap();
        for (key, source, expected) in [
            ("new", "logs", 1),
            ("new", "more", 1),
            ("stranger", "other", 0),
        ] {
            let segments = follower(key, source).take_segments();
            assert_eq!(segments.len(), expected, "{key}, {source}");
        }
    }

    #[test]
    fn a_segment_is_not_read_while_it_may_grow() {
        let folder = tempfile::tempdir().unwrap();
        let [mut first, mut second] =
            ["logs", "other"].map(|it| SetAside::new(folder.path(), "key", it.into()));
        first.keep(&request_of(&["a"])).unwrap();
        let segments = second.take_segments();
        assert_eq!(
            read(&segments[0]).unwrap_err().kind(),
            ErrorKind::WouldBlock
        );
        first.keep(&request_of(&["b"])).unwrap();
        assert_eq!(first.take_segments(), segments);
        // A process that another test is starting may share the lock for a moment.
        File::open(&segments[0]).unwrap().lock_shared().unwrap();
        assert_eq!(lines_in(&read(&segments[0]).unwrap()), 2);
    }
}
