//! What a connection's bytes become.

use stratum_http::Node;
use tokio::{
    io::AsyncWriteExt,
    net::{TcpListener, TcpStream},
};
use tokio_util::sync::CancellationToken;

use super::*;
use crate::syslog::Syslog;

/// Sends the `stream` on one connection, and returns once the node has stored all that it will of it.
pub async fn deliver(node: &Node, stream: &str) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let (syslog, stop) = (Syslog::new(node.clone(), None), CancellationToken::new());
    let sending = async {
        let mut sender = TcpStream::connect(address).await.unwrap();
        sender.write_all(stream.as_bytes()).await.unwrap();
        sender.shutdown().await.unwrap();
        // The node closes its end once it has read everything.
        sender.peek(&mut [0]).await.unwrap();
        stop.cancel();
    };
    tokio::join!(
        syslog
            .unwrap()
            .serve(listener, 1 << 30, std::env::temp_dir(), stop.clone()),
        sending
    );
}

pub fn counted(message: &str) -> String {
    format!("{} {message}", message.len())
}

#[tokio::test]
async fn the_program_and_the_host_are_those_of_the_header() {
    let node = ready_node().await;
    let old = DateTime::from_timestamp_nanos(now(&node)).format("%b %e %T");
    let new = stamp(now(&node));
    let cases = [
        (format!("{old} web-1 shop[71]: up"), "shop", Some("web-1")),
        (format!("{old} web-1 db@a[71]: up"), "db@a", Some("web-1")),
        (
            format!("{old} web-1 shop[web.1]: up"),
            "shop",
            Some("web-1"),
        ),
        (
            format!("{old} web-1 (sd-pam)[7]:up"),
            "(sd-pam)",
            Some("web-1"),
        ),
        (
            format!("{old} 2001:db8:: shop: up"),
            "shop",
            Some("2001:db8::"),
        ),
        (format!("{new} web-1 shop: up"), "shop", Some("web-1")),
        (format!("{old} cron[71]: job: up"), "cron", None),
        (format!("{old} sshd: pam_unix: up"), "sshd", None),
        (
            format!("1 {new} web-1 shop 7 - - up"),
            "shop",
            Some("web-1"),
        ),
        (format!("1 {new} - shop 7 - up"), "shop", None),
        ("shop[71]: up".into(), "shop", None),
        ("order-7: not paid".into(), "syslog", None),
        ("123: r1: %LINK-3-UPDOWN: down".into(), "syslog", None),
        ("items[3] is empty".into(), "syslog", None),
        ("ERROR: down".into(), "syslog", None),
        ("the payment failed: no bank".into(), "syslog", None),
    ];
    let lines = (cases.iter().zip(10..)).map(|(it, number)| format!("<30>{} n={number}\n", it.0));
    deliver(&node, &String::from_iter(lines)).await;
    assert_eq!(
        rows(
            &node,
            "SELECT service, host FROM logs ORDER BY attributes['n']"
        )
        .await,
        json!(cases.map(|(_, program, host)| (program, host)))
    );
}

#[tokio::test]
async fn a_line_that_begins_with_a_number_swallows_no_message() {
    let node = ready_node().await;
    let lines = ["<11>a", "5000 < 9000", "<11>b", "502 <html>", "<11>c"];
    deliver(&node, &lines.join("\n")).await;
    assert_eq!(logs(&node, "body").await, json!(lines.map(|it| [it])));
}

/// As Python's `SysLogHandler` does.
#[tokio::test]
async fn a_sender_may_end_its_messages_with_nul() {
    let node = ready_node().await;
    deliver(&node, "<14>a\0b\0<11>c\0").await;
    assert_eq!(
        logs(&node, "level, body").await,
        json!([["INFO", "<14>a\0b"], ["ERROR", "<11>c"]])
    );
}

#[tokio::test]
async fn half_a_message_is_marked_and_has_no_fields() {
    let node = ready_node().await;
    let message = counted("<11>1 - web-1 shop - - - refund amount=12500");
    deliver(
        &node,
        &format!("{message}{}", &message[..message.len() - 3]),
    )
    .await;
    let columns = "service, level, attributes['amount'], attributes['syslog.truncated']";
    assert_eq!(
        logs(&node, columns).await,
        json!([
            ["shop", "ERROR", "12500", null],
            ["shop", "ERROR", null, "true"]
        ])
    );
}

#[tokio::test]
async fn each_piece_of_a_long_message_has_what_its_header_says() {
    for frame in [counted, |it: &str| format!("{it}\n")] {
        let node = ready_node().await;
        let time = stamp(now(&node) - HOUR);
        let message = format!(
            "<14>1 {time} web-1 shop - - - ERROR{}",
            " a".repeat(300_000)
        );
        deliver(&node, &(frame(&message) + "next")).await;
        let sql = "SELECT time, host, level, count(*), sum(length(body)) FROM logs \
            WHERE service = 'shop' GROUP BY 1, 2, 3";
        let expected = json!([[time, "web-1", "ERROR", 3, message.len()]]);
        assert_eq!(rows(&node, sql).await, expected);
    }
}
