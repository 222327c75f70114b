//! The flags of `stratum serve`.

use std::{
    net::{Ipv6Addr, SocketAddr, ToSocketAddrs},
    num::NonZero,
    path::PathBuf,
    time::Duration,
};

use anyhow::ensure;
use bytesize::ByteSize;
use clap::{ValueEnum, builder::BoolishValueParser};
use humantime::parse_duration;

pub const STORE_DEFAULT: &str = "./stratum-data";

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum NodeRole {
    /// Takes writes
    Ingest,
    /// Answers queries
    Query,
    /// Merges files
    Compact,
    /// May lead the catalog
    Catalog,
    All,
}

impl NodeRole {
    pub const EACH: [Self; 4] = [Self::Ingest, Self::Query, Self::Compact, Self::Catalog];

    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }

    pub fn is_among(self, roles: &[Self]) -> bool {
        roles.contains(&self) || roles.contains(&Self::All)
    }
}

#[derive(Debug, clap::Parser)]
pub struct Flags {
    /// A folder, s3://bucket/prefix, gs://bucket/prefix or az://container/prefix, with the usual
    /// AWS_*, GOOGLE_* or AZURE_* variables
    #[arg(long, env = "STRATUM_STORE", value_name = "URL", default_value = STORE_DEFAULT)]
    pub store: String,
    /// Creates a store at an empty --store even if that looks like a slip for another store's name
    #[arg(long, env = "STRATUM_NEW_STORE", value_parser = BoolishValueParser::new())]
    pub new_store: bool,
    /// What this node does, as a comma list
    #[arg(
        long = "role",
        env = "STRATUM_ROLE",
        value_delimiter = ',',
        default_value = "all"
    )]
    pub roles: Vec<NodeRole>,
    /// For OTLP/HTTP and every HTTP API
    #[arg(long, env = "STRATUM_HTTP", value_name = "ADDR", value_parser = address, default_value = "127.0.0.1:4318")]
    pub http: SocketAddr,
    /// For OTLP/gRPC and Arrow Flight SQL
    #[arg(long, env = "STRATUM_GRPC", value_name = "ADDR", value_parser = address, default_value = "127.0.0.1:4317")]
    pub grpc: SocketAddr,
    /// For syslog over TCP, which has no keys and no TLS [default: off]
    #[arg(long, env = "STRATUM_SYSLOG", value_name = "ADDR", value_parser = address)]
    pub syslog: Option<SocketAddr>,
    /// With --keys: the key under which whatever reaches --syslog is written
    #[arg(
        long,
        env = "STRATUM_SYSLOG_KEY",
        value_name = "KEY",
        hide_env_values = true,
        requires = "syslog"
    )]
    pub syslog_key: Option<String>,
    /// Where this node listens for other nodes
    #[arg(long, env = "STRATUM_PEER", value_name = "ADDR", value_parser = address, default_value = "127.0.0.1:4319")]
    pub peer: SocketAddr,
    /// How other nodes reach this one [default: --peer]
    #[arg(long, env = "STRATUM_ADVERTISE", value_name = "HOST:PORT", value_parser = host_and_port)]
    pub advertise: Option<String>,
    /// For the cache and for queries that spill. Safe to lose [default: the temporary folder]
    #[arg(long, env = "STRATUM_CACHE_DIR", value_name = "FOLDER")]
    pub cache_dir: Option<PathBuf>,
    /// The cache, in memory and on disk together; 0 turns it off
    #[arg(
        long,
        env = "STRATUM_CACHE_SIZE",
        value_name = "SIZE",
        default_value = "10GiB"
    )]
    pub cache_size: ByteSize,
    /// The process stays under this, by queueing, spilling or refusing [default: half the machine
    /// or container]
    #[arg(long, env = "STRATUM_MEMORY", value_name = "SIZE")]
    pub memory: Option<ByteSize>,
    /// A scan is shared with the other query nodes once the files that it opens add up to this
    #[arg(
        long,
        env = "STRATUM_FAN_OUT_ABOVE",
        value_name = "SIZE",
        default_value = "16MiB"
    )]
    pub fan_out_above: ByteSize,
    /// The query nodes index the newest files in memory, once those have this many rows for a query.
    #[arg(
        long,
        env = "STRATUM_WINDOW_ABOVE",
        value_name = "ROWS",
        default_value_t = 250_000
    )]
    pub window_above: u64,
    /// SQL that joins or groups more rows than this runs on all the query nodes.
    #[arg(
        long,
        env = "STRATUM_SHUFFLE_ABOVE",
        value_name = "ROWS",
        default_value_t = 2_000_000
    )]
    pub shuffle_above: u64,
    /// Jaeger's `/api/dependencies` estimates its counts beyond 500,000 spans, so that Jaeger's UI can show its
    /// graph of a busy store. That UI cannot say that they are estimates, so it is off by default.
    #[arg(long, env = "STRATUM_SAMPLE_DEPENDENCIES")]
    pub sample_dependencies: bool,
    /// For tests: each operator of a large statement spills, however little it holds.
    #[arg(long, env = "STRATUM_ALWAYS_SPILL", hide = true, default_value_t = false, action = clap::ArgAction::Set)]
    pub always_spill: bool,
    /// The longest that a record waits for others to share its file. It waits less while the
    /// cluster flushes under 4.4 files in that time, and at least 500ms on a node that refuses most
    /// writes [default: 400ms, or 80ms on a folder]
    #[arg(long, env = "STRATUM_FLUSH_INTERVAL", value_parser = parse_duration)]
    pub flush_interval: Option<Duration>,
    /// Queries that take this long are logged, with their SQL but not its literals
    #[arg(long, env = "STRATUM_SLOW_QUERY", value_parser = parse_duration, default_value = "5s")]
    pub slow_query: Duration,
    /// Where alerts go, such as http://localhost:9093. Name each member of an Alertmanager cluster
    #[arg(long, env = "STRATUM_ALERTMANAGER", value_name = "URL", value_parser = http_url, value_delimiter = ',', hide_env_values = true)]
    pub alertmanager: Vec<reqwest::Url>,
    /// Is sent each alert that begins or ends, as JSON that Slack can show
    #[arg(long, env = "STRATUM_ALERT_WEBHOOK", value_name = "URL", value_parser = http_url, hide_env_values = true)]
    pub alert_webhook: Vec<reqwest::Url>,
    /// Where people open the web UI, for the links in alerts and for signing in [default: --http]
    #[arg(long, env = "STRATUM_PUBLIC_URL", value_name = "URL", value_parser = http_url)]
    pub public_url: Option<reqwest::Url>,
    /// Traces this node's own work, and sends the spans to this OTLP/HTTP address, which may be its own
    #[arg(long, env = "STRATUM_TRACE_TO", value_name = "URL")]
    pub trace_to: Option<reqwest::Url>,
    /// The share of requests to trace, among those with no traceparent header
    #[arg(long, env = "STRATUM_TRACE_SHARE", value_name = "0..1", value_parser = share, default_value = "0.01")]
    pub trace_share: f64,
    /// A key that may write to --trace-to
    #[arg(
        long,
        env = "STRATUM_TRACE_KEY",
        value_name = "KEY",
        hide_env_values = true
    )]
    pub trace_key: Option<String>,
    /// For a new store: older records are refused and expire. Later, use `stratum retention` [default: 30d]
    #[arg(long, env = "STRATUM_RETENTION", value_parser = stratum_search::parse_retention)]
    pub retention: Option<Duration>,
    /// For a new store: how long expired data can still be brought back [default: 24h]
    #[arg(long, env = "STRATUM_GRACE", value_parser = parse_duration)]
    pub grace: Option<Duration>,
    /// For a new store: how long an answer's snapshot can be read again [default: 10m]
    #[arg(long, env = "STRATUM_SNAPSHOT_LIFETIME", value_parser = parse_duration)]
    pub snapshot_lifetime: Option<Duration>,
    /// For a new store: the longest that a query may run [default: 5m]
    #[arg(long, env = "STRATUM_QUERY_TIMEOUT_MAX", value_parser = some_time)]
    pub query_timeout_max: Option<Duration>,
    /// For a new store: how long a node that cannot reach the catalog still answers [default: 45s]
    #[arg(long, env = "STRATUM_STALE_LIMIT", value_parser = parse_duration)]
    pub stale_limit: Option<Duration>,
    /// For a new store: how long most ids are kept. Older retries are found among the rows, which costs reads [default: 12h]
    #[arg(long, env = "STRATUM_ID_WINDOW", value_parser = parse_duration)]
    pub id_window: Option<Duration>,
    /// For a new store: divides the ids among this many registrars [default: 1 to 8, by --memory; in a folder, 1]
    #[arg(long, env = "STRATUM_ID_SHARDS", value_parser = clap::value_parser!(u32).range(1..=64))]
    pub id_shards: Option<u32>,
    /// Above this many records a second, the leader moves the registrars to the other nodes with the catalog role
    #[arg(long, env = "STRATUM_SPREAD_IDS_ABOVE", value_name = "RECORDS", default_value_t = stratum_catalog::Config::default().spread_ids_above)]
    pub spread_ids_above: u64,
    /// The file that `stratum key new` writes. Read again whenever it changes
    #[arg(long, env = "STRATUM_KEYS", value_name = "FILE")]
    pub keys: Option<PathBuf>,
    /// Lets people sign in with this OpenID Connect provider. The groups in --keys say what they may do
    #[arg(long, env = "STRATUM_OIDC_ISSUER", value_name = "URL", requires_all = ["keys", "oidc_client_id", "oidc_client_secret_file"])]
    pub oidc_issuer: Option<String>,
    /// What the provider calls this Stratum
    #[arg(
        long,
        env = "STRATUM_OIDC_CLIENT_ID",
        value_name = "ID",
        requires = "oidc_issuer"
    )]
    pub oidc_client_id: Option<String>,
    /// Holds its secret, which must be the same on every node
    #[arg(
        long,
        env = "STRATUM_OIDC_CLIENT_SECRET_FILE",
        value_name = "FILE",
        requires = "oidc_issuer"
    )]
    pub oidc_client_secret_file: Option<PathBuf>,
    /// The claim that lists a person's groups
    #[arg(
        long,
        env = "STRATUM_OIDC_GROUPS_CLAIM",
        value_name = "NAME",
        default_value = "groups"
    )]
    pub oidc_groups_claim: String,
    /// How long a sign-in holds
    #[arg(long, env = "STRATUM_SESSION_LIFETIME", value_parser = parse_duration, default_value = "12h")]
    pub session_lifetime: Duration,
    // Off without sign-on, since it makes queries write a file every 5 s. Turn it on where keys have names. See
    // journal/audit-trail.md.
    /// Records who asks what, beside who changes what. It is always on with --oidc-issuer
    #[arg(long, env = "STRATUM_AUDIT", value_parser = BoolishValueParser::new(), requires = "keys")]
    pub audit: bool,
    /// Lets anyone who can reach this node read and write, from beyond this machine too
    #[arg(long, env = "STRATUM_NO_AUTH", value_parser = BoolishValueParser::new())]
    pub no_auth: bool,
    /// Serves --http and --grpc over TLS, with this chain in PEM. Read again whenever it changes
    #[arg(
        long,
        env = "STRATUM_TLS_CERT",
        value_name = "FILE",
        requires = "tls_key"
    )]
    pub tls_cert: Option<PathBuf>,
    /// The certificate's private key, in PEM
    #[arg(
        long,
        env = "STRATUM_TLS_KEY",
        value_name = "FILE",
        requires = "tls_cert"
    )]
    pub tls_key: Option<PathBuf>,
    /// Lets keys come from other machines without TLS, as when a proxy in front does it
    #[arg(long, env = "STRATUM_NO_TLS", value_parser = BoolishValueParser::new())]
    pub no_tls: bool,
    /// How long a client may stay silent. Keep it above that of your load balancer, so that it
    /// closes first
    #[arg(long, env = "STRATUM_IDLE_TIMEOUT", value_parser = some_time, default_value = "2m")]
    pub idle_timeout: Duration,
    /// On each of --http and --grpc. Idle ones make room for new ones [default: 4096 for each GiB
    /// of --memory]
    #[arg(long, env = "STRATUM_CONNECTIONS_MAX", value_name = "COUNT")]
    pub connections_max: Option<NonZero<usize>>,
}

