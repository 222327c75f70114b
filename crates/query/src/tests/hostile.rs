//! SQL that once crashed a node, exhausted its memory or held a thread for ever, and plain SQL that
//! the cures must leave alone.

use std::{
    panic::AssertUnwindSafe,
    time::{Duration, Instant},
};

use arrow::{array::RecordBatch, util::display::ArrayFormatter};
use datafusion::{execution::SessionState, prelude::SessionContext};
use futures::FutureExt;
use stratum_model::{Signal, Tenant};
use tokio::runtime::Runtime;

use super::fixture::{Fixture, config, lines, workers};
use crate::{Config, Engine, QueryError, SqlRequest};

/// Of a node with `--memory 512MiB`, all that queries may use at their worst.
pub const BYTES_MAX: usize = 320 << 20;

/// The engine of a small node, on one thread so that all its memory is counted, and its workers.
pub struct Target {
    runtime: Runtime,
    pub fixture: Fixture,
}

impl Target {
    pub fn with(test: impl FnOnce(&Self) + Send) {
        let run = || {
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap();
            let fixture = runtime.block_on(async {
                let mut fixture = Fixture::new(1).await;
                fixture.flush(Signal::Logs, 1000, 0..60, 100).await;
                let config = Config {
                    memory_bytes: 80 << 20,
                    cache_bytes: 8 << 20,
                    cores: 1,
                    workers: Some(workers()),
                    ..config()
                };
                Fixture {
                    engine: Engine::new(fixture.catalog.clone(), fixture.store.clone(), config),
                    ..fixture
                }
            });
            test(&Self { runtime, fixture });
        };
        let thread = std::thread::Builder::new().stack_size(16 << 20);
        std::thread::scope(|scope| thread.spawn_scoped(scope, run).unwrap().join().unwrap());
    }

    pub fn ask(&self, sql: &str, timeout: Duration) -> Result<Vec<RecordBatch>, QueryError> {
        let request = SqlRequest {
            timeout,
            ..Fixture::request(sql)
        };
        Ok(self
            .runtime
            .block_on(self.fixture.engine.sql(&Tenant::default(), request))?
            .value
            .batches)
    }

    /// Whether DataFusion alone finds its names and types in order. Nothing is computed.
    pub fn is_valid(&self, plain: &SessionState, sql: &str) -> bool {
        let plan = self.runtime.block_on(plain.create_logical_plan(sql));
        plan.and_then(|plan| {
            plain
                .analyzer()
                .execute_and_check(plan, plain.config_options(), |_, _| {})
        })
        .is_ok()
    }

    /// Why DataFusion alone refuses it, if it does.
    pub fn refusal(&self, plain: &SessionContext, sql: &str) -> Option<QueryError> {
        self.collect(plain, sql)?.err().map(QueryError::from)
    }

    /// `None` if it panics.
    fn collect(
        &self,
        plain: &SessionContext,
        sql: &str,
    ) -> Option<datafusion::error::Result<Vec<RecordBatch>>> {
        let answer = AssertUnwindSafe(async { plain.sql(sql).await?.collect().await });
        stratum_fuzz::uncounted(|| self.runtime.block_on(answer.catch_unwind()).ok())
    }

    /// What DataFusion alone answers, as `with_heading` writes it.
    pub fn expected(&self, plain: &SessionContext, sql: &str) -> Option<Vec<String>> {
        stratum_fuzz::uncounted(|| Some(with_heading(&self.collect(plain, sql)?.ok()?)))
    }
}

/// The names and types of the columns, if there are rows, and then the rows in order of their text.
pub fn with_heading(batches: &[RecordBatch]) -> Vec<String> {
    let schema = batches
        .iter()
        .find(|batch| batch.num_rows() > 0)
        .map(RecordBatch::schema_ref);
    let fields = schema.into_iter().flat_map(|schema| schema.fields());
    let heading = fields.flat_map(|field| [field.name().clone(), field.data_type().to_string()]);
    // A type can name a time zone that there is not, and then the rows have no text.
    let mut columns = batches.iter().flat_map(|batch| batch.columns());
    let has_text =
        columns.all(|column| ArrayFormatter::try_new(column, &Default::default()).is_ok());
    heading
        .chain(sorted_lines(if has_text { batches } else { &[] }))
        .collect()
}

fn sorted_lines(batches: &[RecordBatch]) -> Vec<String> {
    let mut lines = lines(batches);
    lines.sort();
    lines
}

/// `template` put in place of its own `@`, `depth` times over.
pub fn nest(template: &str, depth: usize, core: &str) -> String {
    (0..depth).fold(core.to_owned(), |inner, _| template.replace('@', &inner))
}

