//! Random histories of programs that log and are rotated by logrotate, while their followers are killed
//! and the node is too. `STRATUM_TEST_HISTORIES` says how many there are. Each scheme of rotation gets each
//! kind of text in turn.
//!
//! No line may be lost, unless its rotated files have no pattern and the follower has asked for one. None may be
//! doubled, unless it states no time and rotation has given it another inode. A neighbour's file, whose name
//! differs from a rotated one's only in its number, is never shipped.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;

const STEPS: usize = 24;
const NEIGHBOURS_LINE: &str = "another program's";
/// Those of one node.
const HISTORIES_AT_ONCE: u64 = 40;
/// The first keeps every inode. `#` is the generation, since several are rotated in one second.
const SCHEMES: [&str; 8] = [
    "create",
    "create;compress",
    "create;compress;delaycompress",
    "copytruncate",
    "copytruncate;compress",
    "create;compress;dateext;dateformat -%Y%m%d-#",
    "copytruncate;dateext;dateformat -%Y%m%d-#",
    "renamecopy",
];
/// These give names that only a pattern of their own matches. Each has a neighbour's file, and such patterns.
const SCHEMES_WITH_OTHER_NAMES: [[&str; 3]; 4] = [
    [
        "create;extension .log",
        "app.99.log",
        "app.?.log* app.[12]?.log*",
    ],
    [
        "create;olddir old",
        "old/app.log.99",
        "old/app.log.? old/app.log.[12]?",
    ],
    [
        "create;extension .log;compress;delaycompress",
        "app.99.log",
        "app.?.log* app.[12]?.log*",
    ],
    [
        "copytruncate;olddir old",
        "old/app.log.99",
        "old/app.log.? old/app.log.[12]?",
    ],
];
const KINDS: [Kind; 5] = [
    Kind::Seconds,
    Kind::Plain,
    Kind::Fractions,
    Kind::Monotone,
    Kind::Buffered,
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Seconds,
    Fractions,
    /// In whole seconds, and a write may end within a line.
    Buffered,
    Plain,
    /// Every line is `ok`.
    Monotone,
}

struct History {
    name: String,
    scheme: &'static str,
    patterns: Vec<&'static str>,
    /// If the scheme gives other names than the log's with a suffix.
    neighbour: Option<&'static str>,
    kind: Kind,
    dice: SmallRng,
    began: DateTime<Utc>,
    follower: Option<Child>,
    written: Vec<String>,
    /// What the program's buffer still has.
    buffered: String,
    generation: u32,
    is_empty: bool,
}

impl History {
    fn new(seed: u64) -> Self {
        Self {
            name: format!("h{seed}"),
            scheme: SCHEMES[seed as usize % SCHEMES.len()],
            patterns: vec!["app.log*"],
            neighbour: None,
            kind: KINDS[seed as usize % KINDS.len()],
            dice: SmallRng::seed_from_u64(seed),
            began: Utc::now() - TimeDelta::hours(12),
            follower: None,
            written: Vec::new(),
            buffered: String::new(),
            generation: 0,
            is_empty: true,
        }
    }

    /// Each such scheme comes without its patterns, and then with them.
    fn with_other_names(seed: u64) -> Self {
        let schemes = SCHEMES_WITH_OTHER_NAMES;
        let [scheme, neighbour, patterns] = schemes[seed as usize / 2 % schemes.len()];
        let patterns = patterns.split(' ').filter(|_| seed % 2 == 1);
        Self {
            scheme,
            patterns: patterns.chain(["app.log"]).collect(),
            neighbour: Some(neighbour),
            ..Self::new(seed)
        }
    }

    fn file(&self, name: &str) -> String {
        format!("{}/{name}", self.name)
    }

    fn start(&mut self, shell: &Shell) {
        let patterns = self.patterns.iter().map(|it| self.file(it));
        let arguments = Vec::from_iter(patterns.chain([format!("--service={}", self.name)]));
        self.follower = Some(shell.follow(&arguments, &self.file("said")));
    }

    fn write(&mut self, shell: &Shell) {
        let mut text = std::mem::take(&mut self.buffered);
        // Each generation has two times from its start.
        for _ in 0..*[3, 4, 20, 400].choose(&mut self.dice).unwrap() {
            let n = self.written.len();
            let time = (self.began + TimeDelta::seconds(n as i64)).format("%FT%T");
            let line = match self.kind {
                Kind::Seconds | Kind::Buffered => format!("{time}Z INFO event {n}"),
                Kind::Fractions => format!("{time}.{:03}Z INFO event {n}", n * 7 % 1000),
                Kind::Plain => format!("event {n}"),
                Kind::Monotone => "ok".into(),
            };
            text += &format!("{line}\n");
            self.written.push(line);
        }
        if self.kind == Kind::Buffered {
            self.buffered = text.split_off(text.len() - self.dice.random_range(0..8));
        }
        shell.append(&self.file("app.log"), text);
        self.is_empty = false;
    }

    fn flush(&mut self, shell: &Shell) {
        shell.append(&self.file("app.log"), std::mem::take(&mut self.buffered));
    }