impl Flags {
    pub fn cache_dir(&self) -> PathBuf {
        self.cache_dir.clone().unwrap_or_else(std::env::temp_dir)
    }

    pub fn has(&self, role: NodeRole) -> bool {
        role.is_among(&self.roles)
    }

    pub fn check_exposure(&self) -> anyhow::Result<()> {
        ensure!(
            !(self.no_auth && self.keys.is_some()),
            "--keys and --no-auth contradict each other: drop one"
        );
        ensure!(
            !(self.no_tls && self.tls_cert.is_some()),
            "--tls-cert and --no-tls contradict each other: drop one"
        );
        let is_local = |address: SocketAddr| address.ip().to_canonical().is_loopback();
        if let Some(address) = self.syslog {
            ensure!(self.has(NodeRole::Ingest), "--syslog needs the ingest role");
            ensure!(
                self.keys.is_some() == self.syslog_key.is_some(),
                "--syslog needs --syslog-key if there are --keys, and only then"
            );
            ensure!(
                self.no_auth || self.keys.is_some() || is_local(address),
                "anyone could write to --syslog {address}: pass --keys and --syslog-key, or --no-auth"
            );
        }
        let hides_keys = self.keys.is_none() || self.tls_cert.is_some();
        for (flag, address) in [("--http", self.http), ("--grpc", self.grpc)] {
            ensure!(
                hides_keys || self.no_tls || is_local(address),
                "keys would reach {flag} {address} in the clear: pass --tls-cert and --tls-key, or \
                 --no-tls if a proxy in front does TLS"
            );
        }
        for (flag, address) in [
            ("--http", self.http),
            ("--grpc", self.grpc),
            ("--peer", self.peer),
        ] {
            ensure!(
                self.no_auth || self.keys.is_some() || is_local(address),
                "{flag} {address} can be reached from other machines, and this node has no keys: listen on a loopback \
                 address such as 127.0.0.1, pass --keys with a file from `stratum key new`, or pass --no-auth to let \
                 anyone in"
            );
        }
        Ok(())
    }
}

