//! Random SQL, of every function that DataFusion has. With mild arguments it must get DataFusion's
//! own answer; with extreme ones, or with its words shuffled, any answer or refusal that stays
//! within the node's memory.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use datafusion::{
    execution::{SessionState, SessionStateBuilder},
    logical_expr::Volatility,
    prelude::SessionContext,
    sql::sqlparser::keywords::ALL_KEYWORDS,
};
use stratum_fuzz::{IndexedRandom, Rng, SmallRng, edge};
use stratum_model::Signal;

use super::{
    fixture::{Fixture, config},
    hostile::{BYTES_MAX, Target, nest, tower, with_heading},
};
use crate::Config;

/// `@` is an expression, and `#` a literal number.
#[rustfmt::skip]
const OPERATORS: &[&str] = &[
    "(@ || @)", "(@ + @)", "(@ * @)", "(@ % @)", "(@ << @)", "(@ = @)", "(@ AND @)", "(@ ~ @)", "(@ LIKE @)",
    "(@ ILIKE @)",  "(@ @> @)", "(@ BETWEEN @ AND @)", "(@ IN (@, @))", "(@ IS NULL)", "[@, @]",
    "(@)[@]", "(@)[@:@]", "{'a': @, 'b': @}", "MAP {'a': @}", "CASE WHEN @ IS NULL THEN @ ELSE @ END", "(@)::text",
    "(@)::bytea", "TRY_CAST(@ AS BIGINT)", "(@)::timestamp", "(@)::decimal(#, #)", "(@ = ANY(@))", "(-@)",
    "(SELECT max(@) FROM t)", "(@ AT TIME ZONE 'Asia/Tokyo')",
];
/// `$` is a call of an aggregate, and `^` of a window function. Each gives the same rows in
/// whatever order it reads.
const ORDERLESS: &[&str] = &[
    "SELECT @ FROM t",
    "SELECT @ FROM t",
    "SELECT @",
    "SELECT v FROM t WHERE (@) IS NOT NULL",
    "SELECT @ k, count(*) FROM t GROUP BY k",
    "SELECT count(*) FROM t GROUP BY ROLLUP(@, @)",
    "SELECT v, count(@) OVER (PARTITION BY @ ORDER BY @) FROM t",
    "SELECT unnest(@), v FROM t",
    "SELECT DISTINCT @ FROM t, (SELECT @ c FROM t WHERE v < 3)",
    "SELECT v, c FROM t JOIN (SELECT v w, @ c FROM t) ON v % 7 = w",
];
const OTHERS: &[&str] = &[
    "SELECT $ FROM t",
    "SELECT @ k, $ m FROM t GROUP BY k ORDER BY m LIMIT #",
    "SELECT $ OVER (ORDER BY v ROWS BETWEEN # PRECEDING AND # FOLLOWING) FROM t",
    "SELECT $ OVER (PARTITION BY @) FROM t",
    "SELECT string_agg(@, @ ORDER BY @) FROM t",
    "SELECT ^ OVER (ORDER BY @) FROM t",
    "SELECT * FROM t ORDER BY @ LIMIT # OFFSET #",
    "SELECT DISTINCT ON (@) * FROM t LIMIT #",
    "SELECT count(*) FROM generate_series(#, #, #)",
    "SELECT v FROM t WHERE s IN (SELECT @ FROM t) OR EXISTS (SELECT @ FROM t u WHERE u.v = t.v)",
    "EXPLAIN ANALYZE SELECT @ FROM t",
];
#[rustfmt::skip]
const MILD: &[&str] = &[
    "v", "v", "s", "s", "l", "l", "time", "1", "2", "0", "NULL", "0.5", "'a'", "'é,b'", "'%Y'", "'(.)'", "'g'", "'hex'",
    "'day'", "true", "[1, 2]", "['a', NULL]", "[l, l]", "interval '1 day'", "date '2020-01-01'",
    "'%o_%'", r"'[\w ]{1,20}'",
];
#[rustfmt::skip]
const EXTREME: &[&str] = &[
    "#", "#", "#", "-#", "(v * #)", "1e308", "'NaN'::double", "''", "repeat(s, #)", "repeat('%+', #)", "range(#)",
    "array_repeat(s, #)", "interval '# seconds'", "'#'", "'%#Y'", "'.{#}'", "to_timestamp(#)",
    "repeat('(.?)', #)", "'.*z|.'", "(SELECT range(#) FROM range(1))", "(SELECT {'a': range(#)})['a']",
];
/// Those that are planned as a `CASE`, or build a type, are drawn more often than the registry
/// would give them.
#[rustfmt::skip]
const WRAPPERS: &[&str] = &[
    "coalesce(@, @)", "nvl2(@, @, @)", "nullif(@, @)", "CASE @ WHEN @ THEN @ END", "CASE WHEN @ THEN @ END", "(NOT @)",
    "(@ IS TRUE)", "(@ IS DISTINCT FROM @)", "[@]", "struct(@)", "(@)['a']", "lower(@)", "length(@)", "(SELECT @)",
];
/// `?` is an expression of the table before, which is `@`.
const FLOORS: &[&str] = &[
    "SELECT v, ? s, l, time FROM @",
    "SELECT v, ? s, l, time FROM @",
    "SELECT v, ? s, l, time FROM @ WHERE s IS NOT NULL",
    "SELECT DISTINCT v, ? s, l, time FROM @",
    "SELECT v, unnest([?]) s, l, time FROM @",
    "SELECT v, array_agg(?) s, l, time FROM @ GROUP BY v, l, time",
    "SELECT v, lag(?) OVER (ORDER BY v) s, l, time FROM @",
    "SELECT * FROM @ WHERE (?) IS NOT NULL",
    "SELECT v, ? s, l, time FROM @ ORDER BY s LIMIT 100",
    "SELECT v, ? s, l, time FROM @ UNION ALL SELECT 1, NULL, NULL, NULL",
    "SELECT v, ? s, l, time FROM @ LEFT JOIN (SELECT 1 w) ON v = w",
    "SELECT * FROM t WHERE v IN (SELECT v FROM @ WHERE (?) IS NULL)",
];
const TABLES: [&str; 2] = [
    "SELECT v, 'row ' || v s, [v, 1] l, to_timestamp(v) AS time FROM generate_series(1, 300) g(v)",
    "SELECT length(body)::bigint v, body s, [service, host] l, time FROM logs",
];

