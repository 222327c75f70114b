//! Random histories of programs that log, are rotated, and are loaded again and again. No generation
//! is deleted before it was loaded. `STRATUM_TEST_HISTORIES` says how many there are.

use std::sync::Mutex;

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;

/// Of the first 120 histories, so many may double a line that is in doubt.
const DOUBLING_MAX: usize = 56;

const KINDS: [&str; 8] = [
    "unique",
    "timed",
    "banner",
    "long banner",
    "untimed",
    "short",
    "monotone",
    "idle",
];
const SCHEMES: [&str; 9] = [
    "create",
    "compress",
    "self-compress",
    "copytruncate",
    "copytruncate-gz",
    "copy",
    "olddir",
    "dateext",
    "dated",
];
const WAYS: [&str; 4] = ["in place", "in place", "rsync", "cp -p"];
const CHORES: [&str; 3] = ["back up", "touch", "restore"];

/// One of a history's programs, which share a service, a banner and the load state.
#[derive(Default)]
struct Host {
    number: u64,
    generation: u64,
    has_written: bool,
    lines: u64,
    /// So many of those were in earlier files.
    earlier_lines: u64,
}

struct History {
    disk: Disk,
    dice: SmallRng,
    kind: &'static str,
    scheme: &'static str,
    way: &'static str,
    has_chores: bool,
    written: Vec<String>,
    /// For each line with a time, how many such came before it in its file.
    ranks: HashMap<String, u64>,
}

impl History {
    fn live(&self, host: &Host) -> String {
        match self.scheme {
            "dated" => format!(
                "{}/logs/app-202701{:02}.log",
                host.number,
                host.generation + 1
            ),
            _ => format!("{}/logs/app.log", host.number),
        }
    }

    fn files_in(&self, folder: &str) -> Vec<String> {
        let names = ["logs", "old"].into_iter().flat_map(|inner| {
            let entries = fs::read_dir(self.disk.path(&format!("{folder}/{inner}")));
            let names = entries
                .into_iter()
                .flatten()
                .map(|it| it.unwrap().file_name());
            names.map(move |it| format!("{folder}/{inner}/{}", it.display()))
        });
        names.sorted().collect()
    }

    fn write(&mut self, host: &mut Host) {
        let banner = match self.kind {
            _ if std::mem::replace(&mut host.has_written, true) => 0,
            "long banner" => 300,
            "banner" | "untimed" | "idle" => 2,
            _ => 0,
        };
        let mut lines = (0..banner).map(|n| format!("banner {n}\n")).collect_vec();
        let counts = match self.kind {
            "short" | "monotone" => [1, 2, 5],
            "idle" => [0, 0, 3],
            _ => [1, 20, 300],
        };
        for _ in 0..*counts.choose(&mut self.dice).unwrap() {
            host.lines += 1;
            let n = host.lines + 100_000 * host.number;
            let line = match self.kind {
                "monotone" => ["ok", "failed"].choose(&mut self.dice).unwrap().to_string(),
                "short" | "untimed" => untimed(n),
                "unique" => unique(n),
                _ => timed(n),
            };
            if line.starts_with("2027") {
                (self.ranks).insert(line.clone() + "\n", host.lines - host.earlier_lines - 1);
            }
            lines.push(line + "\n");
        }
        self.disk.append(&self.live(host), lines.concat());
        self.written.extend(lines);
    }

    fn rotate(&mut self, host: &mut Host) {
        let (disk, live, scheme) = (&self.disk, self.live(host), self.scheme);
        let home = if scheme == "olddir" {
            live.replace("logs", "old")
        } else {
            live.clone()
        };
        for n in (1..=host.generation).rev() {
            for ending in ["", ".gz"] {
                let [old, new] = [n, n + 1].map(|it| disk.path(&format!("{home}.{it}{ending}")));
                fs::rename(old, new).ok();
            }
        }
        let [plain, packed] = ["", ".gz"].map(|it| format!("{home}.1{it}"));
        match scheme {
            "create" => disk.rename(&live, &plain),
            "compress" | "olddir" => disk.pack(&live, &packed, true),
            "self-compress" => disk.pack(&live, &packed, false),
            "copy" | "copytruncate" => disk.copy(&live, &plain, false),
            "copytruncate-gz" => disk.copy(&live, &packed, false),
            "dateext" => disk.pack(
                &live,
                &format!("{live}-{}.gz", 202701 + host.generation),
                true,
            ),
            _ => {}
        }
        if !["copy", "dated"].contains(&scheme) {
            fs::write(disk.path(&live), "").unwrap();
        }
        if scheme != "copy" {
            host.earlier_lines = host.lines;
        }
        (host.generation, host.has_written) = (host.generation + 1, scheme == "copy");
    }

