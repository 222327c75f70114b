//! Requests that cannot pass as they are.

use super::*;
use crate::access::KeyFile;

#[tokio::test]
async fn a_line_of_a_forbidden_service_is_reported_and_holds_up_no_other() {
    let keys = KeyFile::new();
    let writer = keys.add_with("shop", "write", &["--services", "cart,web"]);
    let reader = keys.add("shop", "read");
    let shell = Shell {
        bed: crate::bed::Bed::start([keys.node("all")]).await,
        folder: tempfile::TempDir::new().unwrap(),
    };
    let other = r#"{"msg":"called","service":"payments"}"#;
    shell.append("cart.log", format!("1\n{other}\n2\n"));
    shell.append("web.log", "3\n");
    let follower = shell.follow(&["*.log", "--key", &writer], "said");
    let stored = async || shell.run(&["search", "--key", &reader]).await.out;
    eventually("the others are stored", stored, |it| {
        it.lines().count() == 3
    })
    .await;
    terminate(follower).await;
    let said = fs::read_to_string(shell.path("said")).unwrap();
    let refusal = "1 line refused: this key may not write for the service \"payments\"";
    assert!(
        said.ends_with(&format!("{refusal}\n3 lines stored\n")),
        "{said}"
    );
}

#[tokio::test]
async fn forbidden_lines_are_stored_once_the_key_is_widened_with_a_restart_or_without() {
    let keys = KeyFile::new();
    let writer = keys.add_with("shop", "write", &["--services", "cart,spare-1,spare-2"]);
    let reader = keys.add("shop", "read");
    let shell = Shell {
        bed: crate::bed::Bed::start([keys.node("all")]).await,
        folder: tempfile::TempDir::new().unwrap(),
    };
    let allow = |spare, service| {
        let draft = keys.path().with_extension("new");
        let text = fs::read_to_string(keys.path()).unwrap();
        fs::write(&draft, text.replace(spare, service)).unwrap();
        fs::rename(draft, keys.path()).unwrap();
    };
    let stored = async || {
        shell
            .run(&["search", "--key", &reader])
            .await
            .out
            .lines()
            .count()
    };
    let follow = || shell.follow(&["*.log", "--key", &writer], "said");
    let [pay, bank] = ["pay", "bank"].map(|it| format!(r#"{{"msg":"up","service":"{it}"}}"#));

    let follower = follow();
    for lines in [2, 4] {
        shell.append("cart.log", format!("a\n{pay}\n{bank}\nb\n"));
        eventually("the others are stored", stored, |it| *it == lines).await;
    }
    allow("spare-1", "pay");
    eventually("those of pay are stored", stored, |it| *it == 6).await;
    terminate(follower).await;

    allow("spare-2", "bank");
    let follower = follow();
    eventually("those of bank are stored", stored, |it| *it == 8).await;
    terminate(follower).await;
    assert_eq!(stored().await, 8);
}

#[tokio::test]
async fn forbidden_lines_outlive_their_files() {
    let keys = KeyFile::new();
    let writer = keys.add_with("shop", "write", &["--services", "cart,spare"]);
    let (wider, reader) = (keys.add("shop", "write"), keys.add("shop", "read"));
    let shell = Shell {
        bed: crate::bed::Bed::start([keys.node("all")]).await,
        folder: tempfile::TempDir::new().unwrap(),
    };
    let stored = async || {
        shell
            .run(&["search", "--key", &reader])
            .await
            .out
            .lines()
            .count()
    };
    let follow = |key| shell.follow(&["*.log", "--key", key], "said");
    let [pay, bank] = ["pay", "bank"].map(|it| format!(r#"{{"msg":"up","service":"{it}"}}"#));

    let follower = follow(&writer);
    shell.append("cart.log", format!("a\n{pay}\n{pay}\n{bank}\nb\n"));
    eventually("the others are stored", stored, |it| *it == 2).await;
    terminate(follower).await;
    fs::remove_file(shell.path("cart.log")).unwrap();

    let follower = follow(&writer);
    let said = async || fs::read_to_string(shell.path("said")).unwrap();
    eventually("it has begun", said, |it| it.contains("No file matches")).await;
    let draft = keys.path().with_extension("new");
    fs::write(
        &draft,
        fs::read_to_string(keys.path())
            .unwrap()
            .replace("spare", "pay"),
    )
    .unwrap();
    fs::rename(draft, keys.path()).unwrap();
    eventually("those of pay are stored", stored, |it| *it >= 4).await;
    terminate(follower).await;

    let follower = follow(&wider);
    eventually("that of bank is stored", stored, |it| *it >= 5).await;
    terminate(follower).await;
    assert_eq!(stored().await, 5);
}

/// A file in the place of their folder stands for a full disk.
#[tokio::test]
async fn forbidden_lines_without_room_wait_in_their_file_and_its_deletion_is_reported() {
    let keys = KeyFile::new();
    let writer = keys.add_with("shop", "write", &["--services", "spare"]);
    let reader = keys.add("shop", "read");
    let shell = Shell {
        bed: crate::bed::Bed::start([keys.node("all")]).await,
        folder: tempfile::TempDir::new().unwrap(),
    };
    let follow = || shell.follow(&["*.log", "--key", &writer, "--state-dir", "state"], "said");
    let follower = follow();
    let said = async || fs::read_to_string(shell.path("said")).unwrap();
    let refuse = async |name: &str, count| {
        shell.append(
            &format!("{name}.log"),
            format!("{{\"msg\":\"{name}\",\"service\":\"pay\"}}\n"),
        );
        eventually("it is refused", said, |it| {
            it.matches("1 line refused").count() >= count
        })
        .await;
    };
    refuse("first", 1).await;
    let entries = |folder| fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
    let mut in_state = entries(shell.path("state/files")).flat_map(entries);
    let folder = in_state
        .find(|it| it.to_string_lossy().contains("/forbidden-"))
        .unwrap();
    // The next follower must begin a segment.
    terminate(follower).await;
    fs::remove_dir_all(&folder).unwrap();
    fs::write(folder, "").unwrap();
    let _follower = follow();
    refuse("moved", 2).await;
    refuse("deleted", 3).await;
    fs::rename(shell.path("moved.log"), shell.path("moved.old")).unwrap();
    fs::remove_file(shell.path("deleted.log")).unwrap();
    eventually("it lets go", said, |it| it.contains("deleted.log has gone")).await;

    let draft = keys.path().with_extension("new");
    fs::write(
        &draft,
        fs::read_to_string(keys.path())
            .unwrap()
            .replace("spare", "pay"),
    )
    .unwrap();
    fs::rename(draft, keys.path()).unwrap();
    let stored = async || shell.run(&["search", "--key", &reader]).await.out;
    let stored = eventually("the moved one is stored", stored, |it| it.contains("moved")).await;
    assert!(!stored.contains("deleted"), "{stored}");
}

#[tokio::test]
async fn forbidden_lines_outlive_another_tenants_follower_and_a_change_of_patterns() {
    let keys = KeyFile::new();
    let writer = keys.add_with("shop", "write", &["--services", "cart,spare"]);
    let (reader, other) = (keys.add("shop", "read"), keys.add("security", "read,write"));
    let shell = Shell {
        bed: crate::bed::Bed::start([keys.node("all")]).await,
        folder: tempfile::TempDir::new().unwrap(),
    };
    let stored = async |key: &str| {
        shell
            .run(&["search", "--key", key])
            .await
            .out
            .lines()
            .count()
    };

    let follower = shell.follow(&["*.log", "--key", &writer], "said");
    shell.append("cart.log", "a\n{\"msg\":\"up\",\"service\":\"pay\"}\nb\n");
    eventually(
        "the others are stored",
        async || stored(&reader).await,
        |it| *it == 2,
    )
    .await;
    terminate(follower).await;

    let follower = shell.follow(&["*.log", "--key", &other], "said");
    eventually(
        "the other tenant has all",
        async || stored(&other).await,
        |it| *it == 3,
    )
    .await;
    terminate(follower).await;

    let draft = keys.path().with_extension("new");
    let widened = fs::read_to_string(keys.path())
        .unwrap()
        .replace("spare", "pay");
    fs::write(&draft, widened).unwrap();
    fs::rename(draft, keys.path()).unwrap();
    let follower = shell.follow(&["*.log", "*.txt", "--key", &writer], "said");
    eventually(
        "that of pay is stored",
        async || stored(&reader).await,
        |it| *it == 3,
    )
    .await;
    terminate(follower).await;
}

/// A key stands for a session's token, since a node takes either in the same way.
#[tokio::test]
async fn a_follower_whose_session_has_ended_goes_on_with_the_next_login() {
    let keys = KeyFile::new();
    let first = keys.add("shop", "write");
    let with_first = fs::read_to_string(keys.path()).unwrap();
    let next = keys.add("shop", "read,write");
    let shell = Shell {
        bed: crate::bed::Bed::start([keys.node("all")]).await,
        folder: tempfile::TempDir::new().unwrap(),
    };
    let address = blake3::hash(shell.bed.client(0).url().as_bytes()).to_hex();
    let session = shell.path(&format!(".config/stratum/sessions/{}", &address[..32]));
    fs::write(&session, first).unwrap();
    let stored = async || shell.run(&["search", "--key", &next]).await.out;
    shell.append("app.log", "1\n");
    let follower = shell.follow(&["app.log"], "said");
    eventually("the first is stored", stored, |it| it.lines().count() == 1).await;

    let draft = keys.path().with_extension("new");
    let all = fs::read_to_string(keys.path()).unwrap();
    fs::write(&draft, all.replace(&with_first, "")).unwrap();
    fs::rename(draft, keys.path()).unwrap();
    let status = async || shell.run(&["status"]).await.err;
    eventually("it has ended", status, |it| !it.contains("scope")).await;
    shell.append("app.log", "2\n");
    let said = async || fs::read_to_string(shell.path("said")).unwrap();
    eventually("it is refused", said, |it| it.contains("Trying again")).await;
    fs::write(&session, &next).unwrap();
    eventually("the next is stored", stored, |it| it.lines().count() == 2).await;
    terminate(follower).await;
}
