//! Requests that are built by hand, and SQL of which only a part can become one.

use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::{HOUR, Kind, Log, MINUTE, Nanos, Origin, SECOND, Signal, Tenant, TimeRange};
use stratum_plan::{
    AttributeMap, Column, Comparison::*, Fixed, Literal, Measure, Output, Pattern, Predicate,
    Scalar, ScanRequest, SortKey,
};

use super::{
    fixture::{Fixture, lines},
    peers::Conduct::Sound,
    records::{Record, SERVICES, trace_id},
};
use crate::QueryError;

/// Logs and spans over two hours, of which some files are covered.
async fn fixture(seed: u64) -> Fixture {
    let mut fixture = Fixture::new(seed).await;
    for signal in Signal::ALL {
        for file in 0..6 {
            let flushed = fixture
                .flush(signal, 4000, file * 20..file * 20 + 30, 500)
                .await;
            if file % 3 > 0 {
                fixture.summarizes = file > 1;
                fixture.merge(vec![flushed.into()], false).await;
            }
        }
        fixture
            .merge(fixture.entries(signal, Kind::Rollup).await, false)
            .await;
    }
    fixture
}

struct Writer<'a> {
    random: &'a mut SmallRng,
    signal: Signal,
    start: Nanos,
}

impl Writer<'_> {
    fn one_of<T: Clone>(&mut self, choices: &[T]) -> T {
        choices.choose(self.random).unwrap().clone()
    }

    fn text(&mut self) -> Scalar {
        let code = Scalar::attribute(AttributeMap::Attributes, "code");
        let version = Scalar::attribute(AttributeMap::Resource, "version");
        let words = if self.signal == Signal::Logs {
            Fixed::Body
        } else {
            Fixed::Name
        };
        let severity = Fixed::severity(self.signal);
        let columns = [
            Fixed::Service,
            Fixed::Service,
            severity,
            severity,
            Fixed::Host,
            Fixed::TraceId,
            words,
        ];
        let others = [
            Scalar::Coalesce(vec![code.clone(), version.clone()]),
            Scalar::Lower(Box::new(words.into())),
            code,
            version,
        ];
        self.one_of(&[&columns.map(Scalar::from)[..], &others].concat())
    }

    fn integer(&mut self) -> Scalar {
        match self.signal {
            Signal::Spans if self.random.random() => Fixed::Duration.into(),
            _ => Scalar::Integer(Scalar::attribute(AttributeMap::Attributes, "code").into()),
        }
    }

    fn key(&mut self) -> Scalar {
        let width = self.one_of(&[7 * SECOND, MINUTE, HOUR]);
        match self.random.random_range(0..8) {
            0 => self.integer(),
            1 => Scalar::Text(self.integer().into()),
            4 => Scalar::RoundedDown(self.integer().into()),
            2 => Scalar::Test(self.predicate(1).into()),
            3 => Scalar::TimeBucket {
                width,
                origin: self.one_of(&[0, 0, SECOND, 123]),
            },
            _ => self.text(),
        }
    }

    fn predicate(&mut self, depth: u32) -> Predicate {
        let trace = trace_id(self.random.random_range(0..500)).to_string();
        let texts = [
            &SERVICES[..],
            &["ERROR", "INFO", "404", "1.1", "it's", "api-1", &trace],
        ]
        .concat();
        let comparison = self.one_of(&[Equal, Equal, NotEqual, Below, AtMost, Above, AtLeast]);
        let patterns = [
            Pattern::Tokens("timeout".into()),
            Pattern::Tokens("API".into()),
            Pattern::Like("%ar%".into()),
            Pattern::Like(r"%read\_t_me%".into()),
            Pattern::LikeInAnyCase("%RÉ%i%".into()),
            Pattern::Regex(r"^\w{3,4}$|d \d".into()),
        ];
        match self.random.random_range(0..if depth == 0 { 9 } else { 16 }) {
            0 => Predicate::Exists(self.text()),
            1 => Predicate::In(
                self.text(),
                (0..4).map(|_| self.one_of(&texts).into()).collect(),
            ),
            2 => Predicate::Compare(self.integer(), comparison, 404.into()),
            3 => Predicate::Compare(
                Scalar::Number(self.integer().into()),
                comparison,
                Literal::Float(404.0),
            ),
            4 => Predicate::Compare(Fixed::Time.into(), comparison, (self.start + HOUR).into()),
            5 => Predicate::Sampled {
                by: vec![Fixed::Time.into(), self.text()],
                below: 1 << 30,
            },
            6 => Predicate::Matches(self.text(), self.one_of(&patterns)),
            7 | 8 => Predicate::Compare(self.text(), comparison, self.one_of(&texts).into()),
            9 => Predicate::Not(self.predicate(depth - 1).into()),
            10 => Predicate::NotTrue(self.predicate(depth - 1).into()),
            11..14 => Predicate::all(
                (0..self.random.random_range(0..3)).map(|_| self.predicate(depth - 1)),
            ),
            _ => Predicate::any(
                (0..self.random.random_range(0..4)).map(|_| self.predicate(depth - 1)),
            ),
        }
    }

    fn measure(&mut self) -> Measure {
        match self.random.random_range(0..9) {
            0 => Measure::Count(self.key()),
            1 => Measure::CountDistinct(self.key()),
            2 => Measure::Sum(self.integer()),
            3 => Measure::Min(Fixed::Time.into()),
            4 => Measure::Max(self.text()),
            6 => Measure::Percentile(Scalar::Float(self.integer().into()), 0.9),
            5 => Measure::Average(Scalar::Float(self.integer().into())),
            _ => Measure::CountRows,
        }
    }

    /// It is ordered by every column, and so has one right answer.
    fn request(&mut self) -> ScanRequest {
        let edges = TimeRange {
            min: self.start + 7 * MINUTE + 123,
            max: self.start + 100 * MINUTE,
        };
        let (times, predicate) = (self.one_of(&[TimeRange::ALL, edges]), self.predicate(2));
        let keys: Vec<_> = (0..self.random.random_range(0..3))
            .map(|_| self.key())
            .collect();
        let output = if self.random.random_bool(0.3) {
            let maps = Scalar::Column(Column::Whole(AttributeMap::Attributes));
            Output::Rows([vec![Fixed::Time.into(), Fixed::SpanId.into(), maps], keys].concat())
        } else {
            Output::Groups {
                keys,
                measures: vec![self.measure(), self.measure()],
            }
        };
        let request = ScanRequest::new(self.signal, times, predicate, output);
        let order = |column| SortKey {
            column,
            descending: self.random.random(),
            null_is_least: column % 2 == 1,
        };
        let order: Vec<_> = (0..request.schema().fields().len()).map(order).collect();
        request
            .ordered_by(order)
            .limited_to(self.one_of(&[0, 1, 20, 20, 3000, 3000]))
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_answer_as_their_sql_does() {
    let mut fixture = fixture(1).await;
    let (plain, peers) = (fixture.plain(), [fixture.peer(&[Sound]).await]);
    let (mut asked, mut with_rows) = (0, 0);
    while asked < 600 {
        let signal = Signal::ALL[asked % 2];
        let request = Writer {
            random: &mut fixture.random,
            signal,
            start: fixture.start,
        }
        .request();
        assert_eq!(
            ScanRequest::decode(&request.encode()).as_ref(),
            Ok(&request)
        );
        let sql = request.to_string();
        let expected = match plain.sql(&sql).await {
            Ok(plan) => lines(&plan.collect().await.unwrap()),
            // SQL cannot have two columns of one name.
            Err(error)
                if ["unique expression names", "duplicate"]
                    .iter()
                    .any(|it| error.to_string().contains(it)) =>
            {
                continue;
            }
            Err(error) => panic!("{sql}: {error}"),
        };
        if asked == 300 {
            fixture.fan_out_to(&peers);
        }
        let answer = fixture
            .engine
            .scan(&Tenant::default(), request, Default::default())
            .await;
        let found = lines(
            &answer
                .unwrap_or_else(|error| panic!("{sql}: {error}"))
                .value
                .batches,
        );
        assert!(found == expected, "as a request: {sql}");
        assert!(fixture.lines(&sql).await == expected, "as SQL: {sql}");
        (asked, with_rows) = (asked + 1, with_rows + usize::from(expected.len() > 1));
    }
    assert!(with_rows > 150, "only {with_rows} requests matched much");
    let [tasks, refused] =
        [&peers[0].asked, &peers[0].failed].map(|it| it.load(std::sync::atomic::Ordering::Relaxed));
    assert!(tasks > 50 && refused == 0, "{refused} of {tasks}");
}

#[tokio::test]
async fn a_request_whose_types_do_not_fit_is_refused() {
    let mut fixture = Fixture::new(1).await;
    fixture.flush(Signal::Logs, 10, 0..1, 10).await;
    let rows = |predicate| {
        ScanRequest::new(
            Signal::Logs,
            TimeRange::ALL,
            predicate,
            Output::Rows(Vec::new()),
        )
    };
    let groups = |key, measure| ScanRequest {
        output: Output::Groups {
            keys: vec![key],
            measures: vec![measure],
        },
        ..rows(Predicate::TRUE)
    };
    for request in [
        rows(Predicate::equals(Fixed::Service, 5)),
        rows(Predicate::equals(Fixed::Duration, 5)),
        rows(Predicate::Matches(
            Fixed::Time.into(),
            Pattern::Like("%".into()),
        )),
        rows(Predicate::Matches(
            Fixed::Body.into(),
            Pattern::Regex("(".into()),
        )),
        rows(Predicate::Exists(Scalar::Coalesce(Vec::new()))),
        rows(Predicate::TRUE).ordered_by([SortKey::ascending(0)]),
        groups(
            Scalar::TimeBucket {
                width: 0,
                origin: 0,
            },
            Measure::CountRows,
        ),
        groups(Fixed::Host.into(), Measure::Sum(Fixed::Body.into())),
    ] {
        let answer = fixture
            .engine
            .scan(&Tenant::default(), request.clone(), Default::default())
            .await;
        assert!(matches!(answer, Err(QueryError::Invalid(_))), "{request:?}");
    }
}

#[tokio::test]
async fn a_text_that_reads_as_nan_is_no_number() {
    let mut fixture = Fixture::new(1).await;
    let log = |text: &'static str| {
        let attributes = vec![("ms".into(), text.into())];
        Record::Log(
            Origin::default(),
            Log {
                time: fixture.start,
                attributes,
                ..Log::default()
            },
        )
    };
    let records = ["NaN", "-nan", "7", "9000", "slow"].map(log).into();
    fixture.commit(Signal::Logs, records).await;
    let ms = || Scalar::Number(Scalar::attribute(AttributeMap::Attributes, "ms").into());
    let is = |comparison| Predicate::Compare(ms(), comparison, Literal::Float(5000.0));
    for (predicate, count) in [
        (is(Above), "1"),
        (is(Below), "1"),
        (Predicate::NotTrue(is(Above).into()), "4"),
    ] {
        let output = Output::Groups {
            keys: Vec::new(),
            measures: vec![Measure::CountRows],
        };
        let request = ScanRequest::new(Signal::Logs, TimeRange::ALL, predicate, output);
        let sql = request.to_string();
        let answer = fixture
            .engine
            .scan(&Tenant::default(), request, Default::default())
            .await;
        let plain = fixture
            .plain()
            .sql(&sql)
            .await
            .unwrap()
            .collect()
            .await
            .unwrap();
        let answers = [
            lines(&answer.unwrap().value.batches),
            fixture.lines(&sql).await,
            lines(&plain),
        ];
        assert_eq!(answers, [[count]; 3], "{sql}");
    }
}

