//! Texts that can be read in two ways, because their writer has cut them, or has escaped too much or too little.

use super::*;

#[test]
fn a_value_in_escaped_quotes_ends_at_its_close() {
    check(
        scanner(&["password", "card"], &[]),
        &[
            r#"{'sql': 'UPDATE "a" SET password=\'a "b" c\' WHERE id=5'} -> {'sql': 'UPDATE "a" SET password=\'***\' WHERE id=5'}"#,
            r#"{'sql': 'UPDATE "a" SET password=\',abc\' ok'} -> {'sql': 'UPDATE "a" SET password=\'***\' ok'}"#,
            r#"msg="mysql password=\"a b c\" db=p -> msg="mysql password=\"***\" db=p"#,
            r#"run --password=\"a b c\" now -> run --password=\"***\" now"#,
            r"run password=b\'a b c\' now -> run password=*** now",
            r#"body={\"card\":{\"a\":\"my 'old' one\",\"b\":\"c\"}} -> body={\"card\":\"***\"}"#,
        ],
    );
}

#[test]
fn a_quote_that_seems_to_end_a_string_may_open_a_value() {
    check(
        scanner(&["password"], &[]),
        &[
            "q='SET password='>Xk9' WHERE id=5' -> q='SET password='***' WHERE id=5'",
            "q='SET password=' Xk9=' WHERE id=5' -> q='SET password='***' WHERE id=5'",
            "q='SET password='>Xk9='' n=5 -> q='SET password='***' n=5",
            "q='SET password='>Xk9 -> q='SET password='***",
            r#"msg="got password=",Xk9" ok" n=5 -> msg="got password="***" ok" n=5"#,
            "password=a[1],Xk9 user=ann -> password=*** user=ann",
            r#"url="/a?password=" user="ann" note="""#,
            r#"url="/a?password=" note="" n=5"#,
            r#"why="no password:" password=a"bc -> why="no password:" password=***"#,
            r#"<a url="/a?password="/><b>5</b>"#,
            r#"["password=",1,true," a"]"#,
        ],
    );
}

#[test]
fn a_value_does_not_take_the_close_of_what_is_around_it() {
    check(
        scanner(&["token", "password", "card"], &[]),
        &[
            r#"<a url="/cb?token=abc"/><b>5</b> -> <a url="/cb?token=***"/><b>5</b>"#,
            r#"body={\"url\":\"/cb?token=abc\",\"n\":5} -> body={\"url\":\"/cb?token=***\",\"n\":5}"#,
            r#"body={\"url\":\"/cb?token=\",\"n\":5}"#,
            r#"ran "a password=\"abc\" n=5". Next -> ran "a password=\"***\" n=5". Next"#,
            "User(password=ab(cd, n=5) -> User(password=***, n=5)",
            "A(b=B(password=ab(cd, n=5), o=6) -> A(b=B(password=***, n=5), o=6)",
            "{password=ab{cd, n=5} -> {password=***, n=5}",
            "map[password:ab[cd n:5] -> map[password:*** n:5]",
            "User(card=of(Ann, n=1227), n=5) -> User(card=***, n=5)",
            "User(card=Card(Ann, 1227), cut -> User(card=***, cut",
            "token: Unexpected { at line 5 -> token: *** { at line 5",
            "card: Card { holder: Ann, cut -> card: ***",
        ],
    );
}

#[test]
fn a_value_that_was_cut_takes_the_rest_of_its_text_up_to_a_stack_trace() {
    check(
        scanner(&["key", "card", "password"], &[]),
        &[
            "key=\"BEGIN\nMIIE\nAoIB... -> key=\"***",
            "key=\"BEGIN\nMIIE\n\tat shop.Cart.pay(Cart.java:1) -> key=\"***\n\tat shop.Cart.pay(Cart.java:1)",
            "<key>BEGIN\nMIIE\nAoIB... -> <key>***",
            "card: {holder: Ann\n  expiry: 12... -> card: ***",
            "body<password>abcd</pass... -> body<password>***",
            "body<password>(abcd</pass... -> body<password>***",
            "password=\n  abcd\nok -> password=\n  ***\nok",
            "usage: login <key> <user>\nok -> usage: login <key> ***\nok",
            "Vec<Card>::new, List<Card>.get(1), vector<card>::at",
        ],
    );
}

#[test]
fn a_value_takes_neither_frames_nor_logs_with_padded_levels() {
    let frames = "\n  File \"/app/a.py\", line 40, in fetch\n    ).json()\nValueError: no JSON";
    let types = "   at async Task<Card> Pay.Get(int id) in /src/pay/Cards.cs:line 12\n".repeat(300);
    check(
        scanner(&["token", "card"], &[]),
        &[
            &format!("    token = client.fetch({frames} ->     token = ***{frames}"),
            &types,
        ],
    );
    for prefix in ["", "2027-01-10T04:00:00.1Z stdout F "] {
        for first in ["no token:", "login <token> <user>", "bad token: [x,"] {
            let mut scanner = scanner(&["token"], &[]);
            let [_, second] = [&format!("ERROR {first}"), " INFO paid"].map(|line| {
                let log = Log {
                    body: Value::Text(format!("{prefix}{line}").into()),
                    ..Log::default()
                };
                scanner.log(&log, &Additions::default(), None).is_some()
            });
            assert!(!second, "{prefix}{first}");
        }
    }
}

