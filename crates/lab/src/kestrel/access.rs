//! A web server's access log, in the combined format.
//!
//! Paths and referrers are free text, so these are the logs that templates fit worst: about 60% of
//! the rows have one that hardly recurs.

use std::fmt::{Result, Write};

use chrono::DateTime;

use super::application::pareto;
use super::attribute::Attribute;
use super::company::{Operation, Service};
use super::context;
use super::dice::Dice;
use super::record::Record;
use super::vocabulary::{english_noun, write_name, write_noun, zipf};

/// The pages in `n` rows grow as about `n^0.85`.
const PAGE_TAIL: f64 = 0.2;
const PAGE_SCALE: f64 = 120.0;

const AGENTS: [&str; 8] = [
    "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/126.0.0.0 Safari/537.36",
    "Mozilla/5.0 (iPhone; CPU iPhone OS 17_5 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148",
    "kestrel-sdk-java/4.12.0 okhttp/4.11.0",
    "Mozilla/5.0 (Linux; Android 14; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/125.0.0.0 Mobile Safari/537.36",
    "Mozilla/5.0 (X11; Linux x86_64; rv:127.0) Gecko/20100101 Firefox/127.0",
    "python-requests/2.32.3",
    "Go-http-client/2.0",
    "curl/8.5.0",
];

/// A request for a page, which decides the path, the referrer and the user agent.
#[derive(Clone, Copy, Debug)]
pub struct Hit {
    page: u64,
}

impl Hit {
    pub(super) fn draw(dice: &mut Dice) -> Self {
        Self {
            page: pareto(dice, PAGE_TAIL, PAGE_SCALE),
        }
    }

    pub(super) fn operation(self) -> Operation {
        Operation::endpoint(&mut Dice::new(self.page, 0))
    }

    pub(super) fn call_site(service: Service) -> u64 {
        (2 << 56) | u64::from(service.0)
    }

    pub(super) fn write(self, body: &mut String, record: &Record) -> Result {
        let (service, operation) = (record.pod.service, self.operation());
        let mut fixed = Dice::new(Self::call_site(service), self.page);
        let mut varying = Dice::new(record.noise, 0);
        let time = DateTime::from_timestamp_nanos(record.time).naive_utc();
        body.push_str(&context::address(record.context.client_address()));
        write!(body, " - - [{} +0000] ", time.format("%d/%b/%Y:%H:%M:%S"))?;

        let mut slug = String::new();
        write_noun(&mut slug, &mut fixed);
        slug.push('-');
        write_name(&mut slug, zipf(&mut fixed, 1e6));
        let route = operation.route(service);
        write!(
            body,
            "\"{} {}",
            operation.method(),
            route.replace("{id}", &slug)
        )?;
        if !route.contains("{id}") {
            write!(
                body,
                "?{}={slug}&page={}",
                english_noun(&mut fixed),
                varying.skewed(20)
            )?;
        }
        let status = Attribute::StatusCode.about(record);
        write!(
            body,
            " HTTP/1.1\" {status} {} \"",
            200 + fixed.skewed(40_000)
        )?;
        if fixed.chance(0.5) {
            write!(
                body,
                "https://shop.example.com/{}/",
                english_noun(&mut fixed)
            )?;
            write_noun(body, &mut fixed);
        } else {
            body.push('-');
        }
        write!(
            body,
            "\" \"{}\"",
            AGENTS[fixed.skewed(AGENTS.len() as u64) as usize]
        )
    }
}
