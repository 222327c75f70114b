//! Lists to text and back, as PostgreSQL writes them: `{a,"b c",NULL}`. And casts of their items.
//!
//! Arrow would wrap a text in a list of one, write `[a, b c, ]`, and give the items its own casts.

use std::sync::Arc;

use arrow::{
    array::{
        Array, ArrayRef, AsArray, Int64Array, ListArray, ListBuilder, StringViewArray,
        StringViewBuilder, UInt32Array,
    },
    buffer::OffsetBuffer,
    compute::take,
    datatypes::{DataType, Field},
};
use datafusion::{
    common::{DFSchema, Result, exec_err, tree_node::Transformed},
    logical_expr::{Expr, ExprSchemable},
};

use super::{casts, dimensions::has_several, function::Function, times::converted};

pub(super) fn item_of(list: &DataType) -> Option<&DataType> {
    use DataType::{FixedSizeList, LargeList, LargeListView, List, ListView};
    match list {
        List(item) | LargeList(item) | FixedSizeList(item, _) => Some(item.data_type()),
        ListView(item) | LargeListView(item) => Some(item.data_type()),
        _ => None,
    }
}

/// A list, or its text, as a list of the type of the second argument. With a third, what cannot be
/// cast gives NULL and not an error.
pub(super) const TO_LIST: Function = Function {
    name: "cast_to_list",
    returns: |types| {
        let item = item_of(&types[1]).unwrap_or(&DataType::Null);
        Ok(DataType::new_list(item.clone(), true))
    },
    kernel: |arguments| {
        let to = item_of(arguments[1].data_type()).unwrap_or(&DataType::Null);
        let may_fail = arguments.len() > 2;
        let lists = match item_of(arguments[0].data_type()) {
            Some(_) => plain(&arguments[0])?,
            None => read(&arguments[0], item_of(to).is_some(), may_fail)?,
        };
        with_items(lists, |items| casts::of_array(items, to, may_fail))
    },
};

pub(super) const LIST_TO_TEXT: Function = Function {
    name: "list_to_text",
    returns: |_| Ok(DataType::Utf8View),
    kernel: |arguments| {
        let is_nested = has_several(arguments[0].data_type());
        let lists = with_items(plain(&arguments[0])?, item_texts)?;
        let text = |items: ArrayRef| {
            let items = items.as_string_view().iter().map(|item| match item {
                None => "NULL".to_owned(),
                Some(text) if is_nested || !needs_quotes(text) => text.to_owned(),
                Some(text) => format!("\"{}\"", text.replace('\\', r"\\").replace('"', "\\\"")),
            });
            format!("{{{}}}", Vec::from_iter(items).join(","))
        };
        let texts = lists.as_list::<i32>().iter().map(|it| it.map(text));
        Ok(Arc::new(texts.collect::<StringViewArray>()))
    },
};

/// The same lists, with the innermost items as they are written in a list's text.
pub(super) const ITEMS_TO_TEXT: Function = Function {
    name: "items_to_text",
    returns: |types| super::nested::type_of(ITEMS_TO_TEXT, types),
    kernel: |arguments| match item_of(arguments[0].data_type()) {
        None => item_texts(&arguments[0]),
        Some(_) => with_items(plain(&arguments[0])?, |items| {
            (ITEMS_TO_TEXT.kernel)(std::slice::from_ref(items))
        }),
    },
};

/// Lists of the same shape as the first argument's, whose items count up. Each further argument makes that
/// shape one level deeper.
pub(super) const POSITIONS: Function = Function {
    name: "list_positions",
    returns: |types| {
        Ok((types.iter()).fold(DataType::Int64, |item, _| DataType::new_list(item, true)))
    },
    kernel: |arguments| {
        with_items(plain(&arguments[0])?, |items| match arguments.len() {
            1 => Ok(Arc::new(Int64Array::from_iter_values(
                0..items.len() as i64,
            ))),
            _ => (POSITIONS.kernel)(&[std::slice::from_ref(items), &arguments[2..]].concat()),
        })
    },
};

/// The same lists, maps or structs, with nothing behind those that are NULL.
pub(super) const EMPTY_NULLS: Function = Function {
    name: "empty_nulls",
    returns: |types| Ok(types[0].clone()),
    kernel: |arguments| with_empty_nulls(&arguments[0]),
};

/// `CASE` only marks a row as NULL, and many functions look at its entries and not at the mark.
pub(super) fn empty_nulls(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let marks = match &expr {
        Expr::Case(_) => true,
        Expr::ScalarFunction(call) => call.name() == "nullif",
        _ => false,
    };
    Ok(
        match marks && expr.get_type(schema).is_ok_and(|it| it.is_nested()) {
            true => Transformed::yes(EMPTY_NULLS.call([expr])),
            false => Transformed::no(expr),
        },
    )
}

