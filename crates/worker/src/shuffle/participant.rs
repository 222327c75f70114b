//! A node that is invited: it starts a worker, and runs that worker's scans until it is told that
//! the answer is whole.

use std::{collections::HashMap, sync::Arc};

use axum::{
    Router,
    extract::{Path, Request},
    routing::post,
};
use futures::FutureExt;
use stratum_net::{Tunnel, accept_tunnel};
use stratum_scan::{Execution, Result};
use stratum_sql::Host;
use stratum_telemetry::span;
use tokio::{io::AsyncReadExt, runtime::Handle, time::timeout};
use tracing::Instrument;

use super::{
    INVITE_PATH, Invitation, Response, TUNNEL_PATH, build, receive, send,
    tunnels::{self, Tunnels},
};
use crate::{
    Pool,
    dedicated::Dedicated,
    process::Stopped,
    protocol::{Order, Report},
};

impl Pool {
    /// By which other nodes have this one take part in their shuffles, on `runtime`. `admit` gives
    /// the query whose scans a worker may ask for. They check nobody themselves.
    pub fn peer_routes<F>(
        self: &Arc<Self>,
        runtime: Handle,
        admit: impl Fn(Invitation) -> F + Clone + Send + Sync + 'static,
    ) -> Router
    where
        F: Future<Output = Result<(Arc<Execution>, Arc<dyn Host>)>> + Send,
    {
        let (pool, cluster, for_tunnels) = (self.clone(), self.cluster.clone(), runtime.clone());
        let invited = async move |request: Request| {
            accept_tunnel(request, &runtime, async move |mut connection| {
                let invitation: Invitation = receive(&mut connection).await.ok()?;
                let work = async {
                    let (query, host) = admit(invitation.clone()).await.ok()?;
                    pool.take_part(&invitation, &query, &*host, connection)
                        .await
                };
                timeout(invitation.time_left, work)
                    .instrument(span!("take part in shuffles"))
                    .await
                    .ok()?
            })
        };
        let tunnel = async move |Path(shuffle): Path<u64>, request: Request| {
            accept_tunnel(request, &for_tunnels, async move |tunnel| {
                tunnels::to_worker(&cluster, shuffle, tunnel).await
            })
        };
        Router::new()
            .route(INVITE_PATH, post(invited))
            .route(&format!("{TUNNEL_PATH}/{{shuffle}}"), post(tunnel))
    }

    /// `None` if it declines or fails, which the coordinator learns from the closed connection.
    async fn take_part(
        &self,
        invitation: &Invitation,
        query: &Execution,
        host: &dyn Host,
        connection: Tunnel,
    ) -> Option<()> {
        let _interrupt = query.interrupt.on_drop();
        (invitation.build == build()).then_some(())?;
        // Were it to wait, two statements could each hold what the other waits for.
        let _permit = self
            .dedicated
            .acquire(query.tenant.as_str(), &invitation.person)
            .now_or_never()?;
        let (mut dedicated, how) = Dedicated::start(self, invitation.is_frugal).await.ok()?;
        let runtime = query.account.runtime();
        let _tunnels = Tunnels::open(&self.cluster, invitation, dedicated.dir()?, runtime).ok()?;
        dedicated.send(&Order::TakePart(how)).await;

        let (mut reader, mut writer) = tokio::io::split(connection);
        let response = loop {
            let held = &mut HashMap::new();
            tokio::select! {
                biased;
                report = dedicated.next_report(query, host, held, 0) => match report {
                    Ok(Report::Listening) => send(&mut writer, &Response::Accepted).await.ok()?,
                    Ok(Report::OutOfMemory) | Err(Stopped::OutOfMemory) => break Response::OutOfMemory,
                    _ => return None,
                },
                is_whole = reader.read_u8() => break is_whole.ok().map(|_| Response::Confirmed {
                    requests: query.reads.requests(),
                    bytes_read: query.reads.bytes(),
                    files_read: query.files_read(),
                })?,
            }
        };
        send(&mut writer, &response).await.ok()
    }
}
