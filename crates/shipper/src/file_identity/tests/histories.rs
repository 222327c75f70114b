//! Plays `histories.txt`. Each step has a later time than the one before.
//!
//! | step | |
//! |---|---|
//! | `add FILE KIND 0..5` | appends those lines |
//! | `new`, `over` | as `add`, from the start: after a truncation, or into the old blocks |
//! | `move` | as `new`. The history ends unless the file system shows other blocks |
//! | `mv`, `rm`, `link`, `touch`, `chmod`, `cp`, `cp-p` | as in a shell. What is named `.gz` gets packed |
//! | `gzip`, `pack`, `fetch` | moves the text to a new inode: with its time, without, and with it to any name |
//! | `second FILE`, `date FILE -60` | sets the last write to one whole second, or relative to now |
//! | `same-tick FILE OTHER` | gives the other the first one's last write |
//! | `stamp FILE OTHER` | sets the first one's last read and last write to the other's last write |
//! | `forget` | deletes the load state |
//! | `load FILE... = 5` | then so many lines are stored in all. A name may end in `*` |
//! | `told` | the user was told that a file is stored again |

use std::os::unix::fs::PermissionsExt;

use super::*;

fn line_of(kind: &str, n: u64) -> String {
    let clock = format!("{:02}:{:02}", n / 60 % 60, n % 60);
    match kind {
        "plain" | "padded" => untimed(n),
        "dated" => timed(n),
        "uneven" => timed(n * n % 3001),
        "idle" => format!("2027-01-01 04:{clock} idle"),
        "vhost" => format!("a.example:80 ::1 - - [01/Jan/2027:04:{clock} +0000] \"GET /\" 200 5"),
        "audit" => format!(
            "type=USER_END msg=audit({}.123:7): pid=1",
            1_798_776_000 + n
        ),
        "json" => format!(r#"{{"time_iso8601":"2027-01-01T04:{clock}+00:00"}}"#),
        "quoting" => format!("bill {n} is due 2027-01-01 04:{clock}"),
        "unique" => unique(n),
        "clock" => format!("08:{clock}.123 [main] INFO paid"),
        "stopwatch" => format!("00:{clock}.{:02}5 lap", n % 100),
        _ => panic!("no text is {kind}"),
    }
}

/// One for each choice among the alternatives.
fn expand(history: &str, mut first_choice: Option<String>) -> Vec<String> {
    let Some((before, rest)) = history.split_once('{') else {
        return vec![history.into()];
    };
    let (alternatives, after) = rest.split_once('}').unwrap();
    let alternatives = match alternatives {
        "" => vec![first_choice.clone().unwrap()],
        _ => alternatives.split(',').map(String::from).collect(),
    };
    let is_first = first_choice.is_none();
    let choose = |choice: String| {
        if is_first {
            first_choice = Some(choice.clone());
        }
        expand(&[before, &choice, after].concat(), first_choice.clone())
    };
    alternatives.into_iter().flat_map(choose).collect()
}

impl Disk {
    fn matching(&self, pattern: &str) -> Vec<String> {
        let Some(start) = pattern.strip_suffix('*') else {
            return vec![pattern.into()];
        };
        let folder = &start[..start.rfind('/').map_or(0, |it| it + 1)];
        let entries = fs::read_dir(self.root.path().join(folder)).unwrap();
        let names = entries.map(|it| format!("{folder}{}", it.unwrap().file_name().display()));
        names.filter(|it| it.starts_with(start)).sorted().collect()
    }

    fn first_block(&self, name: &str) -> Option<u64> {
        Source::open(&self.path(name)).unwrap().first_block()
    }

    /// Returns whether the history can go on.
    fn write(&self, verb: &str, name: &str, kind: &str, range: &str) -> bool {
        let (from, to) = range.split_once("..").unwrap();
        let mut text = text(from.parse().unwrap()..to.parse().unwrap(), |n| {
            line_of(kind, n)
        });
        if kind == "padded" {
            text = format!("{text:\0<100}");
        }
        let block = (verb == "move").then(|| self.first_block(name));
        match verb {
            "add" if is_packed(name) => {
                self.append(name, zstd::bulk::compress(text.as_bytes(), 1).unwrap())
            }
            "add" => self.append(name, text),
            "over" => {
                self.append(name, "");
                let file = fs::File::options().write(true).open(self.path(name));
                file.unwrap().write_all(text.as_bytes()).unwrap();
            }
            _ => fs::write(self.path(name), text).unwrap(),
        }
        block.is_none_or(|old| {
            old.zip(self.first_block(name))
                .is_some_and(|it| it.0 != it.1)
        })
    }

    fn play(&mut self, history: &str) -> Result<(), String> {
        for step in history.split(';') {
            tick();
            match Vec::from_iter(step.split_whitespace())[..] {
                [verb @ ("add" | "new" | "over" | "move"), name, kind, range] => {
                    if !self.write(verb, name, kind, range) {
                        break;
                    }
                }
                ["mv", old, new] => self.rename(old, new),
                ["rm", name] => fs::remove_file(self.path(name)).unwrap(),
                ["link", old, new] => std::os::unix::fs::symlink(old, self.path(new)).unwrap(),
                ["touch", name] => {
                    let now = &nix::sys::time::TimeSpec::UTIME_NOW;
                    let file = fs::File::open(self.path(name)).unwrap();
                    nix::sys::stat::futimens(file, now, now).unwrap();
                }
                ["chmod", name] => {
                    fs::set_permissions(self.path(name), PermissionsExt::from_mode(0o640)).unwrap()
                }
                ["stamp", name, other] => {
                    let written = self.written(other);
                    let times = fs::FileTimes::new().set_accessed(written);
                    let file = fs::File::open(self.path(name)).unwrap();
                    file.set_times(times.set_modified(written)).unwrap();
                }
                [verb @ ("cp" | "cp-p"), old, new] => self.copy(old, new, verb == "cp-p"),
                [verb @ ("gzip" | "pack"), old, new] => self.pack(old, new, verb == "gzip"),
                ["fetch", old, new] => self.replace_with_copy(old, new),
                ["second", name] => {
                    self.set_written(
                        name,
                        SystemTime::UNIX_EPOCH + Duration::from_secs(1_700_000_000),
                    );
                }
                ["date", name, ago] => {
                    let ago = Duration::from_secs(ago[1..].parse().unwrap());
                    self.set_written(name, SystemTime::now() - ago);
                }
                ["same-tick", first, other] => self.set_written(other, self.written(first)),
                ["forget"] => fs::remove_dir_all(self.path("state")).unwrap(),
                ["load", ref patterns @ .., "=", expected] => {
                    let names = Vec::from_iter(patterns.iter().flat_map(|it| self.matching(it)));
                    let stored = self.load(&names);
                    if expected != "*" && stored.to_string() != expected {
                        return Err(format!("{history}\n  `{}` gave {stored}", step.trim()));
                    }
                }
                ["told"] if self.taken_for_new > 0 => {}
                _ => return Err(format!("{history}\n  `{}` failed", step.trim())),
            }
        }
        Ok(())
    }
}

#[test]
fn each_history_stores_what_it_says() {
    let text = include_str!("histories.txt").replace("\n  ", "; ");
    let histories = text
        .lines()
        .filter(|it| !it.is_empty() && !it.starts_with('#'));
    let histories = histories.flat_map(|it| expand(it, None)).collect_vec();
    assert_all(&histories, |it| Disk::new().play(it).err());
}

#[test]
fn a_file_that_is_written_over_with_its_text_and_more_counts_as_grown() {
    let history =
        "add job.log plain 0..2; load job.log = 2; over job.log plain 0..3; load job.log = 3";
    Disk::new().play(history).unwrap();
}