fn with_empty_nulls(values: &ArrayRef) -> Result<ArrayRef> {
    if values.null_count() == 0 {
        return Ok(values.clone());
    }
    let rows = (0..values.len()).map(|row| values.is_valid(row).then_some(row as u32));
    Ok(take(values, &rows.collect::<UInt32Array>(), None)?)
}

/// Lists of the usual kind, whose items are only those that they show.
pub(super) fn plain(lists: &ArrayRef) -> Result<ListArray> {
    let item = item_of(lists.data_type()).unwrap_or(&DataType::Null);
    let lists = converted(lists, &DataType::new_list(item.clone(), true))?;
    let lists = with_empty_nulls(&lists)?;
    let (field, offsets, items, nulls) = lists.as_list::<i32>().clone().into_parts();
    let (start, end) = (offsets[0] as usize, offsets[offsets.len() - 1] as usize);
    let offsets = OffsetBuffer::from_lengths(offsets.lengths());
    let items = items.slice(start, end - start);
    Ok(ListArray::try_new(field, offsets, items, nulls)?)
}

fn with_items(lists: ListArray, edit: impl Fn(&ArrayRef) -> Result<ArrayRef>) -> Result<ArrayRef> {
    let (_, offsets, items, nulls) = lists.into_parts();
    let items = edit(&items)?;
    let field = Field::new_list_field(items.data_type().clone(), true).into();
    Ok(Arc::new(ListArray::try_new(field, offsets, items, nulls)?))
}

fn item_texts(items: &ArrayRef) -> Result<ArrayRef> {
    match items.as_boolean_opt() {
        Some(truths) => {
            let letter = |it| if it { "t" } else { "f" };
            let letters = truths.iter().map(|it| it.map(letter));
            Ok(Arc::new(letters.collect::<StringViewArray>()))
        }
        None => casts::of_array(items, &DataType::Utf8View, false),
    }
}

fn is_space(letter: char) -> bool {
    letter.is_ascii_whitespace() || letter == '\x0b'
}

fn needs_quotes(item: &str) -> bool {
    item.is_empty()
        || item.eq_ignore_ascii_case("null")
        || item.contains(|it| is_space(it) || "{},\"\\".contains(it))
}

fn read(texts: &ArrayRef, is_nested: bool, may_fail: bool) -> Result<ListArray> {
    let texts = converted(texts, &DataType::Utf8View)?;
    let mut lists = ListBuilder::new(StringViewBuilder::new());
    for text in texts.as_string_view() {
        let items = text.and_then(|it| items_of(it, is_nested));
        if let (Some(text), None, false) = (text, &items, may_fail) {
            return exec_err!(
                "'{text:.200}' is no list of that type: write one as '{{a,b}}', or use string_to_array"
            );
        }
        lists.append_option(items);
    }
    Ok(lists.finish())
}

/// The items that a list's text names. If it `is_nested`, each is the text of a list in turn.
pub(super) fn items_of(text: &str, is_nested: bool) -> Option<Vec<Option<String>>> {
    let inside = text.trim_matches(is_space).strip_prefix('{')?;
    let inside = inside.strip_suffix('}')?;
    if inside.chars().all(is_space) {
        return Some(Vec::new());
    }
    let (mut parts, mut start) = (Vec::new(), 0);
    let (mut depth, mut is_quoted, mut is_escaped) = (0_usize, false, false);
    for (at, letter) in inside.char_indices() {
        match letter {
            _ if std::mem::take(&mut is_escaped) => {}
            '\\' => is_escaped = true,
            '"' => is_quoted = !is_quoted,
            _ if is_quoted => {}
            '{' if is_nested => depth += 1,
            '{' => return None,
            '}' => depth = depth.checked_sub(1)?,
            ',' if depth == 0 => parts.push(&inside[std::mem::replace(&mut start, at + 1)..at]),
            _ => {}
        }
    }
    if depth > 0 || is_quoted || is_escaped {
        return None;
    }
    parts.push(&inside[start..]);
    let item = |part: &str| match part.trim_matches(is_space) {
        "" => None,
        word if word.eq_ignore_ascii_case("null") => Some(None),
        list if is_nested => Some(Some(list.to_owned())),
        _ => unquoted(part.trim_start_matches(is_space)).map(Some),
    };
    parts.into_iter().map(item).collect()
}

/// Spaces at the end count only if they are quoted or escaped. Quotes must enclose the whole item.
fn unquoted(item: &str) -> Option<String> {
    let rest = item.strip_prefix('"');
    let (mut letters, mut text, mut kept) = (rest.unwrap_or(item).chars(), String::new(), 0);
    while let Some(letter) = letters.next() {
        match letter {
            '"' => return (rest.is_some() && letters.all(is_space)).then_some(text),
            '\\' => text.push(letters.next()?),
            _ => text.push(letter),
        }
        if !is_space(letter) {
            kept = text.len();
        }
    }
    text.truncate(kept);
    Some(text)
}
