//! `stratum login` and `stratum logout`, and the sessions that they keep for the other commands.

use std::{
    env, fs,
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::PathBuf,
    process::{Command, Stdio},
    time::Duration,
};

use axum::{Router, extract::Path, routing::get};
use serde::Deserialize;
use serde_json::json;
use tokio::{net::TcpListener, sync::watch, time::timeout};

use crate::{
    client::{Connection, TIMEOUT_DEFAULT},
    failure::{Failure, Result},
    output::inert,
};

/// As long as a node waits for the browser.
const LOGIN_TIME_MAX: Duration = Duration::from_mins(10);
const OPENER: &str = if cfg!(target_os = "macos") {
    "open"
} else {
    "xdg-open"
};

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// For a browser on another machine: asks for the ticket that it ends with
    #[arg(long)]
    no_browser: bool,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Session {
    token: String,
    name: String,
    expires: i64,
}

pub async fn login(args: Args) -> Result<()> {
    let client = args.connection.open()?;
    let secret = format!("{:032x}", rand::random::<u128>());
    let link = format!(
        "{}?secret_hash={}",
        client.login_url().await?,
        blake3::hash(secret.as_bytes())
    );
    let ticket = match args.no_browser {
        true => ask_for_ticket(&link)?,
        false => timeout(LOGIN_TIME_MAX, await_ticket(&link))
            .await
            .map_err(|_| Failure::Other("the browser did not come back".to_owned()))??,
    };
    let exchange = json!({ "ticket": ticket.trim(), "secret": secret });
    let session: Session = client
        .post("/auth/token", &exchange, TIMEOUT_DEFAULT)
        .await?;
    save(client.url(), &session.token)
        .map_err(|error| Failure::Other(format!("cannot keep the session: {error}")))?;
    let until = chrono::DateTime::from_timestamp(session.expires, 0).unwrap_or_default();
    say!("Signed in as {}, until {until}.", inert(&session.name));
    Ok(())
}

pub async fn logout(connection: Connection) -> Result<()> {
    let client = connection.open()?;
    let Some(token) = saved_token(client.url()) else {
        say!("You were not signed in to {}.", client.url());
        return Ok(());
    };
    client.end_session(&token).await?;
    fs::remove_file(path_for(client.url())?)?;
    say!("Signed out.");
    Ok(())
}

/// Of the last `stratum login` to this address.
pub fn saved_token(url: &str) -> Option<String> {
    fs::read_to_string(path_for(url).ok()?).ok()
}

fn ask_for_ticket(link: &str) -> io::Result<String> {
    say!("Open this in a browser, and paste the ticket here:\n\n    {link}\n");
    io::stdin().lines().next().unwrap_or(Ok(String::new()))
}

async fn await_ticket(link: &str) -> io::Result<String> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let link = format!("{link}&port={}", listener.local_addr()?.port());
    say!("Sign in with your browser. If none opens, go to:\n\n    {link}\n");
    let mut opener = Command::new(env::var_os("BROWSER").unwrap_or(OPENER.into()));
    opener
        .arg(&link)
        .stdin(Stdio::null())
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .spawn()
        .ok();

    let (sender, ticket) = watch::channel(String::new());
    let receive = async move |Path(rest): Path<String>| {
        sender.send_replace(format!("ticket_{rest}"));
        "You can close this tab, and go back to the terminal.\n"
    };
    let has_come = |mut ticket: watch::Receiver<_>| async move { drop(ticket.changed().await) };
    let serve = axum::serve(
        listener,
        Router::new().route("/ticket_{rest}", get(receive)),
    );
    // A browser may keep a spare connection open, which a graceful end would wait for.
    let soon_after = async {
        has_come(ticket.clone()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    tokio::select! {
        served = serve.with_graceful_shutdown(has_come(ticket.clone())) => served?,
        () = soon_after => {}
    }
    Ok(ticket.borrow().clone())
}

fn save(url: &str, token: &str) -> io::Result<()> {
    let path = path_for(url)?;
    let folder = path.parent().expect("it is in a folder");
    fs::DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(folder)?;
    let mut file = fs::File::options()
        .create(true)
        .write(true)
        .truncate(true)
        .mode(0o600)
        .open(path)?;
    file.write_all(token.as_bytes())
}

/// A token goes only to the address that gave it.
fn path_for(url: &str) -> io::Result<PathBuf> {
    let config = env::var_os("XDG_CONFIG_HOME")
        .filter(|it| !it.is_empty())
        .map(PathBuf::from);
    let config = config.or_else(|| Some(env::home_dir()?.join(".config")));
    let config = config.ok_or_else(|| io::Error::other("there is no home folder"))?;
    Ok(config
        .join("stratum/sessions")
        .join(&blake3::hash(url.as_bytes()).to_hex()[..32]))
}