/// A chain of `WITH` tables, each made of the one before, which is `@`.
pub fn tower(first: &str, step: &str, height: usize, last: &str) -> String {
    let on = |template: &str, floor: usize| template.replace('@', &format!("t{floor}"));
    let steps: String = (0..height)
        .map(|floor| format!(", t{} AS ({})", floor + 1, on(step, floor)))
        .collect();
    format!("WITH t0 AS ({first}){steps} {}", on(last, height))
}

fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    (0..count).map(item).collect::<Vec<_>>().join(", ")
}

const ROWS: &str = "generate_series(1, 8192) g(v)";
const LONG: &str = "(SELECT max(repeat('x', 500000 + v)) s FROM generate_series(1, 1) g(v))";

/// Enough for any statement that ends by itself, even on a busy machine.
const AMPLE: Duration = Duration::from_secs(300);
/// How long after its deadline a statement may end. It takes milliseconds on an idle machine.
const LATENESS_MAX: Duration = Duration::from_secs(10);

/// Whatever becomes of the statement, it ends on time, and the node holds little memory for it and
/// answers the next.
fn outcome_of(target: &Target, sql: &str, timeout: Duration) -> Result<(), QueryError> {
    let started = Instant::now();
    let (outcome, bytes) = stratum_fuzz::peak_bytes(0, || target.ask(sql, timeout).map(drop));
    let took = started.elapsed();
    assert!(took < timeout + LATENESS_MAX, "{sql:.300}: took {took:?}");
    assert!(bytes < BYTES_MAX, "{sql:.300}: {bytes} bytes");
    let next = target.ask("SELECT count(*) FROM logs", AMPLE);
    assert_eq!(
        next.map(|it| lines(&it)),
        Ok(vec!["1000".to_owned()]),
        "after {sql:.300}"
    );
    outcome
}

/// For a statement that may run out of time or of memory, whichever comes first.
fn check(target: &Target, sql: &str) {
    let outcome = outcome_of(target, sql, Duration::from_millis(700));
    assert!(
        !matches!(
            outcome,
            Err(QueryError::Internal(_) | QueryError::Unavailable(_))
        ),
        "{sql:.300}: {outcome:?}"
    );
}

fn check_answered(target: &Target, sql: &str) {
    assert_eq!(outcome_of(target, sql, AMPLE), Ok(()), "{sql:.300}");
}

fn check_out_of_time(target: &Target, sql: &str) {
    let outcome = outcome_of(target, sql, Duration::from_millis(300));
    assert_eq!(outcome, Err(QueryError::Deadline), "{sql:.300}");
}

/// The statement has the time to grow as large as it can.
fn check_fits_or_is_too_large(target: &Target, sql: &str) {
    let outcome = outcome_of(target, sql, AMPLE);
    assert!(
        matches!(outcome, Ok(()) | Err(QueryError::TooLarge(_))),
        "{sql:.300}: {outcome:?}"
    );
}

