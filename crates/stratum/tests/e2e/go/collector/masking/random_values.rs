//! Random values of every type of OTLP's, at every depth. Each log is also sent straight to the node,
//! which shows what must stay.

use opentelemetry_proto::tonic::common::v1::{
    AnyValue, ArrayValue, KeyValue, KeyValueList, any_value::Value as Any,
};
use opentelemetry_proto::tonic::logs::v1::LogRecord;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use serde_json::Value;

use super::{CARDS, OTHERS, start};
use crate::bed::eventually;
use crate::records::{log, logs_of, now};

const LOGS: u64 = 3000;
const BEFORE: [&str; 16] = [
    "", " ", "pan=", "<pan>", "a\n", "a\t", "a\r", "\x1b", "\x1b[1m", "receipt_", "no.", "v1.",
    "\"", "\\", "卡", "pan%3D",
];
const AFTER: [&str; 8] = ["", " a", ".", ".pdf", "_eur", "</pan>", "\n", "\""];
const BETWEEN: [&str; 5] = [" ", ",", "_", ".", "\n"];

/// Makes the values of one log, and remembers what it has put into them.
struct Maker {
    random: SmallRng,
    may_have_cards: bool,
    has_card: bool,
    /// Words and fractions, which masking must leave.
    others: Vec<String>,
}

