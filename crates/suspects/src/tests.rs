//! A small shop with one fault at a time: `web` calls `pay`, which calls `bank`, and then `mail`.

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use stratum_model::{Nanos, SECOND, TimeRange};

use crate::{Focus, Line, Origin, Span, find};

const MS: Nanos = 1_000_000;
/// One a second, of which these are selected.
const ORDERS: i64 = 1200;
const SELECTED: std::ops::Range<i64> = 600..840;

/// How one order goes. The default is well.
#[derive(Clone, Copy, Default)]
struct Order {
    network_ms: i64,
    bank_work_ms: i64,
    pay_version: Option<&'static str>,
    pay_fails: bool,
    bank_is_down: bool,
    skips_mail: bool,
    /// It is another kind of request under the same name, which never mails.
    only_looks: bool,
    retries: usize,
    /// Each server span has the id and the parent of its client span, as in Zipkin.
    shares_ids: bool,
}

/// Each server span, its client span, and that one's parent.
const CALLS: [[&str; 3]; 3] = [
    ["charge", "call pay", "order"],
    ["debit", "call bank", "charge"],
    ["send", "call mail", "order"],
];

/// The suspects as sentences. `order` gets the second, and whether it is selected.
fn suspects(order: impl Fn(i64, bool) -> Order) -> Vec<String> {
    let (mut spans, mut lines, mut random) = (Vec::new(), Vec::new(), SmallRng::seed_from_u64(1));
    let ids: Vec<_> = (0..ORDERS).map(|second| second.to_string()).collect();
    for (second, id) in (0..).zip(&ids) {
        let it = order(second, SELECTED.contains(&second));
        let host = Some(["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"][second as usize % 10]);
        let bank = (5 + it.bank_work_ms) * MS + random.random_range(0..4 * MS);
        let call = bank + (2 + it.network_ms) * MS;
        let failed = it.pay_fails || it.bank_is_down;
        let mut add = |service, id_and_name: &'static str, parent, start, duration, failed| {
            let name = id_and_name.trim_end_matches(|it: char| it.is_ascii_digit());
            let version = it.pay_version.filter(|_| service == "pay").or(Some("1"));
            let (time, trace_id) = (second * SECOND + start, Some(id.as_str()));
            let call_of = |id| CALLS.iter().find(|call| it.shares_ids && call[0] == id);
            let id_of = |id: &'static str| call_of(id).map_or(id, |call| call[1]);
            let parent = call_of(id_and_name).map_or(parent, |call| Some(call[2]));
            let origin = Origin {
                time,
                service,
                host,
                version,
                trace_id,
                span_id: Some(id_of(id_and_name)),
            };
            spans.push(Span {
                origin,
                parent_span_id: parent.map(id_of),
                name,
                duration,
                failed,
                is_server: CALLS.iter().any(|call| call[0] == id_and_name),
            });
            origin
        };
        let web = add("web", "order", None, 0, call + 20 * MS, failed);
        if it.only_looks {
            continue;
        }
        for again in &["lock1", "lock2", "lock3", "lock4", "lock5"][..=it.retries] {
            add("web", again, Some("order"), 0, 0, false);
        }
        add("web", "call pay", Some("order"), MS, call + 6 * MS, failed);
        let pay = add(
            "pay",
            "charge",
            Some("call pay"),
            2 * MS,
            call + 4 * MS,
            failed,
        );
        add(
            "pay",
            "call bank",
            Some("charge"),
            3 * MS,
            call,
            it.bank_is_down,
        );
        if !it.bank_is_down {
            add("bank", "debit", Some("call bank"), 4 * MS, bank, false);
        }
        if !failed && !it.skips_mail {
            add(
                "web",
                "call mail",
                Some("order"),
                call + 10 * MS,
                5 * MS,
                false,
            );
            add(
                "mail",
                "send",
                Some("call mail"),
                call + 11 * MS,
                3 * MS,
                false,
            );
        }
        let pattern = if it.pay_fails {
            "no key <*>"
        } else {
            "charged <*>"
        };
        lines.push(Line {
            origin: pay,
            is_error: Some(it.pay_fails),
            is_listed: false,
            level: None,
            kept_from: Nanos::MIN,
            pattern,
        });
        lines.extend(failed.then_some(Line {
            origin: web,
            is_error: None,
            is_listed: false,
            level: None,
            kept_from: Nanos::MIN,
            pattern: "ERROR lost it",
        }));
    }
    let selection = TimeRange {
        min: SELECTED.start * SECOND,
        max: SELECTED.end * SECOND - 1,
    };
    let verdict = find(
        &spans,
        &lines,
        &[TimeRange::ALL],
        selection,
        Focus::default(),
    );
    verdict
        .suspects
        .iter()
        .map(|it| format!("{}: {}", it.service, it.findings[0]))
        .collect()
}

