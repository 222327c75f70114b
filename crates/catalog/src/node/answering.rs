//! Answers the calls of other nodes, or passes them to this node's leader.

use std::time::Duration;

use futures::future::OptionFuture;
use tokio::time::timeout;

use super::{
    dates, health, instance_proof,
    link::{Link, PING_TIMEOUT},
};
use crate::protocol::{Call, Heartbeat, Reply, Request};

/// How long a node that is about to lead keeps a peer's request waiting. That is quicker and
/// cheaper than its retries.
const OPENING_HOLD: Duration = Duration::from_secs(2);

impl Link {
    /// Answers a request from a peer.
    pub async fn answer(&self, call: Call) -> Reply {
        match call.request {
            // Whoever asks, since they can only rule out a stale answer. A caller that was frozen
            // may have an old token.
            Request::Date => return Reply::Date(dates::tell(self)),
            Request::Stopwatch => return dates::tell_stopwatch(self),
            // Only the followers of its own leader know a registrar's epoch.
            Request::Inquire(it) => return self.context.registrars.answer(&it, false).await,
            _ => {}
        }
        let (level_max, has_history) = (call.level_max, !call.known.is_empty());
        if self.level().admits(level_max) {
            let reply = self.answer_member(call).await;
            // The reply may tell of the very version that raised the level.
            if self.level().admits(level_max) {
                return reply;
            }
        }
        // Its complaints must not pass for a sign that nobody reaches the leader.
        self.leader().inspect(|leader| leader.note_company());
        match has_history {
            // It then drops its replica, and so gives not even a stale answer.
            true => Reply::AnotherHistory,
            false => Reply::Outdated,
        }
    }

    /// The same, for a peer that has shown only the cluster's secret, which every backup has too.
    pub async fn answer_reader(&self, call: Call) -> Reply {
        let (holder, is_stopwatch) = (call.holder, matches!(call.request, Request::Stopwatch));
        let reply = self.answer(call).await;
        // Only now, since this node may have begun to lead meanwhile.
        let is_proven = (self.leader()).is_some_and(|it| Some(it.leadership.holder) == holder);
        match reply {
            _ if is_proven => reply,
            Reply::Date(_) => reply,
            // They can only rule out a stale answer.
            Reply::Heartbeat(heartbeat, _) if is_stopwatch => {
                let (holder, totals) = Default::default();
                Reply::Heartbeat(
                    Heartbeat {
                        holder,
                        totals,
                        ..heartbeat
                    },
                    None,
                )
            }
            _ => Reply::NotLeader,
        }
    }

    async fn answer_member(&self, call: Call) -> Reply {
        let (leads, token) = (self.leads(), self.store_instance.standing().token);
        match call.request {
            _ if call.instance_token != token && leads => Reply::Elsewhere(token),
            _ if call.instance_token != token => Reply::NotLeader,
            Request::ReadBack { nonce } if leads => (instance_proof::read(&self.context, nonce)
                .await)
                .map_or(Reply::Overloaded, Reply::Object),
            Request::PingLeader => Reply::Done(self.heartbeat(PING_TIMEOUT).await.is_ok()),
            Request::TimeBucket {
                is_large,
                asks_cores,
            } => {
                let cores = OptionFuture::from(asks_cores.then(|| health::cores_to_offer(self)));
                let read_time = self.timer.recent_read_time(&self.context, is_large);
                let (read_time, cores) = futures::join!(read_time, cores);
                Reply::Timed {
                    read_time,
                    is_in_touch: !self.is_out_of_touch(),
                    cores: cores.flatten(),
                }
            }
            request => match timeout(OPENING_HOLD, self.local_leader()).await {
                Ok(Some(leader)) => {
                    let objection = async {
                        match instance_proof::has_all(&self.context, &call.uploads).await {
                            Ok(true) => None,
                            Ok(false) => Some(Reply::Elsewhere(token)),
                            Err(_) => Some(Reply::NotLeader),
                        }
                    };
                    leader.answer(&call.known, request, objection).await
                }
                Ok(None) | Err(_) => Reply::NotLeader,
            },
        }
    }
}
