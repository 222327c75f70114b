//! Works out a request's scalars and predicates over stored columns, with Arrow's kernels.
//!
//! Most text is stored as a dictionary, so a function of one column is worked out once for each
//! distinct value and then spread over the rows.

use std::{collections::HashSet, sync::Arc};

use arrow::{
    array::{
        Array, ArrayRef, AsArray, BooleanArray, Float64Array, Int32Array, Int64Array,
        StringViewArray, StringViewBuilder, TimestampNanosecondArray, new_null_array,
    },
    buffer::BooleanBuffer,
    compute::{
        CastOptions, and_kleene, cast, cast_with_options, filter, is_not_null,
        kernels::{cmp, zip::zip},
        not, or_kleene, prep_null_mask_filter, take,
    },
    datatypes::{DataType, Float64Type, Int32Type, Int64Type, TimestampNanosecondType},
    util::display::FormatOptions,
};
use itertools::Itertools;
use md5::{Digest, Md5};
use stratum_format::{AttributeMap, Column, Fixed};
use stratum_logql::{Program, Task};
use stratum_memory::checkpoint;
use stratum_model::token::Needle;
use stratum_plan::{
    Comparison, Extraction, Extractor, Literal, MemberTest, Members, Pattern, Predicate,
    RegexBudget, Scalar, as_number,
};
use stratum_summary::Phrase;

use crate::{
    buckets::Buckets,
    error::{QueryError, Result},
    interrupt::Interrupt,
    members::{MemberMatcher, finder, member_texts, unions, values_of_key},
    search::Search,
};

/// The shortcuts for tokens cannot be interrupted, and may take a text's length times the needle's.
pub(crate) const SHORT_NEEDLE_BYTES_MAX: usize = 256;

/// Rows that a [`Formula`] can be evaluated over.
pub(crate) trait Columns {
    fn len(&self) -> usize;

    /// In the form in which it is stored.
    fn column(&mut self, column: &Column) -> Result<ArrayRef>;

    /// The same, but whole resources may be a dictionary too.
    fn coded(&mut self, column: &Column) -> Result<ArrayRef> {
        self.column(column)
    }

    /// Whether each row's body has a phrase, if that is known without reading it.
    fn has_phrase(&self, _: &Arc<Phrase>) -> Option<BooleanArray> {
        None
    }

    /// Whether any of each row's values in a map passes, if that can be told without making the map.
    fn any_value(
        &mut self,
        _: AttributeMap,
        _: &mut dyn FnMut(&str) -> bool,
    ) -> Result<Option<BooleanArray>> {
        Ok(None)
    }

    /// The values that have been parsed out of these rows so far, if those are kept.
    fn parsed(&mut self) -> Option<&mut Vec<(Scalar, ArrayRef)>> {
        None
    }

    /// Keeps the rows for which `verdicts` is true, and not those for which it is NULL.
    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()>;
}

/// A compiled scalar or predicate.
#[derive(Clone)]
pub(crate) struct Formula {
    /// Those that it reads, each once.
    pub columns: Vec<Column>,
    /// What a predicate searches bodies for, unless it reads them in other ways too.
    pub phrases: Vec<Arc<Phrase>>,
    data_type: DataType,
    root: Arc<Node>,
}

enum Node {
    Column(Column),
    /// A function of one value, as [`plain`] gives it, that keeps a NULL.
    Map(Box<Node>, Function),
    /// `has_token(body, …)`, and the search of the bodies for when templates have not told.
    HasPhrase(Arc<Phrase>, Box<Node>),
    /// `has_token(values_text(…), …)`, and the same by way of the whole map.
    AnyValueHas(AttributeMap, Box<Needle>, Box<Node>),
    /// A value that takes parsing, which several of a request's columns may need.
    Parsed(Scalar, Box<Node>),
    /// A test of all the values of a map.
    AnyValue(AttributeMap, Arc<MemberMatcher>),
    Exists(Box<Node>),
    NotTrue(Box<Node>),
    And(Vec<Node>),
    Or(Vec<Node>),
    Coalesce(Vec<Node>),
    Union(Vec<Node>),
    Concat(Box<Node>, Box<Node>),
    Stages(Box<Program>, Vec<Column>),
    Sampled(Vec<Node>, u32),
}

type Function = Box<dyn Fn(&ArrayRef, &Interrupt) -> Result<ArrayRef> + Send + Sync>;