#[track_caller]
fn check_first(order: impl Fn(i64, bool) -> Order, start: &str) {
    let suspects = suspects(order);
    assert!(
        suspects
            .first()
            .is_some_and(|first| first.starts_with(start)),
        "{suspects:#?}"
    );
}

fn when(is_sick: bool, order: Order) -> Order {
    if is_sick { order } else { Order::default() }
}

#[test]
fn the_suspects_are_the_same_where_clients_and_servers_share_ids() {
    let faults: [fn(&mut Order); 4] = [
        |it| it.bank_work_ms = 300,
        |it| it.network_ms = 200,
        |it| it.pay_fails = true,
        |it| it.bank_is_down = true,
    ];
    for fault in faults {
        let [shared, own] = [true, false].map(|shares_ids| {
            suspects(|_, selected| {
                let mut order = Order {
                    shares_ids,
                    ..Order::default()
                };
                if selected {
                    fault(&mut order);
                }
                order
            })
        });
        assert!(!own.is_empty());
        assert_eq!(shared, own);
    }
}

#[test]
fn a_slow_dependency_is_blamed_and_not_its_callers() {
    let slow = Order {
        bank_work_ms: 300,
        ..Order::default()
    };
    assert_eq!(
        suspects(|_, selected| when(selected, slow)),
        [
            "bank: debit in bank itself takes about 307 ms in 100% of its traces, against 7.0 ms usually."
        ]
    );
    let far = Order {
        network_ms: 200,
        ..Order::default()
    };
    check_first(
        |_, selected| when(selected, far),
        "bank: 100% of calls from pay to bank lose about 202 ms",
    );
}

#[test]
fn an_error_is_blamed_on_where_it_began() {
    let fails = Order {
        pay_fails: true,
        ..Order::default()
    };
    check_first(
        |_, selected| when(selected, fails),
        "pay: charge in pay logs “no key <*>” in 100%",
    );
    let down = Order {
        bank_is_down: true,
        ..Order::default()
    };
    check_first(
        |_, selected| when(selected, down),
        "bank: call bank in pay does not reach bank",
    );
    let skips = Order {
        skips_mail: true,
        ..Order::default()
    };
    check_first(
        |_, selected| when(selected, skips),
        "web: order in web does not call send in mail",
    );
}

#[test]
fn a_call_that_is_repeated_is_named() {
    let retries = Order {
        retries: 4,
        ..Order::default()
    };
    assert_eq!(
        suspects(|_, selected| when(selected, retries)),
        ["web: order in web calls lock about 5 times in 100% of its traces, against 1 usually."]
    );
}

#[test]
fn an_early_end_is_seen_among_other_kinds_of_request() {
    let order = |second, skips_mail| Order {
        only_looks: second % 20 > 0,
        skips_mail,
        ..Order::default()
    };
    let expected = "web: order in web goes no further than charge in pay in 100%";
    check_first(order, expected);
}