#[test]
fn sql_that_planning_cannot_survive_ends_alone() {
    let all = "SELECT * FROM @";
    Target::with(|target| {
        let check = |sql: String| check(target, &sql);
        check(format!("SELECT 1{}", "+1".repeat(120_000)));
        check(format!("SELECT 1{}", "+1".repeat(8000)));
        check(format!("SELECT 1{}", " UNION SELECT 1".repeat(4000)));
        check(format!("SELECT NULL::INT{}", "[]".repeat(1000)));
        check(format!("SELECT NULL::{}", "ARRAY<".repeat(4000)));
        check(format!("{}SELECT 1", "EXPLAIN ".repeat(8000)));
        for opening in ["CAST(", "position(", "ARRAY[", "INTERVAL ", "a.not-"] {
            check(format!("SELECT {}", opening.repeat(45)));
        }
        check(format!(
            "SELECT 1 FROM {}",
            list(100, |at| format!("logs a{at}"))
        ));
        check(format!("SELECT {}", list(30_000, |at| at.to_string())));
        check(tower(
            "SELECT 1 x",
            "SELECT * FROM @ UNION ALL SELECT * FROM @",
            40,
            all,
        ));
        check(format!(
            "SELECT {} FROM logs",
            nest(
                "CASE WHEN repeat(@, 9) IS NULL THEN 'a' ELSE 'b' END",
                15,
                "body"
            )
        ));
        check(tower(
            "SELECT 1 x",
            "SELECT (SELECT x FROM @) + (SELECT x FROM @) x",
            40,
            all,
        ));
        check(format!(
            "SELECT 1 FROM {ROWS} GROUP BY CUBE({})",
            list(30, |at| format!("v + {at}"))
        ));
        let ones = list(20_000, |_| "1".into());
        check(format!("SELECT v IN ({ones}) FROM {ROWS} GROUP BY {ones}"));
        check(format!(
            "SELECT {} FROM {ROWS}",
            nest("(@ > ALL([true, v > 1]))", 15, "(v > 0)")
        ));
        check(format!(
            "SELECT {}",
            nest("length(map(@, 'a', 'b', 'c'))", 23, "'a'")
        ));
        let numbers = format!("SELECT v x FROM {ROWS}");
        check(tower(
            &numbers,
            "SELECT x+x+x+x x FROM @",
            16,
            "SELECT * FROM @ WHERE x > 1",
        ));
        check(tower(
            &numbers,
            "SELECT struct(x, x, x, x) x FROM @",
            16,
            all,
        ));
        check(format!(
            "SELECT {} FROM {ROWS}",
            nest("(@ BETWEEN true AND (v > 2))", 22, "(v > 0)")
        ));
        check(format!(
            "SELECT {} FROM logs",
            nest("coalesce(@, host)", 24, "host")
        ));
        check(tower(
            &numbers,
            &format!("SELECT {} x FROM @", nest("[@]", 10, "x")),
            40,
            all,
        ));
        check(format!(
            "SELECT {} FROM logs",
            nest("length(@)", 30, "body")
        ));
        check(format!(
            "SELECT {}",
            nest("length(@)", 12, &format!("'{}'", "x".repeat(200_000)))
        ));
        let step = "SELECT length(x) + 1 x FROM @";
        check(tower(
            &numbers,
            step,
            30,
            "SELECT * FROM @ WHERE x IS NOT NULL",
        ));
        check(format!(
            "SELECT {} FROM logs",
            nest("(SELECT @)", 23, "body")
        ));
        let step = "SELECT CASE WHEN x THEN true END x FROM @ WHERE x IS NOT NULL";
        check(tower("SELECT host > 'a' x FROM logs", step, 18, all));
        check(format!(
            "SELECT {} FROM logs",
            nest("coalesce(@, host)", 15, "host")
        ));
        for value in [
            "(@ IS DISTINCT FROM v)::text",
            "((@ IS DISTINCT FROM 'a') || 'a')",
        ] {
            check(format!(
                "SELECT {} FROM {ROWS}",
                nest(value, 22, "(v || 'a')")
            ));
        }
        check(nest("WITH t AS (@) SELECT 1", 23, "SELECT 1"));
        let in_case = |call: &str| format!("CASE WHEN host IS NULL THEN {call} ELSE body END");
        check(format!(
            "SELECT {} FROM logs",
            nest(&in_case("array_repeat(@, 2)"), 20, "body")
        ));
        check(format!(
            "SELECT {} FROM logs",
            nest(&in_case("lower(@)"), 20, "body")
        ));
        check(format!(
            "SELECT {} FROM logs",
            nest("coalesce(host, lower(@))", 20, "body")
        ));
        let step = format!("SELECT host, {} body FROM @", in_case("lower(body)"));
        check(tower("SELECT * FROM logs", &step, 12, all));
        check(format!(
            "SELECT {}",
            list(900, |at| format!(r"'a' ~ '\w{{100}}{at}'"))
        ));
        check("SELECT NULL::BIGINT[1000000000]".into());
        check(format!(
            "SELECT arrow_cast(NULL, 'FixedSizeBinary(2000000000)') FROM {ROWS}"
        ));
        check("SELECT * FROM generate_series(1, length(repeat('x', 2000000000)))".into());
    });
}

/// The parser limits its depth on most paths, but not on all.
#[test]
fn no_run_of_one_keyword_ends_the_node() {
    Target::with(|target| {
        for keyword in datafusion::sql::sqlparser::keywords::ALL_KEYWORDS {
            for start in [
                "",
                "SELECT ",
                "SELECT 1::",
                "SELECT 1 FROM ",
                "SELECT 1 FROM a ",
            ] {
                let sql = format!("{start}{}", format!("{keyword} ").repeat(4000));
                let _ = target.ask(&sql, AMPLE);
            }
        }
        check(
            target,
            &format!("SELECT {}'1 day'", "INTERVAL ".repeat(8000)),
        );
    });
}