    fn chore(&mut self, host: &Host) {
        let mut rotated = self.files_in(&host.number.to_string());
        rotated.retain(|it| *it != self.live(host) && !it.ends_with(".bak"));
        let Some(name) = rotated.choose(&mut self.dice) else {
            return;
        };
        match *CHORES.choose(&mut self.dice).unwrap() {
            "back up" => self.disk.copy(name, &format!("{name}.bak"), false),
            "touch" => fs::write(
                self.disk.path(name),
                fs::read(self.disk.path(name)).unwrap(),
            )
            .unwrap(),
            _ => self.disk.replace_with_copy(name, name),
        }
    }

    fn load(&mut self, host: &Host) {
        let mut names = self.files_in(&host.number.to_string());
        if self.way != "in place" {
            for name in &names {
                match self.way {
                    "rsync" => self.disk.replace_with_copy(name, &format!("mirror/{name}")),
                    _ => self.disk.copy(name, &format!("mirror/{name}"), true),
                }
            }
            names = self.files_in(&format!("mirror/{}", host.number));
        }
        self.disk.load(&names);
    }
}

/// Says what is wrong with the stored lines, if anything is.
fn judge(&seed: &u64, doubling: &Mutex<Vec<u64>>) -> Option<String> {
    let mut dice = SmallRng::seed_from_u64(seed);
    let [kind, scheme, way] =
        [&KINDS[..], &SCHEMES, &WAYS].map(|it| *it.choose(&mut dice).unwrap());
    let hosts = (0..dice.random_range(1..=2)).map(|number| Host {
        number,
        ..Host::default()
    });
    let mut hosts = hosts.collect_vec();
    let mut it = History {
        disk: Disk::new(),
        has_chores: dice.random_bool(0.3),
        dice,
        kind,
        scheme,
        way,
        written: Vec::new(),
        ranks: HashMap::new(),
    };
    for _ in 0..it.dice.random_range(6..16) {
        for host in &mut hosts {
            match it.dice.random_range(0..6 + u32::from(it.has_chores)) {
                _ if !host.has_written && it.dice.random() => it.write(host),
                0 | 1 => it.load(host),
                2 | 3 if host.has_written => it.rotate(host),
                6 => it.chore(host),
                _ => it.write(host),
            }
            tick();
        }
    }
    hosts.iter().for_each(|host| it.load(host));

    let (written, stored) = (it.written.iter().counts(), it.disk.stored.values().counts());
    let lost = written
        .iter()
        .filter(|(line, count)| stored.get(*line) < Some(count));
    let doubled = stored
        .iter()
        .filter(|(line, count)| written[*line] < **count);
    // `copy` and the chores leave files that could be a replica's. Until text is timed, only its inode
    // shows what it is.
    let has_copies = it.has_chores || scheme == "copy";
    let keeps_inodes = ["create", "dated"].contains(&scheme) && way == "in place";
    let is_in_doubt = |line: &str| match it.ranks.get(line) {
        Some(rank) if has_copies => kind != "unique" || *rank < 8,
        Some(1..) => false,
        _ => has_copies || !keeps_inodes,
    };
    if doubled.clone().next().is_some() {
        doubling.lock().unwrap().push(seed);
    }
    let (lost, doubled) = (
        lost.count(),
        doubled.filter(|it| !is_in_doubt(it.0)).count(),
    );
    (lost + doubled > 0).then(|| {
        format!(
            "seed {seed}, {kind}, {scheme}, {way}, chores {}: {lost} lost, {doubled} doubled",
            it.has_chores
        )
    })
}

#[test]
fn no_history_loses_a_line_or_doubles_one_that_could_not_recur() {
    let count = std::env::var("STRATUM_TEST_HISTORIES").map_or(120, |it| it.parse().unwrap());
    let doubling = Mutex::default();
    assert_all(&Vec::from_iter(0..count), |seed| judge(seed, &doubling));
    let doubling = doubling.into_inner().unwrap().into_iter();
    let doubling = doubling.filter(|it| *it < 120).sorted().collect_vec();
    assert!(
        doubling.len() <= DOUBLING_MAX,
        "{} double: {doubling:?}",
        doubling.len()
    );
}
