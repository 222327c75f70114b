//! What a line gets from its file: a name, a container, and the pass of a repeated hour.

use super::*;

async fn names_of_lines(rig: &Rig) -> serde_json::Value {
    let sql = "SELECT attributes['log.file.name'], string_agg(body, '' ORDER BY body) FROM logs \
               WHERE service <> 'marker' GROUP BY 1 ORDER BY 1";
    rig.shell.bed.rows(sql).await
}

#[tokio::test]
async fn a_number_stays_in_a_files_name_unless_rotation_added_it() {
    let mut rig = Rig::of(&["*.log"]).await;
    let names = ["osd.0.log", "osd.1.log", "app.log", "java.0.log"];
    (names.iter().zip(1..)).for_each(|(name, line)| rig.append(name, &format!("{line}\n")));
    rig.start();
    rig.settle().await;
    rig.terminate().await;
    for (log, newer, older, line) in [
        ("osd.0.log", "osd.0.log.1", "osd.0.log.2", "5\n"),
        ("app.log", "app.1.log", "app.2.log", "6\n"),
        ("java.0.log", "java.1.log", "java.2.log", "7\n"),
    ] {
        rig.rename(log, older);
        rig.append(newer, line);
    }
    rig.start();
    rig.expect(&["1", "2", "3", "4", "5", "6", "7"]).await;
    let expected = [
        ["app.log", "36"],
        ["java.0.log", "47"],
        ["osd.0.log", "15"],
        ["osd.1.log", "2"],
    ];
    assert_eq!(names_of_lines(&rig).await, json!(expected));
}

#[tokio::test]
async fn a_pod_that_docker_runs_is_known_through_its_links() {
    let mut rig = Rig::of(&["containers/*.log"]).await;
    let log = "pods/shop_cart-7d9fx_0b1c/web/0.log";
    rig.append("docker/e3b0-json.log", "1\n");
    rig.link("docker/e3b0-json.log", log);
    rig.link(log, "containers/cart.log");
    std::os::unix::fs::symlink("../unmounted/x", rig.shell.path("containers/bank.log")).unwrap();
    rig.shell.load(&[log]).await;
    rig.start();
    rig.settle().await;
    rig.append("docker/e3b0-json.log", "2\n");
    rig.append("docker/e3b0-json.log.1", "3\n");
    rig.expect(&["1", "2", "3"]).await;
    let of_pod = "service = 'cart' AND resource['k8s.pod.name'] = 'cart-7d9fx'";
    assert_eq!(rig.shell.bodies(of_pod).await, ["1", "2", "3"]);
    assert_eq!(names_of_lines(&rig).await[0], json!(["cart.log", "23"]));
    rig.wait_until_said("bank.log: it is a link to").await;
}

#[tokio::test]
async fn the_repeated_hour_is_told_through_a_restart_and_a_rotation() {
    let mut rig = Rig::of(&["app.log", "--zone=America/New_York"]).await;
    let node = crate::bed::node("all").flag("retention", "50y");
    rig.shell.bed = crate::bed::Bed::start([node]).await;
    let set_back: chrono::DateTime<chrono::Utc> = "2025-11-02T06:00:00Z".parse().unwrap();
    let write = |rig: &Rig, seconds: std::ops::Range<i64>| {
        let written = set_back + chrono::TimeDelta::seconds(seconds.end);
        let clocks = seconds.map(|it| it.rem_euclid(3600));
        let lines =
            clocks.map(|it| format!("2025-11-02 01:{:02}:{:02} INFO up\n", it / 60, it % 60));
        rig.append("app.log", &String::from_iter(lines));
        let log = fs::File::open(rig.shell.path("app.log")).unwrap();
        log.set_modified(written.into()).unwrap();
    };
    for seconds in [-100..1000, 1000..1100, 1100..1200] {
        if seconds.start == 1100 {
            rig.rename("app.log", "app.log.1");
        }
        write(&rig, seconds.clone());
        rig.start();
        rig.settle().await;
        rig.terminate().await;
        let later = "logs WHERE service = 'app' AND time >= '2025-11-02T06:00:00Z'";
        assert_eq!(rig.shell.bed.count(later).await, seconds.end as u64);
    }
}
