use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::{Value as Json, json};
use stratum_extract::cards::first_card;
use stratum_format::Additions;
use stratum_model::{Event, Link, Log, Origin, Span, SpanId, TraceId, Value};

use super::*;

mod readings;

const CARD: &str = "4111111111111111";

fn masking(keys: &[&str], patterns: &[&str]) -> Masking {
    let owned = |all: &[&str]| all.iter().map(|it| it.to_string()).collect();
    Masking {
        cards: true,
        keys: owned(keys),
        patterns: owned(patterns),
    }
}

fn scanner(keys: &[&str], patterns: &[&str]) -> Scanner {
    Masker::check(&masking(keys, patterns)).unwrap();
    Arc::new(Masker::new(&masking(keys, patterns)).unwrap()).scanner()
}

/// Each case is a text, and after ` -> ` what it becomes, unless it stays.
#[track_caller]
fn check(mut scanner: Scanner, cases: &[&str]) {
    for case in cases {
        let (text, masked) = case.split_once(" -> ").unzip();
        assert_eq!(
            scanner.text(text.unwrap_or(case)).as_deref(),
            masked,
            "{case}"
        );
        assert_eq!(
            masked.and_then(|it| scanner.text(it)),
            None,
            "{case}, again"
        );
    }
}

#[test]
fn cards_keep_their_last_four_digits() {
    check(
        scanner(&[], &[]),
        &[
            "paid 4111111111111111. -> paid ************1111.",
            "4222222222222 -> *********2222",
            "30569309025904 -> **********5904",
            "6205500000000000004 -> ***************0004",
            "3782 822463 10005 -> **** ****** *0005",
            "5555-5555 5555.4444 123 -> ****-**** ****.4444 123",
            "3001 4111 1111 1111 1111 -> 3001 **** **** **** 1111",
            "4111\u{a0}1111%201111+1111 -> ****\u{a0}****%20****+1111",
            "41111111 11111111 -> ******** ****1111",
            "card4111111111111111x -> card************1111x",
            "pan%3D30569309025904 -> pan%3D**********5904",
            "%224111111111111111%22 -> %22************1111%22",
            r"\u00224111111111111111 -> \u0022************1111",
            "%B4111111111111111^DOE/JOHN^2512101? -> %B************1111^***?",
            "B378282246310005^DOE/J^2512101 -> B***********0005^***",
            ";4111111111111111=25121010000? -> ;************1111=***?",
            "4111111111111111D25121010000000F -> ************1111D***",
            "2027.4111111111111111 -> 2027.************1111",
            r#"{"a": 4111111111111111,"b":"{\"c\":4111111111111111}"} -> {"a": "************1111","b":"{\"c\":\"************1111\"}"}"#,
        ],
    );
}

#[test]
fn other_numbers_stay() {
    check(
        scanner(&[], &[]),
        &[
            "4111111111111112",
            "order_id=2027011003481234",
            "1799583730000000008",
            "41111111111111111111",
            "trace_id=ab4111111111111111cdef0123456789",
            "00-ab4111111111111111cdef0123456789-378282246310005a-01",
            "0000aaaa-4111-1111-1111-1111aaaaaaaa",
            "took 0.4111111111111111 s, or 1.4111111111111111",
            "4111,1111,1111,1111",
            "41 11 11 11 11 11 11 11",
        ],
    );
}

#[test]
fn of_ten_numbers_that_differ_in_their_last_digit_one_is_a_card() {
    let mut random = 1_u64;
    for length in (13..=19).cycle().take(3000) {
        random = random
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        let start = format!("4{:019}", random >> 1)[..length - 1].to_owned();
        // Luhn's formula, as ISO 7812 has it: the digits of each second digit's double are added.
        let doubled = (start.bytes().rev().zip([2, 1].into_iter().cycle()))
            .map(|it| ((it.0 - b'0') * it.1).to_string());
        let sum: usize = doubled
            .collect::<String>()
            .bytes()
            .map(|it| usize::from(it - b'0'))
            .sum();
        let before = " ".repeat((random >> 60) as usize);
        let found = (0..10).filter(|last| first_card(&format!("{before}{start}{last}")).is_some());
        assert_eq!(Vec::from_iter(found), [(10 - sum % 10) % 10], "{start}");
    }
}

