//! `/api/v1/usage`: what each tenant, service and pattern stores, and what that costs.

mod lengths;
mod meter;

use std::{cmp::Reverse, collections::HashMap, fmt::Write, ops::AddAssign};

use axum::{
    Json,
    extract::{Query, Request, State},
    response::IntoResponse,
};
use http::{Method, header::CONTENT_TYPE};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use stratum_http::{
    access::{
        Principal,
        Scope::{Admin, Metrics, Read},
        policy::{Kind::Control, Policy},
    },
    failure::Failure,
};
use stratum_model::{DAY, MINUTE, Signal, Tenant, TimeRange, nanos};
use stratum_plan::{Fixed, Predicate};
use stratum_query_api::search::range::read_range;
use stratum_search::format_time;

use self::lengths::Lengths;
pub use self::meter::Meter;
use crate::{AppState, state::DescribedRouter};

/// Of S3's standard class, in dollars for a gigabyte and a month.
const PRICE_DEFAULT: f64 = 0.023;
/// Of patterns, and of a tenant's services in the metrics.
const LISTED_MAX: usize = 100;

pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let (look, scrape) = (
        Policy::json(Control(&[Read, Admin])),
        Policy::json(Control(&[Metrics, Admin])),
    );
    router
        .route(Method::GET, "/api/v1/usage", look, usage, |it| {
            it.summary("What each service stores, and what that costs")
                .optional::<String>("from", "As in a search. The default is `now-1d`.")
                .optional::<String>("to", "Not included. The default is no end.")
                .optional::<String>("service", "Only this one, with its patterns.")
                .optional::<f64>("price", "Of a gigabyte for a month. The default is 0.023.")
                .gives::<Usage>();
        })
        .route(
            Method::GET,
            "/api/v1/usage/metrics",
            scrape,
            metrics,
            |it| {
                it.summary("The last day's usage of every tenant, for Prometheus")
                    .gives_text();
            },
        )
}

#[derive(Clone, Deserialize)]
struct Parameters {
    from: Option<String>,
    to: Option<String>,
    service: Option<String>,
    price: Option<f64>,
}

#[derive(Serialize, JsonSchema)]
struct Usage {
    from: String,
    to: Option<String>,
    snapshot: u64,
    stale: bool,
    #[serde(flatten)]
    total: Amount,
    /// Of the key's tenant. Here and below, the most bytes come first.
    services: Vec<OfService>,
    /// Only of a `service` that was asked for: its commonest.
    patterns: Vec<OfPattern>,
    /// Only for a key with the scope `admin`.
    tenants: Vec<OfTenant>,
}

#[derive(Clone, Copy, Default, Serialize, JsonSchema)]
struct Amount {
    /// Logs and spans. It is exact.
    records: u64,
    /// An estimate of what they take in the bucket, with their indexes, rollups and summaries.
    bytes: u64,
    /// What their storage would come to, if they went on arriving at this rate and were kept by today's rules.
    monthly_cost: f64,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "ServiceUsage")]
struct OfService {
    service: String,
    #[serde(flatten)]
    amount: Amount,
    logs: Amount,
    spans: Amount,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "PatternUsage")]
struct OfPattern {
    pattern: String,
    signal: &'static str,
    #[serde(flatten)]
    amount: Amount,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "TenantUsage")]
struct OfTenant {
    tenant: String,
    #[serde(flatten)]
    amount: Amount,
}

impl AddAssign for Amount {
    fn add_assign(&mut self, other: Self) {
        self.records += other.records;
        self.bytes += other.bytes;
        self.monthly_cost += other.monthly_cost;
    }
}

fn total(services: &[OfService]) -> Amount {
    let mut total = Amount::default();
    services.iter().for_each(|it| total += it.amount);
    total
}

async fn usage(
    State(node): State<AppState>,
    principal: Principal,
    request: Request,
) -> Result<Json<Usage>, Failure> {
    let Query::<Parameters>(asked) =
        Query::try_from_uri(request.uri()).map_err(Failure::invalid)?;
    let price = Some(asked.price.unwrap_or(PRICE_DEFAULT)).filter(|it| (0.0..1e9).contains(it));
    let price = price.ok_or_else(|| Failure::invalid("`price` is a number such as 0.023"))?;
    let (catalog, is_admin) = (node.catalog()?.clone(), principal.may(Admin));
    let readable = principal.scopes.reach(Read).zip(asked.service.as_ref());
    let may_read = readable.is_some_and(|(readable, service)| readable.contains(service));
    if may_read {
        node.audit().count_as_query(&principal, &request);
    }
    node.query(&principal, async move |queries| {
        let own = queries.tenant.clone();
        let meter = Meter::new(&catalog, queries).await?;
        let [from, to] = [asked.from, asked.to].map(|it| it.filter(|it| !it.is_empty()));
        let times = read_range(
            &from,
            &to,
            TimeRange::since(meter.now.time - DAY),
            meter.now,
        )?;
        let only = asked.service.as_deref();
        let services = by_service(&meter, &own, (times, only), price).await?;
        let mut usage = Usage {
            from: format_time(times.min),
            to: times.max.checked_add(1).map(format_time),
            snapshot: meter.snapshot.number().0,
            stale: meter.snapshot.is_stale(),
            total: total(&services),
            patterns: match services.first().filter(|_| may_read) {
                Some(service) => by_pattern(&meter, times, service).await?,
                None => Vec::new(),
            },
            services,
            tenants: Vec::new(),
        };
        for tenant in meter.tenants().into_iter().filter(|_| is_admin) {
            let amount = match tenant == own {
                true => usage.total,
                false => total(&by_service(&meter, &tenant, (times, only), price).await?),
            };
            usage.tenants.push(OfTenant {
                tenant: tenant.into(),
                amount,
            });
        }
        usage.tenants.sort_by_key(|it| Reverse(it.amount.bytes));
        Ok(Json(usage))
    })
    .await
}