#[test]
fn sql_that_would_outgrow_the_node_ends_alone() {
    let (long_literal, texts) = (
        format!("'{}'", "x".repeat(200_000)),
        format!("SELECT 'row ' || v x FROM {ROWS}"),
    );
    Target::with(|target| {
        // These take time, and little memory.
        for call in [
            "array_has_all(range(300000), range(300000))",
            "levenshtein(repeat('a', 500000), repeat('b', 500000))",
            "btrim(repeat('é', 1000000), repeat('a', 100000) || 'é')",
            "strpos(repeat('a', 10000000), repeat('a', 100000) || 'b')",
        ] {
            check(target, &format!("SELECT {call}"));
        }
        // This grows, but too slowly to wait for its end.
        let slow = format!(
            "SELECT lower(CASE {} END) FROM range(3) g(v)",
            (0..30)
                .map(|at| format!(
                    "WHEN v = {at} AND (SELECT range(1000000) FROM range(1)) IS NULL THEN 'a'"
                ))
                .collect::<Vec<_>>()
                .join(" ")
        );
        let outcome = outcome_of(target, &slow, Duration::from_secs(10));
        assert!(
            matches!(
                outcome,
                Ok(()) | Err(QueryError::TooLarge(_) | QueryError::Deadline)
            ),
            "{outcome:?}"
        );
        let check = |sql: String| check_fits_or_is_too_large(target, &sql);
        for call in [
            "repeat('x', 2000000000)",
            "lpad('x', 2000000000)",
            "range(1000000000)",
            "generate_series(timestamp '2000-01-01', timestamp '2100-01-01', interval '1 second')",
            "array_repeat(1, 500000000)",
            "array_resize([1], 500000000, 0)",
            "array_to_string(range(100000), repeat('x', 20000))",
            "array_replace_all(array_repeat('a', 50000), 'a', repeat('x', 40000))",
            &nest("replace(@, 'x', 'xxxxxxxxxx')", 9, "'xx'"),
        ] {
            check(format!("SELECT {call}"));
        }
        for value in [
            "rpad('x', 200000 + v)",
            "range(50000)",
            &nest("regexp_replace(@, '.', 'xxxxxxxxxx', 'g')", 5, "v::text"),
            &nest("encode(@::bytea, 'hex')", 16, "v::text"),
            &long_literal,
            &format!("v || {long_literal}"),
            &format!("CASE WHEN v > 0 THEN {long_literal} END"),
            LONG,
            "array_agg(v) OVER (ORDER BY v)",
            "string_agg(v::text, ',') OVER ()",
        ] {
            check(format!("SELECT {value} FROM {ROWS}"));
        }
        for step in ["x || x || x || x", "concat(x, x, x, x)", "[x, x, x, x]"] {
            check(tower(
                &texts,
                &format!("SELECT {step} x FROM @"),
                6,
                "SELECT * FROM @",
            ));
        }
        for sql in [
            format!(
                "SELECT {}",
                list(900, |at| format!("repeat('x', {})", 1_000_000 + at))
            ),
            format!(
                "SELECT {} FROM logs",
                nest("nullif(repeat('%+', 8192), @)", 30, "body")
            ),
            format!(
                "SELECT {} FROM (SELECT v, repeat('x', 2000 + v % 2) s FROM {ROWS})",
                list(50, |at| format!("CASE WHEN v > {at} THEN s ELSE 'a' END"))
            ),
            format!("SELECT v, s FROM {LONG}, {ROWS}"),
            format!("SELECT v, s FROM {LONG} JOIN {ROWS} ON v / 100000 = length(s) % 1"),
            format!(
                "SELECT {}",
                list(40, |at| format!(
                    "(SELECT range({}) FROM range(1)) IS NULL",
                    1_500_000 + at
                ))
            ),
            // No one row fills a batch, but each is in it a hundred times.
            "SELECT v, s FROM (SELECT repeat('x', 200000 + v) s, v w FROM range(100) g(v))
                JOIN range(100) h(v) ON v / 1000 = w / 1000"
                .into(),
            "SELECT v, s FROM (SELECT length(body) v FROM logs)
                JOIN (SELECT length(body) w, repeat('%+', 32768) s FROM logs) ON v % 7 = w"
                .into(),
            format!("SELECT unnest(a), a FROM (SELECT array_agg(v) a FROM {ROWS})"),
            format!(
                "SELECT first_value(repeat('x', 500000 / (v * v))) OVER (ORDER BY v) FROM {ROWS}"
            ),
            "SELECT max(s) FROM (SELECT sum(v) OVER () s FROM generate_series(1, 1000000000) g(v))"
                .into(),
        ] {
            check(sql);
        }
        // Wherever DataFusion copies a constant to every row.
        for constant in [
            &long_literal,
            "(SELECT max(range(60000 + v)) FROM generate_series(1, 1) g(v))",
        ] {
            for sql in [
                "SELECT count(*) OVER (ORDER BY @) FROM t",
                "SELECT count(*) OVER (PARTITION BY (SELECT @ FROM range(1))) FROM t",
                "SELECT count(@) OVER () FROM t",
                "SELECT lag(@) OVER (ORDER BY v) FROM t",
                "SELECT first_value(@) OVER (ORDER BY v) FROM t",
                "SELECT string_agg(@, ',') FROM t",
                "SELECT string_agg(v::text, ',' ORDER BY @) FROM t",
                "SELECT (SELECT {'a': @})['a'] FROM t",
                "SELECT count(*) FROM t GROUP BY GROUPING SETS ((@), (v))",
            ] {
                check(format!(
                    "WITH t AS (SELECT v FROM {ROWS}) {}",
                    sql.replace('@', constant)
                ));
            }
        }
        check(format!(
            "SELECT lag(v::text, 9000, {long_literal}) OVER (ORDER BY v) FROM {ROWS}"
        ));
        let doubling = format!(
            "SELECT 'x' UNION ALL SELECT {} FROM r",
            ["s"; 200].join(" || ")
        );
        check(format!(
            "WITH RECURSIVE r(s) AS ({doubling}) SELECT count(s) FROM r"
        ));
        check(format!("SELECT string_agg(body, {long_literal}) FROM logs"));
        check(format!(
            "SELECT approx_percentile_cont(v, 0.5, 100000000000) FROM {ROWS}"
        ));
    });
}

