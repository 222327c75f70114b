//! Runs one search for whoever asks, be that over HTTP or from within the node.
//!
//! 1. The text and the filters are compiled.
//! 2. The range is fixed, by the node's view of the present.
//! 3. Where the text has two readings that only rows can tell apart, a scan for one row settles it.
//! 4. The [`Route`] answers.
//!
//! All of it runs under [`QueryNode::query_within`], which meters its memory and keeps its deadline.

use schemars::JsonSchema;
use serde::Deserialize;
use stratum_catalog::Catalog;
use stratum_http::{access::Principal, failure::Failure};
use stratum_model::{HOUR, Nanos, Signal, SnapshotNumber, Tenant, TimeRange};
use stratum_query::{Engine, QueryError, Watch};
use stratum_query_http::{
    QueryNode, progressive::start_again, reply_budget::JsonReply, time_spent,
};
use stratum_search::{
    Mistake, Search, WholeLine, ending_early, is_round, parse_time, round_outward,
};
use tokio::time::Instant;

use super::{
    context::{Route, SearchContext, Start},
    range::{Now, ending_now_unless_told, read_range},
};

/// Of a request's `filters`: more than anyone adds by clicking.
const FILTERS_MAX: usize = 32;
const FILTERS_BYTES_MAX: usize = 32 << 10;

#[derive(Clone, Deserialize, JsonSchema)]
pub struct Request<T> {
    /// In the search language, such as `service:checkout level:error "card declined"`. Empty
    /// matches everything.
    #[serde(default)]
    query: String,
    /// Filters that rows must pass too, such as `host:web-1`. Each is read apart from `query`. It
    /// names stored fields, or after `| where` also those that `query` parses.
    #[serde(default)]
    filters: Vec<String>,
    /// Rows have a parsed field `x` as `parsed.x`, so that it hides no column.
    qualify_parsed: Option<bool>,
    /// `logs`, the default, or `spans`.
    signal: Option<String>,
    /// RFC 3339, or such as `now-15m`. The default is `now-1h`, unless the search names a time or a trace.
    from: Option<String>,
    /// Not included. The default is no end, or `now` where the range is divided.
    to: Option<String>,
    /// Lets the server widen `from` and `to` to round times, each by at most a sixtieth of the range
    /// or 10 s, which can make counts far cheaper. The answer gives them, and is exact for them.
    round: Option<bool>,
    /// Reads the `snapshot` of an earlier answer again.
    #[schemars(with = "Option<u64>")]
    snapshot: Option<SnapshotNumber>,
    timeout_ms: Option<u64>,
    allow_partial: Option<bool>,
    #[serde(flatten)]
    particulars: T,
    /// Its part in a progressive answer, if it has one.
    #[serde(skip)]
    pub watch: Option<Watch>,
    /// The only services to read, where a text could not list so many.
    #[serde(skip)]
    pub services: Option<Vec<String>>,
}

/// The answer, as the route `T` gives it over HTTP. Dropping the future stops the search.
pub async fn run<T: Route>(
    node: &QueryNode,
    principal: &Principal,
    request: Request<T>,
) -> Result<JsonReply, Failure> {
    run_with(node, principal, request, T::answer).await
}

/// As [`run`], with another `answer` than the route's own.
pub async fn run_with<
    T: Route,
    A: Send + 'static,
    F: Future<Output = Result<A, Failure>> + Send,
>(
    node: &QueryNode,
    principal: &Principal,
    request: Request<T>,
    answer: impl FnOnce(T, SearchContext) -> F + Clone + Send + 'static,
) -> Result<A, Failure> {
    let catalog = node.catalog()?.clone();
    let timeout = node.timeout_beside(request.particulars.wait(), request.timeout_ms)?;
    let wait_until = Instant::now() + request.particulars.wait().saturating_sub(time_spent());
    let deadline = Instant::now() + timeout;
    let answer = node.query_within(
        principal,
        timeout,
        start_again(request.watch.clone()),
        async move |queries| {
            let (search, line) = request.compile()?;
            let started = Instant::now();
            let (now, asked, stale) = request
                .range(&search, &queries.engine, &catalog, &queries.tenant)
                .await?;
            let times = request.rounded(asked, now, &search, &queries.engine, &queries.tenant);
            let start = Start {
                ends_early: times.max < asked.max.min(now.time - 1),
                starts_late: request.from.is_some()
                    && (search.own_times()).is_some_and(|it| (0..times.min).contains(&it.min)),
                search,
                times,
                is_rounded: request.round == Some(true),
                snapshot: request.snapshot,
                allow_partial: request.allow_partial == Some(true),
                deadline,
                wait_until,
                now,
                started,
                watch: request.watch,
                stale,
            };
            let mut context = SearchContext::new(catalog, queries, start);
            let route = request.particulars;
            if !route.carries_on() {
                if let Some(line) = line {
                    let times = route.times_read(&mut context)?;
                    if !context.has_match(line.search.newest_time(times)).await? {
                        return Err(line.mistake.into());
                    }
                }
                if T::READS_ROWS {
                    refuse_lists(&context).await?;
                }
            }
            if !T::RESOLVES_ITSELF {
                context.resolve(context.times).await?;
            }
            answer(route, context).await
        },
    );
    answer.await
}