/// Of all services, or of `only` one.
async fn by_service(
    meter: &Meter,
    tenant: &Tenant,
    (times, only): (TimeRange, Option<&str>),
    price: f64,
) -> Result<Vec<OfService>, Failure> {
    let start = times.min.max(meter.start_of(tenant).unwrap_or(0));
    let mut services = HashMap::<_, [Amount; 2]>::new();
    for signal in Signal::ALL {
        let classes = meter.snapshot.classes(tenant, signal);
        let predicate = only.map_or(Predicate::TRUE, |it| Predicate::equals(Fixed::Service, it));
        for it in meter.measure(tenant, signal, times, predicate).await? {
            let class = classes
                .iter()
                .find(|class| class.selector.matches(&it.service, it.level.as_deref()));
            let retention = nanos(class.expect("each row has a class").retention);
            // The part of the range in which such records could be found.
            let first = start.max(meter.now.time.saturating_sub(retention));
            let length = times
                .max
                .min(meter.now.time)
                .saturating_sub(first)
                .max(MINUTE);
            services.entry(it.service).or_default()[usize::from(signal == Signal::Spans)] +=
                Amount {
                    records: it.records,
                    bytes: it.bytes.ceil() as u64,
                    monthly_cost: it.bytes / length as f64 * retention as f64 / 1e9 * price,
                };
        }
    }
    let mut services = Vec::from_iter(services.into_iter().map(|(service, [logs, spans])| {
        let mut amount = logs;
        amount += spans;
        OfService {
            service,
            amount,
            logs,
            spans,
        }
    }));
    services.sort_by(|a, b| (b.amount.bytes, &a.service).cmp(&(a.amount.bytes, &b.service)));
    Ok(services)
}

/// Patterns share their service's bytes by the lengths of their records.
async fn by_pattern(
    meter: &Meter,
    times: TimeRange,
    of: &OfService,
) -> Result<Vec<OfPattern>, Failure> {
    let mut patterns = Vec::new();
    for (signal, all) in [(Signal::Logs, of.logs), (Signal::Spans, of.spans)] {
        let counts = meter
            .patterns(signal, times, &of.service, LISTED_MAX)
            .await?;
        let lengths =
            Lengths::estimate(meter, (signal, times), &of.service, &counts, all.records).await?;
        let total = lengths.total(&counts, all.records);
        for (pattern, records) in counts {
            let share = records as f64 * lengths.of(&pattern) / total;
            let amount = Amount {
                records,
                bytes: (all.bytes as f64 * share) as u64,
                monthly_cost: all.monthly_cost * share,
            };
            patterns.push(OfPattern {
                pattern,
                signal: signal.name(),
                amount,
            });
        }
    }
    patterns.sort_by_key(|it| Reverse(it.amount.bytes));
    patterns.truncate(LISTED_MAX);
    Ok(patterns)
}

/// Apart from `/metrics`, since it runs queries and is the same on every node.
async fn metrics(
    State(node): State<AppState>,
    principal: Principal,
) -> Result<impl IntoResponse, Failure> {
    let catalog = node.catalog()?.clone();
    let work = node.query(&principal, async move |queries| {
        let meter = Meter::new(&catalog, queries).await?;
        let times = TimeRange::since(TimeRange::window(meter.now.time - DAY, MINUTE).min);
        let names = ["records", "bytes", "monthly_dollars"].map(|it| format!("stratum_usage_{it}"));
        let mut gauges = names
            .each_ref()
            .map(|name| format!("# TYPE {name} gauge\n"));
        for tenant in meter.tenants() {
            let services = by_service(&meter, &tenant, (times, None), PRICE_DEFAULT).await?;
            let (largest, rest) = services.split_at(services.len().min(LISTED_MAX));
            let largest = largest.iter().map(|it| (&*it.service, it.amount));
            for (service, it) in
                largest.chain((!rest.is_empty()).then(|| ("(others)", total(rest))))
            {
                let service = service
                    .replace('\\', r"\\")
                    .replace('"', "\\\"")
                    .replace('\n', r"\n");
                let values = [it.records as f64, it.bytes as f64, it.monthly_cost];
                for (gauge, name, value) in itertools::izip!(&mut gauges, &names, values) {
                    writeln!(
                        gauge,
                        "{name}{{tenant=\"{tenant}\",service=\"{service}\"}} {value}"
                    )
                    .ok();
                }
            }
        }
        Ok(gauges.concat())
    });
    Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4")], work.await?))
}