/// Compiles the parts of one request, which must have passed its `check`.
pub(crate) struct Compiler {
    regexes: Arc<RegexBudget>,
    /// Of the predicate that is being compiled.
    phrases: Vec<Arc<Phrase>>,
}

impl Compiler {
    pub fn new(regexes: Arc<RegexBudget>) -> Self {
        Self {
            regexes,
            phrases: Vec::new(),
        }
    }

    pub fn scalar(&mut self, scalar: &Scalar) -> Result<Formula> {
        let (columns, data_type) = (scalar.columns().unique().collect(), scalar.data_type());
        Ok(Formula {
            columns,
            phrases: Vec::new(),
            data_type,
            root: Arc::new(self.value(scalar)?),
        })
    }

    pub fn predicate(&mut self, predicate: &Predicate) -> Result<Formula> {
        let (columns, data_type) = (predicate.columns().unique().collect(), DataType::Boolean);
        self.phrases.clear();
        let root = Arc::new(self.test(predicate)?);
        let mut phrases = std::mem::take(&mut self.phrases);
        let of_bodies = predicate
            .leaves()
            .into_iter()
            .filter(|it| it.is(Fixed::Body));
        if of_bodies.count() != phrases.len() {
            phrases.clear();
        }
        Ok(Formula {
            columns,
            phrases,
            data_type,
            root,
        })
    }

    fn value(&mut self, scalar: &Scalar) -> Result<Node> {
        let node = self.unshared(scalar)?;
        Ok(match scalar {
            Scalar::Extract(
                _,
                Extraction::Json(_) | Extraction::Logfmt(_) | Extraction::Regex(_),
            )
            | Scalar::Member(_) => Node::Parsed(scalar.clone(), node.into()),
            _ => node,
        })
    }

    fn unshared(&mut self, scalar: &Scalar) -> Result<Node> {
        Ok(match scalar {
            Scalar::Column(column) => Node::Column(column.clone()),
            Scalar::Coalesce(choices) => Node::Coalesce(self.values(choices)?),
            Scalar::Union(texts) => {
                let each = texts.iter().map(|text| match text {
                    Scalar::Member(members) => self.under_each_root(members),
                    other => Ok(vec![self.value(other)?]),
                });
                Node::Union(
                    each.collect::<Result<Vec<_>>>()?
                        .into_iter()
                        .flatten()
                        .collect(),
                )
            }
            Scalar::Text(of) if of.data_type().is_temporal() => self.value(of)?.map(|times, _| {
                let format = Some(Scalar::TIME_FORMAT);
                let options = CastOptions {
                    safe: true,
                    format_options: FormatOptions::new().with_timestamp_tz_format(format),
                };
                Ok(cast_with_options(times, &DataType::Utf8View, &options)?)
            }),
            // Floats are compared and grouped by their bits, so `-0` and `-NaN` lose their sign.
            Scalar::Float(of) if of.data_type().is_string() => self.value(of)?.map(|texts, _| {
                let floats = cast(texts, &DataType::Float64)?;
                let plain = |it: f64| if it.is_nan() { f64::NAN } else { it + 0.0 };
                Ok(floats
                    .as_primitive::<Float64Type>()
                    .unary::<_, Float64Type>(plain))
            }),
            Scalar::Integer(of) | Scalar::Float(of) | Scalar::Text(of) => {
                let data_type = scalar.data_type();
                self.value(of)?
                    .map(move |values, _| Ok(cast(values, &data_type)?))
            }
            Scalar::Number(of) => self.value(of)?.map(|values, _| {
                let Some(texts) = values.as_string_view_opt() else {
                    return Ok(cast(values, &DataType::Float64)?);
                };
                let numbers = texts.iter().map(|text| as_number(text?));
                Ok(Arc::new(Float64Array::from_iter(numbers)) as ArrayRef)
            }),
            Scalar::Lower(of) => self.value(of)?.map(|texts, _| {
                let lower = texts
                    .as_string_view()
                    .iter()
                    .map(|text| text.map(str::to_lowercase));
                Ok(lower.collect::<StringViewArray>())
            }),
            &Scalar::TimeBucket { width, origin } => {
                Node::Column(Column::Fixed(Fixed::Time)).map(move |times, _| {
                    let start = |time| Buckets::start(width, origin, time);
                    let times = times.as_primitive::<TimestampNanosecondType>();
                    Ok(times
                        .unary::<_, TimestampNanosecondType>(start)
                        .with_timezone("UTC"))
                })
            }
            Scalar::RoundedDown(of) => {
                let edges = Vec::from_iter(Scalar::round_durations());
                self.value(of)?.map(move |values, _| {
                    let below = |value| edges[..edges.partition_point(|&it| it <= value)].last();
                    let values = values.as_primitive::<Int64Type>();
                    Ok(values.unary_opt::<_, Int64Type>(|it| below(it).copied()))
                })
            }
            Scalar::Test(predicate) => self.test(predicate)?,
            Scalar::Extract(of, extraction) => {
                let extractor = Extractor::new(extraction, &self.regexes)?;
                self.value(of)?.map(move |values, interrupt| {
                    extractor.apply_while(values, || interrupt.check())
                })
            }
            Scalar::Member(members) => Node::Coalesce(self.under_each_root(members)?),
            Scalar::Concat(first, second) => {
                Node::Concat(self.value(first)?.into(), self.value(second)?.into())
            }
            Scalar::Stages(task, _) => {
                let program = Program::new(&Task::decode(task)?, &self.regexes)?;
                Node::Stages(program.into(), scalar.columns().collect())
            }
        })
    }

