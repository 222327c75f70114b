//! Which services and levels a search reads, as far as its terms tell.

use stratum_model::Selector;
use stratum_plan::{Fixed, Predicate};

use crate::Search;

impl Search {
    /// Picks at least every row on which its answer depends.
    pub fn selector(&self) -> Selector {
        match self.has_relations() {
            true => Selector::ALL,
            false => at_least(self.predicate()),
        }
    }

    /// Picks at least every row that it matches, whatever its relations find.
    pub fn selector_of_matches(&self) -> Selector {
        let mut search = self.clone();
        while search.unresolved().is_some() {
            // No selector stands for this test, or for its negation.
            search.resolve(Predicate::Exists(Fixed::TraceId.into()));
        }
        at_least(search.predicate())
    }
}

fn at_least(predicate: &Predicate) -> Selector {
    match predicate {
        Predicate::And(parts) => Selector::And(parts.iter().map(at_least).collect()),
        Predicate::Or(parts) => Selector::Or(parts.iter().map(at_least).collect()),
        term => term.as_selector().unwrap_or(Selector::ALL),
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::{ServiceRange, Signal};

    use super::*;

    #[test]
    fn a_search_reads_a_service_unless_its_terms_rule_that_out() {
        for (text, expected) in [
            ("service:shop | stats max(ms) by node | limit 5", false),
            ("service:(shop OR cart) timeout", false),
            ("service:sh*", false),
            ("service:my_s*", false),
            ("-service:my_web", false),
            ("service:my_web", true),
            ("service:my_w*", true),
            ("service:*eb", true),
            ("service:shop OR timeout", true),
            ("-service:shop", true),
            ("-(service:my_web timeout)", true),
            ("service:shop in_trace:(timeout)", true),
            ("", true),
        ] {
            let search = Search::compile(Signal::Logs, text).unwrap();
            let services = ServiceRange::new("my_web", "my_web");
            assert_eq!(
                search.selector().may_match_among(&services),
                expected,
                "{text}"
            );
        }
    }
}
