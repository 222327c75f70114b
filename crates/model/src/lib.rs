//! The words that every other crate uses: records, ids, times, tokens and catalog entries.
//!
//! Plain data and pure functions. Nothing here knows of Arrow, the bucket or the network.

mod delivery;
mod digest;
mod entry;
mod ids;
mod lineage;
mod masking;
mod nested_keys;
mod object;
mod purge;
mod pushed;
mod rate;
mod record;
mod rejection;
mod retention;
mod selector;
mod service;
mod span_tree;
mod threshold;
mod time;
pub mod token;
mod value;

pub use delivery::Delivery;
pub use digest::Digest;
pub use entry::{Derivatives, Entry, KeyLayout, LateRows, Part, Rederiving, ServiceRange, Setback};
pub use ids::{InvalidTenant, SnapshotNumber, SpanId, Tenant, TraceId, Version};
pub use lineage::{Ancestors, Lineage};
pub use masking::Masking;
pub use nested_keys::NestedKeys;
pub use object::{Extent, Kind, ObjectName, checksum};
pub use purge::{PurgeMark, PurgeState, Region};
pub use pushed::{PUSHED_KEYS, PUSHED_LINE};
pub use rate::MovingRate;
pub use record::{
    EntityRef, Event, Level, Link, Log, Origin, Signal, Span, SpanKind, SpanStatus, StoredSpan,
    UNKNOWN_SERVICE,
};
pub use rejection::{Rejection, Rejections};
pub use retention::{Class, ClassId, Expiry, RetentionPolicy, RetentionRule};
pub use selector::Selector;
pub use service::{KUBERNETES_SERVICE_KEYS, kubernetes_service};
pub use span_tree::{TreeNode, tree_order};
pub use threshold::{Threshold, shrink_thresholds};
pub use time::{DAY, HOUR, MINUTE, Nanos, SECOND, TimeRange, TimeRanges, nanos};
pub use value::{Attributes, Value, attribute};
