//! The query strings of Jaeger's API.
//!
//! Invariant: a parameter is applied or refused. A route takes those that it knows out of the list, and
//! [`Parameters::read`] refuses whatever is left.

use std::{collections::BTreeMap, fmt::Display, str::FromStr};

use chrono::{DateTime, Utc};
use stratum_http::failure::Failure;
use stratum_model::{DAY, Nanos, TimeRange, TraceId};
use stratum_query::TraceSearch;

// These are Jaeger's.
const LIMIT_DEFAULT: usize = 100;
const LOOKBACK_DEFAULT: Nanos = 2 * DAY;
const DEPENDENCY_LOOKBACK_DEFAULT: Nanos = DAY;
/// Jaeger's page asks for two, to compare them.
const TRACE_IDS_MAX: usize = 32;
/// Each makes the filter one level deeper.
const TAGS_MAX: usize = 64;
/// The spans that Jaeger's search page highlights, and the state of its graph of the results.
const OF_SEARCH_PAGE: [&str; 7] = [
    "spanLinks",
    "view",
    "decoration",
    "density",
    "hash",
    "showOp",
    "visEncoding",
];

/// Those that have not been taken yet.
pub struct Parameters(Vec<(String, String)>);

impl Parameters {
    /// Gives what `take` makes of a query string, if it takes every parameter.
    pub fn read<T>(
        query: Option<&str>,
        take: impl FnOnce(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let pairs = url::form_urlencoded::parse(query.unwrap_or_default().as_bytes()).into_owned();
        // A form sends the fields that were left blank. But `map[key]=` asks for an empty text.
        let pairs = pairs.filter(|(name, value)| !value.is_empty() || name.ends_with(']'));
        let mut parameters = Self(pairs.filter(|(name, _)| !is_of_display(name)).collect());
        let taken = take(&mut parameters)?;
        match parameters.0.first() {
            Some((name, _)) => Err(Failure::invalid(format!(
                "the parameter '{name}' is not supported in this request: see docs/jaeger.md for those that are"
            ))),
            None => Ok(taken),
        }
    }

    /// For a route that has none.
    pub fn none(query: Option<&str>) -> Result<(), Failure> {
        Self::read(query, |_| Ok(()))
    }

    pub fn take(&mut self, name: &'static str) -> Result<Option<String>, Failure> {
        let mut values = self.take_all(name);
        values.dedup();
        match values.len() {
            0 | 1 => Ok(values.pop()),
            _ => Err(malformed(name, "give it only one value")),
        }
    }

    pub fn required(&mut self, name: &'static str) -> Result<String, Failure> {
        self.take(name)?
            .ok_or_else(|| Failure::invalid(format!("parameter '{name}' is required")))
    }

    /// False unless it is given. The spellings are Go's.
    pub fn flag(&mut self, name: &'static str) -> Result<bool, Failure> {
        self.flag_or(name, false)
    }

    pub fn flag_or(&mut self, name: &'static str, default: bool) -> Result<bool, Failure> {
        match self.take(name)?.map(|it| it.to_lowercase()).as_deref() {
            Some("true" | "t" | "1") => Ok(true),
            Some("false" | "f" | "0") => Ok(false),
            None => Ok(default),
            Some(_) => Err(malformed(name, "expecting true or false")),
        }
    }

    /// Beside an id, these only tell Jaeger's stores where to look, and cannot change the answer.
    pub fn drop_hints_of_time(&mut self) {
        for name in ["start", "end", "lookback", "start_time", "end_time"] {
            self.take_all(name);
        }
    }

    pub fn trace_ids(&mut self) -> Result<Vec<TraceId>, Failure> {
        let ids = self.take_all("traceID");
        if ids.len() > TRACE_IDS_MAX {
            return Err(Failure::invalid(format!(
                "ask for at most {TRACE_IDS_MAX} traces by id at once"
            )));
        }
        ids.iter().map(|id| parse_trace_id(id)).collect()
    }

    /// `now` is asked only if neither end of the range is given.
    pub fn search(
        &mut self,
        now: impl FnOnce() -> Result<Nanos, Failure>,
    ) -> Result<TraceSearch, Failure> {
        let names = [
            "service",
            "operation",
            "minDuration",
            "maxDuration",
            "limit",
        ];
        let start = self.range(now)?;
        Ok(TraceSearch {
            tags: self.tags("tags")?,
            ..self.search_by(names, start)?
        })
    }

    pub fn search_v3(&mut self) -> Result<TraceSearch, Failure> {
        for (name, _) in &mut self.0 {
            if is_name(name, "query.num_traces") {
                "query.search_depth".clone_into(name);
            }
        }
        let mut time = |name| {
            let time: DateTime<Utc> = self
                .required(name)?
                .parse()
                .map_err(|error| malformed(name, error))?;
            let extreme = if time.timestamp() < 0 {
                Nanos::MIN
            } else {
                Nanos::MAX
            };
            Ok::<_, Failure>(time.timestamp_nanos_opt().unwrap_or(extreme))
        };
        let names = [
            "query.service_name",
            "query.operation_name",
            "query.duration_min",
            "query.duration_max",
            "query.search_depth",
        ];
        let start = TimeRange {
            min: time("query.start_time_min")?,
            max: time("query.start_time_max")?,
        };
        Ok(TraceSearch {
            tags: self.tags("query.attributes")?,
            ..self.search_by(names, start)?
        })
    }

    /// `endTs` and `lookback` are milliseconds.
    pub fn dependency_range(
        &mut self,
        now: impl FnOnce() -> Result<Nanos, Failure>,
    ) -> Result<TimeRange, Failure> {
        let (end, lookback) = (
            self.nanos("endTs", 1_000_000)?,
            self.nanos("lookback", 1_000_000)?,
        );
        let min = end
            .map_or_else(now, Ok)?
            .saturating_sub(lookback.unwrap_or(DEPENDENCY_LOOKBACK_DEFAULT));
        Ok(TimeRange {
            min: min.max(0),
            max: end.unwrap_or(Nanos::MAX).max(0),
        })
    }

    /// What the two versions of the search have in common, under other names.
    fn search_by(
        &mut self,
        names: [&'static str; 5],
        start: TimeRange,
    ) -> Result<TraceSearch, Failure> {
        let [service, operation, min, max, limit] = names;
        // As in Jaeger, a bound or a limit of zero is none.
        let [duration_min_ns, duration_max_ns] = [self.duration(min)?, self.duration(max)?]
            .map(|bound| bound.filter(|&nanos| nanos > 0));
        if duration_max_ns.is_some_and(|max| duration_min_ns > Some(max)) {
            return Err(Failure::invalid(format!(
                "'{max}' should be greater than '{min}'"
            )));
        }
        Ok(TraceSearch {
            service: self.take(service)?,
            operation: self.take(operation)?,
            tags: Vec::new(),
            start,
            duration_min_ns,
            duration_max_ns,
            limit: self
                .parsed(limit)?
                .filter(|&limit| limit > 0)
                .unwrap_or(LIMIT_DEFAULT),
        })
    }

    /// `start` and `end` are microseconds, both included.
    fn range(
        &mut self,
        now: impl FnOnce() -> Result<Nanos, Failure>,
    ) -> Result<TimeRange, Failure> {
        let (start, end) = (self.nanos("start", 1000)?, self.nanos("end", 1000)?);
        let min = match start {
            Some(start) => {
                // Jaeger's UI has worked `start` out from it.
                self.take_all("lookback");
                start
            }
            None => end
                .map_or_else(now, Ok)?
                .saturating_sub(self.duration("lookback")?.unwrap_or(LOOKBACK_DEFAULT)),
        };
        Ok(TimeRange {
            min,
            max: end.map_or(Nanos::MAX, |end| end.saturating_add(999)),
        })
    }

    /// From any number of `tag=key:value` and `objects={"key":"value"}`, and of
    /// `objects[key]=value`, which is how gRPC's HTTP gateways spell a map.
    fn tags(&mut self, objects: &'static str) -> Result<Vec<(String, String)>, Failure> {
        let mut tags = Vec::new();
        for tag in self.take_all("tag") {
            let (key, value) = tag
                .split_once(':')
                .ok_or_else(|| malformed("tag", "expecting key:value"))?;
            tags.push((key.to_owned(), value.to_owned()));
        }
        for json in self.take_all(objects) {
            let object: BTreeMap<String, serde_json::Value> =
                serde_json::from_str(&json).map_err(|error| malformed(objects, error))?;
            let text = |value: serde_json::Value| {
                value
                    .as_str()
                    .map_or_else(|| value.to_string(), str::to_owned)
            };
            tags.extend(object.into_iter().map(|(key, value)| (key, text(value))));
        }
        self.0.retain(|(name, value)| {
            let key = name.strip_prefix(objects);
            let key = key.and_then(|it| it.strip_prefix('[')?.strip_suffix(']'));
            tags.extend(key.map(|key| (key.to_owned(), value.clone())));
            key.is_none()
        });
        if tags.len() > TAGS_MAX {
            return Err(Failure::invalid(format!(
                "search by at most {TAGS_MAX} tags"
            )));
        }
        Ok(tags)
    }

    fn nanos(&mut self, name: &'static str, unit: Nanos) -> Result<Option<Nanos>, Failure> {
        Ok(self
            .parsed::<i64>(name)?
            .map(|count| count.saturating_mul(unit)))
    }

    fn duration(&mut self, name: &'static str) -> Result<Option<Nanos>, Failure> {
        let Some(text) = self.take(name)? else {
            return Ok(None);
        };
        let as_in_go = stratum_plan::as_duration(&text).filter(|nanos| *nanos >= 0);
        let in_words = || humantime::parse_duration(&text).map(stratum_model::nanos);
        let nanos = as_in_go.map_or_else(in_words, Ok);
        nanos.map(Some).map_err(|error| malformed(name, error))
    }

    fn parsed<T: FromStr<Err: Display>>(
        &mut self,
        name: &'static str,
    ) -> Result<Option<T>, Failure> {
        self.take(name)?
            .map(|text| text.parse().map_err(|error| malformed(name, error)))
            .transpose()
    }

    fn take_all(&mut self, name: &str) -> Vec<String> {
        let taken = self.0.extract_if(.., |(key, _)| is_name(key, name));
        taken.map(|(_, value)| value).collect()
    }
}

/// Version 3 names its parameters as protobuf does, in either case: `span_kind` or `spanKind`.
fn is_name(key: &str, name: &str) -> bool {
    key == name || name.contains('_') && key.eq_ignore_ascii_case(&name.replace('_', ""))
}

/// Whether it says only how to show an answer. Jaeger's UI passes its page's own on, such as `uiEmbed`, and `_`
/// defeats a cache.
fn is_of_display(name: &str) -> bool {
    let of_ui = name.strip_prefix("ui");
    matches!(name, "prettyPrint" | "raw" | "_")
        || OF_SEARCH_PAGE.contains(&name)
        || of_ui.is_some_and(|it| it.starts_with(char::is_uppercase))
}

/// Jaeger leaves out leading zeros.
pub fn parse_trace_id(text: &str) -> Result<TraceId, Failure> {
    let mut bytes = [0; 16];
    hex::decode_to_slice(format!("{text:0>32}"), &mut bytes)
        .map_err(|_| Failure::invalid("a trace id is at most 32 hex digits"))?;
    Ok(TraceId(bytes))
}

fn malformed(name: &str, error: impl Display) -> Failure {
    Failure::invalid(format!("malformed '{name}' parameter: {error}"))
}

#[cfg(test)]
mod tests {
    use stratum_model::HOUR;

    use super::*;

    fn search(query: &str) -> Result<TraceSearch, Failure> {
        Parameters::read(Some(query), |it| it.search(|| Ok(10 * DAY)))
    }

    #[test]
    fn ranges() {
        let check =
            |query, min, max| assert_eq!(search(query).unwrap().start, TimeRange { min, max });
        check("", 8 * DAY, Nanos::MAX);
        check("lookback=1h", 10 * DAY - HOUR, Nanos::MAX);
        check("start=1&end=2&lookback=custom", 1000, 2999);
        check("end=3600000000&lookback=1h", 0, HOUR + 999);
    }

    #[test]
    fn durations_read_as_in_go() {
        let check = |text, nanos| {
            assert_eq!(
                search(&format!("minDuration={text}"))
                    .unwrap()
                    .duration_min_ns,
                nanos
            )
        };
        check("", None);
        check("0", None);
        check("1.5s", Some(1_500_000_000));
        check(".5s", Some(500_000_000));
        check("0.0169h", Some(60_840_000_000));
        check("1m2s", Some(62_000_000_000));
        check("100us", Some(100_000));
        check("100%C2%B5s", Some(100_000));
    }

    #[test]
    fn tags_come_in_two_forms() {
        let tags = search(r#"tag=url:http://a&tags={"error":"true","n":5}"#)
            .unwrap()
            .tags;
        assert_eq!(
            tags,
            [("url", "http://a"), ("error", "true"), ("n", "5")].map(|(k, v)| (k.into(), v.into()))
        );
    }

    #[test]
    fn a_map_may_be_spelt_key_by_key() {
        let query = "query.start_time_min=2020-01-01T00:00:00Z&query.start_time_max=2020-01-02T00:00:00Z\
                     &query.attributes[http.route]=/pay&query.attributes[user]=";
        let search = Parameters::read(Some(query), Parameters::search_v3).unwrap();
        assert_eq!(
            search.tags,
            [
                ("http.route".into(), "/pay".into()),
                ("user".into(), "".into())
            ]
        );
    }

    #[test]
    fn what_a_form_sends_besides_is_no_condition() {
        let query =
            "service=shop&minDuration&maxDuration=&start=1&lookback=1h&uiEmbed=v0&prettyPrint=true";
        assert_eq!(search(query).unwrap().service.unwrap(), "shop");
    }

    #[test]
    fn the_state_of_jaegers_search_page_is_no_condition() {
        let graph = "service=shop&view=ddg&density=ppe&showOp=1&hash=a1&visEncoding=3&decoration=x";
        assert_eq!(search(graph).unwrap().service.unwrap(), "shop");
        let linked = "spanLinks=%5Bobject%20Object%5D&traceID=1";
        assert_eq!(
            Parameters::read(Some(linked), Parameters::trace_ids)
                .unwrap()
                .len(),
            1
        );
    }

    #[test]
    fn nonsense_is_refused() {
        for query in [
            "tag=x",
            "servce=shop",
            "service=shop&service=bank",
            "tags=[",
            "limit=-1",
            "start=today",
            "minDuration=2s&maxDuration=1s",
            &"tag=a:b&".repeat(65),
        ] {
            assert_eq!(
                search(query).err().map(|failure| failure.status.as_u16()),
                Some(400),
                "{query}"
            );
        }
        assert!(parse_trace_id(&"1".repeat(33)).is_err() && parse_trace_id("+1").is_err());
        assert_eq!(
            parse_trace_id("aB").unwrap().to_string(),
            format!("{:032x}", 0xab)
        );
    }
}