#[test]
fn the_value_of_a_key_is_masked_in_any_notation() {
    check(
        scanner(&["cvv", "Password", "card.number", "authorization"], &[]),
        &[
            "cvv=123 exp=12/29 -> cvv=*** exp=12/29",
            "Card(CVV: 1234, id=7) -> Card(CVV: ***, id=7)",
            "/pay?cardCvv=123&id=7 -> /pay?cardCvv=***&id=7",
            "db_password=a,b;c) and -> db_password=***) and",
            r#"password="a \"b\" c" d -> password="***" d"#,
            r#"{"cvv":123,"id":7} -> {"cvv":"***","id":7}"#,
            r#"{"password": {"a":["}"]},"id":7} -> {"password": "***","id":7}"#,
            r#"{"m":"{\"password\":\"a\\\"b\",\"id\":7}"} -> {"m":"{\"password\":\"***\",\"id\":7}"}"#,
            "{'cvv' => '123'} -> {'cvv' => '***'}",
            "<p:cvv>123</p:cvv> ok -> <p:cvv>***</p:cvv> ok",
            "\x1b[3mcvv\x1b[0m\x1b[2m=\x1b[0m123 -> \x1b[3mcvv\x1b[0m\x1b[2m=\x1b[0m***",
            "Authorization: Bearer eyJ.x ok -> Authorization: *** ok",
            r#"{"number":1,"card":{"number":"é"}} -> {"number":1,"card":{"number":"**"}}"#,
            r#"password="cut short -> password="***"#,
            "password.old=a password[0]=b c -> password.old=* password[0]=* c",
            r#"{"password.new":"abcd"} -> {"password.new":"***"}"#,
            "{'password': b'a b', 'id': 7} -> {'password': ***, 'id': 7}",
            r#"<cvv type="a">123</cvv> -> <cvv type="a">***</cvv>"#,
            "<cvv><![CDATA[1<3]]></cvv> -> <cvv><![CDATA[***]]></cvv>",
            r#"<cvv nil="true"/>1 <cvv></cvv> at shop.Password.check(Password.java:12)"#,
            "cvv= user=ann",
            "the cvv is wrong, and cvv_checked=true",
        ],
    );
}

#[test]
fn a_key_may_end_a_longer_word() {
    let scanner = || scanner(&["password", "pin"], &[]);
    check(
        scanner(),
        &[
            "userpassword=abcd mpin: 1234 -> userpassword=*** mpin: ***",
            "<oldpassword>abcd</oldpassword> -> <oldpassword>***</oldpassword>",
            "pinned=true shipping=air",
        ],
    );
    assert_eq!(
        masked_attributes(scanner(), "", vec![("db.userpassword", "abcd".into())]),
        r#"{"db.userpassword":"***"}"#
    );
}

#[test]
fn a_value_may_be_on_later_lines() {
    let far = " ".repeat(200);
    check(
        scanner(&["cvv", "password"], &[]),
        &[
            "{\n  \"cvv\":\n  \"123\",\n  \"id\": 7\n} -> {\n  \"cvv\":\n  \"***\",\n  \"id\": 7\n}",
            "{\"cvv\"\r\n:\r\n  123,\r\n\"id\":7} -> {\"cvv\"\r\n:\r\n  \"***\",\r\n\"id\":7}",
            &format!("\"cvv\":\n{far}[1] -> \"cvv\":\n{far}***"),
            "password:\nabcd ok -> password:\n*** ok",
            "db:\n  password:\n    old: a\n\n    new: b\n  port: 1 -> db:\n  password:\n    ***\n  port: 1",
            "cvv:\n- 123\n- 456\nport: 1 -> cvv:\n***\nport: 1",
            "- cvv:\n    123\n- id: 7 -> - cvv:\n    ***\n- id: 7",
            "password: |-\n  a b\nport: 1 -> password: ***\nport: 1",
            "cvv=123\n  at shop.pay -> cvv=***\n  at shop.pay",
            "cvv=\nuser=ann",
            "cvv:\n",
        ],
    );
}

