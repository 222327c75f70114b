//! Changes of the masking while a write is on its way, and retries across them once ids have expired.

use itertools::{Itertools, iproduct};
use stratum_catalog::RuleChange;
use stratum_model::Masking;
use tokio::time::sleep;

use super::*;

const PAID: &str = "paid 4111111111111111";

const SERVICE: &str = "pay-4111111111111111-eu";

fn masking(cards: bool, keys: &[&str], patterns: &[&str]) -> Masking {
    let [keys, patterns] = [keys, patterns].map(|all| all.iter().map(|&it| it.into()).collect());
    Masking {
        cards,
        keys,
        patterns,
    }
}

impl Cluster {
    async fn mask_cards(&self, cards: bool) {
        self.mask(masking(cards, &[], &[])).await;
    }

    async fn mask(&self, masking: Masking) {
        let change = RuleChange::SetMasking(masking);
        (self
            .catalog
            .change_write_rules(&Tenant::default(), change)
            .await)
            .unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_a_change_overtakes_is_refused_and_leaves_no_file() {
    let cluster = Cluster::new().await;
    let (ingester, times) = (cluster.ingester(Duration::ZERO), [cluster.now]);
    (cluster.bucket).inject([Fault::Delay(Duration::from_millis(900))]);
    let change = async {
        sleep(Duration::from_millis(100)).await;
        cluster.mask_cards(true).await;
    };
    let (answer, ()) = tokio::join!(write(&ingester, PAID, &times), change);
    assert!(
        matches!(answer, Err(WriteError::Unavailable(_))),
        "{answer:?}"
    );
    assert_eq!(cluster.flusher().store.list(Kind::Data).count().await, 0);
    write(&ingester, PAID, &times).await.unwrap();
    assert_eq!(cluster.stored().await, (1, 1));
}

#[tokio::test(start_paused = true)]
async fn a_late_piece_is_known_by_its_rows_whichever_try_was_masked() {
    for masks in [[false, true], [true, true], [true, false]] {
        let cluster = Cluster::with(Settings {
            id_window: Some(Duration::from_mins(20)),
            ..Settings::default()
        })
        .await;
        let ingester = cluster.ingester(Duration::ZERO);
        let times = [0, 2, 4, 6].map(|it| cluster.now + it);
        cluster.mask_cards(masks[0]).await;
        write(&ingester, PAID, &times).await.unwrap();
        sleep(Duration::from_mins(70)).await;
        cluster.mask_cards(masks[1]).await;
        let retry = write(&ingester, PAID, &times[1..]).await.unwrap();
        let other_card = write(&ingester, "paid 4000000000061111", &times[1..])
            .await
            .unwrap();
        assert_eq!(
            [retry, other_card].map(|it| it.known_rows()),
            [3, 0],
            "{masks:?}"
        );
    }
}

/// Each of them but the first does something else to [`SERVICE`], or to the key that it is under.
fn maskings_of_a_service() -> [Masking; 6] {
    [
        Masking::default(),
        masking(true, &[], &[]),
        masking(false, &[], &["pay"]),
        masking(true, &[], &["-eu"]),
        masking(false, &["service.name", "k8s.deployment.name"], &[]),
        masking(false, &[], &["name"]),
    ]
}

async fn write_as(
    ingester: &Ingester,
    (key, service): (&'static str, &'static str),
    times: &[Nanos],
) -> Result<Ack, WriteError> {
    let origin = Origin {
        resource: vec![(key.into(), service.into())],
        ..Origin::default()
    };
    let logs = Vec::from_iter(times.iter().map(|&time| Log {
        time,
        body: "paid".into(),
        ..Log::default()
    }));
    let decode = move |intake: &mut Intake| {
        (logs.into_iter()).try_for_each(|mut log| intake.push_log(&origin, &mut log))
    };
    (ingester.write(ingester.admit(&Tenant::default())?, envelope(), decode)).await
}

impl Cluster {
    async fn rows(&self) -> Vec<stratum_format::Rows> {
        let (store, mut rows) = (self.flusher().store, Vec::new());
        let files: Vec<_> = store.list(Kind::Data).map(Result::unwrap).collect().await;
        for file in files {
            let length = store.head(&file).await.unwrap().bytes;
            let whole = store.get(&file, length).await.unwrap();
            let entry = stratum_format::describe(&file, &whole).unwrap().entry;
            rows.extend(stratum_format::given_rows(&entry, &whole).unwrap().0);
        }
        rows
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_piece_is_known_however_its_service_was_masked_and_is_now() {
    let cluster = Cluster::with(Settings {
        id_window: Some(Duration::from_mins(1)),
        ..Settings::default()
    })
    .await;
    let ingester = cluster.ingester(Duration::ZERO);
    let keys = ["service.name", "k8s.deployment.name"];
    let mut blocks = Vec::new();
    for (first, key) in iproduct!(maskings_of_a_service(), keys) {
        let times = [0, 2, 4, 6].map(|it| cluster.now + it + 100 * blocks.len() as Nanos);
        cluster.mask(first.clone()).await;
        write_as(&ingester, (key, SERVICE), &times).await.unwrap();
        blocks.push((first, key, times));
    }
    sleep(Duration::from_mins(10)).await;
    for second in maskings_of_a_service() {
        cluster.mask(second.clone()).await;
        for (first, key, times) in &blocks {
            let retry = write_as(&ingester, (key, SERVICE), &times[1..]).await;
            let case = format!("{first:?}, then {second:?}, under {key}");
            assert_eq!(retry.unwrap().known_rows(), 3, "{case}");
        }
    }
    for (_, key, times) in &blocks {
        let other = write_as(&ingester, (key, "pay-4000000000061111-eu"), &times[1..]).await;
        assert_eq!(other.unwrap().known_rows(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_of_a_lost_file_is_refused_however_its_service_was_masked_and_is_now() {
    let cluster = Cluster::new().await;
    let (ingester, store) = (cluster.ingester(Duration::ZERO), cluster.flusher().store);
    let write = async |number: Nanos| {
        let times = [cluster.now - number * DAY];
        write_as(&ingester, ("service.name", SERVICE), &times).await
    };
    for (number, first) in (0..).zip(maskings_of_a_service()) {
        cluster.mask(first).await;
        write(number).await.unwrap();
    }
    let files: Vec<_> = store.list(Kind::Data).map(Result::unwrap).collect().await;
    store.delete(&files).await.unwrap();
    for second in maskings_of_a_service() {
        cluster.mask(second.clone()).await;
        for (number, first) in (0..).zip(maskings_of_a_service()) {
            let answer = write(number).await;
            assert!(
                (answer.as_ref()).is_err_and(|it| it.to_string().contains("may be lost")),
                "{first:?}, then {second:?}: {answer:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn services_whose_names_are_masked_stay_apart() {
    for (at, masking) in maskings_of_a_service().into_iter().enumerate().skip(1) {
        let cluster = Cluster::new().await;
        let ingester = cluster.ingester(Duration::ZERO);
        cluster.mask(masking).await;
        for service in [SERVICE, "pay-5555555555554444-eu"] {
            let written = write_as(&ingester, ("service.name", service), &[cluster.now]).await;
            written.unwrap();
        }
        let rows = cluster.rows().await;
        let mut names = Vec::from_iter(rows.iter().map(|it| it.row(0).service()));
        names.sort_unstable();
        match at {
            1 => assert_eq!(
                names,
                ["pay-************1111-eu", "pay-************4444-eu"]
            ),
            _ => assert!(
                names[0] != names[1] && names.iter().all(|it| it.starts_with("masked-")),
                "{names:?}"
            ),
        }
    }
}

/// Sends `lines`, each a service, an age and a body, in one request while `cvv` is masked. Gives the stored bodies, sorted.
async fn stored_bodies(lines: &'static [(&str, Nanos, &str)]) -> Vec<String> {
    let cluster = Cluster::new().await;
    let (ingester, now) = (cluster.ingester(Duration::ZERO), cluster.now);
    cluster.mask(masking(false, &["cvv"], &[])).await;
    let decode = move |intake: &mut Intake| {
        lines.iter().try_for_each(|&(service, age, body)| {
            let origin = Origin {
                resource: vec![("service.name".into(), service.into())],
                ..Origin::default()
            };
            let mut log = Log {
                time: now - age,
                body: body.into(),
                ..Log::default()
            };
            intake.end_block();
            intake.change_origin();
            intake.push_log(&origin, &mut log)
        })
    };
    let admitted = ingester.admit(&Tenant::default()).unwrap();
    (ingester.write(admitted, envelope(), decode).await).unwrap();
    let body = |row: stratum_format::Row| match row.restore() {
        Some((_, stratum_format::Restored::Log(log))) => match log.body {
            stratum_model::Value::Text(body) => body.into_owned(),
            other => panic!("{other:?}"),
        },
        _ => panic!("it is no log"),
    };
    let rows = cluster.rows().await;
    (rows.iter().flat_map(|it| it.iter()).map(body).sorted()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_value_is_masked_though_the_line_with_its_key_is_rejected() {
    let lines = &[("shop", 1000 * DAY, r#"{"cvv":"#), ("shop", 0, "  123}")];
    assert_eq!(stored_bodies(lines).await, ["***"]);
}

#[tokio::test(start_paused = true)]
async fn a_value_goes_on_only_in_the_logs_of_its_own_service() {
    let lines = &[
        ("shop", 0, r#"{"cvv":"#),
        ("db", 0, "disk is full"),
        ("shop", 0, "  123}"),
    ];
    let expected = ["***", "disk is full", r#"{"cvv":"#];
    assert_eq!(stored_bodies(lines).await, expected);
}
