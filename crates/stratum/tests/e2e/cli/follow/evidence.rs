//! A follower knows more of a file than a load does, and so stores it once where a load could not.

use std::time::SystemTime;

use super::*;

fn open(rig: &Rig, file: &str) -> fs::File {
    let path = rig.shell.path(file);
    fs::File::options().append(true).open(path).unwrap()
}

/// A write that fails for want of room sets the file's time, and nothing else.
#[tokio::test]
async fn a_failed_write_stores_nothing_again() {
    let lines = dated(5);
    let mut rig = Rig::following(&text_of(&lines)).await;
    let log = open(&rig, "app.log");
    log.set_modified(SystemTime::now()).unwrap();
    rig.settle().await;
    rig.expect(&lines).await;
    rig.terminate().await;
    log.set_modified(SystemTime::now()).unwrap();
    rig.start();
    rig.expect(&lines).await;
}

#[tokio::test]
async fn a_log_whose_end_a_power_cut_took_is_not_stored_again() {
    let with_fraction = |(line, n): (String, u32)| line.replace('Z', &format!(".{n:06}Z"));
    let unique = Vec::from_iter(dated(50).into_iter().zip(1..).map(with_fraction));
    for lines in [dated(50), unique] {
        let mut rig = Rig::following(&text_of(&lines[..35])).await;
        rig.terminate().await;
        let on_disk = text_of(&lines[..30]).len() as u64;
        open(&rig, "app.log").set_len(on_disk).unwrap();
        rig.append("app.log", &text_of(&lines[35..]));
        rig.start();
        rig.expect(&lines).await;
    }
}

#[tokio::test]
async fn a_copy_is_not_stored_again_however_long_the_truncation_takes() {
    let lines = dated(12);
    let mut rig = Rig::following(&text_of(&lines[..10])).await;
    // Its last line shows when it has been judged.
    rig.write("app.log.1", text_of(&lines[..11]));
    rig.expect(&lines[..11]).await;
    rig.write("app.log", text_of(&lines[11..]));
    rig.expect(&lines).await;
}

/// Logrotate gives the archive the original's last write, which is earlier than the copy's.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_copy_and_its_archive_that_are_judged_together_are_one_file() {
    let mut rig = Rig::following("1\n2\n").await;
    let written = open(&rig, "app.log").metadata().unwrap().modified();
    rig.write("app.log.1", "1\n2\n");
    eventually("it is open", async || rig.holds("app.log.1"), |it| *it).await;
    let follower = Pid::from_raw(rig.follower.as_ref().unwrap().id().unwrap() as i32);
    kill(follower, Signal::SIGSTOP).unwrap();
    rig.write("app.log", "3\n");
    rig.pack("app.log.1", "app.log.1.gz");
    let archive = open(&rig, "app.log.1.gz");
    archive.set_modified(written.unwrap()).unwrap();
    kill(follower, Signal::SIGCONT).unwrap();
    rig.expect(&["1", "2", "3"]).await;
}

#[tokio::test]
async fn an_archive_in_another_folder_is_known_while_the_log_is_absent() {
    let (mut rig, lines) = (Rig::of(&["old/*.gz", "job.log"]).await, dated(5));
    rig.append("job.log", &text_of(&lines));
    rig.start();
    rig.expect(&lines).await;
    rig.write("packed", gzipped(&text_of(&lines)));
    rig.shell.remove("job.log");
    rig.settle().await;
    rig.rename("packed", "old/job.log.1.gz");
    rig.expect(&lines).await;
}

#[tokio::test]
async fn a_progress_bar_that_opens_a_log_is_one_line() {
    let mut rig = Rig::following("10%\r50%\r").await;
    rig.append("app.log", "100%\ndone\n");
    rig.shell.load(&["app.log"]).await;
    rig.expect(&["10%\r50%\r100%", "done"]).await;
}

#[tokio::test]
async fn lines_that_were_seen_in_an_outage_and_have_gone_are_told() {
    let mut rig = Rig::of(&["*.log"]).await;
    let names = ["deleted.log", "emptied.log"];
    names.iter().for_each(|it| rig.append(it, "1\n"));
    rig.start();
    rig.expect(&["1", "1"]).await;
    rig.terminate().await;
    // Until a node has answered, nothing is read.
    rig.shell.bed.cluster.nodes[0].kill();
    rig.write("said", "");
    rig.start();
    rig.wait_until_said("Following").await;
    names.iter().for_each(|it| rig.append(it, "2\n"));
    rig.terminate().await;
    rig.shell.remove("deleted.log");
    rig.write("emptied.log", "");
    rig.start();
    for name in names {
        rig.wait_until_said(&format!("{name} has gone")).await;
    }
}
