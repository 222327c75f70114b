//! Reads the objects beneath a manifest whole, for a backup.

use std::sync::Arc;

use bytes::Bytes;

use super::{
    Manifest, SegmentName, SegmentStore, lists::walk, objects::Result, reader::Reader,
    segment::Segment,
};

/// Of which lists get a sixteenth. They never change, so a second walk reads only the new ones.
const CACHE_BYTES: usize = 1 << 30;

/// A segment or a list, as the manifest describes it.
pub struct IdObject(Segment);

impl IdObject {
    pub fn name(&self) -> SegmentName {
        self.0.name
    }

    pub fn bytes(&self) -> u64 {
        self.0.bytes()
    }
}

/// Unlike a look-up, it never takes a lost object for an empty one.
pub struct IdExport(Reader);

impl IdExport {
    pub fn new(store: Arc<dyn SegmentStore>) -> Self {
        Self(Reader::new(store, CACHE_BYTES))
    }

    /// Those beneath the `manifest`, and a list that is gone, if there are therefore more.
    pub async fn objects(
        &self,
        manifest: &Manifest,
    ) -> Result<(Vec<IdObject>, Option<SegmentName>)> {
        let walk = walk(&self.0, manifest, &|_| true).await?;
        Ok((walk.found.into_iter().map(IdObject).collect(), walk.lost))
    }

    /// For each of its copies, whether it is there and passes its checksums.
    pub async fn sound_copies(&self, object: &IdObject) -> Result<Vec<bool>> {
        let mut copies = Vec::new();
        for store in self.0.stores() {
            copies.push(self.0.sound_copy(store, &object.0).await?.is_some());
        }
        Ok(copies)
    }

    /// `None` if both of its copies are gone, or fail a checksum.
    pub async fn read(&self, object: &IdObject) -> Result<Option<Bytes>> {
        let mut outcome = Ok(None);
        for store in self.0.stores() {
            match self.0.sound_copy(store, &object.0).await {
                Ok(Some(bytes)) => return Ok(Some(bytes)),
                Ok(None) => {}
                Err(error) => outcome = Err(error),
            }
        }
        outcome
    }
}
