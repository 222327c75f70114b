//! Examines a bucket before it is trusted, more thoroughly than a node does at its start.
//!
//! It writes only under `probe/`, and deletes what it wrote, so nodes may be running meanwhile.

mod lifecycle;

use std::time::Duration;

use chrono::Utc;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use object_store::{Error, ObjectStore, ObjectStoreExt, path::Path};
use tokio::time::Instant;

use crate::{
    backend::Backend,
    error::{Result, StoreError},
    probe,
    providers::Provider,
};

const RACES: usize = 8;
const TIMED_REQUESTS: usize = 11;
/// Of each check. Every request has a shorter limit of its own.
const TIMEOUT: Duration = Duration::from_mins(3);
/// Beyond what the rounding to seconds and a slow request explain.
const CLOCK_GAP_SECONDS_MAX: i64 = 60;
/// Several times what a cloud's bucket takes within its region.
const GET_MEDIAN_MAX: Duration = Duration::from_millis(150);
const PUT_MEDIAN_MAX: Duration = Duration::from_millis(400);

/// What one check means for a store in this bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Ok,
    /// It could not be checked from here.
    Unknown,
    /// A store can live here, at some cost.
    Warning,
    /// A store here would not start, or would lose data.
    Failed,
}

/// The outcome of one check.
#[derive(Clone, Debug)]
pub struct Finding {
    pub check: &'static str,
    pub verdict: Verdict,
    pub detail: String,
}

type Outcome = Result<(Verdict, String)>;

pub(crate) async fn examine(backend: &Backend) -> Vec<Finding> {
    let doctor = Doctor {
        backend,
        objects: &*backend.control,
        folder: probe::scratch_path(),
    };
    let mut findings = vec![run("access", doctor.access()).await];
    if findings[0].verdict == Verdict::Ok {
        findings.extend([
            run("conditions", doctor.conditions()).await,
            run("reads", doctor.reads()).await,
            run("listing", doctor.listing()).await,
            run("clock", doctor.clock()).await,
        ]);
        if backend.folder.is_none() {
            findings.push(run("versioning", doctor.versioning()).await);
            findings.push(run("lifecycle", lifecycle::check(backend)).await);
        }
        findings.push(run("latency", doctor.latency()).await);
        findings.push(run("deletion", doctor.deletion()).await);
    }
    findings
}

async fn run(check: &'static str, outcome: impl Future<Output = Outcome>) -> Finding {
    let silence = |_| Err(StoreError::Unavailable("it does not answer".into()));
    let outcome = tokio::time::timeout(TIMEOUT, outcome)
        .await
        .unwrap_or_else(silence);
    let (verdict, detail) = outcome.unwrap_or_else(|error| (Verdict::Failed, error.to_string()));
    Finding {
        check,
        verdict,
        detail,
    }
}

fn judge(holds: bool, if_so: &str, if_not: &str) -> Outcome {
    Ok(match holds {
        true => (Verdict::Ok, if_so.into()),
        false => (Verdict::Failed, if_not.into()),
    })
}

fn unless_absent<T>(reply: object_store::Result<T>) -> Result<Option<T>> {
    match reply {
        Err(Error::NotFound { .. }) => Ok(None),
        reply => Ok(Some(reply?)),
    }
}

struct Doctor<'b> {
    backend: &'b Backend,
    objects: &'b dyn ObjectStore,
    folder: Path,
}

