//! `stratum retention`.

use std::{
    env,
    io::{self, IsTerminal},
    process::ExitCode,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use chrono::{DateTime, Utc};
use serde_json::{Value, json};
use stratum_cli::{Client, Connection, Failure, URL_DEFAULT, agrees, counted, inert, size};
use stratum_model::Tenant;
use stratum_search::{format_retention, is_ambiguous_retention, parse_retention};
use stratum_store::Store;
use tokio::time::{error::Elapsed, timeout};

use super::direct;
use crate::flags::STORE_DEFAULT;

/// Nodes hear of the change with their next heartbeat. Whoever goes on to load old records should
/// find them accepted at the first attempt.
const SPREAD_TIME: Duration = Duration::from_millis(1500);

const ROUTE: &str = "/api/v1/retention";

#[derive(clap::Args)]
pub struct Args {
    /// Such as 30d, 12h, 90min or 6months
    #[arg(value_parser = parse_wanted)]
    duration: Wanted,
    /// The store, whether or not any node is running on it [default: STRATUM_STORE, or
    /// ./stratum-data]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Asks a running node instead, such as http://127.0.0.1:4318 [default, without --store:
    /// STRATUM_URL]
    #[arg(long, conflicts_with = "store")]
    url: Option<String>,
    /// For --url, if the node has keys: one with the scope admin
    #[arg(long, env = "STRATUM_KEY", hide_env_values = true)]
    key: Option<String>,
    /// For --url, for someone whose groups have several. The change is for all tenants all the same
    #[arg(long, env = "STRATUM_TENANT")]
    tenant: Option<String>,
    /// Keeps some records for another time, as in --rule 'level:debug=3d'. The first that matches
    /// decides. These replace all earlier rules, and need a running node
    #[arg(long = "rule", value_name = "[TENANT/][logs/|spans/]QUERY=DURATION", value_parser = parse_rule)]
    rules: Vec<Value>,
    /// Removes all rules. Otherwise they stay as they are
    #[arg(long, conflicts_with = "rules")]
    no_rules: bool,
    /// Only shows what the change would remove. It needs a running node
    #[arg(long)]
    dry_run: bool,
    /// Shortens it without asking. Nothing is asked unless standard input is a terminal
    #[arg(long, short)]
    yes: bool,
}

#[derive(Clone, Copy)]
struct Wanted {
    retention: Duration,
    /// Only someone who is asked may write such a retention.
    may_mean_months: bool,
}

fn parse_wanted(text: &str) -> Result<Wanted, humantime::DurationError> {
    Ok(Wanted {
        retention: humantime::parse_duration(text)?,
        may_mean_months: is_ambiguous_retention(text),
    })
}

/// As the API takes it.
fn parse_rule(text: &str) -> anyhow::Result<Value> {
    let (mut query, retention) = text
        .rsplit_once('=')
        .context("write it as level:debug=3d")?;
    let retention = format_retention(parse_retention(retention).map_err(anyhow::Error::msg)?);
    let mut rule = json!({ "retention": retention });
    while let Some((name, rest)) = query
        .split_once('/')
        .filter(|it| it.0.parse::<Tenant>().is_ok())
    {
        let key = if matches!(name, "logs" | "spans") {
            "signal"
        } else {
            "tenant"
        };
        ensure!(rule.get(key).is_none(), "a rule has only one {key}");
        (rule[key], query) = (name.into(), rest);
    }
    rule["query"] = query.into();
    Ok(rule)
}

/// Each of a list that the API has, as `--rule` takes it.
fn rules_of(list: &Value) -> impl Iterator<Item = String> {
    list.as_array().into_iter().flatten().map(|rule| {
        let parts = [
            ("tenant", "/"),
            ("signal", "/"),
            ("query", "="),
            ("retention", ""),
        ];
        let parts = parts.map(|(key, end)| rule[key].as_str().map(|it| format!("{it}{end}")));
        inert(&String::from_iter(parts.into_iter().flatten()))
    })
}

enum Way {
    Node { url: String, client: Client },
    Store { url: String },
}

/// Exits as the commands that talk to a node do.
pub fn run(args: Args) -> ExitCode {
    let Err(error) = change(args) else {
        return ExitCode::SUCCESS;
    };
    let failure = match error.is::<Elapsed>() {
        true => Failure::Unavailable,
        false => Failure::Other,
    };
    let sorted = error.downcast::<Failure>();
    (sorted.unwrap_or_else(|error| failure(format!("{error:#}")))).report()
}

#[tokio::main]
async fn change(args: Args) -> anyhow::Result<()> {
    // The change soon cannot be undone, so a STRATUM_URL left in the shell must not turn it away from
    // the store that was typed.
    let url = args.url.or_else(|| {
        env::var("STRATUM_URL")
            .ok()
            .filter(|_| args.store.is_none())
    });
    let store = args.store.or_else(|| env::var("STRATUM_STORE").ok());
    let has_rules = args.no_rules || !args.rules.is_empty();
    let needs_local_node = store.is_none() && (has_rules || args.dry_run);
    let url = url.or_else(|| needs_local_node.then(|| URL_DEFAULT.to_owned()));
    let way = match url {
        Some(url) => Way::Node {
            client: Connection::new(url.clone(), args.key)
                .with_tenant(args.tenant)
                .open()?,
            url,
        },
        None => Way::Store {
            url: store.unwrap_or_else(|| STORE_DEFAULT.to_owned()),
        },
    };
    let Wanted {
        retention,
        may_mean_months,
    } = args.duration;
    let mut body = json!({ "retention": format_retention(retention) });
    if has_rules {
        body["rules"] = args.rules.into();
    }
    let is_asked = !args.yes && io::stdin().is_terminal();
    if args.dry_run {
        println!("{}", way.preview(&mut body).await?);
        return Ok(());
    } else if is_asked && has_rules {
        let preview = way.preview(&mut body).await?;
        let question = format!(
            "Records that no rule matches would be kept for {}.\n{preview}\nGo on? [y/N] ",
            in_words(retention)
        );
        ensure!(agrees(&question)?, "the retention is unchanged");
    } else if is_asked {
        confirm(&way, retention, &mut body).await?;
    } else if may_mean_months {
        bail!(Failure::Mistake(
            "`m` could be minutes or months: write `min` or `months`".into()
        ));
    }
    let before = if has_rules {
        way.rules().await?
    } else {
        Vec::new()
    };
    way.set(retention, &body).await?;
    tokio::time::sleep(SPREAD_TIME).await;
    if let Some(rules) = body["rules"].as_array() {
        println!("Rules now in force: {}.", rules.len());
        let kept = Vec::from_iter(rules_of(&body["rules"]));
        for rule in before.iter().filter(|it| !kept.contains(it)) {
            println!("Removed the rule {rule}");
        }
    }
    println!(
        "The retention is now {}. Records that expired more than a grace period ago do not come back.",
        in_words(retention)
    );
    Ok(())
}

/// It visits the store twice, since a visitor may be leading the catalog and must not wait for a
/// person meanwhile.
async fn confirm(way: &Way, wanted: Duration, body: &mut Value) -> anyhow::Result<()> {
    let current = way.get().await?;
    let (Way::Node { url, .. } | Way::Store { url }) = way;
    let Some(question) = question(url, current, wanted, Utc::now()) else {
        return Ok(());
    };
    let preview = match way {
        Way::Node { .. } => way.preview(body).await? + "\n",
        Way::Store { .. } => String::new(),
    };
    ensure!(
        agrees(&(preview + &question))?,
        "the retention is still {}",
        in_words(current)
    );
    ensure!(
        way.get().await? == current,
        "someone else has changed the retention, so nothing was changed"
    );
    Ok(())
}

/// `None` if nothing would be lost.
fn question(
    place: &str,
    current: Duration,
    wanted: Duration,
    now: DateTime<Utc>,
) -> Option<String> {
    let oldest_kept = now
        .checked_sub_signed(chrono::TimeDelta::from_std(wanted).ok()?)?
        .format("%F %T UTC");
    (wanted < current).then(|| {
        format!(
            "This shortens the retention of {place} from {} to {}.\n\
             Every tenant's logs and spans from before {oldest_kept} would expire at once, and be gone for good after the grace period.\n\
             Go on? [y/N] ",
            in_words(current),
            in_words(wanted),
        )
    })
}

/// No unit is short, because `1m` is easily taken for a month. None is over a day, because months
/// vary.
fn in_words(duration: Duration) -> String {
    let mut rest = duration.as_millis();
    let units = [
        ("day", 86_400_000),
        ("hour", 3_600_000),
        ("minute", 60_000),
        ("second", 1000),
        ("millisecond", 1),
    ];
    let parts = units.into_iter().filter_map(|(unit, millis)| {
        let count = rest / millis;
        rest %= millis;
        (count > 0).then(|| format!("{count} {unit}{}", if count == 1 { "" } else { "s" }))
    });
    parts
        .reduce(|larger, smaller| format!("{larger} {smaller}"))
        .unwrap_or_else(|| "no time".to_owned())
}

fn needs_a_node() -> Failure {
    Failure::Mistake("rules and dry runs need a running node: pass --url".into())
}

impl Way {
    async fn get(&self) -> anyhow::Result<Duration> {
        match self {
            Self::Node { client, .. } => {
                let answer: Value = timeout(direct::TIMEOUT, client.get(ROUTE))
                    .await
                    .context("no answer; the retention is unchanged")??;
                Ok(humantime::parse_duration(
                    answer["retention"]
                        .as_str()
                        .context("the node named no retention")?,
                )?)
            }
            Self::Store { url } => {
                let store = Store::open_existing(url)?;
                direct::with_catalog(&store, async |catalog| {
                    Ok(catalog.confirmed_retention_policy().await?.default)
                })
                .await
            }
        }
    }

    async fn rules(&self) -> anyhow::Result<Vec<String>> {
        let Self::Node { client, .. } = self else {
            bail!(needs_a_node())
        };
        let answer = timeout(direct::TIMEOUT, client.get::<Value>(ROUTE)).await;
        let answer = answer.context("no answer; the retention is unchanged")??;
        Ok(rules_of(&answer["rules"]).collect())
    }

    /// What the change in this `body` would remove, in words. From then on it replaces only the rules
    /// that this was told of.
    async fn preview(&self, body: &mut Value) -> anyhow::Result<String> {
        let Self::Node { client, .. } = self else {
            bail!(needs_a_node())
        };
        let preview: Value = client
            .post(&format!("{ROUTE}/preview"), body, direct::TIMEOUT)
            .await?;
        if let Some(current) = preview.get("replaces") {
            body["replaces"] = current.clone();
        }
        let removed = rules_of(&preview["removed_rules"])
            .map(|it| format!("\nIt would remove the rule {it}"));
        let unreachable = rules_of(&preview["unreachable_rules"])
            .map(|it| format!("\nThe rule {it} would never apply, since earlier ones match first"));
        let records = |of: &Value| counted(of["records"].as_u64().unwrap_or_default(), "record");
        let text = |value: &Value| inert(value.as_str().unwrap_or_default());
        let all = preview["services"]
            .as_array()
            .map_or(&[][..], Vec::as_slice);
        let (services, unlisted) = all.split_at(all.len().min(10));
        let more = unlisted.len() as u64 + preview["more_services"].as_u64().unwrap_or_default();
        let more = (more > 0).then(|| format!("\n  and {}", counted(more, "more service")));
        let lines = services.iter().map(|it| {
            format!(
                "\n  {}/{}: {}",
                text(&it["tenant"]),
                text(&it["service"]),
                records(it)
            )
        });
        Ok(format!(
            "This would expire {} at once, about {}. It could be undone for {}.{}",
            records(&preview),
            size(preview["bytes"].as_u64().unwrap_or_default()),
            text(&preview["grace"]),
            String::from_iter(lines.chain(more).chain(removed).chain(unreachable)),
        ))
    }

    async fn set(&self, retention: Duration, body: &Value) -> anyhow::Result<()> {
        match self {
            Self::Store { .. } if body.get("rules").is_some() => bail!(needs_a_node()),
            Self::Node { client, .. } => {
                let answer = timeout(direct::TIMEOUT, client.put(ROUTE, body)).await;
                Ok(answer.context("no answer; the retention may or may not have changed")??)
            }
            Self::Store { url } => {
                let store = Store::open_existing(url)?;
                direct::with_catalog(&store, async |catalog| {
                    catalog.set_retention(retention).await
                })
                .await
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ask(current: &str, wanted: &str) -> Option<String> {
        let [current, wanted] =
            [current, wanted].map(|text| humantime::parse_duration(text).unwrap());
        question(
            "./logs",
            current,
            wanted,
            "2027-03-10T12:00:00Z".parse().unwrap(),
        )
    }

    #[test]
    fn only_a_shorter_retention_is_asked_about_and_in_whole_words() {
        for wanted in ["30d", "1M", "1000000years"] {
            assert_eq!(ask("30d", wanted), None, "{wanted}");
        }
        for (wanted, words, oldest_kept) in [
            ("1m", "1 minute", "2027-03-10 11:59:00"),
            ("49h", "2 days 1 hour", "2027-03-08 11:00:00"),
        ] {
            let question = ask("30d", wanted).unwrap();
            assert!(
                question.contains(&format!("of ./logs from 30 days to {words}.")),
                "{question}"
            );
            assert!(
                question.contains(&format!("from before {oldest_kept} UTC")),
                "{question}"
            );
        }
    }
}