    /// The longest key first.
    fn under_each_root(&mut self, members: &Members) -> Result<Vec<Node>> {
        let (find, mut nodes) = (finder(members), Vec::new());
        for (root, path) in members.roots().iter().rev() {
            let path = path.clone();
            nodes.push(
                self.value(root)?
                    .map(move |texts, _| Ok(member_texts(texts.as_string_view(), find, &path))),
            );
        }
        Ok(nodes)
    }

    fn values(&mut self, scalars: &[Scalar]) -> Result<Vec<Node>> {
        scalars.iter().map(|scalar| self.value(scalar)).collect()
    }

    /// A search for tokens, which the way in which `value` is stored may spare.
    fn with_shortcut(&mut self, value: &Scalar, text: &str, search: Node) -> Node {
        if let Some(phrase) = Phrase::new(text).filter(|_| value.is(Fixed::Body)) {
            let phrase = Arc::new(phrase);
            self.phrases.push(phrase.clone());
            return Node::HasPhrase(phrase, search.into());
        }
        match (value, Needle::new(text)) {
            // Without a line break it cannot reach from one value into the next.
            (Scalar::Extract(of, Extraction::Values), Ok(needle))
                if let Some(&Column::Whole(map)) = of.as_column()
                    && !text.contains('\n') =>
            {
                Node::AnyValueHas(map, needle.into(), search.into())
            }
            _ => search,
        }
    }

    fn has_member(&mut self, members: &Members, test: &MemberTest) -> Result<Node> {
        let matcher = Arc::new(MemberMatcher::new(test, &self.regexes)?);
        if let Some(map) = members.map().filter(|_| members.are_all_values()) {
            return Ok(Node::AnyValue(map, matcher));
        }
        let (find, mut parts) = (finder(members), Vec::new());
        for (root, path) in members.roots() {
            let (matcher, path) = (matcher.clone(), path.clone());
            parts.push(self.value(root)?.map(move |texts, interrupt| {
                matcher.in_members(texts.as_string_view(), (find, &path), interrupt)
            }));
        }
        // Twice, so that NULL becomes false.
        Ok(Node::NotTrue(Node::NotTrue(Node::Or(parts).into()).into()))
    }

    fn test(&mut self, predicate: &Predicate) -> Result<Node> {
        let mut tests = |parts: &[Predicate]| parts.iter().map(|it| self.test(it)).try_collect();
        Ok(match predicate {
            Predicate::And(parts) => Node::And(tests(parts)?),
            Predicate::Or(parts) => Node::Or(tests(parts)?),
            Predicate::Not(part) => self.test(part)?.map(|all, _| Ok(not(all.as_boolean())?)),
            Predicate::NotTrue(part) => Node::NotTrue(self.test(part)?.into()),
            Predicate::Exists(value) => Node::Exists(self.value(value)?.into()),
            Predicate::Compare(value, comparison, literal) => {
                let (comparison, constant) = (*comparison, constant(literal, &value.data_type()));
                self.value(value)?
                    .map(move |values, _| compare(values, comparison, &constant))
            }
            Predicate::In(value, literals) => is_in(self.value(value)?, literals),
            Predicate::Matches(value, pattern) => {
                // As in SQL, a bad pattern is an error only if some text is searched with it.
                let search = match Search::new(pattern, &self.regexes) {
                    Err(over_budget @ QueryError::TooLarge(_)) => return Err(over_budget),
                    search => search,
                };
                let searched = self.value(value)?.map(move |texts, interrupt| {
                    search
                        .as_ref()
                        .map_err(Clone::clone)?
                        .in_each(texts.as_string_view(), interrupt)
                });
                match pattern {
                    Pattern::Tokens(text) if text.len() <= SHORT_NEEDLE_BYTES_MAX => {
                        self.with_shortcut(value, text, searched)
                    }
                    _ => searched,
                }
            }
            Predicate::HasMember(members, test) => self.has_member(members, test)?,
            Predicate::Sampled { by, below } => Node::Sampled(self.values(by)?, *below),
        })
    }
}