#[test]
fn a_huge_limit_is_answered() {
    let sql =
        format!("SELECT v, max(v + 1) m FROM {ROWS} GROUP BY v ORDER BY m DESC LIMIT 10000000000");
    Target::with(|target| check_answered(target, &sql));
}

#[test]
fn a_pattern_that_is_too_large_ends_alone_however_it_comes() {
    let groups = "(a?)".repeat(10_000);
    Target::with(|target| {
        for pattern in [
            format!("'{groups}'"),
            "repeat('(a?)', 10000)".into(),
            "repeat('(a?)', 10000 + v)".into(),
        ] {
            for search in [
                "'a' ~ @",
                "regexp_like('a', @)",
                "regexp_replace('a', @, '$1')",
            ] {
                check(
                    target,
                    &format!(
                        "SELECT {} FROM range(3) g(v)",
                        search.replace('@', &pattern)
                    ),
                );
            }
        }
        for pattern in ["repeat('%+', 4000000)", r"repeat('\w', 30000)"] {
            check(target, &format!("SELECT 'a' ~ {pattern}"));
        }
        check(
            target,
            &format!("SELECT * FROM range(regexp_count('a', '{groups}'))"),
        );
        check(
            target,
            &format!("SELECT regexp_match('a', 'a', 'i){groups}(?i')"),
        );
        check(
            target,
            r"SELECT regexp_match('a', '\w{10} {10}' || repeat('()', 60), 'x')",
        );
    });
}

#[test]
fn a_search_that_cannot_be_interrupted_is_stopped() {
    let (any_character, wide) = (r"[\x00-\x{10FFFF}]", "'x.{2000}[yz]'");
    let searches = [
        format!("@ ~ {wide}"),
        format!("@ !~* {wide}"),
        format!("regexp_like(@, {wide}, 's')"),
        format!("regexp_count(@, {wide})"),
        format!("regexp_instr(@, {wide})"),
        format!("regexp_match(@, {wide})"),
        format!("regexp_replace(@, {wide}, '')"),
        "@ ~ ('x.{' || 2000 || '}[yz]')".into(),
        "regexp_like(@, '(?:x.?) {1000}[yz]', 'x')".into(),
        format!("@ LIKE '%x{}y%'", "_".repeat(2000)),
        "@ NOT ILIKE '%x' || repeat('_', 2000) || 'y%'".into(),
        format!("has_token(@, '{}')", "x".repeat(2000)),
    ];
    Target::with(|target| {
        let check = |sql: String| check(target, &sql);
        for search in &searches {
            // The optimiser would search the second.
            for text in ["s".to_owned(), format!("'{}'", "x".repeat(200_000))] {
                check(format!("SELECT {} FROM {LONG}", search.replace('@', &text)));
            }
        }
        check("SELECT 1 FROM logs WHERE rpad(body, 20000) ~ '[a-z]{20000}'".into());
        check(format!(
            "SELECT 1 FROM logs WHERE body ILIKE '{}'",
            "k_".repeat(100_000)
        ));
        check(format!("SELECT 'a' ~* '{}'", any_character.repeat(250)));
        check(format!(
            "SELECT 'a' ~ ('(?i)' || '{}')",
            any_character.repeat(30)
        ));
        check(format!(
            "SELECT {}",
            list(58, |at| format!(
                "'a' ~* '{}{at}'",
                any_character.repeat(30)
            ))
        ));
    });
}

#[test]
fn a_text_that_is_copied_for_every_row_of_flags_is_answered() {
    let text = "x".repeat(200_000);
    let sql = format!(
        "SELECT regexp_like('{text}', 'x', substr('is', 1 + v % 2, 1)) FROM range(2000) g(v)"
    );
    Target::with(|target| check_answered(target, &sql));
}

