//! What `stratum doctor` says of a bucket that a node would start on, or cannot reach.

use stratum_lab::s3::{Faults, Outage, Vendor};

use super::Place;

fn verdict<'s>(said: &'s str, check: &str) -> &'s str {
    let mut lines = said
        .lines()
        .map(|line| Vec::from_iter(line.split_whitespace()));
    lines
        .find(|words| words.get(1) == Some(&check))
        .unwrap_or_else(|| panic!("{said}"))[0]
}

#[tokio::test]
async fn it_leaves_nothing_and_does_not_pass_what_it_cannot_see() {
    let (place, server) = Place::imitating(Vendor::Amazon);
    let (is_fit, said) = place.run("doctor").await;
    assert!(is_fit, "{said}");
    for check in [
        "access",
        "conditions",
        "reads",
        "listing",
        "clock",
        "versioning",
        "deletion",
    ] {
        assert_eq!(verdict(&said, check), "ok", "{said}");
    }
    assert_eq!(verdict(&said, "lifecycle"), "unknown");
    assert_eq!(server.control().objects("stratum/").await.unwrap(), []);
}

#[tokio::test]
async fn a_wrong_clock_is_a_warning() {
    let (place, server) = Place::imitating(Vendor::Amazon);
    server.control().shift_clock(-3600).await.unwrap();
    let (is_fit, said) = place.run("doctor").await;
    assert!(is_fit && said.contains("behind this machine's"), "{said}");
    assert_eq!(verdict(&said, "clock"), "warning");
}

#[tokio::test]
async fn it_names_what_keeps_it_out() {
    let (place, server) = Place::imitating(Vendor::Amazon);
    for (outage, reason) in [
        (Outage::Denied, "denied access"),
        (Outage::NoBucket, "does not exist"),
        (Outage::Refuse, "unavailable"),
    ] {
        let faults = Faults {
            outage: Some(outage),
            ..Faults::default()
        };
        server.control().set_faults(&faults).await.unwrap();
        let (is_fit, said) = place.run("doctor").await;
        assert!(!is_fit && said.contains(reason), "{said}");
        assert_eq!(verdict(&said, "access"), "FAILED");
    }
}