fn http_url(text: &str) -> Result<reqwest::Url, &'static str> {
    let url = text.parse::<reqwest::Url>().ok();
    url.filter(|it| ["http", "https"].contains(&it.scheme()))
        .ok_or("it must begin with http:// or https://")
}

fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|it| (0.0..=1.0).contains(it));
    share.ok_or("write a number from 0 to 1")
}

fn some_time(text: &str) -> Result<Duration, String> {
    match parse_duration(text).map_err(|error| error.to_string())? {
        Duration::ZERO => Err("zero is no time at all: for no limit, write a long one".to_owned()),
        time => Ok(time),
    }
}

fn address(text: &str) -> Result<SocketAddr, String> {
    let resolved = text
        .to_socket_addrs()
        .map_err(|error| format!("{error}; write it like 127.0.0.1:4318"))?;
    // `localhost` is both, and IPv4 is the one that every client tries.
    resolved
        .min_by_key(SocketAddr::is_ipv6)
        .ok_or_else(|| "the name has no address".to_owned())
}

/// It is not resolved, since only the other nodes need know the name.
fn host_and_port(text: &str) -> Result<String, &'static str> {
    const ADVICE: &str = "write a host and the peer port, like 10.0.0.1:4319";
    let (host, port) = text.rsplit_once(':').ok_or(ADVICE)?;
    port.parse::<NonZero<u16>>().map_err(|_| ADVICE)?;
    // Kubernetes puts a pod's address in without brackets.
    if let Ok(address) = host.trim_matches(['[', ']']).parse::<Ipv6Addr>() {
        return Ok(format!("[{address}]:{port}"));
    }
    let is_of_a_name = |letter: char| letter.is_alphanumeric() || "-._".contains(letter);
    let is_valid = !host.is_empty() && host.chars().all(is_of_a_name);
    is_valid.then(|| text.to_owned()).ok_or(ADVICE)
}

