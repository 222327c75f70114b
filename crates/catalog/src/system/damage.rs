//! Tells a metadata DB that is damaged from one that is only out of reach.
//!
//! SlateDB says when what it has read is wrong or missing. Once, that proves nothing: bytes are damaged
//! on their way too, and a deposed leader's tables get collected under it. So the error is retryable,
//! and the metadata DB is opened again. But if several openings in a row meet one, the next fails for good,
//! and names the cure. A node that is starting then exits, and one that is running rests.

use std::time::Duration;

use parking_lot::Mutex;
use slatedb::ErrorKind;
use tokio::time::Instant;

use crate::error::{CatalogError, Result};

const OPENINGS_MAX: u32 = 4;
/// Longer than a node rests, and than writes take to stall once the metadata DB is not compacted.
const SUSPICION_LIFETIME: Duration = Duration::from_mins(10);
/// SlateDB's words for its own tasks, which end whenever a metadata DB is closed under them.
const OF_TASKS: [&str; 3] = [
    "background task",
    "read channel error",
    "compaction executor failed",
];
pub const CURE: &str = "Nothing has been deleted. Stop every node, and run `stratum recover`";

/// What one node has seen, over all its openings of the metadata DB.
#[derive(Default)]
pub struct Damage(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    /// How many openings in a row met damage, before the latest.
    openings: u32,
    /// What the latest has met, and when.
    latest: Option<(String, Instant)>,
}

impl Damage {
    pub fn is_shown_by(error: &slatedb::Error) -> bool {
        match error.kind() {
            ErrorKind::Data => true,
            // Whatever is neither an outage, a takeover nor the end of a task is in what it has read.
            ErrorKind::Internal | ErrorKind::Invalid => {
                !OF_TASKS.iter().any(|it| error.to_string().contains(it))
            }
            // A table that was cut short. The client reports a read past its end like an outage.
            ErrorKind::Unavailable => ["status code: 416", "Requested range was invalid"]
                .iter()
                .any(|sign| error.to_string().contains(sign)),
            _ => false,
        }
    }

    /// Every error of SlateDB's passes through here.
    pub fn note(&self, error: slatedb::Error) -> CatalogError {
        if Self::is_shown_by(&error) {
            let cause = stratum_store::without_echo(&error.to_string());
            self.0.lock().latest = Some((cause, Instant::now()));
        }
        CatalogError::unavailable(error)
    }

    /// Before each opening. After a failure it allows one more, in case the objects were put back.
    pub fn check(&self) -> Result<()> {
        let seen = &mut *self.0.lock();
        let latest = seen.latest.take();
        let Some((cause, _)) = latest.filter(|it| it.1.elapsed() < SUSPICION_LIFETIME) else {
            let was_refused = seen.openings == OPENINGS_MAX;
            seen.openings = if was_refused { OPENINGS_MAX - 1 } else { 0 };
            return Ok(());
        };
        seen.openings += 1;
        if seen.openings < OPENINGS_MAX {
            return Ok(());
        }
        Err(CatalogError::Unusable(format!(
            "an object under catalog/ is damaged or missing ({cause}). {CURE}"
        )))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::local::LocalFileSystem;
    use slatedb::{Db, Settings};

    use super::*;

    /// Each opening meets damage (`d`), an outage (`o`) or nothing (`-`). One that is refused is `!`.
    fn check(openings: &str) {
        let damage = Damage::default();
        for opening in openings.chars() {
            assert_eq!(damage.check().is_err(), opening == '!', "{openings}");
            match opening {
                'd' => drop(damage.note(slatedb::Error::data(String::new()))),
                'o' => drop(damage.note(slatedb::Error::unavailable(String::new()))),
                _ => {}
            }
        }
    }

    #[test]
    fn only_damage_that_lasts_stops_a_node() {
        check("oooooooo");
        check("ddd-ddd-");
        check("dddd!d!d!-ddd-");
    }

    #[test]
    fn only_an_outage_or_a_takeover_is_no_damage() {
        let mixed = slatedb::Error::internal("WAL replay saw out-of-order seqs".into());
        assert!(Damage::is_shown_by(&mixed));
        let closed = slatedb::Error::internal("background task cancelled. name=`writer`".into());
        assert!(!Damage::is_shown_by(&closed));
        assert!(!Damage::is_shown_by(&slatedb::Error::unavailable(
            String::new()
        )));
    }

    #[tokio::test]
    async fn a_table_that_is_cut_short_is_not_taken_for_an_outage() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(LocalFileSystem::new_with_prefix(dir.path()).unwrap());
        let open = || {
            let settings = Settings {
                compactor_options: None,
                object_store_max_retries: Some(0),
                ..Settings::default()
            };
            Db::builder("db", folder.clone())
                .with_settings(settings)
                .build()
        };
        let db = open().await.unwrap();
        db.put("key", "value").await.unwrap();
        db.close().await.unwrap();
        for table in std::fs::read_dir(dir.path().join("db/compacted")).unwrap() {
            std::fs::write(table.unwrap().path(), "").unwrap();
        }
        let read = async { open().await?.get("key").await };
        let error = read.await.unwrap_err();
        assert!(Damage::is_shown_by(&error), "{error}");

        for (status, is_damage) in [("416 Range Not Satisfiable", true), ("503", false)] {
            let from_s3 = format!("Server returned non-2xx status code: {status}");
            let error = slatedb::Error::unavailable(from_s3);
            assert_eq!(Damage::is_shown_by(&error), is_damage);
        }
    }
}
