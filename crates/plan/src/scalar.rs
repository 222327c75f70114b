//! The values that a request can work out from one row.

use arrow::datatypes::DataType;
use stratum_extract::Extraction;
use stratum_format::{AttributeMap, Column, Fixed};
use stratum_model::{Nanos, Signal};

use crate::{InvalidRequest, MemberTest, Members, Pattern, Predicate, request::require, table};

/// A value of one row: a column to return, a key to group by, or the operand of a test.
///
/// None can fail on a row, and none is much larger than the columns that it reads.
#[derive(Clone, Debug, PartialEq)]
pub enum Scalar {
    /// A stored column, one key of an attribute map, or a whole map.
    Column(Column),
    /// The first of these that is not NULL. They are of one type.
    Coalesce(Vec<Scalar>),
    /// The text that all of these have that are not NULL, or else a JSON list of them. A [`Self::Member`]
    /// among them gives what each of its roots has. SQL has no such function.
    Union(Vec<Scalar>),
    /// A text or an integer as an integer. NULL if it is not one.
    Integer(Box<Scalar>),
    /// A text or an integer as a float. NULL if it is not a number.
    Float(Box<Scalar>),
    /// A text as [`crate::as_number`] reads it: never NaN or infinite.
    Number(Box<Scalar>),
    /// An integer, or one of the row's times, as text. A time has nine decimals, so that its texts are in order.
    Text(Box<Scalar>),
    /// A text in lower case.
    Lower(Box<Scalar>),
    /// The start of the bucket that holds the row's time. Buckets start at `origin` and at every
    /// multiple of `width` from it.
    TimeBucket { width: Nanos, origin: Nanos },
    /// The greatest of [`Scalar::round_durations`] that an integer is not below. NULL if there is none.
    RoundedDown(Box<Scalar>),
    /// Whether the row passes: true, false or NULL.
    Test(Box<Predicate>),
    /// A text that is taken out of a text, or out of a whole map.
    Extract(Box<Scalar>, Extraction),
    /// The text of the only one of these, or else a JSON list of them all. NULL if there are none.
    Member(Members),
    /// One text and then another. NULL if either is.
    Concat(Box<Scalar>, Box<Scalar>),
    /// What a LogQL pipeline makes of a log that has these columns. NULL if it drops the log. The text is an
    /// encoded `stratum_logql::Task`, which may refuse a row that would take too much. SQL has no such function.
    Stages(String, Vec<Scalar>),
}

impl Scalar {
    /// Of a time's [`Self::Text`], for `strftime`.
    pub const TIME_FORMAT: &str = "%Y-%m-%dT%H:%M:%S%.9fZ";

    /// `attributes[key]` or `resource[key]`.
    pub fn attribute(map: AttributeMap, key: &str) -> Self {
        Self::Column(Column::attribute(map, key))
    }

    /// The attributes of the row's instrumentation scope, as a JSON object. Few scopes have any, so they
    /// are stored among the rest of the row's origin.
    pub fn scope_attributes() -> Self {
        Self::of_origin(table::SCOPE_ATTRIBUTES)
    }

    /// Each text of the row's resource and scope that has no column of its own.
    pub fn texts_of_origin() -> [Self; 4] {
        [
            table::SCOPE_ATTRIBUTES,
            "scope_schema_url",
            "resource_schema_url",
            "entity_refs",
        ]
        .map(Self::of_origin)
    }

    fn of_origin(field: &str) -> Self {
        Self::from(Fixed::Origin).extract(Extraction::Json(field.into()))
    }

    /// Zero, and then six round numbers in each power of ten, from a microsecond to 220 years. They
    /// are the rows of a heat map, and each is an edge of the buckets that summaries count by.
    pub fn round_durations() -> impl DoubleEndedIterator<Item = Nanos> {
        let in_decade = |power| [10, 15, 20, 30, 50, 70].map(|it| it * 10_i64.pow(power));
        [0].into_iter().chain((2..18).flat_map(in_decade))
    }

    /// What `extraction` takes out of it.
    pub fn extract(self, extraction: Extraction) -> Self {
        Self::Extract(self.into(), extraction)
    }

    /// What SQL's `has_member`, `member_text` or `in_subnet` gives for it and these constants.
    pub fn called(self, function: &str, constants: &[&str]) -> Option<Self> {
        let test = match (function, constants) {
            ("member_text", [path]) => return Some(Self::Member(Members::new(self, path))),
            ("has_member", [path]) => {
                Predicate::HasMember(Members::new(self, path), MemberTest::Exists)
            }
            ("has_member", [path, operator, operand]) => Predicate::HasMember(
                Members::new(self, path),
                MemberTest::named(operator, operand)?,
            ),
            ("in_subnet", &[subnet]) => Predicate::Matches(self, Pattern::Subnet(subnet.into())),
            _ => return None,
        };
        Some(Self::Test(test.into()))
    }

