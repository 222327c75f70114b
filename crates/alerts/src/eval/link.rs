//! The address in the web UI of the rows behind an alert.

use serde_json::json;
use stratum_model::{Nanos, Signal, Tenant};
use stratum_saved::Labels;
use stratum_search::{format_time, services_filter};

use super::{labels::value_of_label, rule::Rule};

/// A stored link as it is given out. Its reader may have several tenants. One that was left out stays so.
pub fn in_tenant(link: &str, tenant: &Tenant) -> String {
    if link.is_empty() {
        return String::new();
    }
    let separator = if link.contains('?') { '&' } else { '?' };
    format!("{link}{separator}tenant={tenant}")
}

impl Rule {
    /// The path and query of its search over the window that ends at `end`, for one `group` or for all.
    pub fn link(&self, group: Option<&Labels>, end: Nanos) -> String {
        let rule = &self.definition;
        let mut filters = rule.filters.clone();
        filters.extend(rule.services.as_deref().map(services_filter));
        if let Some(labels) = group {
            let fields = self.group_fields.iter();
            filters.extend(fields.map(|(name, it)| it.filter(value_of_label(labels.get(name)))));
        }
        self.link_with(&filters, end)
    }

    /// The same, with just these `filters`.
    pub fn link_with(&self, filters: &[String], end: Nanos) -> String {
        let rule = &self.definition;
        let mut parameters = url::form_urlencoded::Serializer::new(String::new());
        parameters.extend_pairs([
            ("q", &rule.query),
            ("from", &format_time(end - rule.window.0)),
            ("to", &format_time(end)),
        ]);
        if !filters.is_empty() {
            parameters.append_pair("filters", &json!(filters).to_string());
        }
        let view = Signal::from(rule.signal).name();
        format!("/{view}?{}", parameters.finish())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::eval::labels::label_value;

    #[track_caller]
    fn check(by: &str, group: &[(&str, &str)], expected: &[&str]) {
        let query = format!("| stats count() by {by}");
        let rule = json!({ "query": query, "window": "1m", "every": "1m", "above": 1 });
        let rule = Rule::unsaved(Tenant::default(), serde_json::from_value(rule).unwrap());
        let labels = group
            .iter()
            .map(|it| (it.0.into(), label_value(it.1).into()));
        let link = rule.link(Some(&labels.collect()), 0);
        let mut parameters = url::form_urlencoded::parse(link.as_bytes());
        let filters = parameters.find(|it| it.0 == "filters").unwrap().1;
        assert_eq!(filters, json!(expected).to_string());
    }

    #[test]
    fn a_link_has_a_filter_for_each_field_of_its_group() {
        check("host as node", &[("node", "a*")], &[r#"host:"a*""#]);
        check("host, pod", &[("pod", "")], &["-host:*", r#"pod:"""#]);
        check("pod", &[("pod", "(empty)")], &[r#"pod:"(empty)""#]);
        let group = [("a_b", "1"), ("a_b_", "2")];
        check("a.b, a_b", &group, &[r#"a.b:"1""#, r#"a_b:"2""#]);
        let start = format!("url:/^{}/", "x".repeat(256));
        check("url", &[("url", &"x".repeat(300))], &[&start]);
    }
}