/// `reverse`, `upper` and `length` are on none of the lists.
#[tokio::test(flavor = "multi_thread")]
async fn what_a_request_cannot_say_is_worked_out_above_it() {
    let fixture = fixture(2).await;
    let plain = fixture.plain();
    let filters = [
        "true",
        "reverse(service) < 'e'",
        "length(body) % 97 = 3 AND level = 'INFO'",
        "length(body) = 1000",
        "(service = 'cart' AND length(host) = 6 OR level = 'ERROR')",
        "attributes['code'] ~ '^[0-9]+$' AND TRY_CAST(attributes['code'] AS INT) > 400",
        "date_part('minute', time) < 7",
    ];
    let queries = [
        "SELECT time, span_id, upper(body) FROM @ ORDER BY time DESC, span_id LIMIT 30",
        "SELECT span_id FROM @ ORDER BY time, span_id LIMIT 9000 OFFSET 10",
        "SELECT count(*) FROM (SELECT body FROM @ LIMIT 100)",
        "SELECT count(*), count(upper(host)), sum(length(level)), min(reverse(service)) FROM @",
        "SELECT length(service), count(*) FILTER (WHERE length(host) > 6), max(time) FILTER (WHERE level = 'WARN'), count(DISTINCT host), avg(TRY_CAST(attributes['code'] AS DOUBLE)) FROM @ GROUP BY 1 ORDER BY 1",
        "SELECT left(body, 4), count(*) FROM @ GROUP BY 1 ORDER BY 1",
        "SELECT level, sum(CASE WHEN has_token(body, 'card') THEN 2 ELSE 1 END), median(length(body)) FROM @ GROUP BY 1 ORDER BY 1",
        "SELECT date_trunc('day', time), date_bin('1 month', time), count(*) FROM @ GROUP BY 1, 2 ORDER BY 1",
    ];
    for (filter, query) in itertools::iproduct!(filters, queries) {
        let sql = query.replace('@', &format!("logs WHERE {filter}"));
        let expected = lines(&plain.sql(&sql).await.unwrap().collect().await.unwrap());
        assert!(fixture.lines(&sql).await == expected, "{sql}");
    }
}