#[test]
fn those_lines_may_be_logs_of_their_own() {
    let mut scanner = scanner(&["cvv", "password"], &[]);
    for case in [
        r#"  "cvv":"#,
        r#"  "123", -> ***"#,
        r#"  "password": { ->   "password": *"#,
        r#"    "old": "a", -> ***"#,
        r#"    "cvv": 1 -> ***"#,
        "  },",
        r#"    "id": 7"#,
        "<cvv>",
        "\t123 -> ***",
        "</cvv>",
        "password: | -> password: *",
        "  a b -> ***",
        "cvv:",
        "- 123 -> ***",
        "- 456 -> ***",
        "users:",
        "- cvv:",
        "- id: 7",
        "Enter password:",
        "Login failed",
        "cvv=123 -> cvv=***",
        "  at shop.pay",
        r#"password="cut -> password="***"#,
        "Login failed",
    ] {
        let (line, masked) = case.split_once(" -> ").unzip();
        let log = Log {
            body: line.unwrap_or(case).into(),
            ..Log::default()
        };
        let body = scanner
            .log(&log, &Additions::default(), None)
            .map(|it| it.0.body);
        assert_eq!(body, masked.map(Value::from), "{case}");
    }
}

#[test]
fn a_log_loses_an_id_that_would_give_away_what_is_masked() {
    let other = "5759e988bd862e3fe1be46a994272793";
    let datadog = format!("{:x}", 4_111_111_111_111_111_u64);
    for (body, id, is_kept) in [
        // A parser takes the id out of a line of JSON.
        ("paid", CARD, false),
        ("paid", "378282246310005", false),
        ("paid", "4111111111111112", true),
        ("trace_id=4111111111111111", CARD, false),
        ("dd.trace_id=4111111111111111", &datadog, true),
        ("dd.trace_id=1 pan=4111111111111111", &datadog, false),
        ("secret=1-5759E988-BD862E3FE1BE46A994272793", other, false),
        (&format!("secret=a trace_id={other}"), other, true),
    ] {
        let log = Log {
            body: body.into(),
            trace_id: TraceId::from_hex(&format!("{id:0>32}")),
            span_id: SpanId::from_hex(&format!("{id:0>16}")),
            ..Log::default()
        };
        let mut scanner = scanner(&["secret"], &[]);
        let masked = scanner
            .log(&log, &Additions::default(), None)
            .map(|it| it.0);
        assert_eq!(masked.is_some(), scanner.take_kinds() != Kinds::default());
        let masked = masked.unwrap_or(log.clone());
        assert_eq!(
            (masked.trace_id, masked.span_id),
            if is_kept {
                (log.trace_id, log.span_id)
            } else {
                (None, None)
            },
            "{body}, {id}"
        );
    }
}

#[test]
fn the_matches_of_a_pattern_are_masked() {
    check(
        scanner(
            &[],
            &[r"[\w.+-]{1,64}@[\w.-]{1,255}", r"\b\d{3}-\d{2}-\d{4}\b"],
        ),
        &[
            "to zoë@example.com, é 078-05-1120 -> to ***, é ***",
            "4111111111111111@example.com -> ***",
            "1078-05-1120",
        ],
    );
}