impl Doctor<'_> {
    fn path(&self, name: &str) -> Path {
        format!("{}/{name}", self.folder).into()
    }

    async fn access(&self) -> Outcome {
        let path = self.path("access");
        self.objects.put(&path, "0123456789".into()).await?;
        let part = self.objects.get_range(&path, 2..5).await?;
        match self.objects.get(&self.path("absent")).await {
            Err(Error::NotFound { .. }) => {}
            Err(error) => return Err(error.into()),
            Ok(_) => return Ok((Verdict::Failed, "it has an object that nobody wrote".into())),
        }
        judge(
            part == "234",
            "an object can be written, and a range of it read back",
            "a range of an object came back with other bytes than were written",
        )
    }

    async fn conditions(&self) -> Outcome {
        try_join_all((0..RACES).map(|_| probe::check(self.backend))).await?;
        let mut detail =
            format!("conditional PUTs raced for {RACES} objects, and each race had one winner");
        if self
            .backend
            .remote
            .as_ref()
            .is_some_and(|it| it.spelling.is_bare())
        {
            detail.push_str("; ETags must go without their quotes, and do");
        }
        Ok((Verdict::Ok, detail))
    }

    /// A cache in front of the bucket may repeat any earlier reply, a 404 too.
    async fn reads(&self) -> Outcome {
        let path = self.path("read");
        let mut are_fresh = self.reads_as(&path, None).await?;
        for content in [Some("first"), Some("the second"), None] {
            match content {
                Some(content) => drop(self.objects.put(&path, content.into()).await?),
                None => self.objects.delete(&path).await?,
            }
            are_fresh &= self.reads_as(&path, content).await?;
        }
        judge(
            are_fresh,
            "a read shows at once that an object was created, replaced or deleted",
            "an object was read as it had been before, so nodes would miss each other's writes: \
             take away any cache in front of the bucket",
        )
    }

    async fn reads_as(&self, path: &Path, content: Option<&str>) -> Result<bool> {
        let whole = async { self.objects.get(path).await?.bytes().await };
        let whole = unless_absent(whole.await)?;
        let start = unless_absent(self.objects.get_range(path, 0..3).await)?;
        let head = unless_absent(self.objects.head(path).await)?;
        let content = content.map(str::as_bytes);
        Ok(whole.as_deref() == content
            && start.as_deref() == content.map(|it| &it[..3])
            && head.map(|it| it.size) == content.map(|it| it.len() as u64))
    }

    async fn listing(&self) -> Outcome {
        let folder = self.path("listed");
        let paths = ["a", "b", "c"].map(|name| folder.clone().join(name));
        let list = || {
            let listing = self.objects.list_with_offset(Some(&folder), &paths[0]);
            listing.map_ok(|it| it.location).try_collect::<Vec<_>>()
        };
        // For any cache to keep.
        list().await?;
        for path in &paths {
            self.objects.put(path, "listed".into()).await?;
        }
        let mut listed = list().await?;
        listed.sort();
        judge(
            listed == paths[1..],
            "new objects are listed at once, also from an offset",
            "a listing lacks objects that were just written, so a new leader could miss commits",
        )
    }

    async fn clock(&self) -> Outcome {
        let (path, before) = (self.path("clock"), Utc::now());
        self.objects.put(&path, "now".into()).await?;
        let after = Utc::now().max(before);
        let written = self.objects.head(&path).await?.last_modified;
        let gap = (written - written.clamp(before, after)).num_seconds();
        Ok(if gap.abs() <= CLOCK_GAP_SECONDS_MAX {
            let detail = format!("it is within {} s of this machine's", gap.abs() + 1);
            (Verdict::Ok, detail)
        } else {
            let side = if gap > 0 { "ahead of" } else { "behind" };
            let detail = format!(
                "it is {} s {side} this machine's: set the wrong one right",
                gap.abs()
            );
            (Verdict::Warning, detail)
        })
    }

    /// A reply names a version only where they are kept, but for GCS, where all have a generation.
    async fn versioning(&self) -> Outcome {
        if self.backend.provider == Provider::Gcs {
            let detail = "see `gcloud storage buckets describe`; versioning and soft delete keep, \
                and bill for, every file that is merged";
            return Ok((Verdict::Unknown, detail.into()));
        }
        let put = self.objects.put(&self.path("version"), "1".into()).await?;
        Ok(match put.version.as_deref() {
            None | Some("null") => (Verdict::Ok, "it is off".into()),
            Some(_) => (
                Verdict::Warning,
                "objects have version ids: if old versions are kept, nothing is freed without a \
                 lifecycle rule that expires them (see docs/stores.md)"
                    .into(),
            ),
        })
    }

    async fn latency(&self) -> Outcome {
        let (mut puts, mut gets) = (Vec::new(), Vec::new());
        for number in 0..TIMED_REQUESTS {
            let (path, began) = (self.path(&format!("timed-{number}")), Instant::now());
            self.objects.put(&path, "timed".into()).await?;
            let written = Instant::now();
            self.objects.get(&path).await?.bytes().await?;
            puts.push(written - began);
            gets.push(written.elapsed());
        }
        let [(get, get_max), (put, put_max)] = [gets, puts].map(|mut times| {
            times.sort();
            (times[TIMED_REQUESTS / 2], times[TIMED_REQUESTS - 1])
        });
        let times = format!(
            "a GET takes {get:.0?} (at most {get_max:.0?} of {TIMED_REQUESTS}), and a PUT {put:.0?} ({put_max:.0?})"
        );
        Ok(match get <= GET_MEDIAN_MAX && put <= PUT_MEDIAN_MAX {
            true => (Verdict::Ok, times),
            false => (
                Verdict::Warning,
                format!("{times}: run the nodes in the bucket's region"),
            ),
        })
    }

    /// Of all that the other checks wrote, and several at once, as the garbage collector does it.
    async fn deletion(&self) -> Outcome {
        let listed = || {
            let listing = self.objects.list(Some(&self.folder));
            listing.map_ok(|it| it.location).try_collect::<Vec<_>>()
        };
        let paths = stream::iter(listed().await?).map(Ok).boxed();
        self.objects
            .delete_stream(paths)
            .try_collect::<Vec<_>>()
            .await?;
        judge(
            listed().await?.is_empty(),
            "deleted objects leave the listing at once",
            "deleted objects are still listed",
        )
    }
}
