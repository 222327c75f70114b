//! The columns of the two tables, and how each is stored.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use stratum_model::Signal;

/// What a reader can ask of a row group, wherever the file keeps it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Column {
    Fixed(Fixed),
    /// One key's values as text.
    Attribute(AttributeMap, Arc<str>),
    /// Every key and value, as a map.
    Whole(AttributeMap),
}

stratum_wire::oneof!(Column { 1 Fixed(column), 2 Attribute(map, key), 3 Whole(map) });

impl Column {
    pub fn attribute(attribute_map: AttributeMap, key: &str) -> Self {
        if attribute_map == AttributeMap::Resource && key == HOST_KEY {
            Self::Fixed(Fixed::Host)
        } else {
            Self::Attribute(attribute_map, key.into())
        }
    }
}

/// This resource attribute is stored once, as the `host` column.
pub(crate) const HOST_KEY: &str = "host.name";
pub(crate) const SERVICE_KEY: &str = "service.name";

/// One of a row's two sets of attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum AttributeMap {
    Resource,
    Attributes,
}

stratum_wire::enumeration!(AttributeMap { 0 Resource, 1 Attributes });

impl AttributeMap {
    pub const ALL: [AttributeMap; 2] = [AttributeMap::Resource, AttributeMap::Attributes];

    pub fn name(self) -> &'static str {
        match self {
            AttributeMap::Resource => "resource",
            AttributeMap::Attributes => "attributes",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    Time,
    Integer,
    /// Text that usually repeats, so that a dictionary pays.
    Label,
    /// Text that seldom repeats.
    Prose,
    /// This many raw bytes, which SQL shows as hex.
    Id(usize),
}

macro_rules! fixed_columns {
    ($($(#[$doc:meta])* $variant:ident $name:literal $storage:expr;)+) => {
        /// A column that every file of a signal has.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Fixed { $($(#[$doc])* $variant),+ }

        impl Fixed {
            pub(crate) const COUNT: usize = [$($name),+].len();

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name),+ }
            }

            pub fn storage(self) -> Storage {
                use Storage::*;
                match self { $(Self::$variant => $storage),+ }
            }
        }
    };
}

fixed_columns! {
    Time "time" Time;
    Service "service" Label;
    Host "host" Label;
    Level "level" Label;
    Body "body" Prose;
    Name "name" Label;
    Kind "kind" Label;
    Duration "duration_ns" Integer;
    Status "status" Label;
    TraceId "trace_id" Id(16);
    SpanId "span_id" Id(8);
    ParentSpanId "parent_span_id" Id(8);
    Events "events" Prose;
    Links "links" Prose;
    ObservedTime "observed_time" Time;
    SeverityNumber "severity_number" Integer;
    SeverityText "severity_text" Label;
    EventName "event_name" Label;
    StatusMessage "status_message" Label;
    TraceState "trace_state" Label;
    Flags "flags" Integer;
    DroppedAttributes "dropped_attributes" Integer;
    DroppedEvents "dropped_events" Integer;
    DroppedLinks "dropped_links" Integer;
    ScopeName "scope_name" Label;
    ScopeVersion "scope_version" Label;
    /// The signatures that turn a record's texts back into typed values.
    Types "_types" Label;
    /// The resource's signature, and what else of the resource and scope has no column.
    Origin "_origin" Label;
}

stratum_wire::convert!(Fixed as String, |column| column.name().to_owned(), |name| {
    let column = Signal::ALL
        .into_iter()
        .flat_map(Fixed::of)
        .find(|column| column.name() == name);
    column.copied().ok_or(stratum_wire::Error::TooNew("column"))
});

impl Fixed {
    /// In the order in which files store them.
    pub fn of(signal: Signal) -> &'static [Fixed] {
        use Fixed::*;
        match signal {
            Signal::Logs => &[
                Time,
                Service,
                Host,
                Level,
                Body,
                TraceId,
                SpanId,
                ObservedTime,
                SeverityNumber,
                SeverityText,
                EventName,
                Flags,
                DroppedAttributes,
                ScopeName,
                ScopeVersion,
                Types,
                Origin,
            ],
            Signal::Spans => &[
                Time,
                Service,
                Host,
                Name,
                Kind,
                Duration,
                Status,
                TraceId,
                SpanId,
                ParentSpanId,
                Events,
                Links,
                StatusMessage,
                TraceState,
                Flags,
                DroppedAttributes,
                DroppedEvents,
                DroppedLinks,
                ScopeName,
                ScopeVersion,
                Types,
                Origin,
            ],
        }
    }

    /// The column that tells errors from the rest.
    pub fn severity(signal: Signal) -> Fixed {
        match signal {
            Signal::Logs => Fixed::Level,
            Signal::Spans => Fixed::Status,
        }
    }

    pub fn is_nullable(self) -> bool {
        !matches!(self, Fixed::Time | Fixed::Service)
    }

    /// Whether it only serves to rebuild records, and is hidden from SQL.
    pub fn is_internal(self) -> bool {
        self.name().starts_with('_')
    }
}