impl<T: Route> Request<T> {
    /// With its filters. If the text is no valid query and may be a pasted line, also that reading alone.
    fn compile(&self) -> Result<(Search, Option<WholeLine>), Failure> {
        let name = self.signal.as_deref().unwrap_or("logs");
        let signal = Signal::ALL.into_iter().find(|it| it.name() == name);
        let signal = signal.ok_or_else(|| Failure::invalid("`signal` is \"logs\" or \"spans\""))?;
        let (search, line) = match Search::compile(signal, &self.query) {
            Ok(search) => (search, None),
            Err(mistake) => {
                let line = WholeLine::of(signal, &self.query, &mistake).ok_or(mistake)?;
                (line.search.clone(), Some(line))
            }
        };
        let mut search = filtered(search, &self.filters)?;
        if let Some(services) = &self.services {
            search.keep_services(services);
        }
        if self.qualify_parsed == Some(true) {
            search.qualify_parsed();
        }
        Ok((search, line))
    }

    /// The present, the times to search, and whether those come from a stale snapshot.
    async fn range(
        &self,
        search: &Search,
        engine: &Engine,
        catalog: &Catalog,
        tenant: &Tenant,
    ) -> Result<(Now, TimeRange, bool), Failure> {
        let (now, watch) = (engine.now().await?, self.watch.as_ref());
        let now = watch.map_or(now, |watch| watch.now(now));
        let now = now.timestamp_nanos_opt().unwrap_or_default();
        let end = self
            .to
            .as_ref()
            .and_then(|to| parse_time(to, now))
            .unwrap_or(now);
        let now = Now {
            time: now,
            end: engine.end_of_present(tenant, now).await?,
        };
        let own_times = search.own_times();
        let is_relative = |text: &str| text.starts_with("now");
        let has_relative_start = match &self.from {
            Some(from) => is_relative(from),
            None => self.to.is_none() && own_times.is_none(),
        };
        match self.to.as_deref() {
            Some("now") => engine.rely_on_now(Some(now.end)),
            Some(to) if is_relative(to) => engine.rely_on_now(Some(now.time)),
            Some(_) if has_relative_start => engine.rely_on_now(None),
            None if has_relative_start => engine.rely_on_now(Some(now.end)),
            Some(_) | None => {}
        }
        // This node may not have heard of the current retention, so a snapshot says how far back the rows go.
        let (from, stale) = if let (Some(own), None) = (own_times, &self.from) {
            let snapshot = (catalog.snapshot(self.snapshot).await).map_err(QueryError::from)?;
            // It asks for those whose expiry is disputed too, so that the answer is stale if there are any.
            let in_doubt = (catalog.clock().ok()).and_then(|it| it.hidden_in_doubt(&snapshot));
            let from = in_doubt.map_or(snapshot.expired_before(), |times| times.min);
            (from.max(own.min.min(end - HOUR)), snapshot.is_stale())
        } else {
            (end - HOUR, false)
        };
        let times = read_range(&self.from, &self.to, TimeRange::since(from.max(0)), now)?;
        Ok((now, times, stale))
    }

    /// The times that were `asked` for, with round bounds if it allows those.
    fn rounded(
        &self,
        asked: TimeRange,
        now: Now,
        search: &Search,
        engine: &Engine,
        tenant: &Tenant,
    ) -> TimeRange {
        if self.round != Some(true) || self.snapshot.is_some() && is_round(asked) {
            return asked;
        }
        let end = self.to.as_ref().and_then(|to| parse_time(to, now.time));
        // Whoever pastes an id may have just seen it, and the index finds it at any age.
        let may_end_early =
            end.unwrap_or(now.time) == now.end && self.snapshot.is_none() && !search.names_an_id();
        let cheap = engine.cheap_end(tenant, search.signal(), now.time);
        let cheap = self.watch.as_ref().map_or(cheap, |watch| watch.end(cheap));
        // While clocks disagree, `now-30s` may end days ahead. That earns its start no more leeway.
        let until = if now.end > now.time {
            now.time
        } else {
            Nanos::MAX
        };
        let times = round_outward(ending_now_unless_told(asked, now), until);
        cheap
            .filter(|_| may_end_early)
            .map_or(times, |it| ending_early(times, it))
    }
}

/// Fails if the rows show that a negated value is a list without its `OR`.
async fn refuse_lists(context: &SearchContext) -> Result<(), Failure> {
    let [typed, in_filters] = context.search.possible_lists();
    if let Some(mistake) = context.first_list(typed).await? {
        return Err(mistake.into());
    }
    (context.first_list(in_filters).await?).map_or(Ok(()), |it| Err(in_a_filter(it)))
}

fn filtered(search: Search, filters: &[String]) -> Result<Search, Failure> {
    let bytes: usize = filters.iter().map(String::len).sum();
    if filters.len() > FILTERS_MAX || bytes > FILTERS_BYTES_MAX {
        return Err(Failure::invalid(format!(
            "a search may have {FILTERS_MAX} filters, of {FILTERS_BYTES_MAX} bytes in all"
        )));
    }
    search.filtered(filters).map_err(in_a_filter)
}

fn in_a_filter(mistake: Mistake) -> Failure {
    Failure::invalid(format!("in one of the filters: {}", mistake.message))
}
