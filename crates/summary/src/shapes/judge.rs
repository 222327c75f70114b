//! Puts a query's searches to the templates of a segment.

use stratum_format::derived::Damage;

use super::{
    NO_BODY_TEMPLATE, TEMPLATE,
    dictionary::{Block, Visited},
};
use crate::{Phrase, TemplateRegex, Truth, text::RegexJudge};

/// Judges one block of templates after another.
pub struct TemplateJudge<'a> {
    phrases: &'a [Phrase],
    regexes: Vec<Option<RegexJudge<'a>>>,
}

impl<'a> TemplateJudge<'a> {
    /// A regex that is `None` may give anything.
    pub fn new(phrases: &'a [Phrase], regexes: &'a [Option<TemplateRegex>]) -> Self {
        let regexes = Vec::from_iter(regexes.iter().map(|it| it.as_ref().map(RegexJudge::new)));
        Self { phrases, regexes }
    }

    /// For each template at one of [a segment's extents](super::Segment::template_extents), appends the truth
    /// of each phrase and then of each regex, as a byte.
    pub fn judge(&mut self, bytes: &[u8], truths: &mut Vec<u8>) -> Result<(), Damage> {
        let Self { phrases, regexes } = self;
        let needs_stamps = !regexes.is_empty() || phrases.iter().any(Phrase::may_be_masked);
        let mut block = Block::decode(bytes, needs_stamps)?;
        let (first, width) = (truths.len(), phrases.len() + regexes.len());
        truths.resize(first + block.len() * width, Truth::ANY.to_byte());
        for (number, regex) in (first + phrases.len()..).zip(regexes) {
            if let Some(regex) = regex {
                let own = truths.iter_mut().skip(number).step_by(width);
                judge_each(&block, own, |it| {
                    regex.is_in(it.text, it.numbers, it.hidden)
                })?;
            }
        }
        block.suffixes.make_ascii_lowercase();
        for (number, phrase) in (first..).zip(*phrases) {
            // Where the last template was seen to hold it. Its neighbour mostly starts the same way.
            let (mut end, own) = (None, truths.iter_mut().skip(number).step_by(width));
            judge_each(&block, own, |it| {
                if end.is_none_or(|end| end >= it.shared) {
                    end = phrase.end_in(it.text, it.shared);
                }
                end.map_or_else(|| phrase.is_hidden_in(it.text, it.numbers), |_| Truth::TRUE)
            })?;
        }
        Ok(())
    }
}

/// `judge` is shown the text of each template that has one.
fn judge_each<'a>(
    block: &Block,
    mut truths: impl Iterator<Item = &'a mut u8>,
    mut judge: impl FnMut(Visited) -> Truth,
) -> Result<(), Damage> {
    block.visit(|entry| {
        let truth = match entry.text {
            [TEMPLATE, text @ ..] => judge(Visited {
                text,
                shared: entry.shared.saturating_sub(1),
                ..entry
            }),
            NO_BODY_TEMPLATE => Truth::NULL,
            _ => Truth::ANY,
        };
        *truths.next().expect("there is one for each") = truth.to_byte();
    })
}
