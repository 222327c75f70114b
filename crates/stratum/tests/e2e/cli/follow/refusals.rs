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
