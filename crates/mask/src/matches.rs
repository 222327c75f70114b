//! Which matches of a pattern are masked.
//!
//! A pattern sees a text as it is written, and with its escapes read. In a JSON object it also sees each member, and each
//! member's value. Its whole match is masked, unless that leaves a member only for want of a space between members. So
//! `token=\S+` ends with its string, while `secret.*` takes the rest of the line.

use std::{cell::OnceCell, ops::Range};

use stratum_logparse::places::{self, Member};

use crate::{
    decoded::Decoded,
    fields::place_of_value,
    marks::{Mark, Marks},
    patterns::Pattern,
};

/// Marks the matches of the `patterns` in the `text`.
pub fn mark(patterns: &[Pattern], text: &[u8], marks: &mut Marks) {
    if patterns.is_empty() {
        return;
    }
    let (unescaped, leaves) = (Decoded::of_all_escapes(text), OnceCell::new());
    for pattern in patterns {
        let wide = in_both_forms(pattern, text, unescaped.as_ref());
        if wide.is_empty() {
            continue;
        }
        let leaves: &Vec<Member> = leaves.get_or_init(|| {
            let object = str::from_utf8(text).ok().filter(|it| it.contains('{'));
            let mut members = object.map(places::members).unwrap_or_default();
            members.retain(|it| !it.is_parent);
            members
        });
        // Of each member: what is marked in it by itself, once a match has met it.
        let mut has_own = vec![None; leaves.len()];
        let beyond = OnceCell::new();
        for bytes in wide {
            let first = leaves.partition_point(|it| it.bytes.end <= bytes.start);
            let met = (first..leaves.len()).take_while(|it| leaves[*it].bytes.start < bytes.end);
            let mut is_narrowed = false;
            for at in met {
                let own: &Vec<Range<usize>> = has_own[at].get_or_insert_with(|| {
                    let own = in_member(pattern, text, &leaves[at]);
                    (own.iter()).for_each(|it| marks.add(text, it.clone(), Mark::Secret));
                    own
                });
                let next = own.partition_point(|it| it.start < bytes.end);
                is_narrowed |= own[..next].last().is_some_and(|it| it.end > bytes.start);
            }
            let is_meant = || {
                let beyond = beyond.get_or_init(|| beyond_members(pattern, text, leaves));
                beyond.has_any_in(bytes.clone())
            };
            if !is_narrowed || is_meant() {
                marks.add(text, bytes, Mark::Secret);
            }
        }
    }
}

/// The matches that lie within none of the `leaves`, even once those have spaces around them.
fn beyond_members(pattern: &Pattern, text: &[u8], leaves: &[Member]) -> Marks {
    let (mut spaced, mut spaces, mut copied) = (Vec::new(), Vec::new(), 0);
    for at in leaves.iter().flat_map(|it| [it.bytes.start, it.bytes.end]) {
        spaced.extend(&text[copied..at]);
        spaces.push(spaced.len());
        spaced.push(b' ');
        copied = at;
    }
    spaced.extend(&text[copied..]);
    let mut marks = Marks::default();
    for bytes in in_both_forms(pattern, &spaced, Decoded::of_all_escapes(&spaced).as_ref()) {
        let [first, last] =
            [bytes.start, bytes.end].map(|at| spaces.partition_point(|it| *it < at));
        if first != last || first % 2 == 0 {
            marks.add(text, bytes.start - first..bytes.end - last, Mark::Secret);
        }
    }
    marks
}

/// Those in its value, and those that need its name or its quotes, by their starts.
fn in_member(pattern: &Pattern, text: &[u8], member: &Member) -> Vec<Range<usize>> {
    let matches = |text| in_both_forms(pattern, text, Decoded::of_all_escapes(text).as_ref());
    let (value, place) = (&member.field.bytes, place_of_value(text, &member.field));
    let in_value = Vec::from_iter(
        matches(member.field.value.as_bytes())
            .into_iter()
            .map(place),
    );
    let is_in_value = |bytes: &Range<usize>| {
        let start = bytes.start.max(value.start);
        let same = in_value.get(in_value.partition_point(|it| it.start < start));
        let reaches =
            |it: &Range<usize>| bytes.start == start || it.end >= bytes.end.min(value.end);
        same.is_some_and(|it| it.start == start && reaches(it))
    };
    let offset = member.bytes.start;
    let whole = matches(&text[member.bytes.clone()]).into_iter();
    let whole = whole.map(|it| offset + it.start..offset + it.end);
    let mut all = Vec::from_iter(whole.filter(|it| !is_in_value(it)));
    all.extend(in_value);
    all.sort_unstable_by_key(|it| it.start);
    all
}

/// By their starts, and the longer first.
fn in_both_forms(pattern: &Pattern, text: &[u8], unescaped: Option<&Decoded>) -> Vec<Range<usize>> {
    let mut all = Vec::new();
    pattern.for_each_match(text, |it| all.push(it));
    if let Some(unescaped) = unescaped {
        pattern.for_each_match(&unescaped.text, |it| all.push(unescaped.written(it)));
        all.sort_unstable_by_key(|it| (it.start, std::cmp::Reverse(it.end)));
        all.dedup();
    }
    all
}