impl Formula {
    /// One value for each row, of the type that SQL gives it.
    pub fn evaluate(&self, rows: &mut impl Columns, interrupt: &Interrupt) -> Result<ArrayRef> {
        let values = self.root.evaluate(rows, interrupt)?;
        Ok(cast(&plain(&values)?, &self.data_type)?)
    }

    /// For a predicate that reads one column, of which these are values.
    pub fn evaluate_on(&self, values: &ArrayRef, interrupt: &Interrupt) -> Result<ArrayRef> {
        self.root
            .evaluate(&mut OneColumn(values.clone()), interrupt)
    }

    /// Whether it is nothing but a search of the body for one phrase.
    pub fn is_one_phrase(&self) -> bool {
        matches!(*self.root, Node::HasPhrase(..))
    }
}

/// Which of `values` pass a predicate whose only column stands for them.
pub fn passing(predicate: &Predicate, values: &ArrayRef, until: &Interrupt) -> Result<Vec<bool>> {
    let formula = Compiler::new(Arc::default()).predicate(predicate)?;
    let verdicts = formula.evaluate_on(values, until)?;
    Ok(Vec::from_iter(only_true(verdicts.as_boolean()).values()))
}

/// The values of a scalar whose only column, or whole attribute map, stands for `values`.
pub fn evaluate_alone(scalar: &Scalar, values: &ArrayRef, until: &Interrupt) -> Result<ArrayRef> {
    let formula = Compiler::new(Arc::default()).scalar(scalar)?;
    formula.evaluate(&mut OneColumn(values.clone()), until)
}

/// Stands for whichever column is asked for. If it is a map, its keys stand for attributes.
struct OneColumn(ArrayRef);

impl Columns for OneColumn {
    fn len(&self) -> usize {
        self.0.len()
    }

    fn column(&mut self, column: &Column) -> Result<ArrayRef> {
        match (self.0.as_map_opt(), column) {
            (Some(maps), Column::Attribute(_, key)) => values_of_key(maps, key),
            _ => Ok(self.0.clone()),
        }
    }

    fn keep(&mut self, verdicts: &BooleanArray) -> Result<()> {
        self.0 = filter(&self.0, verdicts)?;
        Ok(())
    }
}