/// How the refusals start of what DataFusion answers, and we have chosen not to (journal/sql-lists.md). So a
/// line that goes missing from the dialect's lists fails the test.
const UNLISTED: &[&str] = &[
    "a text beside a number in CASE is not supported",
    "arrow_field is not supported",
    "arrow_metadata is not supported",
    "timezone of (text, integer) is not supported",
];

/// No longer text gets past the API, and this test's own copy of it counts as memory held.
const REQUEST_BYTES_MAX: usize = 2 << 20;

struct Writer<'a> {
    random: &'a mut SmallRng,
    names: &'a Names,
    is_mild: bool,
    is_valid: &'a dyn Fn(&str) -> bool,
}

struct Names {
    functions: Vec<String>,
    aggregates: Vec<String>,
    windows: Vec<String>,
}

impl Names {
    fn of(state: &SessionState) -> Self {
        fn sorted<T>(all: &HashMap<String, T>, wanted: impl Fn(&str, &T) -> bool) -> Vec<String> {
            let mut names: Vec<_> = all
                .iter()
                .filter(|(name, it)| wanted(name, it))
                .map(|it| it.0.clone())
                .collect();
            names.sort();
            names
        }
        Self {
            functions: sorted(state.scalar_functions(), |_, function| {
                // The others differ from one engine to the next.
                function.signature().volatility == Volatility::Immutable
            }),
            aggregates: sorted(state.aggregate_functions(), |_, _| true),
            windows: sorted(state.window_functions(), |_, _| true),
        }
    }
}