impl Maker {
    fn pick(&mut self, texts: &[&'static str]) -> &'static str {
        texts.choose(&mut self.random).unwrap()
    }

    fn text_with_cards(&mut self) -> String {
        let count = self.random.random_range(1..4);
        let cards = Vec::from_iter((0..count).map(|_| self.pick(&CARDS)));
        let cards = cards.join(self.pick(&BETWEEN));
        [self.pick(&BEFORE), &cards, self.pick(&AFTER)].concat()
    }

    fn card(&mut self) -> Any {
        self.has_card = true;
        match self.random.random_range(0..6) {
            0 => Any::IntValue(self.pick(&[CARDS[0], CARDS[5], CARDS[8]]).parse().unwrap()),
            1 => Any::DoubleValue(CARDS[3].parse().unwrap()),
            2 => Any::BytesValue(self.text_with_cards().into()),
            3 => Any::StringValue(format!(r#"{{"pan": {}}}"#, CARDS[0])),
            _ => Any::StringValue(self.text_with_cards()),
        }
    }

    fn members(&mut self, depth: u32) -> Vec<KeyValue> {
        let count = self.random.random_range(0..4);
        let member = |it| KeyValue {
            key: format!("k{it}"),
            value: Some(self.value(depth)),
            ..KeyValue::default()
        };
        (0..count).map(member).collect()
    }

    fn value(&mut self, depth: u32) -> AnyValue {
        let value = match self.random.random_range(0..if depth > 0 { 16 } else { 10 }) {
            0 | 1 if self.may_have_cards => self.card(),
            0..=2 => {
                let word = format!("word{}", self.others.len());
                self.others.push(word.clone());
                Any::StringValue(word)
            }
            3 => {
                let fraction = self.random.random_range(0.01..9.0);
                self.others
                    .push(format!("{:.14}", f64::to_string(&fraction)));
                Any::DoubleValue(fraction)
            }
            4 => Any::DoubleValue(self.pick(&["NaN", "inf", "-inf"]).parse().unwrap()),
            5 => Any::BoolValue(true),
            6 => Any::IntValue(
                self.pick(&["1799440000123456", "4111111111111112"])
                    .parse()
                    .unwrap(),
            ),
            7 => Any::BytesValue(self.pick(&[OTHERS, "\0\x01", ""]).into()),
            8 => Any::StringValue(self.pick(&[OTHERS, "", "\"a\" \\"]).into()),
            9 => return AnyValue::default(),
            10..=12 => Any::KvlistValue(KeyValueList {
                values: self.members(depth - 1),
            }),
            _ => Any::ArrayValue(ArrayValue {
                values: Vec::from_iter(
                    self.members(depth - 1)
                        .into_iter()
                        .filter_map(|it| it.value),
                ),
            }),
        };
        AnyValue { value: Some(value) }
    }
}

fn random_log(seed: u64, time: u64) -> (LogRecord, Maker) {
    let mut maker = Maker {
        random: SmallRng::seed_from_u64(seed),
        may_have_cards: !seed.is_multiple_of(4),
        has_card: false,
        others: Vec::new(),
    };
    let log = LogRecord {
        body: Some(maker.value(4)),
        attributes: maker.members(4),
        severity_number: 9,
        ..log(time, "")
    };
    (log, maker)
}

#[tokio::test]
async fn no_card_number_stays_and_all_else_does() {
    let ((bed, collector), time) = (start().await, now());
    let (logs, makers): (Vec<_>, Vec<_>) = (0..LOGS).map(|it| random_log(it, time + it)).unzip();
    bed.store(&logs_of("direct", logs.clone())).await;
    for part in logs.chunks(200) {
        let export = logs_of("masked", part.to_vec());
        collector.receiver().send(&export).await.unwrap();
    }
    let stored = async || bed.count("logs").await;
    eventually("all are stored", stored, |it| *it == 2 * LOGS).await;

    let rows = async |service| {
        let sql =
            format!("SELECT body, attributes FROM logs WHERE service = '{service}' ORDER BY time");
        let Value::Array(mut rows) = bed.rows(&sql).await else {
            panic!("rows are a list")
        };
        for row in &mut rows {
            let mut attributes = row[1].as_object().cloned().unwrap_or_default();
            assert_eq!(
                attributes.remove("log.record.uid").is_some(),
                service == "masked"
            );
            row[1] = attributes.into();
        }
        rows
    };
    let pairs = rows("masked").await.into_iter().zip(rows("direct").await);
    for ((masked, direct), maker) in pairs.zip(makers) {
        if !maker.has_card {
            assert_eq!(masked, direct);
            continue;
        }
        let (text, case) = (masked.to_string(), format!("\n{direct}\n{masked}"));
        assert!(text.contains("[card]"), "{case}");
        // The last is the base64 of a part of the first.
        let mut secrets = CARDS.iter().chain(&["MTExMTExMTExMTEx"]);
        let others = ["MTc5OTQ0MDAwMDEyMzQ1NiA0", OTHERS];
        let rest = String::from_iter(
            text.split('"')
                .filter(|it| !others.iter().any(|other| it.starts_with(other))),
        );
        assert!(!secrets.any(|it| rest.contains(it)), "{case}");
        assert!(maker.others.iter().all(|it| text.contains(it)), "{case}");
        let values = masked[1].as_object().unwrap().values().chain([&masked[0]]);
        for value in values.filter_map(Value::as_str) {
            let is_json = value.starts_with(['{', '[']) && !value.starts_with("[card]");
            assert!(
                !is_json || serde_json::from_str::<Value>(value).is_ok(),
                "{case}"
            );
        }
    }
}

async fn masked(text: &str) -> Value {
    let (bed, collector) = start().await;
    let export = logs_of("shop", [log(now(), text)]);
    collector.receiver().send(&export).await.unwrap();
    eventually(
        "it is stored",
        async || bed.count("logs").await,
        |it| *it > 0,
    )
    .await;
    bed.rows("SELECT body FROM logs").await[0][0].take()
}

#[tokio::test]
async fn decimals_that_no_double_has_are_masked() {
    let text = "12.4111111111111111 123.378282246310005 10.0.0.1.4111111111111111 \
        0.3333333333333333 12.378282246310005";
    assert_eq!(
        masked(text).await,
        "12.[card] 123.[card] 10.0.0.1.[card] 0.3333333333333333 12.378282246310005"
    );
}

#[tokio::test]
async fn a_card_number_that_could_be_a_doubles_decimals_is_read_as_those() {
    let text = "item 1.4111111111111111";
    assert_eq!(masked(text).await, text);
}

#[tokio::test]
async fn track_data_goes_whole_and_so_does_a_number_among_further_groups() {
    let text = "a %B4111111111111111^DOE/JOHN^2512101? b ;4111111111111111=25121010000? \
        c 6205 5000 0000 0000 004 d 4111 1111 1111 1111 737";
    assert_eq!(
        masked(text).await,
        "a [card] b [card] c [card] 004 d [card] 737"
    );
}

#[tokio::test]
async fn a_number_of_any_length_is_masked_just_if_its_check_digit_is_right() {
    let mut random = SmallRng::seed_from_u64(1);
    let numbers = Vec::from_iter((0..3000).map(|it| {
        let digits = (1..13 + it % 7).map(|_| random.random_range('0'..='9'));
        String::from_iter([['3', '4', '5', '6'][it % 4]].into_iter().chain(digits))
    }));
    let expected = numbers.iter().map(|number| {
        let digits = number.bytes().rev().map(|it| usize::from(it - b'0'));
        let weight = |(place, it): (usize, usize)| [it, it * 2 % 10 + it / 5][place % 2];
        match digits.enumerate().map(weight).sum::<usize>() % 10 {
            0 => "[card]",
            _ => number,
        }
    });
    assert_eq!(
        masked(&numbers.join("_")).await,
        Vec::from_iter(expected).join("_")
    );
}