impl Node {
    fn map<A: Array + 'static>(
        self,
        function: impl Fn(&ArrayRef, &Interrupt) -> Result<A> + Send + Sync + 'static,
    ) -> Self {
        let function = move |values: &_, interrupt: &_| {
            function(values, interrupt).map(|array| arrow::array::make_array(array.into_data()))
        };
        match self {
            // One function of the column, so that a dictionary is spread only once.
            Self::Map(of, first) => Self::Map(
                of,
                Box::new(move |values, it| function(&first(values, it)?, it)),
            ),
            of => Self::Map(of.into(), Box::new(function)),
        }
    }

    /// A column comes as it is stored, and all else as [`plain`] gives it.
    fn evaluate(&self, rows: &mut dyn Columns, interrupt: &Interrupt) -> Result<ArrayRef> {
        checkpoint();
        let count = rows.len();
        let known = match self {
            Self::HasPhrase(phrase, _) => rows.has_phrase(phrase),
            Self::AnyValueHas(map, needle, _) => {
                let scratch = &mut Vec::new();
                let mut has_it = |value: &str| needle.is_in(value, scratch);
                rows.any_value(*map, &mut has_it)?
            }
            Self::AnyValue(map, matcher) => {
                matcher.in_stored_maps(|test| rows.any_value(*map, test), interrupt)?
            }
            _ => None,
        };
        if let Some(verdicts) = known {
            return Ok(Arc::new(verdicts));
        }
        let mut evaluate = |node: &Self| node.evaluate(rows, interrupt);
        Ok(match self {
            Self::Column(column) => rows.column(column)?,
            Self::Parsed(scalar, node) => {
                let known = rows
                    .parsed()
                    .and_then(|all| all.iter().find(|it| it.0 == *scalar));
                if let Some((_, values)) = known {
                    return Ok(values.clone());
                }
                let values = node.evaluate(rows, interrupt)?;
                (rows.parsed().into_iter())
                    .for_each(|all| all.push((scalar.clone(), values.clone())));
                values
            }
            Self::HasPhrase(_, search) | Self::AnyValueHas(_, _, search) => evaluate(search)?,
            Self::Map(of, function) => {
                let values = evaluate(of)?;
                match values.as_dictionary_opt::<Int32Type>() {
                    Some(coded) if coded.values().len() < count => {
                        spread(&function(&plain(coded.values())?, interrupt)?, coded.keys())?
                    }
                    _ => function(&plain(&values)?, interrupt)?,
                }
            }
            Self::AnyValue(map, matcher) => {
                Arc::new(matcher.in_maps(rows.column(&Column::Whole(*map))?.as_map(), interrupt)?)
            }
            Self::Exists(of) => Arc::new(is_not_null(&evaluate(of)?)?),
            Self::NotTrue(of) => Arc::new(not(&only_true(evaluate(of)?.as_boolean()))?),
            Self::And(parts) | Self::Or(parts) => {
                let is_and = matches!(self, Self::And(_));
                let mut all = BooleanArray::from(match is_and {
                    true => BooleanBuffer::new_set(count),
                    false => BooleanBuffer::new_unset(count),
                });
                for part in parts {
                    let join = if is_and { and_kleene } else { or_kleene };
                    all = join(&all, evaluate(part)?.as_boolean())?;
                    // The parts that are left could change nothing.
                    if count
                        == if is_and {
                            all.false_count()
                        } else {
                            all.true_count()
                        }
                    {
                        break;
                    }
                }
                Arc::new(all)
            }
            Self::Coalesce(choices) => {
                let mut values = plain(&evaluate(&choices[0])?)?;
                for choice in &choices[1..] {
                    if values.null_count() > 0 {
                        values = zip(&is_not_null(&values)?, &values, &plain(&evaluate(choice)?)?)?;
                    }
                }
                values
            }
            Self::Union(parts) => {
                let mut all = as_text(&evaluate(&parts[0])?)?;
                for part in &parts[1..] {
                    all = unions(all, as_text(&evaluate(part)?)?);
                }
                Arc::new(all)
            }
            Self::Concat(first, second) => {
                let (first, second) = (as_text(&evaluate(first)?)?, as_text(&evaluate(second)?)?);
                let both = first
                    .iter()
                    .zip(&second)
                    .map(|(first, second)| Some([first?, second?].concat()));
                Arc::new(both.collect::<StringViewArray>())
            }
            Self::Stages(program, columns) => {
                let arrays = columns.iter().map(|it| plain(&rows.column(it)?));
                let arrays: Vec<_> = arrays.try_collect()?;
                let check = || (interrupt.check()).or(Err(stratum_logql::Error::Interrupted));
                Arc::new(program.texts(columns, &arrays, count, &check)?)
            }
            Self::Sampled(by, below) => {
                let texts: Vec<_> = by.iter().map(|it| as_text(&evaluate(it)?)).try_collect()?;
                Arc::new(
                    (0..count)
                        .map(|row| hash(&texts, row) < *below)
                        .collect::<BooleanArray>(),
                )
            }
        })
    }
}

/// The value of each code. For verdicts this is several times quicker than Arrow's `take`.
fn spread(values: &ArrayRef, codes: &Int32Array) -> Result<ArrayRef> {
    if codes.null_count() == codes.len() {
        return Ok(new_null_array(values.data_type(), codes.len()));
    }
    let Some(verdicts) = values.as_boolean_opt().filter(|it| it.null_count() == 0) else {
        return Ok(take(values, codes, None)?);
    };
    let spread = match verdicts.true_count() {
        0 => BooleanBuffer::new_unset(codes.len()),
        all if all == verdicts.len() => BooleanBuffer::new_set(codes.len()),
        _ => {
            // The code of a NULL may be anything.
            let (table, codes) = (Vec::from_iter(verdicts.values()), codes.values());
            let of_code = |code: i32| table[(code as usize).min(table.len() - 1)];
            BooleanBuffer::collect_bool(codes.len(), |row| of_code(codes[row]))
        }
    };
    Ok(Arc::new(BooleanArray::new(spread, codes.nulls().cloned())))
}