#[test]
fn a_release_or_a_host_is_named_only_if_it_explains_more_than_its_service() {
    let bad = Order {
        pay_fails: true,
        pay_version: Some("2"),
        ..Order::default()
    };
    check_first(
        |_, selected| when(selected, bad),
        "pay: Only release 2 is affected",
    );
    check_first(
        |second, selected| when(selected && second % 3 == 0, bad),
        "pay: Only release 2",
    );
    let since = |start: i64| {
        move |second, pay_fails| Order {
            pay_fails,
            ..when(second >= start, bad)
        }
    };
    check_first(since(0), "pay: charge in pay logs");
    check_first(since(300), "pay: charge in pay logs");
    let slow = Order {
        bank_work_ms: 300,
        ..Order::default()
    };
    check_first(
        |second, selected| when(selected && second % 10 == 3, slow),
        "bank: Only host d",
    );
}

#[test]
fn noise_is_no_suspect() {
    let (slow, fails) = (
        Order {
            bank_work_ms: 300,
            ..Order::default()
        },
        Order {
            pay_fails: true,
            ..Order::default()
        },
    );
    let check = |order: &dyn Fn(i64, bool) -> Order| assert_eq!(suspects(order), [""; 0]);
    check(&|_, _| Order::default());
    // One pause.
    check(&|second, _| when((665..685).contains(&second), slow));
    // Bursts like those of the baseline, only longer.
    check(&|second, _| {
        when(
            second % 200 / 30 == 3 || (700..735).contains(&second),
            fails,
        )
    });
    // A job that slows everything down every four minutes.
    check(&|second, _| when(second % 240 < 40, slow));
}

#[test]
fn a_job_that_has_kept_its_schedule_twice_is_no_suspect() {
    let names_pay = |bursts: &[std::ops::Range<i64>]| {
        let order = |second, _| Order {
            pay_fails: bursts.iter().any(|it| it.contains(&second)),
            ..Order::default()
        };
        suspects(order).iter().any(|it| it.starts_with("pay: "))
    };
    assert!(!names_pay(&[100..160, 400..460, 700..760]));
    assert!(!names_pay(&[300..350, 702..762, 1100..1155]));
    assert!(!names_pay(&[50..100, 350..400, 650..700, 950..1000]));
    assert!(names_pay(&[100..160, 330..390, 700..760]));
    assert!(names_pay(&[100..140, 400..460, 700..800]));
}

#[test]
fn a_second_bout_is_taken_for_an_outage_and_not_for_a_job() {
    let order = |second, _| Order {
        pay_fails: (100..160).contains(&(second % 600)),
        ..Order::default()
    };
    check_first(order, "pay: ");
}

#[test]
fn each_incident_in_a_long_selection_is_found_with_its_times() {
    let order = |second, _| Order {
        pay_fails: (610..650).contains(&second),
        bank_work_ms: if (780..830).contains(&second) { 300 } else { 0 },
        ..Order::default()
    };
    let expected = [
        "pay: charge in pay logs “no key <*>” in 100% of its traces, against 0% usually, for 39 seconds.",
        "bank: debit in bank itself takes about 307 ms in 100% of its traces, against 7.0 ms usually, for 49 seconds.",
    ];
    assert_eq!(suspects(order)[..2], expected);
}

#[test]
fn other_incidents_are_left_out_of_the_baseline() {
    let order = |second, selected| Order {
        skips_mail: selected || (100..200).contains(&second) || (1000..1100).contains(&second),
        ..Order::default()
    };
    let expected =
        "web: order in web does not call send in mail in 100% of its traces, against 0% usually.";
    check_first(order, expected);
}

#[test]
fn an_outage_is_named_although_the_baseline_has_one_like_it() {
    let is_out = |second| [100..180, 700..800].iter().any(|it| it.contains(&second));
    let fails = Order {
        pay_fails: true,
        ..Order::default()
    };
    check_first(|second, _| when(is_out(second), fails), "pay: ");
}