#[test]
fn nested_texts_do_not_multiply_their_buffers() {
    Target::with(|target| {
        check_answered(
            target,
            &format!("SELECT {} FROM logs", nest("MAP {'a': @}", 3, "body")),
        );
        for step in ["MAP {'a': s}", "lag(s) OVER (ORDER BY time)"] {
            let step = format!("SELECT time, {step} s FROM @");
            check_answered(
                target,
                &tower(
                    "SELECT time, [body] s FROM logs",
                    &step,
                    8,
                    "SELECT * FROM @",
                ),
            );
        }
    });
}

#[test]
fn the_optimiser_does_not_parse_a_dear_pattern() {
    Target::with(|target| {
        // It would refuse the class, even with no row to search.
        for search in [r"body ~ '\p{Nothing}'", r"regexp_like(body, '\p{Nothing}')"] {
            let error =
                outcome_of(target, &format!("SELECT {search} FROM logs"), AMPLE).unwrap_err();
            assert!(error.to_string().contains("property not found"), "{error}");
            check_answered(
                target,
                &format!("SELECT {search} FROM logs WHERE service = 'none'"),
            );
        }
    });
}

#[test]
fn the_deadline_stops_work_within_a_batch() {
    let frame = "ORDER BY v ROWS BETWEEN 200000 PRECEDING AND 200000 FOLLOWING";
    Target::with(|target| {
        for sql in [
            format!(
                "SELECT max(m) FROM (SELECT median(v) OVER ({frame}) m FROM generate_series(1, 400000) g(v))"
            ),
            format!(r"SELECT count(*) FROM {ROWS} WHERE regexp_like('a', '\w{{100}}' || v)"),
            format!(r"SELECT count(*) FROM {ROWS} WHERE 'a' ~ ('\w{{100}}' || v)"),
            format!("SELECT count(*) FROM {ROWS} WHERE 'a' LIKE rpad(v::text, 2000, '_')"),
            // One batch, whose every row is within the limit.
            format!(
                "SELECT count(*) FROM {ROWS} WHERE repeat(md5(v::text), 100) ~ '[0-7].{{1000}}[x-z]'"
            ),
            format!("SELECT regexp_count(s, 'x*z|x') FROM {LONG}"),
            format!("SELECT regexp_instr(s, 'x*z|x', 1, 500000) FROM {LONG}"),
            format!("SELECT regexp_replace(s, 'x*z|x', '', 'g') FROM {LONG}"),
            format!("SELECT sum(regexp_count(rpad(v::text, 4000, 'x'), 'x*z|x')) FROM {ROWS}"),
        ] {
            check_out_of_time(target, &sql);
        }
    });
}

#[test]
fn the_deadline_stops_the_optimiser() {
    // Nothing is run, but the optimiser computes constants.
    let sql = "EXPLAIN SELECT levenshtein(repeat('a', 5000000), repeat('b', 5000000))";
    Target::with(|target| check_out_of_time(target, sql));
}

#[test]
fn large_patterns_do_not_hold_up_the_optimiser() {
    let patterns = (0..18)
        .map(|at| format!("body ~ (p || {at})"))
        .collect::<Vec<_>>()
        .join(" OR ");
    let table = format!("SELECT body, '(?i)()(){} ' p FROM logs", "k".repeat(60_000));
    let sql = format!("SELECT 1 FROM ({table}) WHERE {patterns} OR has_token(body, right(p, 1))");
    Target::with(|target| {
        // Only once it is past the patterns does it find that the needle has no token.
        let error = outcome_of(target, &sql, Duration::from_secs(30)).unwrap_err();
        assert!(error.to_string().contains("holds no token"), "{error}");
    });
}

#[test]
fn a_statement_is_told_why_it_was_stopped() {
    Target::with(|target| {
        let ask = |sql: &str, seconds| target.ask(sql, Duration::from_secs(seconds)).unwrap_err();
        for sql in [
            "SELECT repeat('x', 2000000000)".to_owned(),
            format!("SELECT v, s FROM {LONG}, {ROWS}"),
            "SELECT array_agg(v) FROM range(1000000000) g(v)".to_owned(),
            format!("SELECT {}'1 day'", "INTERVAL ".repeat(100_000)),
        ] {
            let error = ask(&sql, 300);
            assert!(
                matches!(error, QueryError::TooLarge(_)),
                "{sql:.100}: {error}"
            );
        }
        let endless = "SELECT levenshtein(repeat('a', 5000000), repeat('b', 5000000))";
        assert_eq!(ask(endless, 1), QueryError::Deadline);
    });
}