impl Writer<'_> {
    fn fill(&mut self, template: &str, depth: usize) -> String {
        let mut sql = String::new();
        for (at, piece) in template.split("@>").enumerate() {
            sql += if at > 0 { "@>" } else { "" };
            for character in piece.chars() {
                match character {
                    '@' => sql += &self.expression(depth),
                    '#' if self.is_mild => sql += &self.random.random_range(1..10).to_string(),
                    '#' if self.random.random() => sql += &(edge(self.random) >> 1).to_string(),
                    '#' => sql += &(1_u64 << self.random.random_range(0..24)).to_string(),
                    '$' => sql += &self.call(&self.names.aggregates, depth),
                    '^' => sql += &self.call(&self.names.windows, depth),
                    other => sql.push(other),
                }
            }
        }
        sql
    }

    fn one_of(&mut self, templates: &[&str], depth: usize) -> String {
        let template = templates.choose(self.random).unwrap();
        self.fill(template, depth)
    }

    fn expression(&mut self, depth: usize) -> String {
        match self.random.random_range(0..8) {
            0..5 if depth == 0 => self.call(&self.names.functions, 1),
            0 if depth < 3 => self.call(&self.names.functions, depth + 1),
            1 | 5 | 6 if depth < 1 + self.random.random_range(0..2) => {
                self.one_of(OPERATORS, depth + 1)
            }
            2..5 if !self.is_mild => self.one_of(EXTREME, depth),
            _ => self.one_of(MILD, depth),
        }
    }

    fn call(&mut self, names: &[String], depth: usize) -> String {
        let (name, count) = (
            names.choose(self.random).unwrap(),
            *[1, 1, 2, 2, 3, 3, 4].choose(self.random).unwrap(),
        );
        // The rest of what that function reports is how its argument was planned.
        let part = if self.is_mild && name == "arrow_field" {
            "['data_type']"
        } else {
            ""
        };
        format!(
            "{name}({}){part}",
            self.fill(&["@"; 4][..count].join(", "), depth.max(1))
        )
    }

    /// A few calls and operators around `@`, which if possible can be given their own result.
    fn step(&mut self, table: &str) -> String {
        let mut step = String::new();
        for _ in 0..30 {
            step = "§".to_owned();
            for _ in 0..self.random.random_range(1..4) {
                let wrapper = match self.random.random_range(0..3) {
                    0 => OPERATORS.choose(self.random).unwrap().replace("@>", "<>"),
                    1 => WRAPPERS.choose(self.random).unwrap().to_string(),
                    _ => {
                        let arguments = ["@"; 3][..self.random.random_range(1..4)].join(", ");
                        format!(
                            "{}({arguments})",
                            self.names.functions.choose(self.random).unwrap()
                        )
                    }
                };
                let places: Vec<_> = wrapper.match_indices('@').map(|(at, _)| at).collect();
                let at = *places.choose(self.random).unwrap();
                step = self.fill(&wrapper[..at], 3) + &step + &self.fill(&wrapper[at + 1..], 3);
            }
            step = step.replace('§', "@");
            if (self.is_valid)(&format!("SELECT {} FROM ({table})", nest(&step, 2, "s"))) {
                break;
            }
        }
        step
    }

    fn query(&mut self) -> String {
        let table = TABLES.choose(self.random).unwrap();
        let height = self.random.random_range(1..40);
        // A step that is given its own result.
        let step = self.expression(0);
        let query = match self.random.random_range(0..12) {
            _ if self.is_mild => self.one_of(ORDERLESS, 0),
            0 => {
                let chain = tower(
                    "SELECT * FROM t",
                    &format!("SELECT v, {step} s, l, time FROM @"),
                    height,
                    "SELECT * FROM @",
                );
                format!("SELECT * FROM ({chain}) WHERE s IS NOT NULL")
            }
            1 if step.matches("(s").count() == 1 => {
                format!(
                    "SELECT {} FROM t",
                    nest(&step.replace('@', "").replace("(s", "(@"), height, "s")
                )
            }
            10 => {
                let floor = FLOORS
                    .choose(self.random)
                    .unwrap()
                    .replace('?', &self.step(table).replace('@', "s"));
                let chain = tower(
                    "SELECT * FROM t",
                    &floor,
                    height / self.random.random_range(1..4),
                    "SELECT * FROM @",
                );
                format!("SELECT * FROM ({chain}) WHERE s IS NOT NULL")
            }
            11 => format!(
                "SELECT {} FROM t",
                nest(
                    &self.step(table),
                    height / self.random.random_range(1..4),
                    "s"
                )
            ),
            2..6 => self.one_of(OTHERS, 0),
            _ => self.one_of(ORDERLESS, 0),
        };
        match query.strip_prefix("EXPLAIN ANALYZE") {
            Some(query) => format!("EXPLAIN ANALYZE WITH t AS ({table}) {query}"),
            None => format!("WITH t AS ({table}) {query}"),
        }
    }

    /// Repeats some words, and puts keywords among them.
    fn garble(&mut self, sql: &str) -> String {
        let mut words: Vec<_> = sql
            .split_inclusive([' ', '(', ')', '[', ']'])
            .map(str::to_owned)
            .collect();
        for _ in 0..self.random.random_range(1..3) {
            let at = self.random.random_range(0..words.len());
            if self.random.random() {
                let after = [" ", " ", "(", "<"].choose(self.random).unwrap();
                words.insert(
                    at,
                    format!("{}{after}", ALL_KEYWORDS.choose(self.random).unwrap()),
                );
            }
            let end = words.len().min(at + self.random.random_range(1..8));
            let (some, times) = (
                words[at..end].concat(),
                *[0, 2, 20, 45, 120, 2000].choose(self.random).unwrap(),
            );
            let repeated = some.repeat(times.min(REQUEST_BYTES_MAX / some.len().max(1)));
            words.splice(at..end, [repeated]);
        }
        words.concat()
    }
}