#[test]
fn a_pattern_that_is_not_ended_by_a_space_masks_its_whole_match_in_json() {
    check(
        scanner(&[], &["(?i)secret.*", r#""(card|ssn)":[^}]*"#, r"pin\S*"]),
        &[
            r#"{"kind":"secret","value":"abcd"} -> {"kind":"***"#,
            r#"{"secret":{"old":"abcd","new_secret":"x"}} -> {"***"#,
            r#"{"n":1,"card":{"holder":"abcd","ssn":"078"}} -> {"n":1,***}}"#,
            r#"{"pin":{"old":"abcd","new_pin":"x"}} -> {"***"#,
        ],
    );
}

#[test]
fn only_whole_words_of_its_name_mask_the_message_of_a_line() {
    for (key, name, is_masked) in [
        ("age", "message", false),
        ("age", "MESSAGE", false),
        ("message", "MESSAGE", true),
        ("message", "@message", true),
        ("message", "RenderedMessage", true),
    ] {
        let line = format!(r#"{{"level":"info","{name}":"payment settled"}}"#);
        let pushed = vec![(stratum_model::PUSHED_LINE.into(), line.as_str().into())];
        for (attributes, unstored) in [(vec![], Some(&*line)), (pushed, None)] {
            let log = Log {
                body: "payment settled".into(),
                attributes,
                ..Log::default()
            };
            let masked = scanner(&[key], &[]).log(&log, &Additions::default(), unstored);
            let body = masked.map(|it| it.0.body);
            assert_eq!(body, is_masked.then(|| STARS.into()), "{key}, {name}");
        }
    }
}

#[test]
fn a_senders_field_loses_a_long_secret_that_its_body_loses() {
    let secret = "Xk9vQ2mZp4Lw7Rt1";
    let bytes = |it: &[u8]| Value::Bytes([it, secret.as_bytes()].concat().into());
    let text = |it: &str| Value::Text(it.replace("SECRET", secret).into());
    for (body, value) in [
        (text("the reset code is SECRET"), secret.into()),
        (text("card: {'holder': 'SECRET'}"), secret.into()),
        (text("card: {'holder': 'A SECRET'}"), text("A SECRET")),
        (text("token=SECRET"), Value::Array(vec![secret.into()])),
        (text("token=SECRET"), bytes(b"")),
        (bytes(b"caf\xe9 token="), secret.into()),
    ] {
        let log = Log {
            body,
            attributes: vec![("code".into(), value)],
            ..Log::default()
        };
        let mut scanner = scanner(&["card"], &[r"token=\S+", r"reset code is \w+"]);
        let masked = scanner.log(&log, &Additions::default(), None).unwrap().0;
        assert_ne!(masked.attributes, log.attributes, "{log:?}");
    }
}

#[test]
fn an_empty_id_of_datadog_spares_no_card() {
    check(
        scanner(&[], &[]),
        &[
            "dd.span_id= 4111111111111111 -> dd.span_id= ************1111",
            r#"dd.span_id="" 4111111111111111 -> dd.span_id="" ************1111"#,
            "dd.span_id:  4111111111111111 -> dd.span_id:  ************1111",
        ],
    );
}

/// A password has any printable character but those that end a value in its notation, where no reader could know better.
#[test]
fn random_passwords_are_masked_and_their_neighbours_stay() {
    let escaped = |text: &str, quote: &str| {
        let text = text.replace('\\', r"\\");
        text.replace(quote, &format!(r"\{quote}"))
    };
    let as_is = |it: &str| it.to_owned();
    let in_repr = |it: &str| escaped(it, "'");
    let in_json = |it: &str| escaped(it, "\"");
    let twice = |it: &str| in_json(&in_json(it));
    type Writer<'w> = &'w dyn Fn(&str) -> String;
    let notations: [(&str, Writer, &str); 10] = [
        (r#"{"password":"$","n":"kept"}"#, &in_json, ""),
        (r#"msg="mysql password=\"$\" db=kept"#, &twice, ""),
        (r#"body={\"password\":\"$\",\"n\":\"kept\"}"#, &twice, ""),
        (r#"{'q': '"a" password=\'$\' kept'}"#, &in_repr, r"'\"),
        ("q='SET password='$' WHERE id=kept'", &as_is, r"'\"),
        (r#"msg="got password="$" failed" n=kept"#, &as_is, r#""\"#),
        ("login password=x$ user=kept", &as_is, " ="),
        ("User(name=ann, password=x$, n=kept)", &as_is, " ="),
        ("{password=x$, n=kept}", &as_is, " ="),
        ("map[password:x$ n:kept]", &as_is, " ="),
    ];
    let (mut scanner, mut random) = (scanner(&["password"], &[]), SmallRng::seed_from_u64(2));
    let mut wrong = Vec::new();
    for (notation, write, ends) in notations {
        let characters = Vec::from_iter((' '..='~').filter(|it| !ends.contains(*it)));
        for _ in 0..2000 {
            let password =
                String::from_iter((0..20).map(|_| characters.choose(&mut random).unwrap()));
            let written = write(&password);
            let sent = notation.replace('$', &written);
            let stored = scanner.text(&sent).unwrap_or(sent.clone());
            // Punctuation at the end of a bare value is taken for that of the text around it.
            let secret = written.trim_end_matches(|it| ",;&)]}'\"".contains(it));
            let leaks = (5..=secret.len()).any(|end| stored.contains(&secret[end - 5..end]));
            if leaks || !stored.contains("kept") {
                wrong.push(format!("{sent} -> {stored}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{}:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn known_issue_a_pattern_runs_past_its_string_within_a_list() {
    check(
        scanner(&[], &[r"token=\S+"]),
        &[r#"{"a":[{"url":"/x?token=abc","n":5}]} -> {"a":[{"url":"/x?***}"#],
    );
}
