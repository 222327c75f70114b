//! Keeps one call to the leader open at all times. It is this node's heartbeat and its change feed,
//! and when the leader dies its breaking is the first sign.

use std::time::Duration;

use super::link::Link;
use crate::{
    protocol::{Reply, Request},
    state::CatchUp,
};

/// Long enough for a full page on a slow network. A silent leader is noticed sooner, by the link.
const TIMEOUT: Duration = Duration::from_secs(5);

pub async fn follow(link: &Link) {
    let replica = &link.context.replica;
    let mut under_way = None;
    let (mut in_touch, mut peers_digest) = (false, None);
    // How many reports of losses the leader of which term has had.
    let mut told = None;
    loop {
        // A leader fills its replica itself.
        let wants_feed = link.holds_files() && !link.leads();
        let catch_up = under_way.take().filter(|_| wants_feed);
        let was_under_way = catch_up.is_some();
        let mut catch_up = catch_up.or_else(|| wants_feed.then(|| CatchUp::from(replica.get())));

        let asked = link.context.host.now();
        let (reports, losses) = link.losses.read(|it| {
            let is_news = told.is_none_or(|(reports, _)| reports != it.reports);
            (it.reports, is_news.then(|| it.reported()))
        });
        let tells = losses.is_some();
        let request = Request::Follow {
            node: link.node(),
            cursor: catch_up.as_ref().map(CatchUp::cursor),
            in_touch,
            strain: link.strain.update(|it| it.report(asked)).map(Into::into),
            losses: losses.unwrap_or_default(),
        };
        let reply = link.try_call(&request, TIMEOUT).await;
        // Only this task starts afresh, so that it mixes no pages of two histories.
        let is_restored = matches!(reply, Ok(Reply::AnotherHistory));
        if is_restored {
            tracing::warn!("the store has been restored or recovered: loading its catalog again");
        }
        if link.store_instance.was_misled.update(std::mem::take) || is_restored {
            link.forget_history();
            in_touch = false;
            continue;
        }
        in_touch = reply.is_ok();
        let Ok(Reply::Heartbeat(heartbeat, page)) = reply else {
            under_way = catch_up.filter(|_| was_under_way);
            link.pause().await;
            continue;
        };
        told = Some((reports, heartbeat.term)).filter(|now| tells || told == Some(*now));
        match catch_up
            .as_mut()
            .zip(page)
            .and_then(|(catch_up, page)| catch_up.read(page))
        {
            Some(state) => replica.advance(state),
            None => under_way = catch_up,
        }
        if link.rules.read(|it| it.since()) != heartbeat.rules_since {
            link.fetch_rules(TIMEOUT).await.ok();
        }
        if link.write_rules.read(|it| it.since) != heartbeat.write_rules_since {
            link.fetch_write_rules(TIMEOUT).await.ok();
        }
        link.hear(heartbeat, asked);
        if peers_digest != Some(heartbeat.peers_digest)
            && let Ok(Reply::Peers(peers)) = link.call(&Request::Peers, TIMEOUT).await
        {
            peers_digest = Some(heartbeat.peers_digest);
            link.peers.update(|known| *known = peers);
        }
    }
}
