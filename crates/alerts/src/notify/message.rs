//! The bodies of notifications.

use itertools::Itertools;
use serde_json::{Value, json};
use stratum_model::{Nanos, Tenant};
use stratum_saved::{Labels, fill_in};
use stratum_search::format_time;

use crate::eval::{
    alert::{Alert, Cause},
    link::in_tenant,
};

/// The `alertname` of a rule that cannot be evaluated. Its own name is then the label `rule`.
const FAILURE_NAME: &str = "StratumRuleFailed";
/// Of the text for a chat. The list beside it has all.
const LINES_MAX: usize = 20;
const LINE_CHARACTERS_MAX: usize = 500;

pub struct Wording<'a> {
    pub tenant: &'a Tenant,
    /// Of the web UI, without a last slash.
    pub site: &'a str,
}

impl Wording<'_> {
    /// As Alertmanager's API takes it. It takes an alert for resolved once `ends` has passed.
    pub fn alert(&self, alert: &Alert, ends: Option<Nanos>) -> Value {
        let annotations = [
            ("summary", Some(alert.summary.clone())),
            ("value", alert.value.map(|it| it.to_string())),
            ("description", self.description(alert)),
        ];
        let annotations = annotations
            .into_iter()
            .filter_map(|(name, text)| Some((name.to_owned(), text?)));
        json!({
            "labels": self.labels(alert),
            "annotations": Labels::from_iter(annotations),
            "startsAt": format_time(alert.began),
            "endsAt": ends.map(format_time),
            "generatorURL": format!("{}{}", self.site, in_tenant(&alert.link, self.tenant)),
        })
    }

    /// Slack and its imitators show `text`. Programs read `alerts`.
    pub fn webhook(&self, changes: &[Alert]) -> Value {
        let more =
            (changes.len() > LINES_MAX).then(|| format!("and {} more", changes.len() - LINES_MAX));
        let mut lines = changes
            .iter()
            .take(LINES_MAX)
            .map(|it| self.line(it))
            .chain(more);
        let with_status = |alert: &Alert| {
            let mut json = self.alert(alert, alert.ended);
            json["status"] = status_of(alert).into();
            json
        };
        json!({ "text": lines.join("\n"), "alerts": Vec::from_iter(changes.iter().map(with_status)) })
    }

    pub fn labels(&self, alert: &Alert) -> Labels {
        let own = match alert.cause {
            Cause::Condition => vec![("alertname", &*alert.rule)],
            Cause::Failure => vec![("alertname", FAILURE_NAME), ("rule", &alert.rule)],
        };
        let own = own.into_iter().chain([("tenant", self.tenant.as_str())]);
        alert
            .labels
            .clone()
            .into_iter()
            .chain(own.map(|(name, value)| (name.into(), value.into())))
            .collect()
    }

    fn description(&self, alert: &Alert) -> Option<String> {
        let template = alert.description.as_ref()?;
        Some(fill_in(template, &self.labels(alert), alert.value))
    }

    fn line(&self, alert: &Alert) -> String {
        let labels = alert
            .labels
            .iter()
            .map(|(name, value)| format!(" {name}={value}"))
            .join("");
        let what = match alert.ended {
            Some(_) if alert.cause == Cause::Failure => {
                format!("{}{labels}: no longer fails to be evaluated", alert.rule)
            }
            Some(_) if !alert.is_end_explained => format!("{}{labels}", alert.rule),
            _ => format!("{}{labels}: {}", alert.rule, alert.summary),
        };
        let description = (self.description(alert))
            .filter(|it| alert.ended.is_none() && !it.is_empty())
            .map_or(String::new(), |it| format!("`{}` ", inert(&it)));
        format!(
            "[{}] `{}` {description}{}{}",
            status_of(alert).to_uppercase(),
            inert(&what),
            self.site,
            in_tenant(&alert.link, self.tenant)
        )
    }
}

fn status_of(alert: &Alert) -> &'static str {
    alert.ended.map_or("firing", |_| "resolved")
}

/// Labels come from logs. Between backticks, this can mention nobody, link nowhere and begin no line.
fn inert(text: &str) -> String {
    let escape = |character: char| match character {
        '&' => "&amp;".into(),
        '<' => "&lt;".into(),
        '>' => "&gt;".into(),
        '`' => "'".into(),
        _ if character.is_control() => " ".into(),
        _ => character.to_string(),
    };
    text.chars().take(LINE_CHARACTERS_MAX).map(escape).collect()
}
