//! Spills that are read back as they were written, or not at all.
//!
//! They lie in `--cache-dir`, where anyone may empty or damage them, and DataFusion takes an empty file for
//! one without rows. So a checksum of each block stays in memory, and no byte is handed on before its block
//! has matched that. A spill may be read while it is still being written.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use datafusion::{
    common::Result,
    execution::{SpillFile, SpillWriter, TempFileFactory, disk_manager::DiskManager},
};
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

/// As much as DataFusion reads at a time. The checksums of 100 GiB take 6 MiB.
const BLOCK_BYTES: usize = 128 << 10;

/// Spills to the folders of `disk`, within its limit.
pub fn checked_spills(disk: Arc<DiskManager>) -> Arc<DiskManager> {
    let checked = DiskManager::builder().with_temp_file_factory(Arc::new(Factory(disk.clone())));
    match disk.tmp_files_enabled() {
        true => Arc::new(checked.build().expect("it touches no disk")),
        false => disk,
    }
}

struct Factory(Arc<DiskManager>);

impl TempFileFactory for Factory {
    fn create_temp_file(&self, description: &str) -> Result<Arc<dyn SpillFile>> {
        let (file, written) = (self.0.create_tmp_file(description)?, Arc::default());
        Ok(Arc::new(Checked { file, written }))
    }
}

#[derive(Default)]
struct Written {
    bytes: usize,
    of_full_blocks: Vec<u64>,
    of_rest: Xxh3Default,
}

impl Written {
    fn add(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = BLOCK_BYTES - self.bytes % BLOCK_BYTES;
            let (fitting, rest) = bytes.split_at(room.min(bytes.len()));
            self.of_rest.update(fitting);
            (self.bytes, bytes) = (self.bytes + fitting.len(), rest);
            if fitting.len() == room {
                let full = std::mem::take(&mut self.of_rest);
                self.of_full_blocks.push(full.digest());
            }
        }
    }

    /// The length and the checksum of the block that holds this byte, if that has been written.
    fn block_of(&self, offset: usize) -> Option<(usize, u64)> {
        match self.of_full_blocks.get(offset / BLOCK_BYTES) {
            Some(checksum) => Some((BLOCK_BYTES, *checksum)),
            None => {
                (offset < self.bytes).then(|| (self.bytes % BLOCK_BYTES, self.of_rest.digest()))
            }
        }
    }
}

struct Checked {
    file: Arc<dyn SpillFile>,
    written: Arc<Mutex<Written>>,
}

impl SpillFile for Checked {
    fn path(&self) -> Option<&Path> {
        self.file.path()
    }

    fn size(&self) -> Option<u64> {
        self.file.size()
    }

    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let path: Arc<Path> = self.path().expect("it is on a disk").into();
        let written = self.written.clone();
        // The file is opened at the first read, since a merge makes many streams before it needs them.
        let blocks = futures::stream::try_unfold((None, 0), move |(file, offset)| {
            let (path, block) = (path.clone(), written.lock().block_of(offset));
            async move {
                let Some((length, checksum)) = block else {
                    return Ok(None);
                };
                let read = move || {
                    let file = file.map_or_else(|| File::open(&path), Ok)?;
                    let (start, mut bytes) = (offset - offset % BLOCK_BYTES, vec![0; length]);
                    let outcome = file.read_exact_at(&mut bytes, start as u64);
                    outcome.map_err(|error| changed(&path, error))?;
                    if xxh3_64(&bytes) != checksum {
                        return Err(changed(&path, "its checksum differs"));
                    }
                    let unread = Bytes::from(bytes).slice(offset - start..);
                    Ok(Some((unread, (Some(file), start + length))))
                };
                let outcome = tokio::task::spawn_blocking(read).await;
                Ok(outcome.map_err(io::Error::other)??)
            }
        });
        Ok(blocks.boxed())
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        let (file, written) = (self.file.open_writer()?, self.written.clone());
        Ok(Box::new(Writer { file, written }))
    }
}

fn changed(path: &Path, how: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!(
        "{} cannot be read as it was written: {how}",
        path.display()
    ))
}

struct Writer {
    file: Box<dyn SpillWriter>,
    written: Arc<Mutex<Written>>,
}

impl Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let count = self.file.write(bytes)?;
        self.written.lock().add(&bytes[..count]);
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl SpillWriter for Writer {
    fn finish(&mut self) -> Result<()> {
        self.file.finish()
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;

    use super::*;
    use crate::{QueryError, QueryMemory};

    /// As a query's operators make it.
    fn spill() -> Arc<dyn SpillFile> {
        let runtime = QueryMemory::new(800, Arc::default())
            .context()
            .runtime_env();
        runtime.disk_manager.create_tmp_file("a test").unwrap()
    }

    #[tokio::test]
    async fn a_spill_can_be_read_as_it_grows() {
        let spill = spill();
        let (mut writer, mut reader) = (spill.open_writer().unwrap(), spill.read_stream().unwrap());
        for length in [1, BLOCK_BYTES - 1, 7, 3 * BLOCK_BYTES, 100] {
            let bytes = Vec::from_iter((0..length).map(|it| (it % 251) as u8));
            writer.write_all(&bytes).unwrap();
            let mut read = Vec::new();
            while read.len() < length {
                read.extend(reader.next().await.unwrap().unwrap());
            }
            assert!(read == bytes);
        }
        assert!(reader.next().await.is_none());
    }

    #[tokio::test]
    async fn a_spill_that_was_emptied_cut_or_overwritten_is_worth_a_retry() {
        let faults: [fn(&File) -> io::Result<()>; 4] = [
            |file| file.set_len(0),
            |file| file.set_len(BLOCK_BYTES as u64),
            |file| file.write_all_at(b"x", 5),
            |file| file.write_all_at(b"x", BLOCK_BYTES as u64 + 5),
        ];
        for fault in faults {
            let (spill, bytes) = (spill(), vec![1; BLOCK_BYTES + 10]);
            spill.open_writer().unwrap().write_all(&bytes).unwrap();
            let file = File::options().write(true).open(spill.path().unwrap());
            fault(&file.unwrap()).unwrap();
            let read: Result<Vec<_>> = spill.read_stream().unwrap().try_collect().await;
            let error = QueryError::from(read.map(drop).unwrap_err());
            assert!(matches!(error, QueryError::Unavailable(_)), "{error}");
        }
    }
}
