//! An object that is ready to upload, and the reading back of one that is wholly in memory.

use std::sync::Arc;

use bytes::Bytes;
use stratum_model::{
    Entry, Extent, KeyLayout, Kind, LateRows, NestedKeys, ObjectName, Part, ServiceRange, Signal,
    TimeRanges,
};
use stratum_wire::Message;

use crate::{FormatError, error::Damage, sealed};

#[derive(Clone, Debug)]
pub struct EncodedFile {
    pub bytes: Bytes,
    pub kind: Kind,
    pub(crate) signal: Signal,
    pub(crate) rows: u64,
    pub(crate) group_bytes: u32,
    pub times: TimeRanges,
    pub(crate) late: Option<Arc<LateRows>>,
    pub(crate) services: ServiceRange,
    pub(crate) nested_keys: NestedKeys,
    pub(crate) part: Part,
    pub(crate) footer: Extent,
    pub(crate) key_layout: Option<KeyLayout>,
}

impl EncodedFile {
    /// As an ingester would commit it.
    pub fn entry(&self, object: ObjectName) -> Entry {
        Entry {
            object,
            signal: self.signal,
            bytes: self.bytes.len() as u64,
            rows: self.rows,
            group_bytes: self.group_bytes,
            times: self.times.clone(),
            services: self.services.clone(),
            nested_keys: self.nested_keys.clone(),
            part: self.part,
            merges: 0,
            late: self.late.clone(),
            oldest_input: Default::default(),
            covered: false,
            summarized: false,
            class: None,
            purge: None,
            rederiving: None,
            setback: None,
            token_version: stratum_model::token::VERSION,
            footer: self.footer,
            key_layout: self.key_layout,
        }
    }
}

/// A derived object being written: blocks, then a footer of them.
#[derive(Default)]
pub struct Blocks(Vec<u8>);

/// What the catalog is to know of one.
pub struct Description {
    pub kind: Kind,
    pub signal: Signal,
    /// Postings or cells.
    pub rows: u64,
    pub times: TimeRanges,
    pub part: Part,
}

impl Blocks {
    pub fn push(&mut self, bytes: &[u8]) -> Extent {
        stratum_memory::job::checkpoint_before(bytes.len());
        let extent = Extent::of(self.0.len() as u64, bytes);
        self.0.extend_from_slice(bytes);
        extent
    }

    /// For blocks that become part of a larger object.
    pub fn into_bytes(self) -> Bytes {
        self.0.into()
    }

    pub fn finish(mut self, footer: &impl Message, description: Description) -> EncodedFile {
        let Description {
            kind,
            signal,
            rows,
            times,
            part,
        } = description;
        let footer = self.push(&sealed::seal(kind, footer));
        EncodedFile {
            bytes: self.0.into(),
            kind,
            signal,
            rows,
            times,
            late: None,
            group_bytes: 0,
            nested_keys: Default::default(),
            services: ServiceRange::default(),
            part,
            footer,
            key_layout: None,
        }
    }
}

/// One extent of a whole object.
pub fn verified(object: &ObjectName, whole: &Bytes, extent: Extent) -> Result<Bytes, FormatError> {
    let range = extent.range();
    let bytes = whole
        .get(range.start as usize..range.end as usize)
        .filter(|bytes| extent.matches(bytes));
    Ok(whole.slice_ref(bytes.ok_or_else(|| Damage::new("a checksum does not match").of(object))?))
}
