//! Reads of a store, against a server that answers as each test says.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use stratum_model::{Extent, Kind, Version};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;
use crate::{Reads, Store, StoreError, backend::Backend};

const TAG: &str = "etag: \"900150983cd24fb0d6963f7d28e17f72\"";
const LENGTH: usize = 600_000;

fn object() -> ObjectName {
    ObjectName {
        tenant: "a-b_1".parse().unwrap(),
        kind: Kind::Data,
        began: Version(7),
        unique: 99,
    }
}

fn bytes(range: Range<usize>) -> Vec<u8> {
    range.map(|it| (it % 251) as u8).collect()
}

fn keys() -> AmazonS3Builder {
    (AmazonS3Builder::new().with_access_key_id("a")).with_secret_access_key("b")
}

fn header<'a>(request: &'a str, name: &str) -> &'a str {
    let mut lines = request.lines();
    (lines.find_map(|it| it.strip_prefix(name)?.strip_prefix(": "))).unwrap_or_default()
}

/// What a bucket answers.
fn sound(request: &str) -> Vec<u8> {
    let (first, last) = header(request, "range")[6..].split_once('-').unwrap();
    let [first, last] = [first, last].map(|it| it.parse::<usize>().unwrap().min(LENGTH - 1));
    let range = format!("content-range: bytes {first}-{last}/{LENGTH}");
    let length = format!("content-length: {}", last + 1 - first);
    let head = format!("HTTP/1.1 206 X\r\n{TAG}\r\n{range}\r\n{length}\r\n\r\n");
    [head.into_bytes(), bytes(first..last + 1)].concat()
}

fn refusal(status: u16, code: &str) -> Vec<u8> {
    let body = format!("<Error><Code>{code}</Code></Error>");
    format!(
        "HTTP/1.1 {status} X\r\ncontent-length: {}\r\n\r\n{body}",
        body.len()
    )
    .into()
}

fn is_direct(request: &str) -> bool {
    header(request, "user-agent") == "stratum"
}

#[derive(Default)]
struct Seen {
    connections: AtomicUsize,
    requests: Mutex<Vec<String>>,
}

impl Seen {
    /// Since it was last asked: `d` for each direct request, and `g` for each of the general client.
    fn ways(&self) -> String {
        let requests = std::mem::take(&mut *self.requests.lock());
        (requests.iter())
            .map(|it| if is_direct(it) { 'd' } else { 'g' })
            .collect()
    }
}

/// `reply` gets the number of the connection, and the request. An empty one is never sent, and one that ends
/// with `EOF` closes the connection in place of that.
async fn serve(
    builder: AmazonS3Builder,
    reply: impl Fn(usize, &str) -> Vec<u8> + Send + Sync + 'static,
) -> (Store, Arc<Seen>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = builder.with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
    let (seen, reply) = (Arc::<Seen>::default(), Arc::new(reply));
    let store = Store::new(Backend::s3(builder, "bucket/a prefix+", 4).unwrap());
    let outcome = (store, seen.clone());
    tokio::spawn(async move {
        loop {
            let mut stream = listener.accept().await.unwrap().0;
            stream.set_nodelay(true).unwrap();
            let (number, seen, reply) = (
                seen.connections.fetch_add(1, Relaxed),
                seen.clone(),
                reply.clone(),
            );
            tokio::spawn(async move {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = stream.read(&mut buffer).await {
                    let request = String::from_utf8_lossy(&buffer[..length]).into_owned();
                    let whole = reply(number, &request);
                    seen.requests.lock().push(request);
                    let sent = whole.strip_suffix(b"EOF").unwrap_or(&whole);
                    // So that a head comes in pieces.
                    for piece in <[_; 2]>::from(sent.split_at(sent.len().min(20))) {
                        stream.write_all(piece).await.ok();
                        tokio::task::yield_now().await;
                    }
                    if sent.len() < whole.len() {
                        return;
                    }
                }
            });
        }
    });
    outcome
}

/// By a read that checks no checksum, and is too early to be hedged.
async fn read(store: &Store, range: Range<usize>) -> Result<(), StoreError> {
    let (object, reads) = (object(), Reads::default());
    let read = store.read_range(&object, range.start as u64..range.end as u64, &reads);
    assert!(read.await? == bytes(range));
    Ok(())
}

#[tokio::test]
async fn ranges_are_read_over_one_connection() {
    let (store, seen) = serve(keys(), |_, request| sound(request)).await;
    for range in [0..1, 5..16_000, 7..LENGTH, 100..200] {
        read(&store, range).await.unwrap();
    }
    let ranges = [3..50, 40..300_000, 500_000..500_010];
    let extents = ranges
        .clone()
        .map(|it| Extent::of(it.start as u64, &bytes(it)));
    let parts = store.read(&object(), &extents, &Reads::default()).await;
    assert!(parts.unwrap() == ranges.map(bytes));
    assert_eq!(
        (&*seen.ways(), seen.connections.load(Relaxed)),
        ("ddddd", 1)
    );
}