    async fn rotate(&mut self, shell: &Shell) {
        self.flush(shell);
        self.generation += 1;
        let options = self
            .scheme
            .replace(';', "\n")
            .replace('#', &format!("{:03}", self.generation));
        let (live, settings) = (shell.path(&self.file("app.log")), self.file("settings"));
        let text = format!("{} {{\nrotate {STEPS}\n{options}\n}}\n", live.display());
        fs::write(shell.path(&settings), text).unwrap();
        fs::set_permissions(shell.path(&settings), fs::Permissions::from_mode(0o644)).unwrap();
        let arguments = ["--force", "--state", &self.file("status"), &settings];
        // Only root has that folder on its path.
        let logrotate = Some("/usr/sbin/logrotate").filter(|it| fs::metadata(it).is_ok());
        let run = finish(shell.command(logrotate.unwrap_or("logrotate"), &arguments)).await;
        assert_eq!(run.code, 0, "{run:?}");
        self.is_empty = true;
        if let Some(neighbour) = self.neighbour {
            shell.append(&self.file(neighbour), format!("{NEIGHBOURS_LINE}\n"));
        }
    }

    /// A follower can miss only a log that it has seen.
    async fn begin(&mut self, shell: &Shell) {
        self.start(shell);
        if self.neighbour.is_some() {
            shell.path(&self.file("old/it"));
            self.write(shell);
            self.flush(shell);
            eventually(
                "it has begun",
                async || self.compare(shell).await,
                |it| it.0 == 0,
            )
            .await;
        }
    }

    async fn step(&mut self, shell: &Shell) {
        // Some steps fall into one poll, and some into two.
        let pause = *[0, 0, 30, 250].choose(&mut self.dice).unwrap();
        tokio::time::sleep(Duration::from_millis(pause)).await;
        match (self.dice.random_range(0..8), &mut self.follower) {
            (0..2, _) if !self.is_empty => self.rotate(shell).await,
            (2, Some(_)) => self.follower.take().unwrap().kill().await.unwrap(),
            (2..5, None) => self.start(shell),
            _ => self.write(shell),
        }
    }

    /// How many lines are missing, and how many are too many.
    async fn compare(&self, shell: &Shell) -> (i64, i64) {
        let mut surplus = BTreeMap::<_, i64>::new();
        let stored = shell.bodies(&format!("service = '{}'", self.name)).await;
        let changes =
            (stored.iter().map(|it| (it, 1))).chain(self.written.iter().map(|it| (it, -1)));
        changes.for_each(|(line, change)| *surplus.entry(line).or_default() += change);
        let sum = |sign: i64| surplus.values().map(|it| (sign * it).max(0)).sum();
        (sum(-1), sum(1))
    }

    /// Says what is wrong, if anything is.
    async fn judge(&mut self, shell: &Shell) -> Option<String> {
        self.flush(shell);
        if self.follower.is_none() {
            self.start(shell);
        }
        // Once this is stored, the follower has begun to take signals.
        shell.append(&self.file("app.log"), "the end\n");
        self.written.push("the end".into());
        let what = format!("{}, {:?}, {}", self.name, self.kind, self.scheme);
        let said = || fs::read_to_string(shell.path(&self.file("said"))).unwrap();
        let lacks_pattern = self.neighbour.is_some() && self.patterns.len() == 1;
        let stored = async || shell.bodies(&format!("service = '{}'", self.name)).await;
        eventually("the end is stored", stored, |it| {
            it.contains(&"the end".into())
        })
        .await;
        let is_whole = async || {
            self.compare(shell).await.0 == 0
                || (lacks_pattern && logs_that_need_a_pattern(&said()).contains(&"app.log".into()))
        };
        eventually(&format!("{what} has lost nothing"), is_whole, |it| *it).await;
        let said = said();
        terminate(self.follower.take().unwrap()).await;
        let stored = shell.bodies(&format!("service = '{}'", self.name)).await;
        if stored.contains(&NEIGHBOURS_LINE.into()) {
            return Some(format!("{what}: a neighbour's file is shipped\n{said}"));
        }
        let (_, doubled) = self.compare(shell).await;
        let keeps_inodes = self.scheme.starts_with("create") && !self.scheme.contains("compress");
        let is_in_doubt = matches!(self.kind, Kind::Plain | Kind::Monotone) && !keeps_inodes;
        (doubled > 0 && !is_in_doubt).then(|| format!("{what}: {doubled} doubled\n{said}"))
    }
}

async fn sweep(mut histories: Vec<History>) -> Vec<String> {
    let mut shell = Shell::new().await;
    futures::future::join_all(histories.iter_mut().map(|it| it.begin(&shell))).await;
    // The node is up, down for a third of the steps, and then starting.
    for third in 0..3 {
        let shell_now = &shell;
        let steps = histories.iter_mut().map(async |history| {
            for _ in 0..STEPS / 3 {
                history.step(shell_now).await;
            }
        });
        futures::future::join_all(steps).await;
        let node = &mut shell.bed.cluster.nodes[0];
        match third {
            0 => node.kill(),
            1 => node.start().unwrap(),
            _ => node.wait_ready().await.unwrap(),
        }
    }
    let mut faults = Vec::new();
    for history in &mut histories {
        faults.extend(history.judge(&shell).await);
    }
    faults
}

#[tokio::test]
async fn no_history_of_logrotate_and_kills_loses_a_line() {
    check(History::new).await;
}

#[tokio::test]
async fn rotation_to_other_names_loses_no_line_in_silence_and_ships_no_neighbour() {
    check(History::with_other_names).await;
}

async fn check(history_of: fn(u64) -> History) {
    let count = std::env::var("STRATUM_TEST_HISTORIES").map_or(16, |it| it.parse().unwrap());
    let mut faults = Vec::new();
    for first in (0..count).step_by(HISTORIES_AT_ONCE as usize) {
        let seeds = first..count.min(first + HISTORIES_AT_ONCE);
        faults.extend(sweep(seeds.map(history_of).collect()).await);
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}
