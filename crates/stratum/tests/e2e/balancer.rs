//! A TCP load balancer that can lose replies.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;

pub struct Balancer {
    pub address: SocketAddr,
    losing: watch::Sender<bool>,
    lost: Arc<AtomicU64>,
    _task: AbortOnDropHandle<()>,
}

impl Balancer {
    /// Each connection goes to the next of `nodes`, dead or alive.
    pub async fn start(nodes: Vec<SocketAddr>) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, (losing, seen)) = (listener.local_addr().unwrap(), watch::channel(false));
        let lost = Arc::<AtomicU64>::default();
        let count = lost.clone();
        let task = tokio::spawn(async move {
            let mut connections = JoinSet::new();
            for node in nodes.into_iter().cycle() {
                connections.spawn(relay(
                    listener.accept().await.unwrap().0,
                    node,
                    seen.clone(),
                    count.clone(),
                ));
                while connections.try_join_next().is_some() {}
            }
        });
        Self {
            address,
            losing,
            lost,
            _task: AbortOnDropHandle::new(task),
        }
    }

    /// Requests still arrive.
    pub fn lose_replies(&self) {
        self.losing.send_replace(true);
    }

    /// How many connections have lost one.
    pub fn lost_replies(&self) -> u64 {
        self.lost.load(SeqCst)
    }

    /// Breaks the connections that have lost something.
    pub fn heal(&self) {
        self.losing.send_replace(false);
    }
}

async fn relay(
    mut client: TcpStream,
    node: SocketAddr,
    mut losing: watch::Receiver<bool>,
    lost: Arc<AtomicU64>,
) -> io::Result<()> {
    let Ok(mut node) = TcpStream::connect(node).await else {
        // A refusal is a reply too.
        losing.wait_for(|losing| !losing).await.ok();
        return Ok(());
    };
    let ((mut from_client, mut to_client), (mut from_node, mut to_node)) =
        (client.split(), node.split());
    let replies = async {
        let mut buffer = vec![0; 16 << 10];
        loop {
            let length = from_node.read(&mut buffer).await?;
            if length == 0 || *losing.borrow() {
                lost.fetch_add(u64::from(length > 0), SeqCst);
                losing.wait_for(|losing| !losing).await.ok();
                return Ok(());
            }
            to_client.write_all(&buffer[..length]).await?;
        }
    };
    tokio::select! {
        copied = tokio::io::copy(&mut from_client, &mut to_node) => copied.map(drop),
        ended = replies => ended,
    }
}