/// Each holds more than the workers' memory, unless it spills.
#[test]
fn large_groups_sorts_and_joins_spill() {
    let rows = "(SELECT v, lpad(v::text, 100, 'x') s FROM range(4000000) g(v))";
    Target::with(|target| {
        for sql in [
            format!("SELECT count(DISTINCT s) FROM {rows}"),
            format!(
                "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY s DESC) n FROM {rows})"
            ),
            format!("SELECT count(*) FROM {rows} a JOIN {rows} b ON a.s = b.s"),
        ] {
            let answer = target.ask(&sql, AMPLE).map(|it| lines(&it));
            assert_eq!(answer, Ok(vec!["4000000".to_owned()]), "{sql}");
        }
    });
}

/// What lists of known attacks used to refuse.
#[test]
fn honest_sql_is_answered() {
    let step = "SELECT CASE WHEN length(x) > 3 THEN lower(x) ELSE x || 'a' END x FROM @";
    let routes: String = (0..40)
        .map(|at| format!(r"WHEN body ~ '^/api/v{at}/[\w.]+/\d+' THEN {at} "))
        .collect();
    let queries = [
        tower(
            "SELECT service x FROM logs",
            step,
            6,
            "SELECT count(*) FROM @ WHERE x <> ''",
        ),
        format!("SELECT sum(n) FROM (SELECT CASE {routes} END, count(*) n FROM logs GROUP BY 1)"),
        format!(
            "SELECT count(*) FROM logs WHERE service NOT IN ({})",
            list(10_000, |at| format!("'{at:032x}'"))
        ),
        "SELECT max(n) FROM (SELECT count(*) OVER () n FROM logs)".to_owned(),
    ];
    Target::with(|target| {
        for sql in queries {
            let answer = target.ask(&sql, AMPLE).map(|it| lines(&it));
            assert_eq!(answer, Ok(vec!["1000".to_owned()]), "{sql:.200}");
        }
    });
}