#[cfg(test)]
mod tests {
    use clap::{CommandFactory, Parser};

    use super::*;

    #[test]
    fn every_flag_has_its_variable() {
        for flag in Flags::command().get_arguments() {
            let variable = format!(
                "STRATUM_{}",
                flag.get_long().unwrap().to_uppercase().replace('-', "_")
            );
            assert_eq!(flag.get_env(), Some(variable.as_ref()));
        }
    }

    #[test]
    fn the_containers_set_only_variables_that_exist() {
        let files = concat!(
            include_str!("../../../Dockerfile"),
            include_str!("../../../packaging/Containerfile"),
            include_str!("../../../packaging/deb/etc/stratum/stratum.env"),
            include_str!("../../../deploy/chart/templates/_helpers.tpl")
        );
        let words = files.split(|letter: char| !letter.is_ascii_uppercase() && letter != '_');
        for variable in words.filter(|word| {
            word.strip_prefix("STRATUM_")
                .is_some_and(|flag| !flag.is_empty())
        }) {
            assert!(
                Flags::command()
                    .get_arguments()
                    .any(|flag| flag.get_env().unwrap() == variable),
                "{variable}"
            );
        }
    }

    #[test]
    fn a_store_cannot_be_made_to_keep_or_answer_nothing() {
        for flag in ["--retention", "--query-timeout-max", "--idle-timeout"] {
            assert!(Flags::try_parse_from(["serve", flag, "0"]).is_err());
            assert!(Flags::try_parse_from(["serve", flag, "1s"]).is_ok());
        }
    }