    /// One of 65,536 lots, the same for rows that are equal in their service and in `texts`.
    pub fn lot(texts: impl IntoIterator<Item = Scalar>) -> Self {
        // The service is never NULL, and stands in for a text that is.
        let add = |all: Self, text| {
            let text = Self::Coalesce(vec![text, Fixed::Service.into()]);
            Self::Concat(all.into(), text.into())
        };
        let all = texts.into_iter().fold(Fixed::Service.into(), add);
        all.extract(Extraction::Lot)
    }

    /// The stored column that it is, if it is nothing more.
    pub fn as_column(&self) -> Option<&Column> {
        if let Self::Column(column) = self {
            Some(column)
        } else {
            None
        }
    }

    /// Whether it is this column, and nothing more.
    pub fn is(&self, column: Fixed) -> bool {
        *self == column.into()
    }

    /// Whether it is a log's masked body, and nothing more.
    pub fn is_pattern_of_body(&self) -> bool {
        matches!(self, Self::Extract(of, Extraction::Pattern) if of.is(Fixed::Body))
    }

    /// The type that it has in an answer, which is the type that SQL gives it.
    pub fn data_type(&self) -> DataType {
        match self {
            Self::Column(column) => table::field(column).data_type().clone(),
            Self::Coalesce(choices) => choices.first().map_or(DataType::Null, Self::data_type),
            Self::Integer(_) | Self::RoundedDown(_) => DataType::Int64,
            Self::Float(_) | Self::Number(_) => DataType::Float64,
            Self::Text(_)
            | Self::Lower(_)
            | Self::Extract(..)
            | Self::Member(_)
            | Self::Union(_)
            | Self::Stages(..)
            | Self::Concat(..) => DataType::Utf8View,
            Self::TimeBucket { .. } => Self::from(Fixed::Time).data_type(),
            Self::Test(_) => DataType::Boolean,
        }
    }

    /// The columns and time buckets that it is made of, with repeats.
    pub fn leaves(&self) -> Vec<&Scalar> {
        match self {
            Self::Column(_) | Self::TimeBucket { .. } => vec![self],
            Self::Coalesce(choices) | Self::Union(choices) | Self::Stages(_, choices) => {
                choices.iter().flat_map(Self::leaves).collect()
            }
            Self::Integer(of)
            | Self::Float(of)
            | Self::Number(of)
            | Self::Text(of)
            | Self::RoundedDown(of)
            | Self::Lower(of) => of.leaves(),
            Self::Test(predicate) => predicate.leaves(),
            Self::Extract(of, _) => of.leaves(),
            Self::Member(members) => members.leaves(),
            Self::Concat(first, second) => [first.leaves(), second.leaves()].concat(),
        }
    }

    /// The stored columns that it reads, with repeats.
    pub fn columns(&self) -> impl Iterator<Item = Column> {
        self.leaves().into_iter().map(Self::column_of_leaf)
    }

    pub(crate) fn column_of_leaf(&self) -> Column {
        self.as_column()
            .cloned()
            .unwrap_or(Column::Fixed(Fixed::Time))
    }

    /// Whether its types fit, and its table has its columns.
    pub fn check(&self, signal: Signal) -> Result<(), InvalidRequest> {
        use DataType::{Int64, Utf8View};
        let takes = |operand: &Self, types: &[DataType]| {
            operand
                .check(signal)
                .map(|()| types.contains(&operand.data_type()))
        };
        let is_valid = match self {
            Self::Column(Column::Fixed(column)) => Fixed::of(signal).contains(column),
            Self::Column(_) => true,
            Self::Coalesce(choices) | Self::Union(choices) => {
                let data_type = self.data_type();
                choices.iter().try_fold(
                    !choices.is_empty() && !data_type.is_nested(),
                    |all, it| {
                        takes(it, std::slice::from_ref(&data_type)).map(|is_alike| all && is_alike)
                    },
                )?
            }
            Self::Integer(of) | Self::Float(of) | Self::Number(of) => {
                takes(of, &[Utf8View, Int64])?
            }
            Self::Text(of) if of.is(Fixed::Time) || of.is(Fixed::ObservedTime) => {
                of.check(signal).is_ok()
            }
            Self::Member(members) if members.map().is_some() => !members.are_all_values(),
            Self::Member(members) => takes(members.within(), &[Utf8View])?,
            Self::Text(of) | Self::RoundedDown(of) => takes(of, &[Int64])?,
            Self::Extract(of, extraction) if extraction.takes_a_map() => {
                matches!(of.as_column(), Some(Column::Whole(_)))
            }
            Self::Lower(of) | Self::Extract(of, _) => takes(of, &[Utf8View])?,
            Self::Concat(first, second) => {
                takes(first, &[Utf8View])? && takes(second, &[Utf8View])?
            }
            Self::Stages(_, columns) => {
                (columns.iter()).all(|it| it.as_column().is_some() && it.check(signal).is_ok())
            }
            Self::TimeBucket { width, origin } => (0..*width).contains(origin),
            Self::Test(predicate) => predicate.check(signal).map(|()| true)?,
        };
        require(is_valid, self)
    }
}

impl From<Fixed> for Scalar {
    fn from(column: Fixed) -> Self {
        Self::Column(Column::Fixed(column))
    }
}