#[test]
fn plain_sql_is_answered_as_datafusion_answers_it() {
    let ids = list(7000, |at| format!("'{at:032x}'"));
    let terms = (0..400)
        .map(|at| format!("body = 'text {at}'"))
        .collect::<Vec<_>>()
        .join(" OR ");
    let (long, any) = ("x".repeat(300), "_".repeat(500));
    let words = (0..100)
        .map(|at| format!("w{at}"))
        .collect::<Vec<_>>()
        .join("|");
    let line = " upstream connect error or disconnect before headers".repeat(8);
    let queries = [
        format!("SELECT count(*) FROM logs WHERE trace_id IN ({ids})"),
        format!("SELECT count(*) FROM logs WHERE {terms}"),
        format!("SELECT 0{}", " UNION ALL SELECT count(*) FROM logs".repeat(100)),
        tower("SELECT length(body) x FROM logs", "SELECT x + 1 x FROM @ WHERE x > 0", 20, "SELECT sum(x) FROM @"),
        format!("SELECT '{long}', max('{long}'), max(CASE WHEN level = 'INFO' THEN '{long}' END) FROM logs"),
        format!("SELECT v, '{long}' FROM {ROWS} UNION ALL VALUES (0, '{long}') ORDER BY 2, 1"),
        // Its worst case is many slices.
        format!("SELECT regexp_replace(rpad(v::text, 200, 'ab'), '[0-9]+', '{long}', 'g') FROM {ROWS}"),
        format!("SELECT {} FROM logs", nest("CASE WHEN host = 'a' THEN 'b' ELSE @ END", 20, "body")),
        format!("SELECT {} FROM {ROWS}", nest("CASE v WHEN 1 THEN @ END", 35, "'row ' || v")),
        format!("SELECT {} FROM logs", nest("CASE WHEN host > 'a' THEN lower(coalesce(@, host)) END", 3, "body")),
        format!(r"SELECT regexp_match(body, '{}') FROM logs", r"(\w+)?\s*".repeat(30)),
        // A megabyte is the largest record.
        format!(
            r"SELECT s ~ '{words}', s ~* '(\d+\.){{3}}\d+ [\w.]+@[\w.]+ [0-9a-f]{{64}}', s ILIKE '%{line}%', has_token(s, '{line}')
            FROM (SELECT repeat(s, 2) || '{line} w99' s FROM {LONG})"
        ),
        // Each is searched in many slices.
        format!(
            "SELECT v, s ~ '7[a-z]{{1,900}}$', regexp_replace(s, '7[a-z]{{1,900}}$', ''), s LIKE '_7{any}%'
            FROM (SELECT v, rpad(nullif(v, 17)::text, 900, 'x') s FROM generate_series(1, 1500) g(v))"
        ),
        "SELECT 'a1' ~ '[0-9]{1,40}', regexp_replace('a-1', '-[\\w.]+', '') FROM logs WHERE body !~ '\\pL{20}'".into(),
        format!("SELECT regexp_count(s, 'x'), regexp_count(s || s, 'x+') FROM {LONG}"),
        format!(
            r"SELECT regexp_count(s, p), regexp_count(s, p, n, f), regexp_instr(s, p, n, m), regexp_instr(s, p, 1, n, f, m - 1),
                regexp_replace(s, p, r, 'g' || f), regexp_replace(s, p, r, 'm' || f) FROM {}",
            [
                ("s", "'', 'é aAb éa', 'a'"),
                ("p", r"'', 'a', '(a)(b)?', '\b', 'é*'"),
                ("r", r"'', '<\1\\2>', '$0$$'"),
                ("f", "'', 'i'"),
                ("n", "1, 2, 9, 10"),
                ("m", "1, 2, 3"),
            ]
            .map(|(name, values)| format!("(SELECT unnest([{values}, NULL]) {name})"))
            .join(", ")
        ),
        "SELECT regexp_match('row ' || v, 'a', NULL) FROM range(3) g(v)".into(),
        "SELECT MAP {'a': {'b': [body, host]}}['a']['b'][1], array_sort(array_distinct([host, body])) FROM logs".into(),
        "SELECT body LIKE '%' || service || '_%', level NOT ILIKE lower(level), host ~ host FROM logs".into(),
        "SELECT service || '/' || host, count(*) FILTER (WHERE body ~ host) n FROM logs GROUP BY 1".into(),
        "SELECT lower(level), upper(host), count(*) FROM logs GROUP BY CUBE(lower(level), upper(host))".into(),
        "SELECT body LIKE '%a%', service || host, body ~ '[a-z]{20}', count(*) FROM logs
            GROUP BY ROLLUP(body LIKE '%a%', service || host, body ~ '[a-z]{20}')"
            .into(),
        format!(
            "SELECT lag(v::text, 1, '{long}') OVER w, lead('{long}') OVER w, (SELECT {{'a': '{long}'}})['a'],
                count(*) OVER (PARTITION BY '{long}' ORDER BY (SELECT max(body) FROM logs))
            FROM range(50) g(v) WINDOW w AS (ORDER BY v)"
        ),
        format!("SELECT string_agg('{long}', '{long}'), string_agg(host, ',' ORDER BY host, '{long}') FROM logs"),
        "SELECT DISTINCT concat(service, (SELECT max(body) FROM logs)), (SELECT min(host) FROM logs) FROM logs".into(),
        "SELECT length(repeat('ab', 1000000)), cardinality(range(100000)), uuid() = uuid()".into(),
        "SELECT unnest(string_to_array(body, ' ')) word, count(*) FROM logs GROUP BY word".into(),
        // One wide row does not stand for the others.
        format!("SELECT count(s || w) FROM (SELECT repeat('x', 100000 / (v * v)) s FROM {ROWS}), range(20) h(w)"),
        "SELECT a.body, b.body FROM logs a JOIN logs b ON lower(a.trace_id) = b.trace_id".into(),
        "SELECT v, array_agg(v) OVER (ORDER BY v ROWS 3 PRECEDING), count(*) OVER () FROM range(100000) g(v)".into(),
        "SELECT max(s) FROM (SELECT sum(v) OVER (ORDER BY v DESC) s FROM range(1000000) g(v))".into(),
        "WITH RECURSIVE r(n, s) AS (SELECT 1, 'a' UNION ALL SELECT n + 1, s || n FROM r WHERE n < 50) SELECT * FROM r"
            .into(),
    ];
    Target::with(|target| {
        let plain = target.fixture.plain();
        for sql in queries {
            let answer = target
                .ask(&sql, AMPLE)
                .map(|batches| with_heading(&batches));
            let expected = target
                .expected(&plain, &sql)
                .unwrap_or_else(|| panic!("{sql:.200} is not valid"));
            assert!(
                answer.as_ref() == Ok(&expected),
                "{sql:.200}: {:.300}",
                format!("{answer:?}")
            );
        }
    });
}

#[test]
fn what_fuzzing_found_wrong_is_right() {
    Target::with(|target| {
        let lines = |sql: &str| sorted_lines(&target.ask(sql, AMPLE).unwrap());
        assert_eq!(
            lines("SELECT to_char(date '2020-01-02', f) FROM (VALUES ('%Y'), ('%d')) t(f)"),
            ["02", "2020"]
        );
        // DataFusion can negate one time but not a column of them, and this call gives one for all
        // rows.
        assert_eq!(
            lines("SELECT DISTINCT -to_timestamp_nanos(0, body, body) FROM logs"),
            ["1970-01-01T00:00:00Z"]
        );
        // The second must not be given what is cached of the first.
        for list in ["NULL::text[]", "NULL::int[]"] {
            assert_eq!(
                lines(&format!("SELECT {list} k, count(*) FROM logs GROUP BY k")),
                ["NULL | 1000"]
            );
        }
    });
}
