//! TCP proxies in front of every node and the bucket, which hold or break what goes from one party
//! to another.

use std::collections::{HashMap, HashSet};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// A node's index, or [`BUCKET`].
pub type Party = usize;
pub const BUCKET: Party = 200;
/// Longer than the checker waits for a cluster to recover.
const FORGOTTEN_FOR: Duration = Duration::from_mins(3);

/// For each direction of a narrow link, when all that has been admitted will have passed.
type Queues = Arc<Mutex<HashMap<(Party, Party), Instant>>>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Effect {
    /// A black hole. As with TCP, what is held arrives once the link is back, however late.
    Hold,
    /// This share of the chunks breaks the connection instead of arriving.
    Break(f64),
    /// This share of the chunks is late.
    Stall(f64, Duration),
    /// All the connections share so many bytes a second.
    Narrow(u32),
    /// Connections from before this moment carry nothing more, and are not closed.
    Forget(Instant),
}

/// Applies to bytes that travel this way, whichever side opened the connection.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rule {
    pub from: Party,
    pub to: Party,
    pub effect: Effect,
}

/// Where a node's connections come from.
pub fn source_address(node: Party) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1, node as u8)
}

#[derive(Default)]
pub struct Network {
    rules: watch::Sender<Vec<Rule>>,
    callers: Arc<Mutex<HashSet<Party>>>,
    queues: Queues,
    proxies: JoinSet<()>,
}

impl Network {
    /// Returns the address that leads to `callee` through a new proxy.
    pub fn front(&mut self, callee: Party, upstream: SocketAddr) -> anyhow::Result<SocketAddr> {
        let socket = tokio::net::TcpSocket::new_v4()?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let listener = socket.listen(4096)?;
        let (address, rules, callers) = (
            listener.local_addr()?,
            self.rules.subscribe(),
            self.callers.clone(),
        );
        let queues = self.queues.clone();
        self.proxies.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let Ok((stream, source)) = listener.accept().await else {
                    // Out of file descriptors, until some connections end.
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    continue;
                };
                let caller =
                    (0..BUCKET).find(|node| IpAddr::V4(source_address(*node)) == source.ip());
                callers.lock().extend(caller);
                let link = Link {
                    from: caller.unwrap_or(Party::MAX),
                    to: callee,
                    rules: rules.clone(),
                    queues: queues.clone(),
                    opened: Instant::now(),
                };
                connections.spawn(relay(stream, upstream, link));
                while connections.try_join_next().is_some() {}
            }
        });
        Ok(address)
    }

    pub fn has_heard_from(&self, node: Party) -> bool {
        self.callers.lock().contains(&node)
    }

    pub fn impose(&self, more: &[Rule]) {
        self.rules.send_modify(|rules| rules.extend(more));
    }

    pub fn lift(&self, lifted: &[Rule]) {
        self.rules.send_modify(|rules| {
            for rule in lifted {
                if let Some(at) = rules.iter().position(|other| other == rule) {
                    rules.remove(at);
                }
            }
        });
    }
}

#[derive(Clone)]
struct Link {
    from: Party,
    to: Party,
    rules: watch::Receiver<Vec<Rule>>,
    queues: Queues,
    opened: Instant,
}

impl Link {
    /// Returns when a chunk of so many `bytes` may pass.
    async fn admit(&mut self, bytes: usize) -> io::Result<()> {
        let ends = (self.from, self.to);
        let effects = move |rules: &[Rule]| -> Vec<Effect> {
            rules
                .iter()
                .filter(|rule| (rule.from, rule.to) == ends)
                .map(|rule| rule.effect)
                .collect()
        };
        let open = self
            .rules
            .wait_for(|rules| !effects(rules).contains(&Effect::Hold))
            .await
            .map(|rules| effects(&rules));
        for effect in open.map_err(io::Error::other)? {
            match effect {
                Effect::Break(share) if rand::random_bool(share) => {
                    return Err(io::ErrorKind::ConnectionReset.into());
                }
                Effect::Stall(share, delay) if rand::random_bool(share) => {
                    tokio::time::sleep(delay).await
                }
                Effect::Narrow(rate) => {
                    let (now, time) = (Instant::now(), Duration::from_secs(bytes as u64) / rate);
                    let passed = *(self.queues.lock().entry(ends))
                        .and_modify(|it| *it = now.max(*it) + time)
                        .or_insert(now + time);
                    tokio::time::sleep_until(passed).await
                }
                Effect::Forget(moment) if self.opened < moment => {
                    tokio::time::sleep(FORGOTTEN_FOR).await;
                    return Err(io::ErrorKind::TimedOut.into());
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn carry(mut self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
        let mut buffer = vec![0; 32 << 10];
        loop {
            let read = from.read(&mut buffer).await;
            // The news that a connection has ended crosses the link too.
            self.admit(*read.as_ref().unwrap_or(&0)).await?;
            match read? {
                0 => return to.shutdown().await,
                length => to.write_all(&buffer[..length]).await?,
            }
        }
    }
}

async fn relay(mut caller: TcpStream, upstream: SocketAddr, mut there: Link) -> io::Result<()> {
    let back = Link {
        from: there.to,
        to: there.from,
        ..there.clone()
    };
    there.admit(0).await?;
    let mut callee = TcpStream::connect(upstream).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    tokio::try_join!(
        there.carry(from_caller, to_callee),
        back.carry(from_callee, to_caller)
    )
    .map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn a_one_way_hole_holds_replies_until_it_is_lifted() {
        let (server, mut network) = (
            TcpListener::bind("127.0.0.1:0").await.unwrap(),
            Network::default(),
        );
        let proxy = network.front(BUCKET, server.local_addr().unwrap()).unwrap();
        let hole = [Rule {
            from: BUCKET,
            to: 3,
            effect: Effect::Hold,
        }];
        network.impose(&hole);

        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((source_address(3), 0).into()).unwrap();
        let mut caller = socket.connect(proxy).await.unwrap();
        caller.write_u8(1).await.unwrap();
        let mut callee = server.accept().await.unwrap().0;
        assert_eq!(callee.read_u8().await.unwrap(), 1);
        callee.write_u8(2).await.unwrap();
        assert!(
            tokio::time::timeout(Duration::from_millis(200), caller.read_u8())
                .await
                .is_err()
        );
        network.lift(&hole);
        assert_eq!(caller.read_u8().await.unwrap(), 2);
    }
}