#[test]
fn the_escapes_of_json_hide_nothing() {
    check(
        scanner(
            &["cvv", "пароль"],
            &[r"token=\w+", r"\b\d{3}-\d{2}-\d{4}\b"],
        ),
        &[
            // As Go, Gson, .NET and Python write them by default.
            r#"{"m":"/pay?a=1\u0026cvv=123","n":1} -> {"m":"/pay?a=1\u0026cvv=***","n":1}"#,
            r#"{"m":"\u003ccvv\u003e123\u003c/cvv\u003e"} -> {"m":"\u003ccvv\u003e***\u003c/cvv\u003e"}"#,
            r#"{"m":"cvv\u003d123 token\u003dabc é"} -> {"m":"cvv\u003d*** *** é"}"#,
            r#"{"m":"{\u0022cvv\u0022:\u0022a b\u0022}"} -> {"m":"{\u0022cvv\u0022:\u0022***\u0022}"}"#,
            r#"{"\u043f\u0430\u0440\u043e\u043b\u044c": "\u00e9"} -> {"\u043f\u0430\u0440\u043e\u043b\u044c": "***"}"#,
            r#"{"m":"ssn\n078-05-1120\tok"} -> {"m":"ssn\n***\tok"}"#,
            r#"{"log":"{\"m\":\"a\\u0026cvv=123\"}"} -> {"log":"{\"m\":\"a\\u0026cvv=***\"}"}"#,
            r"C:\temp\new \u12 \ud83d\ude42 \u0026cvvs=1 \",
        ],
    );
}

#[test]
fn a_bad_or_ruinous_setting_is_refused() {
    let long = "a".repeat(600);
    for (pattern, reason) in [
        ("(", "unclosed group"),
        (r"(a)\1", "backreferences"),
        ("a*", "empty text"),
        (r"\b", "empty text"),
        (&long, "512 bytes"),
        ("(a{1000}){1000}", "repeats too much"),
        ("[ab]*a[ab]{20}c", "keep track"),
        ("a(.*b)?", "far past"),
        (".*[^A-Z]|[A-Z]", "far past"),
    ] {
        let error = Masker::check(&masking(&[], &[pattern])).unwrap_err();
        assert!(error.to_string().contains(reason), "{pattern}: {error}");
    }
    for key in ["", " cvv", "card.", &long] {
        assert!(Masker::check(&masking(&[key], &[])).is_err(), "{key}");
    }
    scanner(
        &["cvv", "пароль"],
        &[
            r"\S+@\S+\.com",
            r"(?i)bearer [\w.~+/-]+=*",
            r"eyJ[\w-]+\.[\w-]+\.[\w-]+",
            r"(?s)-----BEGIN .*?-----END [A-Z ]+-----",
            r"[A-Z]{2}\d{2}[A-Z0-9]{11,30}",
            r"AKIA[0-9A-Z]{16}",
            r"(\d{1,3}\.){3}\d{1,3}",
            r"(a+)+$",
        ],
    );
}

#[test]
fn no_text_of_a_record_is_passed_over() {
    let text = || CARD.into();
    let values = Value::Array(vec![
        Value::Int(-4_111_111_111_111_111),
        Value::Double(4_111_111_111_111_111.0),
        Value::Bytes([b"\xff", CARD.as_bytes()].concat().into()),
        Value::Map(vec![(text(), CARD.into())]),
    ]);
    let attributes = || vec![(text(), values.clone())];
    let origin = Origin {
        resource: attributes(),
        resource_schema_url: text(),
        entity_refs: vec![stratum_model::EntityRef {
            schema_url: CARD.into(),
            kind: CARD.into(),
            id_keys: vec![CARD.into()],
            description_keys: vec![CARD.into()],
        }],
        scope_name: text(),
        scope_version: text(),
        scope_attributes: attributes(),
        scope_schema_url: text(),
        ..Origin::default()
    };
    let log = Log {
        severity_text: text(),
        body: values.clone(),
        attributes: attributes(),
        event_name: text(),
        ..Log::default()
    };
    let span = Span {
        trace_state: text(),
        name: text(),
        attributes: attributes(),
        events: vec![Event {
            name: text(),
            attributes: attributes(),
            ..Event::default()
        }],
        links: vec![Link {
            span_id: CARD.as_bytes().into(),
            trace_state: text(),
            attributes: attributes(),
            ..Link::default()
        }],
        status_message: text(),
        ..Span::new(TraceId([1; 16]), SpanId([2; 8]))
    };
    let additions = Additions {
        attributes: attributes(),
        ..Additions::default()
    };
    let mut scanner = scanner(&[], &[]);
    let masked = (
        scanner.origin(&origin).unwrap(),
        scanner.log(&log, &additions, None).unwrap(),
        scanner.span(&span).unwrap(),
    );
    let printed = format!("{masked:?}");
    assert!(
        !printed.contains("41111") && !printed.contains("52, 49"),
        "{printed}"
    );
    assert_eq!(scanner.take_kinds().names(), "card");
}