#[tokio::test]
async fn the_newest_rows_are_found_early_under_any_filter() {
    let mut fixture = Fixture::new(3).await;
    for minute in 0..60 {
        fixture
            .flush(Signal::Logs, 2000, minute..minute + 1, 500)
            .await;
    }
    let sql = "SELECT * FROM logs WHERE reverse(body) LIKE '%drac%' ORDER BY time DESC LIMIT 100";
    let stats = fixture.sql(sql).await.unwrap().stats;
    assert!(stats.files_read <= 8, "{stats:?}");
}

#[tokio::test]
async fn a_percentile_is_estimated_inside_the_scan() {
    let fixture = fixture(4).await;
    let p90 = Measure::Percentile(Scalar::Float(Box::new(Fixed::Duration.into())), 0.9);
    let output = Output::Groups {
        keys: Vec::new(),
        measures: vec![p90],
    };
    let request = ScanRequest::new(Signal::Spans, TimeRange::ALL, Predicate::TRUE, output);
    let answer = fixture
        .engine
        .scan(&Tenant::default(), request, Default::default())
        .await
        .unwrap();
    // Durations are the powers of two below 2^34, equally often.
    let estimate: f64 = lines(&answer.value.batches)[0].parse().unwrap();
    assert!(
        (estimate / f64::from(1 << 30) - 1.0).abs() < 0.01,
        "{estimate}"
    );
    // In SQL every rank is worked out from the same states, so the second finds them cached.
    let sql = "SELECT approx_percentile_cont(duration_ns, 0.9) FROM spans";
    assert_eq!(fixture.lines(sql).await, lines(&answer.value.batches));
    assert_eq!(
        fixture
            .sql(&sql.replace("0.9", "0.1"))
            .await
            .unwrap()
            .stats
            .files_read,
        0
    );
    let from_the_top =
        "SELECT approx_percentile_cont(0.1) WITHIN GROUP (ORDER BY duration_ns DESC) FROM spans";
    assert_eq!(
        fixture.lines(from_the_top).await,
        lines(&answer.value.batches)
    );
    for rank in ["1.5", "flags", "NULL"] {
        let refused = fixture.sql(&sql.replace("0.9", rank)).await;
        assert!(matches!(refused, Err(QueryError::Invalid(_))), "{rank}");
    }
}
