//! What happens to files while the follower runs.

use std::io::{Seek, SeekFrom, Write};

use chrono::{TimeDelta, Utc};

use super::*;

#[tokio::test]
async fn a_file_that_equals_its_predecessor_is_stored_too() {
    let mut rig = Rig::following("ok\n").await;
    rig.rename("app.log", "app.log.1");
    rig.append("app.log", "ok\n");
    rig.expect(&["ok"; 2]).await;
    rig.shell.remove("app.log");
    rig.append("app.log", "ok\n");
    rig.expect(&["ok"; 3]).await;
    rig.write("app.log", "ok\n");
    rig.expect(&["ok"; 4]).await;
}

#[tokio::test]
async fn a_shorter_file_that_follows_one_with_the_same_banner_is_stored() {
    let banner = "=".repeat(17_000);
    let mut rig = Rig::following(&format!("{banner}\nthe first start\n")).await;
    rig.write("app.log", format!("{banner}\nthe next\n"));
    rig.expect(&[&banner, &banner, "the first start", "the next"])
        .await;
}

#[tokio::test]
async fn a_file_that_grows_and_is_packed_is_stored_once() {
    let mut rig = Rig::following("1\n").await;
    rig.append("app.log", "2\n");
    rig.pack("app.log", "app.log.1.gz");
    rig.append("app.log", "3\n");
    rig.expect(&["1", "2", "3"]).await;
}

/// `copytruncate` makes its copy first, so the follower can have read lines that the copy lacks.
#[tokio::test]
async fn a_copy_that_is_shorter_than_what_was_read_is_not_stored_again() {
    let mut rig = Rig::following("1\n2\n3\nlate\n").await;
    rig.write("app.log.1", "1\n2\n3\n");
    rig.write("app.log", "next\n");
    rig.expect(&["1", "2", "3", "late", "next"]).await;
}

/// A writer that does not append goes on at its offset, so the file and its copy both begin with a hole.
#[tokio::test]
async fn holes_cost_no_line() {
    let mut rig = Rig::following("").await;
    let mut writer = fs::File::create(rig.shell.path("app.log")).unwrap();
    writer.seek(SeekFrom::Start(600_000)).unwrap();
    writer.write_all(b"1\n").unwrap();
    rig.expect(&["1"]).await;
    writer.write_all(b"2\n").unwrap();
    fs::copy(rig.shell.path("app.log"), rig.shell.path("app.log.1")).unwrap();
    writer.set_len(0).unwrap();
    writer.write_all(b"3\n").unwrap();
    rig.expect(&["1", "2", "3"]).await;
}

#[tokio::test]
async fn a_deleted_file_is_read_to_its_last_line() {
    let mut rig = Rig::following("1\n").await;
    let mut writer = fs::File::options()
        .append(true)
        .open(rig.shell.path("app.log"))
        .unwrap();
    rig.shell.remove("app.log");
    rig.settle().await;
    writer.write_all(b"2\ndone").unwrap();
    rig.expect(&["1", "2"]).await;
    // Or else a minute later.
    rig.terminate().await;
    rig.start();
    rig.expect(&["1", "2", "done"]).await;
}

#[tokio::test]
async fn a_touched_file_with_times_is_not_stored_again() {
    let lines = [1, 2].map(|it| {
        (Utc::now() - TimeDelta::seconds(it))
            .format("%FT%TZ up")
            .to_string()
    });
    let mut rig = Rig::following(&(lines.join("\n") + "\n")).await;
    finish(rig.shell.command("touch", &["app.log"])).await;
    rig.settle().await;
    // As a program's start script does, with a tick of the clock in between.
    let script = "touch app.log; sleep 0.02; chmod 640 app.log";
    finish(rig.shell.command("sh", &["-c", script])).await;
    rig.settle().await;
    rig.terminate().await;
    rig.start();
    rig.expect(&lines).await;
}

/// As with cronolog, `app.log` is a link to the file of the day.
#[tokio::test]
async fn all_names_of_one_file_are_one() {
    let mut rig = Rig::of(&["*/*.log*", "v1/app.log"]).await;
    rig.append("v1/app.log.20270104", "1\n");
    rig.link("v1/app.log.20270104", "v1/app.log");
    rig.link("v1", "current");
    fs::hard_link(
        rig.shell.path("v1/app.log.20270104"),
        rig.shell.path("v1/café.log"),
    )
    .unwrap();
    rig.start();
    rig.expect(&["1"]).await;
    rig.append("v1/app.log", "2\n");
    rig.append("v1/app.log.20270105", "1\n");
    rig.link("v1/app.log.20270105", "next");
    rig.rename("next", "v1/app.log");
    rig.expect(&["1", "1", "2"]).await;
}

#[tokio::test]
async fn a_containers_log_is_followed_through_its_link_and_the_kubelets_rotation() {
    let mut rig = Rig::of(&["containers/*.log"]).await;
    let log = "pods/shop_cart-7d9fx_0b1c/web/0.log";
    let start = Utc::now().format("%FT%T").to_string();
    let line = |n| format!("{start}.12345678{n}Z stdout F {n}\n");
    rig.append(log, &(line(0) + &line(1)));
    rig.link(log, "containers/cart-7d9fx_shop_web-e3b0.log");
    rig.start();
    rig.settle().await;
    rig.append(log, &line(2));
    rig.rename(log, &format!("{log}.20270104-040000"));
    rig.append(log, &line(3));
    rig.settle().await;
    rig.kill().await;
    rig.append(log, &line(4));
    rig.pack(
        &format!("{log}.20270104-040000"),
        &format!("{log}.20270104-040000.gz"),
    );
    rig.rename(log, &format!("{log}.20270104-050000"));
    rig.append(log, &line(5));
    rig.start();
    rig.settle().await;
    let sql = "SELECT service, resource['k8s.namespace.name'], resource['k8s.pod.name'], \
               string_agg(right(body, 1), '' ORDER BY time) FROM logs \
               WHERE service <> 'marker' GROUP BY 1, 2, 3";
    let (rows, all) = (
        async || rig.shell.bed.rows(sql).await,
        json!([["cart", "shop", "cart-7d9fx", "012345"]]),
    );
    eventually("each line is stored once", rows, |it| *it == all).await;
}

#[tokio::test]
async fn a_pattern_is_asked_for_once_at_the_first_rotation_that_leaves_them() {
    let mut rig = Rig::of(&["app.log", "job.log"]).await;
    rig.start();
    for generation in 1..=2 {
        rig.append("app.log", "app\n");
        rig.append("job.log", "job\n");
        rig.settle().await;
        rig.rename("app.log", &format!("old/app.{generation}.log"));
        rig.rename("job.log", &format!("job.log.{generation}"));
        rig.wait_until_said("has moved out of the patterns").await;
    }
    for _ in 0..4 {
        rig.expect(&["app", "app", "job", "job"]).await;
    }
    assert_eq!(rig.logs_that_need_a_pattern(), ["app.log"]);
}