fn masked_attributes(mut scanner: Scanner, body: &str, attributes: Vec<(&str, Value)>) -> String {
    let log = Log {
        body: body.into(),
        attributes: attributes
            .into_iter()
            .map(|it| (it.0.into(), it.1))
            .collect(),
        ..Log::default()
    };
    Value::Map(
        scanner
            .log(&log, &Additions::default(), None)
            .unwrap()
            .0
            .attributes,
    )
    .to_text()
}

#[test]
fn attributes_are_masked_by_their_names_and_none_is_lost() {
    let nested = Value::Map(vec![
        ("number".into(), Value::Int(5)),
        ("brand".into(), "visa".into()),
    ]);
    let attributes = vec![
        ("payment.CVV", Value::Int(123)),
        ("cvv_2", "456".into()),
        ("cvv_checked", Value::Bool(true)),
        ("number", Value::Int(1)),
        ("card", nested),
        ("service.name", "shop".into()),
        (CARD, "a".into()),
        ("4000000000061111", "b".into()),
    ];
    assert_eq!(
        masked_attributes(
            scanner(&["cvv", "card.number", "name"], &[]),
            "",
            attributes
        ),
        r#"{"payment.CVV":"***","cvv_2":"***","cvv_checked":true,"number":1,"card":{"number":"***","brand":"visa"},"service.name":"shop","************1111":"a","************1111_2":"b"}"#
    );
}

#[test]
fn a_service_from_kubernetes_is_masked_only_by_its_whole_key() {
    let origin = Origin {
        resource: vec![("k8s.deployment.name".into(), "cart".into())],
        ..Origin::default()
    };
    assert!(scanner(&["name"], &[]).origin(&origin).is_none());
    assert!(
        scanner(&["k8s.deployment.name"], &[])
            .origin(&origin)
            .is_some()
    );
}

#[test]
fn a_value_that_a_parser_took_out_of_a_masked_line_is_masked() {
    let attributes = vec![
        ("token", "hunter-2".into()),
        ("user", "ann".into()),
        ("other", "no 2".into()),
    ];
    assert_eq!(
        masked_attributes(
            scanner(&[], &[r"token=\S+"]),
            "user=ann token=hunter-2",
            attributes
        ),
        r#"{"token":"***","user":"ann","other":"no 2"}"#
    );
}

#[test]
fn so_is_one_whose_line_is_masked_whole_or_has_escapes() {
    for body in ["token=hunter2", r#"{"m":"token\u003dhunter2"}"#] {
        let attributes = vec![("token", "hunter2".into())];
        assert_eq!(
            masked_attributes(scanner(&[], &[r"token=\S+"]), body, attributes),
            r#"{"token":"***"}"#
        );
    }
}