#[test]
fn logs_alone_are_enough() {
    let line = |second: i64| {
        let origin = Origin {
            time: second * SECOND,
            service: "cron",
            ..Origin::default()
        };
        let is_error = SELECTED.contains(&second) && second % 4 == 0;
        Line {
            origin,
            is_error: Some(is_error),
            is_listed: false,
            level: None,
            kept_from: Nanos::MIN,
            pattern: if is_error { "disk <*> is full" } else { "ok" },
        }
    };
    let lines: Vec<_> = (0..ORDERS).map(line).collect();
    let selection = TimeRange {
        min: SELECTED.start * SECOND,
        max: SELECTED.end * SECOND - 1,
    };
    let found = |services| {
        let focus = Focus {
            services,
            ..Focus::default()
        };
        find(&[], &lines, &[TimeRange::ALL], selection, focus).suspects
    };
    assert_eq!(
        found(&[])[0].findings[0].to_string(),
        "cron logs “disk <*> is full” in 25% of its lines, against 0% usually."
    );
    assert!(found(&["web"]).is_empty());
}

#[test]
fn a_call_that_outlasts_its_window_is_measured_and_its_caller_is_not() {
    let ids: Vec<_> = (0..ORDERS).map(|second| second.to_string()).collect();
    let (mut spans, mut read) = (Vec::new(), Vec::new());
    for (second, id) in (0..).zip(&ids) {
        let (time, lasts) = (
            second * SECOND,
            if SELECTED.contains(&second) {
                5 * SECOND
            } else {
                5 * MS
            },
        );
        let span = |service, name, parent_span_id, start, duration| {
            let origin = Origin {
                time: time + start,
                service,
                trace_id: Some(id),
                span_id: Some(name),
                ..Origin::default()
            };
            Span {
                origin,
                parent_span_id,
                name,
                duration,
                ..Span::default()
            }
        };
        let window = TimeRange::window(time, 500 * MS);
        let trace = [
            span("web", "order", None, 0, 2 * lasts + 3 * MS),
            span("db", "read", Some("order"), MS, lasts),
            span("web", "render", Some("order"), lasts + 2 * MS, lasts),
        ];
        spans.extend(
            trace
                .into_iter()
                .filter(|it| window.contains(it.origin.time)),
        );
        read.push(window);
    }
    let selection = TimeRange {
        min: SELECTED.start * SECOND,
        max: SELECTED.end * SECOND - 1,
    };
    let suspects = find(&spans, &[], &read, selection, Focus::default()).suspects;
    assert_eq!(Vec::from_iter(suspects.iter().map(|it| it.service)), ["db"]);
}

#[test]
fn hundreds_of_new_errors_take_memory_in_proportion_to_the_lines() {
    const LINES: i64 = 20_000;
    let letters = |number: i64| [number / 26, number % 26].map(|it| char::from(b'a' + it as u8));
    let errors = (0..100).map(|it| String::from_iter(letters(it)));
    let errors = Vec::from_iter(errors.map(|it| format!("{it}x {it}y {it}z")));
    let line = |number: i64| {
        let fails = number >= LINES * 3 / 4 && number % 2 == 0;
        Line {
            origin: Origin {
                time: number * MS,
                service: "pay",
                ..Origin::default()
            },
            is_error: Some(fails),
            is_listed: false,
            level: None,
            kept_from: Nanos::MIN,
            pattern: if fails {
                &errors[number as usize / 2 % 100]
            } else {
                "charged"
            },
        }
    };
    let lines = Vec::from_iter((0..LINES).map(line));
    let selection = TimeRange::since(LINES * 3 / 4 * MS);
    let judge = || find(&[], &lines, &[TimeRange::ALL], selection, Focus::default());
    let (verdict, peak_bytes) = stratum_fuzz::peak_bytes(0, judge);
    assert_eq!(verdict.suspects[0].service, "pay");
    assert!(peak_bytes < 2000 * LINES as usize, "{peak_bytes} bytes");
}

