//! Retries of rows that a rule may have dropped.

use stratum_model::{Rejection, RetentionPolicy, RetentionRule, Selector};

use super::*;

/// Lines of files, from five days ago.
impl Cluster {
    fn lines(&self, service: &'static str, lines: &[(&str, i32)]) -> (Member, PendingAnswer) {
        let logs = lines.iter().map(|&(name, severity_number)| Log {
            severity_number,
            ..stratum_dedup::named_line(name.into(), self.now - 5 * DAY)
        });
        self.member_of(service, logs)
    }

    pub(super) fn member_of(
        &self,
        service: &'static str,
        logs: impl IntoIterator<Item = Log<'static>>,
    ) -> (Member, PendingAnswer) {
        let origin = Origin {
            resource: vec![("service.name".into(), service.into())],
            ..Origin::default()
        };
        self.decoded(self.catalog.clock().unwrap(), |intake| {
            (logs.into_iter()).for_each(|mut log| intake.push_log(&origin, &mut log).unwrap())
        })
    }

    async fn known_rows(&self, (member, answer): (Member, PendingAnswer)) -> u32 {
        self.flusher().flush(&Tenant::default(), vec![member]).await;
        answer.wait().await.unwrap().known_rows()
    }

    /// How many rows are stored, and how many are rejected as dropped.
    async fn outcome(&self, (member, answer): (Member, PendingAnswer)) -> (u32, u32) {
        let rows = member.request.identity.row_count() as u32;
        self.flusher().flush(&Tenant::default(), vec![member]).await;
        let ack = answer.wait().await.unwrap();
        (
            rows - ack.known_rows(),
            ack.rejections().count(Rejection::Dropped),
        )
    }

    async fn drop_after_a_day(&self, selector: Selector) {
        let rule = RetentionRule {
            tenant: None,
            signal: None,
            query: String::new(),
            selector,
            retention: Duration::from_hours(24),
        };
        let (default, rules) = (Duration::from_hours(720), vec![rule]);
        (self
            .catalog
            .set_retention_policy(RetentionPolicy { default, rules })
            .await)
            .unwrap();
        let tenant = Tenant::default();
        while (self.catalog.dropped_by_rules(&tenant, Signal::Logs).await)
            .unwrap()
            .is_empty()
        {
            tokio::time::sleep(Duration::from_secs(5)).await;
        }
    }
}

async fn with_a_short_grace() -> Cluster {
    Cluster::with(Settings {
        grace: Duration::from_secs(1),
        ..Settings::default()
    })
    .await
}