#[test]
fn fuzz_sql() {
    Target::with(|target| {
        let plain = target.fixture.plain();
        let state = plain.state();
        // Some of DataFusion's functions answer otherwise for a constant than for a column. Then
        // ours must be one of its two.
        let mut row_by_row = state.clone();
        row_by_row
            .config_mut()
            .options_mut()
            .set("datafusion.execution.batch_size", "1")
            .unwrap();
        let row_by_row = SessionContext::new_with_state(row_by_row);
        // Its optimiser may drop a mistake that ours keeps.
        let unoptimised = SessionStateBuilder::from(state.clone())
            .with_optimizer_rules(Vec::new())
            .build()
            .into();
        let names = Names::of(&state);
        let is_valid = &|sql: &str| target.is_valid(&state, sql);
        stratum_fuzz::run(1500, BYTES_MAX, |random| {
            let mut writer = Writer {
                is_mild: random.random_ratio(1, 3),
                random,
                names: &names,
                is_valid,
            };
            let mut sql = writer.query();
            if !writer.is_mild && writer.random.random_ratio(1, 4) {
                sql = writer.garble(&sql);
            }
            stratum_fuzz::show(&sql);
            let answer = target.ask(
                &sql,
                Duration::from_millis(if writer.is_mild { 300_000 } else { 200 }),
            );
            match &answer {
                _ if !writer.is_mild => {}
                Ok(batches) => {
                    let given = with_heading(batches);
                    let mut references = [&plain, &row_by_row]
                        .into_iter()
                        .filter_map(|it| target.expected(it, &sql));
                    if let Some(expected) = references.next().filter(|expected| *expected != given)
                        && references.all(|other| other != given)
                        && !target.differs_by_dialect(&plain, &sql, batches)
                        && !target.is_as_if_restated(&plain, &sql, batches)
                    {
                        let first = expected
                            .iter()
                            .zip(&given)
                            .find(|(expected, given)| expected != given);
                        panic!(
                            "a wrong answer to {sql}: {} lines for {}, {first:?}",
                            given.len(),
                            expected.len()
                        );
                    }
                }
                Err(error) => {
                    let is_rightly_refused = target.expected(&plain, &sql).is_none()
                        || target.refusal(&unoptimised, &sql).as_ref() == Some(error)
                        || UNLISTED.iter().any(|it| error.to_string().starts_with(it));
                    assert!(is_rightly_refused, "{:.200}, for {sql}", error.to_string());
                }
            }
            answer.is_ok()
        });
    });
}

/// Only a node that holds the cluster's secret can send these, and what it says is believed. So an
/// answer may be wrong.
#[test]
fn fuzz_fan_out() {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    let mut fixture = runtime.block_on(Fixture::new(1));
    for minute in 0..24 {
        runtime.block_on(fixture.flush(Signal::Logs, 50, minute..minute + 1, 100));
    }
    let seed = Arc::new(AtomicU64::new(0));
    let peer = runtime.block_on(fixture.garbling_peer(seed.clone()));
    stratum_fuzz::run(100, BYTES_MAX, |random| {
        let _entered = runtime.enter();
        seed.store(random.random(), Relaxed);
        // A new engine has not learnt to shun the peer.
        let peer_timeout = Duration::from_secs(1);
        fixture.fan_out_with(
            [&peer],
            Config {
                fan_out_above_bytes: 0,
                cache_bytes: 0,
                peer_timeout,
                ..config()
            },
        );
        let failed = peer.failed.load(Relaxed);
        runtime
            .block_on(fixture.sql(super::fan_out::QUERIES.choose(random).unwrap()))
            .is_ok()
            && peer.failed.load(Relaxed) == failed
    });
}
