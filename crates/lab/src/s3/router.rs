//! Makes several stand-ins, its shards, look like one bucket.
//!
//! A router holds nothing, so one runs beside each client and an object crosses the network once.
//! Keys are placed by the prefix that S3's rate limit applies to, so that sharding does not raise
//! that limit. Delays and faults are the shards'.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use futures::future::try_join_all;
use hyper::body::Incoming;
use hyper::http::request::Parts;
use hyper::service::service_fn;
use hyper::{Request, Response};
use reqwest::Body;
use tokio::net::TcpListener;
use xxhash_rust::xxh3::xxh3_64;

use super::listening::{bind, listen, serve};
use super::pages;
use super::request::{Family, Operation, locate};

#[derive(clap::Args)]
pub struct Args {
    #[arg(long, default_value = "127.0.0.1:9000")]
    listen: SocketAddr,
    /// The stand-ins that hold the objects, in the same order for every router.
    #[arg(long = "shard", value_delimiter = ',', required = true)]
    shards: Vec<String>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let listener = listen(bind(args.listen)?)?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    println!(
        "S3 at {endpoint}, over {} shards. For clients:",
        args.shards.len()
    );
    super::print_client_env(&endpoint);
    route(listener, args.shards).await;
    Ok(())
}

pub(super) async fn route(listener: TcpListener, shards: Vec<String>) {
    let http = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .build()
        .expect("these settings are valid");
    let router = Arc::new(Router { http, shards });
    serve(
        listener,
        service_fn(move |request| router.clone().pass(request)),
    )
    .await;
}

struct Router {
    http: reqwest::Client,
    shards: Vec<String>,
}

impl Router {
    /// An error closes the connection, as the shard's was closed.
    async fn pass(self: Arc<Self>, request: Request<Incoming>) -> io::Result<Response<Body>> {
        let (head, body) = request.into_parts();
        let shard = match Operation::of(&head) {
            Operation::List => {
                let query = pages::Query::of(&head.uri)?;
                match self.only_shard_under(&format!(
                    "{}/{}",
                    head.uri.path().trim_matches('/'),
                    query.prefix()
                )) {
                    Some(shard) => shard,
                    None => return self.list(&head, &query).await,
                }
            }
            Operation::Delete if head.method == hyper::Method::POST => {
                return self.delete_many(&head, body).await;
            }
            _ => self.shard_of(head.uri.path()),
        };
        Ok(self.send(shard, &head, Body::wrap(body)).await?.into())
    }

    /// Numbered folders, like `data/3f/`, are dealt out in turn. The first shard holds everything
    /// else, but for ids: they have too few folders to fill many shards evenly, so they go by name.
    fn shard_of(&self, path: &str) -> &str {
        let (family, prefix) = locate(path);
        if family == Family::Ids {
            return &self.shards[xxh3_64(path.as_bytes()) as usize % self.shards.len()];
        }
        let folder = prefix
            .rsplit('/')
            .nth(1)
            .filter(|_| family != Family::Other);
        let number = folder.and_then(|folder| usize::from_str_radix(folder, 16).ok());
        &self.shards[number.unwrap_or(0) % self.shards.len()]
    }

    fn only_shard_under(&self, path: &str) -> Option<&str> {
        let (family, prefix) = locate(path);
        (family != Family::Ids && prefix == locate(&format!("{path}deeper/")).1)
            .then(|| self.shard_of(path))
    }

    async fn list(&self, head: &Parts, query: &pages::Query) -> io::Result<Response<Body>> {
        let mut replies = self.send_to_all(head, bytes::Bytes::new()).await?;
        if let Some(failed) = first_failure(&replies) {
            return Ok(replies.swap_remove(failed).into());
        }
        let bodies = try_join_all(replies.into_iter().map(reqwest::Response::bytes))
            .await
            .map_err(io::Error::other)?;
        Ok(Response::new(
            pages::merge(&bodies, query.keys_max())?.into(),
        ))
    }

    /// Deleting what is not there succeeds, so every shard can be given every key.
    async fn delete_many(&self, head: &Parts, body: Incoming) -> io::Result<Response<Body>> {
        let keys = super::gate::read_body(&head.headers, body.into()).await?;
        let mut replies = self.send_to_all(head, keys).await?;
        Ok(replies
            .swap_remove(first_failure(&replies).unwrap_or(0))
            .into())
    }

    async fn send_to_all(
        &self,
        head: &Parts,
        body: bytes::Bytes,
    ) -> io::Result<Vec<reqwest::Response>> {
        try_join_all(
            self.shards
                .iter()
                .map(|shard| self.send(shard, head, body.clone().into())),
        )
        .await
    }

    async fn send(&self, shard: &str, head: &Parts, body: Body) -> io::Result<reqwest::Response> {
        let request = self.http.request(
            head.method.clone(),
            format!("{}{}", shard.trim_end_matches('/'), head.uri),
        );
        request
            .headers(head.headers.clone())
            .body(body)
            .send()
            .await
            .map_err(io::Error::other)
    }
}

fn first_failure(replies: &[reqwest::Response]) -> Option<usize> {
    replies
        .iter()
        .position(|reply| !reply.status().is_success())
}