#[tokio::test(start_paused = true)]
async fn a_line_that_may_be_dropped_under_another_service_is_rejected() {
    let cluster = with_a_short_grace().await;
    for (service, name) in [("dev-cart", "a"), ("cart", "b")] {
        cluster
            .known_rows(cluster.lines(service, &[(name, 9)]))
            .await;
    }
    (cluster.drop_after_a_day(Selector::Service(vec!["dev-".into(), String::new()]))).await;
    for (service, name, expected) in [
        ("shop", "a", (0, 1)),
        ("shop", "b", (0, 1)),
        ("cart", "b", (0, 0)),
    ] {
        let retry = cluster.lines(service, &[(name, 9)]);
        assert_eq!(cluster.outcome(retry).await, expected, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fresh_write_does_not_wait_out_the_search_for_a_row_that_may_be_dropped() {
    let cluster = with_a_short_grace().await;
    let log = || Log {
        time: cluster.now - 5 * DAY,
        severity_number: 9,
        attributes: vec![("log.record.uid".into(), "u".into())],
        ..Log::default()
    };
    cluster.known_rows(cluster.member_of("cart", [log()])).await;
    cluster.known_rows(cluster.lines("cart", &[("a", 5)])).await;
    (cluster.drop_after_a_day(Selector::Level("DEBUG".into()))).await;
    let read = Duration::from_secs(2);
    cluster
        .bucket
        .fail_under(Some(("", Fault::DelayRead(read))));
    let ((retry, retry_answer), (fresh, fresh_answer)) =
        (cluster.member_of("cart", [log()]), cluster.member());
    let (flusher, tenant) = (cluster.flusher(), Tenant::default());
    let fresh_answer = tokio::time::timeout(read, fresh_answer.wait());
    let (_, fresh_answer) = tokio::join!(flusher.flush(&tenant, vec![retry, fresh]), fresh_answer);
    fresh_answer.expect("it waits for no read").unwrap();
    assert_eq!(retry_answer.wait().await.unwrap().known_rows(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_purged_line_stays_purged_however_it_is_read() {
    use stratum_model::Value;

    let cluster = with_a_short_grace().await;
    // All have one time. Every other has a name beside its program's uid.
    let line = |service, (severity_number, body): (i32, &'static str), number: usize| {
        let name = [Value::Empty, Value::Text(format!("line {number}").into())];
        let name = Value::Array(vec![name[number % 2].clone()]);
        let uid = Value::Text(format!("uid {number}").into());
        let log = Log {
            time: cluster.now - 5 * DAY,
            severity_number,
            body: body.into(),
            attributes: vec![
                ("log.record.uid".into(), uid),
                ("stratum.line".into(), name),
            ],
            ..Log::default()
        };
        cluster.member_of(service, [log])
    };
    for number in 0..8 {
        let first = || line("cart", (5, "first"), number);
        assert_eq!(cluster.known_rows(first()).await, 0);
        if number < 4 {
            cluster.purge_rows_of(&first().0).await;
        }
    }
    (cluster.drop_after_a_day(Selector::Level("DEBUG".into()))).await;
    for number in 0..8 {
        let retry = line(["cart", "shop"][number / 2 % 2], (9, "second"), number);
        assert_eq!(cluster.outcome(retry).await, (0, 1), "{number}");
    }
}

/// DEBUG logs with neither a uid nor a time, which a log with a uid ends.
fn block_without_times(order: [usize; 6]) -> impl Iterator<Item = Log<'static>> {
    let line = |number| Log {
        severity_number: 5,
        body: stratum_model::Value::Text(format!("line {number}").into()),
        ..Log::default()
    };
    let named = Log {
        attributes: vec![("log.record.uid".into(), "u".into())],
        ..Log::default()
    };
    order.into_iter().map(line).chain([named])
}

#[tokio::test(start_paused = true)]
async fn purged_logs_without_a_time_stay_purged_in_any_order() {
    let cluster = with_a_short_grace().await;
    let send = |service, order, age: Nanos| {
        let mut clock = cluster.catalog.clock().unwrap();
        clock.now -= age;
        let origin = Origin {
            resource: vec![(
                "service.name".into(),
                stratum_model::Value::Text(std::borrow::Cow::Borrowed(service)),
            )],
            ..Origin::default()
        };
        cluster.decoded(clock, |intake| {
            block_without_times(order).for_each(|mut it| intake.push_log(&origin, &mut it).unwrap())
        })
    };
    for service in ["purged", "dropped"] {
        let (mut member, answer) = send(service, [0, 1, 2, 3, 4, 5], 5 * DAY);
        member.request.relies_on = None;
        if service == "purged" {
            cluster.purge_rows_of(&member).await;
        }
        assert_eq!(cluster.known_rows((member, answer)).await, 0);
    }
    (cluster.drop_after_a_day(Selector::Level("DEBUG".into()))).await;
    for service in ["purged", "dropped"] {
        let retry = send(service, [4, 5, 2, 0, 1, 3], 0);
        assert_eq!(cluster.outcome(retry).await, (0, 6), "{service}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_purged_line_without_a_uid_stays_purged_in_another_reading() {
    let cluster = with_a_short_grace().await;
    cluster.known_rows(cluster.lines("cart", &[("a", 5)])).await;
    (cluster.purge_rows_of(&cluster.lines("cart", &[("a", 5)]).0)).await;
    (cluster.drop_after_a_day(Selector::Level("DEBUG".into()))).await;
    for service in ["shop", "cart"] {
        let retry = cluster.lines(service, &[("a", 9)]);
        assert_eq!(cluster.outcome(retry).await, (0, 1), "it is back");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dropped_line_is_stored_again_once() {
    let cluster = with_a_short_grace().await;
    cluster.known_rows(cluster.lines("cart", &[("a", 5)])).await;
    (cluster.drop_after_a_day(Selector::Level("DEBUG".into()))).await;
    for stored in [1, 0] {
        let retry = cluster.lines("cart", &[("a", 9)]);
        assert_eq!(cluster.outcome(retry).await, (stored, 0));
    }
}
