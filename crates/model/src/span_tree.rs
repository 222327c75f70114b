//! The order in which a trace's spans are drawn as a tree.

use std::{
    collections::{HashMap, HashSet},
    hash::Hash,
};

use crate::Nanos;

/// What decides a span's place in its trace.
pub struct TreeNode<Id> {
    pub id: Id,
    pub parent: Option<Id>,
    pub is_server: bool,
    pub start: Nanos,
}

/// The depth and the index of every span, once, each after its parent. That holds even where parents are
/// missing, repeated or in a circle.
///
/// Zipkin's libraries give a call's client span and its server span one id. The client is then the
/// server's parent, and the server is the parent of the spans that name the id.
pub fn tree_order<Id: Copy + Eq + Hash>(spans: &[TreeNode<Id>]) -> Vec<(usize, usize)> {
    let key_of = |span: &TreeNode<Id>| (span.id, span.is_server);
    let keys: HashSet<_> = spans.iter().map(key_of).collect();
    let parent_of = |span: &TreeNode<Id>| {
        let client = span.is_server.then_some((span.id, false));
        let named = span.parent.into_iter();
        let named = named.flat_map(|id| [(id, true), (id, false)]);
        client.into_iter().chain(named).find(|it| keys.contains(it))
    };
    let mut by_start = Vec::from_iter(0..spans.len());
    by_start.sort_by_key(|&index| spans[index].start);
    let mut children = HashMap::<_, Vec<_>>::new();
    for &index in &by_start {
        let siblings = children.entry(parent_of(&spans[index])).or_default();
        siblings.push(index);
    }
    let roots = children.remove(&None).unwrap_or_default();
    let tops = roots.into_iter().chain(by_start);
    let mut stack = Vec::from_iter(tops.rev().map(|index| (0, index)));
    let (mut order, mut is_placed) = (Vec::new(), vec![false; spans.len()]);
    while let Some((depth, index)) = stack.pop() {
        if !std::mem::replace(&mut is_placed[index], true) {
            order.push((depth, index));
            let below = children.remove(&Some(key_of(&spans[index])));
            stack.extend(below.into_iter().flatten().rev().map(|it| (depth + 1, it)));
        }
    }
    order
}