#[tokio::test]
async fn a_request_is_signed_as_the_general_client_signs_it() {
    for builder in [keys(), keys().with_token("a/b+c=").with_region("eu-west-9")] {
        let (store, seen) = serve(builder.clone(), |_, _| refusal(403, "AccessDenied")).await;
        read(&store, 10..20).await.unwrap_err();
        let [direct, general] = <[_; 2]>::try_from(seen.requests.lock().clone()).unwrap();
        assert_eq!(direct.lines().next(), general.lines().next());
        for name in [
            "host",
            "range",
            "x-amz-content-sha256",
            "x-amz-security-token",
        ] {
            assert_eq!(header(&direct, name), header(&general, name));
        }

        // A second may have passed between the two, so ours is made again with the other's time.
        let [host, time, expected] =
            ["host", "x-amz-date", "authorization"].map(|it| header(&general, it));
        let scope = expected.split(['=', ',']).nth(1).unwrap();
        assert!(header(&direct, "authorization").contains(&scope[scope.len() - 22..]));
        let url = format!(
            "http://{host}/bucket/a%20prefix%2B/a?X-Amz-Date={time}&X-Amz-Credential={scope}"
        );
        let client = builder.with_bucket_name("bucket").build().unwrap();
        let credential = client.credentials().get_credential().await.unwrap();
        let signer = request::Signer::new(url.parse().unwrap(), &credential).unwrap();
        let again = signer.request(&object(), &(10..20));
        assert_eq!(header(&again, "authorization"), expected);
    }
}

#[tokio::test]
async fn what_is_unusual_is_left_to_the_general_client() {
    fn changed(request: &str, from: &str, to: &str) -> Vec<u8> {
        let reply = String::from_utf8(sound(request)).unwrap();
        assert!(reply.contains(from));
        reply.replace(from, to).into()
    }
    // The reply to the first direct request, and the requests of two reads.
    type Case = (fn(&str) -> Vec<u8>, &'static str);
    let cases: [Case; 12] = [
        (|_| refusal(500, "InternalError"), "dgd"),
        (|_| refusal(503, "SlowDown"), "ddd"),
        (|_| refusal(400, "InvalidRequest"), "dgg"),
        (|_| b"EOF".into(), "dgd"),
        (|_| b"<html>".into(), "dgg"),
        (|it| changed(it, "206", "200"), "dgg"),
        (|it| changed(it, "bytes 40-49", "bytes 41-50"), "dgg"),
        (|it| changed(it, "length: 10", "length: 9"), "dgg"),
        (|it| changed(it, TAG, "content-type: text/html"), "dgg"),
        (|it| changed(it, "\r\n\r\n", "\r\n\r\nmore"), "dgd"),
        (|it| changed(it, "./01", "EOF"), "ddd"),
        (|it| [&sound(it), &b"EOF"[..]].concat(), "dd"),
    ];
    for (number, (first, ways)) in cases.into_iter().enumerate() {
        let reply = move |connection, request: &str| match connection {
            0 => first(request),
            _ => sound(request),
        };
        let (store, seen) = serve(keys(), reply).await;
        for _ in 0..2 {
            read(&store, 40..50).await.unwrap();
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        assert_eq!(seen.ways(), ways, "{number}");
    }
}

#[tokio::test]
async fn a_bucket_that_hangs_up_on_every_direct_request_gets_only_a_few() {
    let reply = |_, request: &str| match is_direct(request) {
        true => b"EOF".into(),
        false => sound(request),
    };
    let (store, seen) = serve(keys(), reply).await;
    for _ in 0..MISSES_MAX + 3 {
        read(&store, 0..9).await.unwrap();
    }
    assert_eq!(seen.ways(), "dg".repeat(MISSES_MAX) + "ggg");
}

#[tokio::test]
async fn a_missing_object_is_missing_and_changes_nothing() {
    let (store, seen) = serve(keys(), |_, _| refusal(404, "NoSuchKey")).await;
    for _ in 0..2 {
        assert_eq!(read(&store, 0..9).await, Err(StoreError::Missing(object())));
    }
    assert_eq!(seen.ways(), "dgdg");
}

#[tokio::test]
async fn a_proxy_is_never_passed_by() {
    let forms = Backend::s3(keys(), "bucket", 4)
        .unwrap()
        .remote
        .unwrap()
        .client;
    let direct = |builder| Direct::new(&builder, &Path::default(), forms.clone(), 4).is_some();
    assert_eq!(
        [keys(), keys().with_proxy_url("http://127.0.0.1:1")].map(direct),
        [true, false]
    );
}

#[tokio::test]
async fn a_pool_whose_connections_have_all_died_in_silence_is_left_at_the_first_timeout() {
    let dead = Arc::new(AtomicUsize::new(0));
    let below = dead.clone();
    let reply = move |connection, request: &str| match connection < below.load(Relaxed) {
        true => Vec::new(),
        false => sound(request),
    };
    let (store, seen) = serve(keys(), reply).await;
    let reads = (0..4).map(|it| read(&store, it..9));
    futures::future::try_join_all(reads).await.unwrap();
    dead.store(seen.connections.load(Relaxed), Relaxed);
    assert_eq!((&*seen.ways(), dead.load(Relaxed)), ("dddd", 4));
    read(&store, 0..9).await.unwrap();
    assert_eq!(seen.ways(), "dd");
}