#[test]
fn errors_that_each_have_a_word_of_their_own_are_found() {
    let check = |message: fn(&str) -> String, expected: &str| {
        let name = |number: i64| {
            let digits = number.to_string().into_bytes().into_iter();
            String::from_iter(digits.map(|digit| char::from(digit - b'0' + b'g')))
        };
        let fails = |second| SELECTED.contains(&second) && second % 2 == 0;
        let messages = Vec::from_iter((0..ORDERS).map(|second| message(&name(second))));
        let lines = Vec::from_iter((0..ORDERS).zip(&messages).map(|(second, message)| Line {
            origin: Origin {
                time: second * SECOND,
                service: "pay",
                ..Origin::default()
            },
            is_error: Some(fails(second)),
            is_listed: false,
            level: None,
            kept_from: Nanos::MIN,
            pattern: if fails(second) { message } else { "charged" },
        }));
        let selection = TimeRange {
            min: SELECTED.start * SECOND,
            max: SELECTED.end * SECOND - 1,
        };
        let verdict = find(&[], &lines, &[TimeRange::ALL], selection, Focus::default());
        let findings = verdict.suspects.iter().flat_map(|it| &it.findings);
        let expected = format!("pay logs {expected} in 50% of its lines, against 0% usually.");
        assert_eq!(
            Vec::from_iter(findings.map(ToString::to_string)),
            [expected]
        );
    };
    check(
        |name| format!("charge failed for {name}"),
        "“charge failed for <_>”",
    );
    check(|name| format!("{name} {name}"), "errors or warnings");
    check(|_| "no key".to_owned(), "“no key”");
}

/// The rows of services that call nobody, added second by second.
#[derive(Default)]
struct Rows {
    spans: Vec<Span<'static>>,
    lines: Vec<Line<'static>>,
}

impl Rows {
    fn of(mut each_second: impl FnMut(&mut Self, i64, bool)) -> Self {
        let mut rows = Self::default();
        (0..ORDERS).for_each(|it| each_second(&mut rows, it, SELECTED.contains(&it)));
        rows
    }

    /// A line outside traces.
    fn log(&mut self, service: &'static str, second: i64, is_error: bool) -> &mut Origin<'static> {
        self.lines.push(Line {
            origin: Origin {
                time: second * SECOND,
                service,
                ..Origin::default()
            },
            is_error: Some(is_error),
            pattern: if is_error { "pool exhausted" } else { "ok" },
            is_listed: false,
            level: None,
            kept_from: Nanos::MIN,
        });
        &mut self.lines.last_mut().unwrap().origin
    }

    /// A trace of `pay`, with one span and one line.
    fn request(&mut self, name: &'static str, second: i64, failed: bool) {
        let id: &str = self.spans.len().to_string().leak();
        let origin = self.log("pay", second, failed);
        (origin.trace_id, origin.span_id) = (Some(id), Some("1"));
        let origin = *origin;
        self.spans.push(Span {
            origin,
            name,
            duration: MS,
            failed,
            ..Span::default()
        });
    }

    fn verdict(&self) -> crate::Verdict<'static> {
        let selection = TimeRange {
            min: SELECTED.start * SECOND,
            max: SELECTED.end * SECOND - 1,
        };
        let (read, focus) = ([TimeRange::ALL], Focus::default());
        find(&self.spans, &self.lines, &read, selection, focus)
    }

    fn sentences(&self) -> Vec<String> {
        let findings = self
            .verdict()
            .suspects
            .into_iter()
            .flat_map(|it| it.findings);
        findings.map(|it| it.to_string()).collect()
    }
}

