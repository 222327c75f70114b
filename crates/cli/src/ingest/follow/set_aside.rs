//! Forbidden lines, kept in the state's folder until the key is widened. So rotation cannot take them.
//!
//! A *segment* is a file of requests as they were sent, one after the other.
//!
//! Invariant: a request is synced before its lines count as answered, and a segment is deleted only once each
//! of its lines is stored or in a later one.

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

use crate::ingest::{
    file_identity::{now, uid::identity_of},
    upload::compress,
};

/// Before compression. A segment is sent as one request.
const SEGMENT_BYTES: usize = 4 << 20;

/// Of the followers with one list of patterns and one address.
pub struct SetAside {
    folder: PathBuf,
    /// Oldest first, without those that are being sent.
    segments: Vec<PathBuf>,
    /// The last of them while it takes more, and its bytes before compression.
    open: Option<(File, usize)>,
    /// What all segments take of the disk.
    bytes: u64,
}

impl SetAside {
    pub fn in_folder(folder: PathBuf) -> Self {
        let entries = Vec::from_iter(fs::read_dir(&folder).into_iter().flatten().flatten());
        let mut segments = Vec::from_iter(entries.iter().map(|it| it.path()));
        segments.sort();
        Self {
            bytes: segments.iter().map(|it| length_of(it)).sum(),
            folder,
            segments,
            open: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.segments.is_empty()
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
        let path = self.folder.join(format!("{}.zst", now()));
        let file = (File::options().create_new(true).write(true).mode(0o600)).open(&path)?;
        for folder in path.ancestors().skip(1).take(2) {
            File::open(folder)?.sync_all()?;
        }
        self.segments.push(path);
        Ok(file)
    }

    /// Each is to be [settled](Self::settle).
    pub fn take_segments(&mut self) -> Vec<PathBuf> {
        self.open = None;
        std::mem::take(&mut self.segments)
    }

    pub fn settle(&mut self, segment: PathBuf, is_needed: bool) {
        let length = length_of(&segment);
        if !is_needed && fs::remove_file(&segment).is_ok() {
            self.bytes = self.bytes.saturating_sub(length);
        } else if segment.exists() {
            self.segments.insert(0, segment);
        }
    }
}

fn length_of(path: &Path) -> u64 {
    path.metadata().map_or(0, |it| it.len())
}

/// Each line once, though it may have been read twice. A last request that was cut off never counted as answered.
pub fn read(segment: &Path) -> io::Result<Request> {
    let (bytes, mut request) = (fs::read(segment)?, Request::default());
    let mut rest = &bytes[..];
    while let Ok(length) = zstd::zstd_safe::find_frame_compressed_size(rest) {
        request.merge(&zstd::decode_all(&rest[..length])?[..])?;
        rest = &rest[length..];
    }
    let mut seen = HashSet::new();
    for group in &mut request.resource_logs {
        for scope in &mut group.scope_logs {
            (scope.log_records).retain(|it| identity_of(it).is_none_or(|uid| seen.insert(uid)));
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
        let mut kept = SetAside::in_folder(folder.path().join("aside"));
        let ends = [&["a", "b"][..], &["b", "c"], &["d"]].map(|uids| {
            kept.keep(&request_of(uids)).unwrap();
            kept.bytes
        });
        let segments = SetAside::in_folder(folder.path().join("aside")).take_segments();
        let file = File::options().write(true).open(&segments[0]).unwrap();
        for length in (0..=ends[2]).rev() {
            file.set_len(length).unwrap();
            let whole = ends.iter().filter(|it| **it <= length).count();
            assert_eq!(lines_in(&read(&segments[0]).unwrap()), [0, 2, 3, 4][whole]);
        }
    }
}
