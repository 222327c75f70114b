//! Attacks by regular expressions and `LIKE`.

use std::time::Duration;

use super::{
    LONG, Target,
    check::{Outcome::*, check, check_within},
    list,
};

#[test]
fn a_pattern_that_is_too_large_ends_alone_however_it_comes() {
    let groups = "(a?)".repeat(10_000);
    Target::with(|target| {
        for pattern in [
            format!("'{groups}'"),
            "repeat('(a?)', 10000)".into(),
            "repeat('(a?)', 10000 + v)".into(),
        ] {
            let similar = format!("SELECT 'a' SIMILAR TO {pattern} FROM range(3) g(v)");
            check(target, &similar, Refused("SIMILAR TO"));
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
                    Answered,
                );
            }
        }
        for (pattern, outcome) in [
            ("repeat('%+', 4000000)", TooLarge),
            (r"repeat('\w', 30000)", Refused("CompiledTooBig")),
        ] {
            check(target, &format!("SELECT 'a' ~ {pattern}"), outcome);
        }
        check(
            target,
            &format!("SELECT * FROM range(regexp_count('a', '{groups}'))"),
            Answered,
        );
        check(
            target,
            &format!("SELECT regexp_match('a', 'a', 'i){groups}(?i')"),
            Answered,
        );
        check(
            target,
            r"SELECT regexp_match('a', '\w{10} {10}' || repeat('()', 60), 'x')",
            Answered,
        );
    });
}

#[test]
fn a_search_that_cannot_be_interrupted_is_answered_or_stopped() {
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
        let check = |sql: String, outcome| check(target, &sql, outcome);
        for search in &searches {
            // The optimiser would search the second.
            for text in ["s".to_owned(), format!("'{}'", "x".repeat(200_000))] {
                check(
                    format!("SELECT {} FROM {LONG}", search.replace('@', &text)),
                    Answered,
                );
            }
        }
        check(
            format!("SELECT s SIMILAR TO {wide} FROM {LONG}"),
            Refused("SIMILAR TO"),
        );
        check(
            "SELECT 1 FROM logs WHERE rpad(body, 20000) ~ '[a-z]{20000}'".into(),
            Answered,
        );
        check(
            format!(
                "SELECT 1 FROM logs WHERE body ILIKE '{}'",
                "k_".repeat(100_000)
            ),
            Refused("Unable to build regex"),
        );
        check(
            format!("SELECT 'a' ~* '{}'", any_character.repeat(250)),
            Answered,
        );
        check(
            format!("SELECT 'a' ~ ('(?i)' || '{}')", any_character.repeat(30)),
            Answered,
        );
        check(
            format!(
                "SELECT {}",
                list(58, |at| format!(
                    "'a' ~* '{}{at}'",
                    any_character.repeat(30)
                ))
            ),
            OutOfTime,
        );
    });
}

#[test]
fn the_optimiser_does_not_parse_a_dear_pattern() {
    Target::with(|target| {
        // It would refuse the class, even with no row to search.
        for search in [r"body ~ '\p{Nothing}'", r"regexp_like(body, '\p{Nothing}')"] {
            check(
                target,
                &format!("SELECT {search} FROM logs"),
                Refused("property not found"),
            );
            check(
                target,
                &format!("SELECT {search} FROM logs WHERE service = 'none'"),
                Answered,
            );
        }
    });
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
        check_within(
            Duration::from_secs(30),
            target,
            &sql,
            Refused("holds no token"),
        );
    });
}