#[test]
fn the_order_of_the_rows_does_not_matter() {
    for seed in 0..20 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut rows = Rows::of(|rows, second, selected| {
            let id: &str = format!("of logs {second}").leak();
            for service in ["web", "pay", "mail"] {
                let (second, fails) = (second + random.random_range(0..3), random.random_bool(0.5));
                rows.log(service, second, selected && fails).trace_id = Some(id);
                for host in ["a", "b"] {
                    rows.log("cron", second, selected && fails).host = Some(host);
                }
            }
            // A span that is sent again, and differs.
            rows.request("charge", second, selected);
            let first = *rows.spans.last().unwrap();
            let failed = random.random_bool(0.1);
            rows.spans.push(Span { failed, ..first });
        });
        assert!(!rows.verdict().suspects.is_empty());
        let expected = format!("{:?}", rows.verdict());
        rows.spans.shuffle(&mut random);
        rows.lines.shuffle(&mut random);
        assert_eq!(format!("{:?}", rows.verdict()), expected, "seed {seed}");
    }
}

#[test]
fn errors_are_found_whatever_their_spans_are_called() {
    let names: [fn(i64, bool) -> &'static str; 3] = [
        |second, _| format!("GET /orders/{second}").leak(),
        |second, _| format!("GET /users/{}", second % 200).leak(),
        |_, selected| ["GET /orders", "GET /v2/orders"][usize::from(selected)],
    ];
    for name in names {
        let rows = Rows::of(|rows, second, selected| {
            rows.request(name(second, selected), second, selected);
        });
        let expected = [
            "pay logs “pool exhausted” in 100% of its traces, against 0% usually.",
            "pay fails in 100% of its traces, against 0% usually.",
        ];
        assert_eq!(rows.sentences(), expected);
    }
}

#[test]
fn a_flood_of_errors_outside_traces_is_found_whatever_their_service_usually_logs() {
    let check = |usual: fn(&mut Rows, i64), expected: &str| {
        let rows = Rows::of(|rows, second, selected| {
            usual(rows, second);
            if selected {
                rows.log("pay", second, true);
            }
        });
        assert_eq!(rows.sentences(), [expected]);
    };
    check(
        |rows, second| _ = rows.log("web", second, false),
        "pay logs errors or warnings, against none usually.",
    );
    check(
        |rows, second| rows.request("charge", second, false),
        "pay logs “pool exhausted” in 50% of its traces, against 0% usually.",
    );
    check(
        |rows, second| _ = (second % 60 == 0).then(|| rows.log("pay", second, true)),
        "pay logs about 57 times as many errors or warnings as usually.",
    );
}

#[test]
fn a_changing_mix_and_steady_errors_are_no_suspects() {
    /// Of the second, and whether it is selected.
    type Chance = fn(i64, bool) -> f64;
    // Of a request that often fails, of an error outside traces, and of another service's line.
    let cases: [[Chance; 3]; 7] = [
        [
            |_, now| if now { 0.9 } else { 0.02 },
            |_, _| 0.0,
            |_, _| 1.0,
        ],
        [|_, _| 0.0, |_, _| 0.2, |_, _| 1.0],
        // All else falls silent.
        [|_, _| 0.0, |_, _| 0.1, |_, now| f64::from(!now)],
        // A busy hour.
        [|_, _| 0.0, |_, now| if now { 0.4 } else { 0.1 }, |_, _| 1.0],
        // Nothing was collected before.
        [
            |_, _| 0.0,
            |it, _| f64::from(it >= 600),
            |it, _| f64::from(it == 0),
        ],
        // One burst.
        [
            |_, _| 0.0,
            |it, _| f64::from((700..715).contains(&it)),
            |_, _| 1.0,
        ],
        // A job.
        [|_, _| 0.0, |it, _| f64::from(it % 240 < 40), |_, _| 1.0],
    ];
    for (case, chances) in cases.iter().enumerate() {
        for seed in 0..20 {
            let mut random = SmallRng::seed_from_u64(seed);
            let rows = Rows::of(|rows, second, selected| {
                let [is_probe, errs, logs] =
                    chances.map(|it| random.random_bool(it(second, selected)));
                let name = ["charge", "probe"][usize::from(is_probe)];
                if logs {
                    rows.request(name, second, is_probe && random.random_bool(0.9));
                }
                if errs {
                    rows.log("cron", second, true);
                }
            });
            assert_eq!(rows.sentences(), [""; 0], "case {case}, seed {seed}");
        }
    }
}

