//! A leader's life: it opens the ledger, recovers, and then writes, collects and keeps time until
//! its leadership ends.

use std::{sync::Arc, time::Duration};

use tokio::time::sleep;

use super::{
    clocks::{Clocks, READING_PERIOD, Reading},
    collector,
    ids::StoredIds,
    intake::Intake,
    leadership::Leadership,
    recovery::recover,
    sequencer::Sequencer,
    service::{Leader, Surroundings},
};
use crate::{error::Result, world::within};

const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// Enough to read ten million entries from scratch.
const RECOVERY_TIMEOUT: Duration = Duration::from_mins(3);

/// Leads until the leadership ends or the ledger fails, which ends it. Calls `announce` once it can
/// answer.
pub async fn lead(
    around: Surroundings,
    leadership: Arc<Leadership>,
    announce: impl FnOnce(Arc<Leader>),
) -> Result<()> {
    let _end_on_exit = leadership.ended.clone().drop_guard();
    let open = within(OPEN_TIMEOUT, "opening the catalog", async {
        let reading = Reading {
            time: around.bucket.now().await?,
            arrived: around.host.now(),
        };
        Ok((around.bucket.open_ledger(reading.time).await?, reading))
    });
    let Some((ledger, reading)) = leadership
        .ended
        .run_until_cancelled(open)
        .await
        .transpose()?
    else {
        return Ok(());
    };

    let serve = async {
        let recovery = recover(
            &*around.bucket,
            &*ledger,
            around.replica.get(),
            &around.settings,
        );
        let recovery = futures::future::try_join(recovery, StoredIds::recover(&around, &*ledger));
        let (state, ids) = within(RECOVERY_TIMEOUT, "reading the catalog", recovery).await?;
        let ids = Arc::new(ids);
        let clocks = Arc::new(Clocks::new(
            around.host.clone(),
            state.head().uptime,
            reading,
        ));
        let mut sequencer = Sequencer {
            state,
            ledger: ledger.clone(),
            ids: ids.clone(),
            replica: around.replica.clone(),
            clocks: clocks.clone(),
            leadership: leadership.clone(),
            settings: around.settings,
            has_more_to_expire: false,
        };
        // Publishes the state, with whatever expired while nobody led already gone.
        sequencer.step(Vec::new()).await?;

        let (intake, queue) = Intake::new(ledger.clone(), ids.clone());
        announce(Arc::new(Leader::new(
            around.clone(),
            leadership.clone(),
            clocks.clone(),
            ids.clone(),
            intake,
        )));
        let (ended, chores) = (
            leadership.ended.clone(),
            do_chores(around.clone(), ids, clocks),
        );
        around.host.spawn(Box::pin(async move {
            ended.run_until_cancelled(chores).await.unwrap_or_default()
        }));
        sequencer.run(queue).await
    };
    let result = leadership
        .ended
        .run_until_cancelled(serve)
        .await
        .unwrap_or(Ok(()));
    leadership.ended.cancel();
    ledger.close().await;
    result
}

async fn do_chores(around: Surroundings, ids: Arc<StoredIds>, clocks: Arc<Clocks>) {
    let keep_time = async {
        loop {
            sleep(READING_PERIOD).await;
            match around.bucket.now().await {
                Ok(reading) => clocks.adjust(reading),
                Err(error) => tracing::warn!(%error, "could not read the bucket's clock"),
            }
        }
    };
    let collect = async {
        // The first sweep comes soon, or leaders that each last less than a period would never
        // collect.
        sleep(around.settings.sweep_period() / 8).await;
        while let Some(state) = around.replica.get() {
            if let Err(error) = collector::sweep(&*around.bucket, state).await {
                tracing::warn!(%error, "could not delete unused objects; the next sweep will");
            }
            sleep(around.settings.sweep_period()).await;
        }
    };
    futures::future::join3(
        ids.archive(around.host.random(), &clocks),
        keep_time,
        collect,
    )
    .await;
}