    #[test]
    fn an_advertised_address_has_a_host_and_a_port() {
        let parsed = |text| Flags::try_parse_from(["serve", "--advertise", text]);
        for text in ["db-1", "10.0.0.1", ":4319", "a:0", "http://a:1", "fd00::1"] {
            assert!(parsed(text).is_err(), "{text}");
        }
        for (text, expected) in [
            ("db-1.local:4319", "db-1.local:4319"),
            ("[::1]:4319", "[::1]:4319"),
            ("fd00::1:4319", "[fd00::1]:4319"),
        ] {
            assert_eq!(parsed(text).unwrap().advertise.unwrap(), expected);
        }
    }

    #[test]
    fn a_node_leaves_loopback_only_with_keys_and_tls_or_if_told() {
        let check = |flags: &str, allowed| {
            let parsed = Flags::parse_from(["serve"].into_iter().chain(flags.split_whitespace()));
            assert_eq!(parsed.check_exposure().is_ok(), allowed, "{flags}");
        };
        check("", true);
        check("--http localhost:0 --grpc [::1]:0", true);
        check("--http 0.0.0.0:1", false);
        check("--grpc [::]:1", false);
        check("--syslog 127.0.0.1:1", true);
        check("--syslog 0.0.0.0:1", false);
        check("--syslog 127.0.0.1:1 --keys file", false);
        check("--syslog 0.0.0.0:1 --keys file --syslog-key k", true);
        check("--syslog 127.0.0.1:1 --role query", false);
        check("--peer 10.0.0.1:1", false);
        check("--http 0.0.0.0:1 --no-auth", true);
        check("--peer 0.0.0.0:1 --keys file", true);
        check("--http 0.0.0.0:1 --keys file", false);
        check("--grpc 0.0.0.0:1 --keys file", false);
        check("--http 0.0.0.0:1 --keys file --no-tls", true);
        check(
            "--http 0.0.0.0:1 --keys file --tls-cert a --tls-key b",
            true,
        );
        check("--no-tls --tls-cert a --tls-key b", false);
        check("--no-auth --keys file", false);
    }
}
