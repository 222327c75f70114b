//! Lines keep the uids that they got under the first format of the load state.

use serde_json::{Value, json};
use stratum_logparse::Sequel;

use super::*;
use crate::{parsing, request::Encoder};

fn digest_of(text: &str) -> String {
    blake3::hash(text.as_bytes()).to_hex()[..32].into()
}

impl Disk {
    /// As that format knew a file by its `opening`.
    fn note_of(&self, name: &str, opening: &str, mark: &str) -> Value {
        let seen = FileObservation::of(&Source::open(&self.path(name)).unwrap());
        let mut file = serde_json::to_value(&seen).unwrap();
        file["opening"] = json!({
            "lines": opening.lines().count(), "bytes": opening.len(), "digest": digest_of(opening),
            "is_distinctive": false, "long": null,
        });
        let label = json!({ "name": seen.name, "mark": mark, "lines": 0, "former": null });
        json!({ "file": file, "label": label, "until": null, "is_taken": false })
    }

    fn records_of(&self, name: &str) -> u64 {
        let Some(Verdict::Identified(file)) = self.identify(&[name], Duration::ZERO).pop() else {
            panic!("the file is known");
        };
        let uids = Uids::new(&file.known.label, &self.owner());
        let calendar = parsing::Options::default().calendar(None);
        let mut encoder = Encoder::new("shop".into(), None, calendar, Duration::MAX, Some(uids));
        for piece in file.source.pieces().unwrap() {
            encoder.push_from(&piece.unwrap(), 0);
        }
        encoder.take_request(Sequel::End).records()
    }

    fn write_shard(&self, notes: &[Value], claims: Value) {
        let folder = uid::hash_of(["", ""]).to_hex();
        let shard = json!({ "notes": notes, "claims": claims, "paths": {} });
        self.append(
            &format!("state/files/{}/17", &folder[..32]),
            shard.to_string(),
        );
    }
}

/// Two files whose lines had no mark from the 65th and from the 257th on.
fn loaded() -> Disk {
    let disk = Disk::new();
    disk.append("timed.log", text(0..2000, timed));
    disk.append("untimed.log", text(0..300, untimed));
    let (opening, long) = (text(0..64, timed), digest_of(&text(0..256, untimed)));
    let claim = format!("{long} long untimed.log");
    let mut notes = [
        disk.note_of(
            "timed.log",
            &opening,
            &format!("{} timed", digest_of(&opening)),
        ),
        disk.note_of("untimed.log", &text(0..300, untimed), &claim),
    ];
    notes[0]["file"]["opening"]["is_distinctive"] = true.into();
    notes[1]["file"]["opening"]["long"] = json!([256, long]);
    disk.write_shard(&notes, json!({ &claim: claim }));
    disk
}

#[test]
fn loaded_lines_keep_their_uids_through_growth_and_rotation() {
    let mut disk = loaded();
    disk.pack("timed.log", "timed.log.1.gz", false);
    disk.load(&["timed.log.1.gz", "untimed.log"]);
    assert_eq!(disk.digest_of_uids(), "871e5b74fb49abbf");
    disk.append("untimed.log", text(300..310, untimed));
    disk.rename("untimed.log", "untimed.log.1");
    assert_eq!(disk.load(&["timed.log.1.gz", "untimed.log.1"]), 2310);
}

#[test]
fn two_machines_that_shared_uids_keep_their_later_lines() {
    let (mut here, mut there) = (loaded(), loaded());
    for disk in [&mut here, &mut there] {
        disk.load(&["timed.log", "untimed.log"]);
        disk.append("timed.log", text(2000..2010, timed));
        disk.append("untimed.log", text(300..310, untimed));
        disk.load(&["timed.log", "untimed.log"]);
    }
    here.stored.extend(there.stored);
    assert_eq!(here.stored.len(), 2300 + 2 * 20);
}

/// An interrupted load may have stored a line's last part alone, whose uid the joined line would have.
#[test]
fn only_the_cut_lines_that_come_after_the_upgrade_are_joined() {
    let disk = Disk::new();
    let cut = "2027-01-01T04:00:00Z stdout P card \n2027-01-01T04:00:00Z stdout F declined\n";
    disk.append("0.log", cut);
    disk.write_shard(&[disk.note_of("0.log", cut, "mark")], json!({}));
    for expected in [2, 3] {
        assert_eq!(disk.records_of("0.log"), expected);
        disk.append("0.log", cut);
    }
}

/// Release 0.1 stored this line as one log.
#[test]
fn an_array_that_may_have_been_stored_as_text_has_a_log_for_each_object() {
    let (disk, array) = (Disk::new(), "[{\"msg\":\"a\"},{\"msg\":\"b\"}]\n");
    disk.append("0.log", array);
    disk.write_shard(&[disk.note_of("0.log", array, "mark")], json!({}));
    assert_eq!(disk.records_of("0.log"), 2);
}