#[test]
fn one_run_of_a_job_that_logs_only_errors_is_no_flood() {
    // With `more` errors a second beside the selected run.
    let sentences = |runs_before: i64, seconds: i64, more: usize| {
        let mut rows = Rows::default();
        for second in -3600 * runs_before..ORDERS {
            if second % 5 == 0 {
                rows.log("web", second, false);
            }
            if (second - 700).rem_euclid(3600) < seconds {
                for _ in 0..=more * usize::from(SELECTED.contains(&second)) {
                    rows.log("cron", second, true);
                }
            }
        }
        rows.sentences()
    };
    for runs_before in [2, 3, 4, 8, 23] {
        for seconds in [30, 60, 130] {
            let case = format!("{runs_before} runs of {seconds} s");
            assert_eq!(sentences(runs_before, seconds, 0), [""; 0], "{case}");
            assert_eq!(sentences(runs_before, seconds, 50).len(), 1, "{case}");
        }
    }
}

#[test]
fn a_traced_services_errors_outside_traces_are_a_flood_unless_its_traffic_explains_them() {
    // Each second has three spans, and so many where it is selected.
    let sentences = |spans: usize, seconds_per_error: i64| {
        let rows = Rows::of(|rows, second, selected| {
            for _ in 0..if selected { spans } else { 3 } {
                rows.request("charge", second, false);
            }
            if second % if selected { seconds_per_error } else { 60 } == 0 {
                rows.log("pay", second, true);
            }
        });
        rows.sentences()
    };
    let flood = ["pay logs about 60 times as many errors or warnings as usually."];
    assert_eq!(sentences(3, 1), flood);
    assert_eq!(sentences(6, 1), flood);
    assert_eq!(sentences(60, 3), [""; 0]);
    for seed in 0..60 {
        let mut random = SmallRng::seed_from_u64(seed);
        let chance = [0.002, 0.02, 0.3][seed as usize % 3];
        let rows = Rows::of(|rows, second, _| {
            rows.request("charge", second, false);
            if random.random_bool(chance) {
                rows.log("pay", second, true);
            }
        });
        assert_eq!(rows.sentences(), [""; 0], "seed {seed}");
    }
}

/// Those of a flood at the start of the selection, whose service has a warning after the cutoff of a later rule.
fn suspects_of_a_flood_before_a_cutoff(has_another_incident: bool) -> Vec<&'static str> {
    let cutoff = SELECTED.end - 10;
    let rows = Rows::of(|rows, second, selected| {
        rows.log("web", second, selected && has_another_incident);
        let is_flooded = selected && second < cutoff;
        for _ in 0..usize::from(second % 5 == 0) + 50 * usize::from(is_flooded) {
            rows.log("worker", second, true);
        }
        if second == cutoff + 5 {
            rows.log("worker", second, true);
            let warning = rows.lines.last_mut().unwrap();
            (warning.pattern, warning.kept_from) = ("slow disk", cutoff * SECOND);
            warning.level = Some("WARN");
        }
    });
    let verdict = rows.verdict();
    assert_eq!(verdict.left_out, [("worker", Some("WARN"))].into());
    Vec::from_iter(verdict.suspects.iter().map(|it| it.service))
}

#[test]
fn a_rule_for_warnings_hides_no_flood_of_errors() {
    assert_eq!(suspects_of_a_flood_before_a_cutoff(false), ["worker"]);
}

#[test]
fn a_rule_for_warnings_hides_no_flood_beside_another_incident() {
    let suspects = suspects_of_a_flood_before_a_cutoff(true);
    assert!(suspects.contains(&"web"));
    assert!(suspects.contains(&"worker"), "the flood is missing");
}
