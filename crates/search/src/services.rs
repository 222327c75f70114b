//! Which services' rows a search can match, as far as its terms tell.

use stratum_model::ServiceRange;
use stratum_plan::{Comparison, Fixed, Literal, Pattern, Predicate};

use crate::Search;

impl Search {
    /// Whether its answer may depend on the rows of any of these services.
    pub fn may_read(&self, services: &ServiceRange) -> bool {
        self.has_relations() || may_pass(self.predicate(), services)
    }
}

fn may_pass(predicate: &Predicate, services: &ServiceRange) -> bool {
    match predicate {
        Predicate::And(parts) => parts.iter().all(|it| may_pass(it, services)),
        Predicate::Or(parts) => parts.iter().any(|it| may_pass(it, services)),
        Predicate::Not(part) | Predicate::NotTrue(part) => {
            let is_the_only = |name: &&str| {
                *services == ServiceRange::new(name, name)
                    && !services.may_contain(&format!("{name}\0"))
            };
            !names_in(part).iter().flatten().any(is_the_only)
        }
        Predicate::Matches(value, Pattern::Like(pattern)) if value.is(Fixed::Service) => {
            services.may_contain(&start_of(pattern))
        }
        _ => names_in(predicate).is_none_or(|all| all.iter().any(|it| services.contains(it))),
    }
}

/// If it passes just the rows of some named services, those.
fn names_in(predicate: &Predicate) -> Option<Vec<&str>> {
    match predicate {
        Predicate::Compare(value, Comparison::Equal, name) if value.is(Fixed::Service) => {
            Some(vec![name.as_text()?])
        }
        Predicate::In(value, names) if value.is(Fixed::Service) => {
            names.iter().map(Literal::as_text).collect()
        }
        _ => None,
    }
}

/// The text before the first wildcard of a pattern for `LIKE`.
fn start_of(pattern: &str) -> String {
    let mut characters = pattern.chars();
    let next = || match characters.next()? {
        '%' | '_' => None,
        '\\' => characters.next(),
        plain => Some(plain),
    };
    std::iter::from_fn(next).collect()
}

#[cfg(test)]
mod tests {
    use stratum_model::Signal;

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
            assert_eq!(search.may_read(&services), expected, "{text}");
        }
    }
}
