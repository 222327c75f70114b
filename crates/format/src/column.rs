//! The columns of the two tables, and how each is stored.

use std::sync::Arc;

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

/// This resource attribute is also the `host` column, from which Stratum reads it.
pub const HOST_KEY: &str = "host.name";
pub(crate) const SERVICE_KEY: &str = "service.name";

/// One of a row's two sets of attributes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    ($($(#[$doc:meta])* $id:literal $variant:ident $name:literal $storage:expr;)+) => {
        /// A column of a signal's table, as against an attribute.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub enum Fixed { $($(#[$doc])* $variant),+ }

        impl Fixed {
            pub(crate) const COUNT: usize = [$($name),+].len();

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $name),+ }
            }

            /// Other engines know it by this. An id is never changed, or used again.
            pub(crate) fn field_id(self) -> i32 {
                match self { $(Self::$variant => $id),+ }
            }

            pub fn storage(self) -> Storage {
                use Storage::*;
                match self { $(Self::$variant => $storage),+ }
            }
        }
    };
}

fixed_columns! {
    1 Time "time" Time;
    2 Service "service" Label;
    3 Host "host" Label;
    4 Level "level" Label;
    5 Body "body" Prose;
    6 Name "name" Label;
    7 Kind "kind" Label;
    8 Duration "duration_ns" Integer;
    9 Status "status" Label;
    10 TraceId "trace_id" Id(16);
    11 SpanId "span_id" Id(8);
    12 ParentSpanId "parent_span_id" Id(8);
    13 Events "events" Prose;
    14 Links "links" Prose;
    15 ObservedTime "observed_time" Time;
    16 SeverityNumber "severity_number" Integer;
    17 SeverityText "severity_text" Label;
    18 EventName "event_name" Label;
    19 StatusMessage "status_message" Label;
    20 TraceState "trace_state" Label;
    21 Flags "flags" Integer;
    22 DroppedAttributes "dropped_attributes" Integer;
    23 DroppedEvents "dropped_events" Integer;
    24 DroppedLinks "dropped_links" Integer;
    25 ScopeName "scope_name" Label;
    26 ScopeVersion "scope_version" Label;
    /// The signatures that turn a record's texts back into typed values, and then its
    /// [`Delivery`](stratum_model::Delivery), if it has one.
    27 Types "_types" Label;
    /// The resource's signature, and what else of the resource and scope has no column.
    28 Origin "_origin" Label;
    /// The body's [template](crate::template), in the row groups where those repeat.
    29 Template "_template" Label;
    /// With [`Self::Place`], the order of logs of one time. See `rows::arrival`.
    30 Arrival "_arrival" Integer;
    31 Place "_place" Integer;
    /// Short hashes of a log's neighbours, as it was sent. See `rows::retry_columns`.
    32 Link "_link" Integer;
    /// The ids of a log that cannot be worked out from its other columns. See there too.
    33 RecordName "_name" Prose;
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
                Template,
                Arrival,
                Place,
                Link,
                RecordName,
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

    /// Whether it only serves Stratum, and is hidden from SQL.
    pub fn is_internal(self) -> bool {
        self.name().starts_with('_')
    }
}
