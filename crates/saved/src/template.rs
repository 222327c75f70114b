//! The part of Prometheus's templates that a rule's description may have: `{{ $labels.NAME }}`, `{{ $labels }}` and
//! `{{ $value }}`.

use std::{collections::BTreeMap, ops::Range};

/// Of one text. This bounds what filling it in can add.
pub(crate) const PLACEHOLDERS_MAX: usize = 32;

pub(crate) enum Placeholder<'t> {
    Label(&'t str),
    Labels,
    Value,
}

impl<'t> Placeholder<'t> {
    /// `None` for any other template.
    fn parse(template: &'t str) -> Option<Self> {
        match template.strip_prefix("{{")?.strip_suffix("}}")?.trim() {
            "$value" => Some(Self::Value),
            "$labels" => Some(Self::Labels),
            other => (other.strip_prefix("$labels."))
                .filter(|name| {
                    name.chars()
                        .all(|it| it.is_ascii_alphanumeric() || it == '_')
                })
                .map(Self::Label),
        }
    }
}

/// The bytes from each `{{` to its `}}`, or else to the end.
pub(crate) fn templates(
    text: &str,
) -> impl Iterator<Item = (Range<usize>, Option<Placeholder<'_>>)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = end + text[end..].find("{{")?;
        end = (text[start..].find("}}")).map_or(text.len(), |it| start + it + 2);
        Some((start..end, Placeholder::parse(&text[start..end])))
    })
}

/// Fills in an alert's `labels` and `value`, as plain text. A label that it lacks is empty, as in Prometheus. Any other
/// template stays as it is, since only new rules are refused for one.
pub fn fill_in(text: &str, labels: &BTreeMap<String, String>, value: Option<f64>) -> String {
    let (mut filled, mut copied) = (String::new(), 0);
    let known = templates(text).filter_map(|(place, it)| Some((place, it?)));
    for (place, placeholder) in known.take(PLACEHOLDERS_MAX) {
        filled += &text[copied..place.start];
        filled += &match placeholder {
            Placeholder::Label(name) => labels.get(name).cloned().unwrap_or_default(),
            Placeholder::Labels => {
                let pairs = labels.iter().map(|(name, it)| format!("{name}={it}"));
                Vec::from_iter(pairs).join(", ")
            }
            Placeholder::Value => value.map_or("no data".into(), |it| it.to_string()),
        };
        copied = place.end;
    }
    filled + &text[copied..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_and_the_value_are_filled_in_once() {
        let labels = [("service", "cart"), ("url", "{{ $value }}")];
        let labels = labels.map(|it| (it.0.to_owned(), it.1.to_owned())).into();
        for (text, expected) in [
            ("{{ $labels.service }} has {{$value}}%", "cart has 2.5%"),
            ("é{{ $labels.url }}é", "é{{ $value }}é"),
            ("{{ $labels }}", "service=cart, url={{ $value }}"),
            ("<{{ $labels.pod }}>", "<>"),
            (
                "{{ $value | humanize }} {{$value}}",
                "{{ $value | humanize }} 2.5",
            ),
            ("{{}} }} $value {{ $value", "{{}} }} $value {{ $value"),
        ] {
            assert_eq!(fill_in(text, &labels, Some(2.5)), expected);
        }
        assert_eq!(fill_in("{{ $value }}", &labels, None), "no data");
    }
}
