//! Lets searches that differ only in their service be answered by one.

use stratum_plan::{Fixed, Predicate};

use crate::{
    Search,
    syntax::{Expression, Query, Statement, StepKind},
};

/// A search of one service, as a part of one that is grouped by service.
#[derive(Clone, Debug, PartialEq)]
pub struct OfService {
    pub service: String,
    /// Without the service's term. Its groups include `service`.
    pub shared_text: String,
    /// Whether they did before.
    pub was_by_service: bool,
}

impl Search {
    /// `None` unless it names one service and ends in `stats`, whose groups of that service are the same
    /// whichever others are read with it.
    pub fn of_service(&self) -> Option<OfService> {
        let Statement { filter, steps, .. } = &self.statement;
        let StepKind::Stats { measures, groups } = &steps.last()?.kind else {
            return None;
        };
        let is_plain = steps.len() == 1
            && !self.has_relations()
            && measures.iter().all(|it| stands_alone(&it.expression));
        let term = filter
            .typed_parts()
            .into_iter()
            .find_map(|part| match part {
                Query::Term(term) if is_plain && term.field.as_deref() == Some("service") => {
                    Some(term)
                }
                _ => None,
            })?;
        let was_by_service = groups
            .iter()
            .any(|it| it.name.text == "service" && it.alias.is_none());
        let characters = self.text().chars().enumerate();
        let rest = String::from_iter(
            characters
                .filter(|it| !term.whole().contains(&it.0))
                .map(|it| it.1),
        );
        let shared_text = match groups.is_empty() {
            _ if was_by_service => rest.trim().to_owned(),
            true => format!("{} by service", rest.trim()),
            false => format!("{}, service", rest.trim()),
        };
        // Cutting text can change how its neighbours read, so the compiled searches decide.
        let shared = Search::compile(self.signal(), &shared_text).ok()?;
        let is_of_service = Predicate::equals(Fixed::Service, term.value.as_str());
        let mut others = self.predicate().conjuncts().to_vec();
        others.remove(others.iter().position(|it| *it == is_of_service)?);
        (others == shared.predicate().conjuncts()).then(|| OfService {
            service: term.value.clone(),
            shared_text,
            was_by_service,
        })
    }
}

/// Whether it is 0 or nothing without rows, and needs no look at all the matches to tell numbers from durations.
fn stands_alone(expression: &Expression) -> bool {
    match expression {
        Expression::Measure(call) => call.argument.iter().all(|it| it.text == "duration"),
        Expression::CountIf(filter, _) => !filter.has_relations(),
        Expression::Arithmetic(left, '/', right) => stands_alone(left) && stands_alone(right),
        Expression::Arithmetic(..) | Expression::Number(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::Signal;

    use super::*;

    #[track_caller]
    fn check(text: &str, expected: Option<&str>) {
        let found = Search::compile(Signal::Logs, text).unwrap().of_service();
        assert!(found.iter().all(|it| it.service == "cart"));
        assert_eq!(found.map(|it| it.shared_text).as_deref(), expected);
    }

    #[test]
    fn only_a_service_that_narrows_the_whole_search_is_taken_out() {
        check(
            "service:cart level:error | stats count()",
            Some("level:error | stats count() by service"),
        );
        check(
            "é service:\"cart\" | stats count() by host",
            Some("é  | stats count() by host, service"),
        );
        check(
            "service:cart | stats count() by service",
            Some("| stats count() by service"),
        );
        check(
            "service:cart | stats count_if(level:error) / count()",
            Some("| stats count_if(level:error) / count() by service"),
        );
        for text in [
            "service:cart OR timeout | stats count()",
            "-service:cart | stats count()",
            "service:cart* | stats count()",
            "service:cart | stats count() by host | sort -count | limit 1",
            "service:cart | stats count() + 1",
            "service:cart | stats avg(took)",
        ] {
            check(text, None);
        }
    }
}