#[test]
fn a_list_that_a_parser_left_as_text_lies_within_its_key() {
    let list = |number| Value::Text(format!(r#"[{{"number":"{number}"}}]"#).into());
    let attributes = vec![("order.card", list(54321)), ("seat", list(12345))];
    assert_eq!(
        masked_attributes(scanner(&["card.number"], &[]), "", attributes),
        r#"{"order.card":"[{\"number\":\"***\"}]","seat":"[{\"number\":\"12345\"}]"}"#
    );
}

#[test]
fn any_text_with_escapes_stays_utf_8() {
    let pieces = [
        "cvv", "=", r"\u003d", r"\u0022", r"\u00e9", r"\u00", r"\n", "\\", "\"", "é", "@", "{",
    ];
    let mut scanner = scanner(&["cvv"], &[r"\w{2}@", r#""."#]);
    for number in 0..pieces.len().pow(5) {
        let piece = |at| pieces[number / pieces.len().pow(at) % pieces.len()];
        scanner.text(&String::from_iter((0..5).map(piece)));
    }
}

#[test]
fn any_text_stays_utf_8_and_any_bytes_are_taken() {
    let pieces = [
        "cvv", "=", ":", "\"", "\\", "'", "é", " ", "{", "}", "<", ">", CARD, "4111", "^", "%",
        "-", ".", "1", "D", "\n", "|", "\x1b[", "m", "@", "2512",
    ];
    let (mut scanner, mut random) = (scanner(&["cvv"], &[r"\w{2}@"]), 1_u64);
    for _ in 0..200_000 {
        let text = String::from_iter((0..8).map(|_| {
            random = random
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1);
            pieces[(random >> 33) as usize % pieces.len()]
        }));
        let masked = scanner.text(&text);
        assert!(masked.is_some() || first_card(&text).is_none(), "{text}");
        scanner.bytes(&text.as_bytes()[..text.len() - 1]);
    }
}

#[test]
fn a_value_ends_outside_what_it_opens() {
    check(
        scanner(&["cvv", "card", "password"], &[]),
        &[
            r#"Pay { cvv: Some("7 1"), amount: 5 } -> Pay { cvv: ***, amount: 5 }"#,
            r#"Pay(cvv: Optional("731")) -> Pay(cvv: ***)"#,
            r#"url.Values{"cvv":[]string{"731"}} -> url.Values{"cvv":"***"}"#,
            r#"password=b"7 1" ok -> password=*** ok"#,
            r#"password=a"731 user="ann" -> password=*** user="ann""#,
            "password=a(731 user=ann -> password=*** user=ann",
            "card=Card(holder=Ann, expiry=1227) ok -> card=*** ok",
            r#"card: Card { holder: "A }" }, id: 7 -> card: ***, id: 7"#,
            "card: Card {\n    holder: Ann,\n},\nid: 7 -> card: ***,\nid: 7",
            "card=<a>x <a>y</a> z</a> ok -> card=*** ok",
            r#"7,"{""cvv"":""731""}",8 -> 7,"{""cvv"":"***"}",8"#,
            r#"msg="got password="a b" ok" -> msg="got password="***" ok""#,
            r#"a 5" disk password="a b" -> a 5" disk password="***""#,
            r#"cvv=731,user="ann" -> cvv=***,user="ann""#,
            "password=\"a\nb\" ok -> password=\"***\" ok",
            r#"cut {"m":"{\"password\":\"a b -> cut {"m":"{\"password\":\"***"#,
            r#"{"cvv":NaN,"id":7} -> {"cvv":"***","id":7}"#,
            "cvv_2=731 pay[cvv]=731 -> cvv_2=*** pay[cvv]=***",
        ],
    );
}

#[test]
fn a_key_masks_the_elements_under_it() {
    let long = format!(r#"xmlns:a="{}""#, "x".repeat(300));
    check(
        scanner(&["cvv", "card"], &[]),
        &[
            "<a><card><holder>Ann</holder></card>5</a> -> <a><card>***</card>5</a>",
            "<Card>\n  <card>1</card>\n  <b>2</b>\n</Card> 5 -> <Card>\n  ***\n</Card> 5",
            "<card><![CDATA[</card>]]>a</card> -> <card>***</card>",
            &format!("<a:cvv {long}>731</a:cvv> -> <a:cvv {long}>***</a:cvv>"),
            "<card><holder>Ann\nLee -> <card>***",
        ],
    );
}

#[test]
fn what_is_never_closed_ends_with_its_line_or_its_string() {
    check(
        scanner(&["card", "token"], &[]),
        &[
            "no Optional<CreditCard> order=17\n\tat shop.Cart.pay(Cart.java:1)",
            "Unexpected token: { at 0\n  at f(a.js:1) -> Unexpected token: ***\n  at f(a.js:1)",
            "Invalid token:\n\tat shop.Cart.pay(Cart.java:1)",
            r#"{"m":"token: { at 0","n":1} -> {"m":"token: ***","n":1}"#,
            r#"{"m":"token: ' at 0","n":"it's"} -> {"m":"token: '***","n":"it's"}"#,
            r#"{"m":"/pay?token=","n":"Invalid token:","o":1}"#,
            r#"msg="Invalid token:" n=1 {'m': 'no token:', 'n': 1}"#,
            "token:\nport: 1",
            "token=\n  charged -> token=\n  ***",
            "token:\n INFO 2027-01-10T04:00:00Z charged",
        ],
    );
}

#[test]
fn a_key_matches_in_any_case_of_any_script() {
    let scanner = || scanner(&["пароль", "contraseña", "şifre", "κωδικός", "pin"], &[]);
    check(
        scanner(),
        &[
            "Пароль=abcd CONTRASEÑA: abcd -> Пароль=*** CONTRASEÑA: ***",
            "İİ ŞİFRE=abcd ΚΩΔΙΚΌΣ=abcd é -> İİ ŞİFRE=*** ΚΩΔΙΚΌΣ=*** é",
            r#"{"\u041fароль":1234} -> {"\u041fароль":"***"}"#,
        ],
    );
    let names = ["ПАРОЛЬ", "card[PIN]", "pin[0]", "a[pin_2][b]", "pins[0]"];
    assert_eq!(
        masked_attributes(scanner(), "", names.map(|it| (it, "a".into())).into()),
        r#"{"ПАРОЛЬ":"***","card[PIN]":"***","pin[0]":"***","a[pin_2][b]":"***","pins[0]":"a"}"#
    );
}

#[test]
fn the_largest_setting_compiles() {
    let keys = Vec::from_iter((0..64).map(|it| format!("{}{it:02}", "ΚȺ".repeat(31))));
    scanner(&Vec::from_iter(keys.iter().map(|it| &**it)), &[]);
}

#[test]
fn a_pattern_takes_no_more_of_an_object_than_it_needs() {
    check(
        scanner(
            &[],
            &[
                r"token=\S+",
                r"\S+@\S+",
                r#""pin":"\w+""#,
                r#""a":1,"b":\d+"#,
            ],
        ),
        &[
            r#"{"m":"token=abc\nok","n":1} -> {"m":"***\nok","n":1}"#,
            r#"{"n":1,"o":{"to":"a@b.c"},"p":2} -> {"n":1,"o":{"to":"***"},"p":2}"#,
            r#"{"pin":"1234","n":1} -> {***,"n":1}"#,
            r#"{"a":1,"b":234,"n":1} -> {***,"n":1}"#,
        ],
    );
}

#[test]
fn datadogs_ids_are_no_cards() {
    check(
        scanner(&[], &[]),
        &[
            "dd.trace_id=4111111111111111 dd.span_id=4111111111111111",
            r#"{"dd":{"env":"a","span_id":"4111111111111111"},"dd.trace_id": 4111111111111111}"#,
            r#"{"dd":{},"span_id":"4111111111111111"} -> {"dd":{},"span_id":"************1111"}"#,
        ],
    );
    let attributes = vec![("dd.trace_id", CARD.into()), ("order_id", CARD.into())];
    assert_eq!(
        masked_attributes(scanner(&[], &[]), "", attributes),
        r#"{"dd.trace_id":"4111111111111111","order_id":"************1111"}"#
    );
}

/// These are what 2d182926 gives.
#[test]
fn the_stored_names_of_services_never_change() {
    for (sent, stored) in [
        ("pay-4111111111111111-eu", "pay-************1111-eu"),
        ("4111 1111 1111 1111=2512101", "**** **** **** 1111=***"),
        (
            "dd.trace_id=4111111111111111",
            "dd.trace_id=************1111",
        ),
        (r#"a":4111111111111111,"#, r#"a":"************1111","#),
        ("[4111111111111111]", "[************1111]"),
    ] {
        assert_eq!(mask_in_service_name(sent).as_deref(), Some(stored));
    }
    assert_eq!(mask_in_service_name("pay-4111111111111112"), None);
}

#[test]
fn a_field_loses_only_what_is_masked_where_it_is_written() {
    let attributes = vec![
        ("cvv", Value::Int(200)),
        ("status", Value::Int(200)),
        ("to", "/a?token=abcdefgh".into()),
        ("copy", "abcdefgh".into()),
        ("user", "administrator".into()),
        ("password", "administrator".into()),
        ("merchant", "acme-books".into()),
    ];
    let line = "cvv=200 status=200 to=/a?token=abcdefgh user=administrator password=administrator ann@acme-books.com";
    let patterns = [r"cvv=\d+", r" password=\S+", r"token=\w+", r"\w+@\S+"];
    assert_eq!(
        masked_attributes(scanner(&[], &patterns), line, attributes),
        r#"{"cvv":"***","status":200,"to":"/a?***","copy":"***","user":"administrator","password":"***","merchant":"acme-books"}"#
    );
}

/// A random value of JSON, whose strings are made of the pieces of every notation, or are JSON themselves.
fn random_json(random: &mut SmallRng, depth: u32) -> Json {
    let pieces = [
        "cvv", "cvv", "=", ":", "\"", "'", "\\", " ", "\n", "{", "}", "[", "]", "(", "<cvv>",
        "</cvv>", ",", "é", "|", CARD, "a", "\":",
    ];
    let text = |random: &mut SmallRng| {
        String::from_iter((0..random.random_range(0..6)).map(|_| *pieces.choose(random).unwrap()))
    };
    let count = random.random_range(0..4);
    match random.random_range(0..if depth == 0 { 4 } else { 8 }) {
        0 => [
            json!(-4_111_111_111_111_111_i64),
            json!(1.5),
            json!(null),
            json!(true),
        ]
        .choose(random)
        .unwrap()
        .clone(),
        1..4 => text(random).into(),
        4 => random_json(random, depth - 1).to_string().into(),
        5 => (0..count).map(|_| random_json(random, depth - 1)).collect(),
        _ => {
            let name = |random: &mut SmallRng| {
                if random.random() {
                    text(random)
                } else {
                    "cvv".into()
                }
            };
            Json::from_iter((0..count).map(|_| (name(random), random_json(random, depth - 1))))
        }
    }
}

fn has_a_cvv(json: &Json) -> bool {
    let is_masked = |it: &Json| {
        it.as_str()
            .is_some_and(|it| it.bytes().all(|it| it == b'*'))
    };
    match json {
        Json::Object(all) => all
            .iter()
            .any(|it| (it.0 == "cvv" && !is_masked(it.1)) || has_a_cvv(it.1)),
        Json::Array(all) => all.iter().any(has_a_cvv),
        Json::String(text) => serde_json::from_str(text).is_ok_and(|it| has_a_cvv(&it)),
        _ => false,
    }
}

#[test]
fn keys_and_cards_leave_json_valid_and_without_their_values() {
    let (mut scanner, mut random) = (scanner(&["cvv"], &[]), SmallRng::seed_from_u64(1));
    for number in 0..30_000 {
        let sent = json!({ "a": random_json(&mut random, 4), "z": "kept" });
        let text = if number % 2 == 0 {
            format!("{sent}")
        } else {
            format!("{sent:#}")
        };
        let masked = scanner.text(&text).unwrap_or(text.clone());
        let stored: Json =
            serde_json::from_str(&masked).unwrap_or_else(|_| panic!("{text}\n{masked}"));
        assert!(
            stored["z"] == "kept" && !has_a_cvv(&stored),
            "{text}\n{masked}"
        );
    }
}

/// Each of these took the square of its length in some version of the reader: minutes, where it now takes a moment.
#[test]
fn a_text_that_opens_values_without_end_is_masked_in_bounded_time() {
    let mut scanner = scanner(&["pin"], &[]);
    for piece in [
        "pin",
        "pin=a( ",
        "pin: {\n",
        "<pin>\n",
        "a<pin>",
        "pin=\"\n'",
        r#"{"pin":"#,
        r"\u005c",
        "pin[",
        "pin=* ",
    ] {
        let text = piece.repeat((1 << 20) / piece.len()) + "x pin=secret";
        assert!(!scanner.text(&text).unwrap().contains("secret"), "{piece}");
        let log = Log {
            attributes: vec![(text.into(), "a".into())],
            ..Log::default()
        };
        assert!(scanner.log(&log, &Additions::default(), None).is_some());
    }
}
