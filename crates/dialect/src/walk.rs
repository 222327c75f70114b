//! Walks the syntax tree, with one compiled copy of the walk.
//!
//! sqlparser's walk is generic over its visitor, and is half a megabyte of machine code for each. Here
//! every visitor goes behind `dyn` first. `clippy.toml` forbids the direct calls.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    Expr, ObjectName, Query, Select, Statement, TableFactor, ValueWithSpan, Visit, VisitMut,
    Visitor, VisitorMut,
};

/// The only type of visitor that sqlparser is given.
struct Erased<'v, V: ?Sized>(&'v mut V);

/// Keeps the value with which a visitor stops, whose type `dyn` would have to name.
struct Stopping<'v, V, B> {
    visitor: &'v mut V,
    flow: ControlFlow<B>,
}

/// Implements a trait of visitors for both wrappers.
macro_rules! forward {
    ($visitor:ident, $($hook:ident: $node:ty),+ $(,)?) => {
        impl $visitor for Erased<'_, dyn $visitor<Break = ()> + '_> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                self.0.$hook(node)
            })+
        }

        impl<V: $visitor> $visitor for Stopping<'_, V, V::Break> {
            type Break = ();

            $(fn $hook(&mut self, node: $node) -> ControlFlow<()> {
                let flow = self.visitor.$hook(node);
                flow.map_break(|value| self.flow = ControlFlow::Break(value))
            })+
        }
    };
}

/// Gives `forward` every hook that sqlparser has.
macro_rules! forward_all {
    ($visitor:ident, $($reference:tt)+) => {
        forward!(
            $visitor,
            pre_visit_query: $($reference)+ Query,
            post_visit_query: $($reference)+ Query,
            pre_visit_select: $($reference)+ Select,
            post_visit_select: $($reference)+ Select,
            pre_visit_relation: $($reference)+ ObjectName,
            post_visit_relation: $($reference)+ ObjectName,
            pre_visit_table_factor: $($reference)+ TableFactor,
            post_visit_table_factor: $($reference)+ TableFactor,
            pre_visit_expr: $($reference)+ Expr,
            post_visit_expr: $($reference)+ Expr,
            pre_visit_statement: $($reference)+ Statement,
            post_visit_statement: $($reference)+ Statement,
            pre_visit_value: $($reference)+ ValueWithSpan,
            post_visit_value: $($reference)+ ValueWithSpan,
        );
    };
}

forward_all!(Visitor, &);
forward_all!(VisitorMut, &mut);

#[expect(clippy::disallowed_methods, reason = "this is the one copy")]
pub(crate) fn walk<V: Visitor>(tree: &impl Visit, visitor: &mut V) -> ControlFlow<V::Break> {
    let flow = ControlFlow::Continue(());
    let mut stopping = Stopping { visitor, flow };
    let _ = tree.visit(&mut Erased::<dyn Visitor<Break = ()>>(&mut stopping));
    stopping.flow
}

#[expect(clippy::disallowed_methods, reason = "this is the one copy")]
pub(crate) fn walk_mut<V: VisitorMut>(
    tree: &mut impl VisitMut,
    visitor: &mut V,
) -> ControlFlow<V::Break> {
    let flow = ControlFlow::Continue(());
    let mut stopping = Stopping { visitor, flow };
    let _ = tree.visit(&mut Erased::<dyn VisitorMut<Break = ()>>(&mut stopping));
    stopping.flow
}

/// Visits each expression before its operands.
pub(crate) fn visit_expressions<B>(
    tree: &impl Visit,
    visit: impl FnMut(&Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    walk(tree, &mut Expressions(visit))
}

/// Visits each expression after its operands, so that what replaces it is not visited again.
pub(crate) fn visit_expressions_mut<B>(
    tree: &mut impl VisitMut,
    visit: impl FnMut(&mut Expr) -> ControlFlow<B>,
) -> ControlFlow<B> {
    walk_mut(tree, &mut Expressions(visit))
}

/// Visits the name of each table.
pub(crate) fn visit_relations<B>(
    tree: &impl Visit,
    visit: impl FnMut(&ObjectName) -> ControlFlow<B>,
) -> ControlFlow<B> {
    walk(tree, &mut Relations(visit))
}

struct Expressions<F>(F);

impl<B, F: FnMut(&Expr) -> ControlFlow<B>> Visitor for Expressions<F> {
    type Break = B;

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

impl<B, F: FnMut(&mut Expr) -> ControlFlow<B>> VisitorMut for Expressions<F> {
    type Break = B;

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<B> {
        self.0(expr)
    }
}

struct Relations<F>(F);

impl<B, F: FnMut(&ObjectName) -> ControlFlow<B>> Visitor for Relations<F> {
    type Break = B;

    fn pre_visit_relation(&mut self, name: &ObjectName) -> ControlFlow<B> {
        self.0(name)
    }
}