/// From any form in which text is stored, to views. Ids become their hex.
fn plain(stored: &ArrayRef) -> Result<ArrayRef> {
    let ids = match stored.data_type() {
        DataType::FixedSizeBinary(_) => stored.as_fixed_size_binary(),
        DataType::Dictionary(_, values) if values.is_temporal() => {
            return Ok(cast(stored, values)?);
        }
        DataType::Dictionary(..) | DataType::Utf8 => return Ok(cast(stored, &DataType::Utf8View)?),
        _ => return Ok(stored.clone()),
    };
    let mut texts = StringViewBuilder::with_capacity(ids.len());
    let digits = &mut [0; 32][..2 * ids.value_length() as usize];
    for id in ids {
        texts.append_option(id.map(|id| {
            hex::encode_to_slice(id, digits).expect("there are two digits for each byte");
            str::from_utf8(digits).expect("hex is ASCII")
        }));
    }
    Ok(Arc::new(texts.finish()))
}

/// With NULL as false.
pub(crate) fn only_true(verdicts: &BooleanArray) -> BooleanArray {
    if verdicts.null_count() > 0 {
        prep_null_mask_filter(verdicts)
    } else {
        verdicts.clone()
    }
}

fn constant(literal: &Literal, data_type: &DataType) -> arrow::array::Scalar<ArrayRef> {
    arrow::array::Scalar::new(match *literal {
        Literal::Text(ref text) => Arc::new(StringViewArray::from(vec![text.as_str()])) as ArrayRef,
        Literal::Integer(time) if data_type.is_temporal() => {
            Arc::new(TimestampNanosecondArray::from(vec![time]).with_timezone("UTC"))
        }
        Literal::Integer(number) => Arc::new(Int64Array::from(vec![number])),
        Literal::Float(number) => Arc::new(Float64Array::from(vec![number + 0.0])),
    })
}

fn compare(
    values: &ArrayRef,
    comparison: Comparison,
    constant: &arrow::array::Scalar<ArrayRef>,
) -> Result<BooleanArray> {
    let kernel = match comparison {
        Comparison::Equal => cmp::eq,
        Comparison::NotEqual => cmp::neq,
        Comparison::Below => cmp::lt,
        Comparison::AtMost => cmp::lt_eq,
        Comparison::Above => cmp::gt,
        Comparison::AtLeast => cmp::gt_eq,
    };
    Ok(match values.as_primitive_opt::<Float64Type>() {
        // Arrow puts -0 below 0, and SQL does not. Adding 0 makes them one.
        Some(floats) => kernel(&floats.unary::<_, Float64Type>(|it| it + 0.0), constant)?,
        None => kernel(values, constant)?,
    })
}

fn is_in(value: Node, literals: &[Literal]) -> Node {
    let mut texts = HashSet::with_hasher(ahash::RandomState::new());
    let mut integers = HashSet::with_hasher(ahash::RandomState::new());
    for literal in literals {
        match literal {
            Literal::Text(text) => drop(texts.insert(text.clone())),
            Literal::Integer(number) => drop(integers.insert(*number)),
            Literal::Float(_) => {}
        }
    }
    value.map(move |values, _| {
        if let Some(times) = values.as_primitive_opt::<TimestampNanosecondType>() {
            return Ok(BooleanArray::from_unary(times, |it| integers.contains(&it)));
        }
        Ok(match values.as_primitive_opt::<Int64Type>() {
            Some(values) => BooleanArray::from_unary(values, |it| integers.contains(&it)),
            None => BooleanArray::from_unary(values.as_string_view(), |it| texts.contains(it)),
        })
    })
}

/// A time is its nanoseconds.
fn as_text(stored: &ArrayRef) -> Result<StringViewArray> {
    let is_time = stored.data_type().is_temporal();
    let values = if is_time {
        cast(stored, &DataType::Int64)?
    } else {
        plain(stored)?
    };
    Ok(cast(&values, &DataType::Utf8View)?.as_string_view().clone())
}

/// MD5, because SQL has it: whoever runs the request's SQL gets the same sample.
fn hash(columns: &[StringViewArray], row: usize) -> u32 {
    let texts = columns
        .iter()
        .filter(|texts| texts.is_valid(row))
        .map(|texts| texts.value(row));
    let digest = texts.fold(Md5::new(), Md5::chain_update).finalize();
    u32::from_be_bytes([digest[0], digest[1], digest[2], digest[3]])
}
