//! The clients of a bucket, against servers that answer as odd buckets and gateways do.

use futures::future::try_join_all;
use object_store::ObjectStoreExt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
    task::JoinSet,
};

use super::*;
use crate::meaning::is_unanswered;

/// As S3 gives it.
const TAG: &str = "etag: \"900150983cd24fb0d6963f7d28e17f72\"";
const ENCRYPTED: &str = "x-amz-server-side-encryption: aws:kms";

#[tokio::test]
async fn every_upload_carries_a_digest_for_the_bucket_to_verify() {
    let keys = AmazonS3Builder::new()
        .with_access_key_id("a")
        .with_secret_access_key("b");
    // The SHA-256 of "abc".
    let cases = [
        (
            keys.with_unsigned_payload(true),
            "x-amz-content-sha256: ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad",
        ),
        (
            AmazonS3Builder::new().with_skip_signature(true),
            "x-amz-checksum-sha256: ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=",
        ),
    ];
    for (builder, header) in cases {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        let backend = Backend::s3(builder.with_endpoint(endpoint), "bucket", 4).unwrap();
        for client in [backend.data, backend.control] {
            let request = refused_upload(&*client, &listener).await;
            assert!(request.contains(header), "{request}");
        }
    }
}

#[tokio::test]
async fn an_upload_to_gcs_or_azure_carries_its_md5() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let gcs = GoogleCloudStorageBuilder::new()
        .with_base_url(&endpoint)
        .with_bearer_token("a");
    let azure = MicrosoftAzureBuilder::new()
        .with_endpoint(endpoint)
        .with_account("a")
        .with_access_key("YQ==");
    for builder in [Builder::gcs(gcs, "bucket"), Builder::azure(azure, "bucket")] {
        let client = Backend::remote("bucket", 4, |_| builder).unwrap().data;
        let request = refused_upload(&*client, &listener).await;
        assert!(
            request.contains("content-md5: kAFQmDzST7DWlj99KOF/cg=="),
            "{request}"
        );
        assert_eq!(request.matches("authorization: ").count(), 1, "{request}");
    }
}

/// The request that uploads "abc". It is refused, as if its digest were wrong.
async fn refused_upload(client: &dyn ObjectStore, listener: &TcpListener) -> String {
    let refuse = async {
        let (mut connection, mut request) = (listener.accept().await.unwrap().0, Vec::new());
        while !request.ends_with(b"\r\n\r\nabc") {
            assert!(connection.read_buf(&mut request).await.unwrap() > 0);
        }
        let reply = b"HTTP/1.1 400 Bad Request\r\nconnection: close\r\ncontent-length: 0\r\n\r\n";
        connection.write_all(reply).await.unwrap();
        String::from_utf8(request).unwrap()
    };
    let path = Path::from("object");
    let (put, request) = tokio::join!(client.put(&path, "abc".into()), refuse);
    assert!(StoreError::from(put.unwrap_err()).is_retryable());
    request
}

/// Whether a bucket answers the listing with this query.
type Lists = fn(&str) -> bool;

/// Its other replies are refusals too, so the check can only end in one error or another.
async fn check_of_a_bucket_that(lists: Lists) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_skip_signature(true);
    let backend = Backend::s3(builder, "bucket/prefix", 4).unwrap();
    let serve = async {
        let mut connections = Vec::new();
        loop {
            let (mut connection, mut request) = (listener.accept().await.unwrap().0, vec![]);
            while !request.contains(&b'\n') {
                assert!(connection.read_buf(&mut request).await.unwrap() > 0);
            }
            let request = String::from_utf8_lossy(&request);
            let (status, body) = match request.split(' ').collect::<Vec<_>>()[..] {
                ["GET", query, ..] if lists(query) => {
                    (200, "<ListBucketResult></ListBucketResult>")
                }
                ["GET", ..] => (400, "<Error><Code>InvalidRequest</Code></Error>"),
                _ => (403, "<Error><Code>AccessDenied</Code></Error>"),
            };
            let head = format!("connection: close\r\ncontent-length: {}", body.len());
            let reply = format!("HTTP/1.1 {status} X\r\n{head}\r\n\r\n{body}");
            connection.write_all(reply.as_bytes()).await.unwrap();
            connections.push(connection);
        }
    };
    tokio::select! {
        checked = crate::probe::check(&backend) => checked.unwrap_err().to_string(),
        never = serve => never,
    }
}

#[tokio::test]
async fn a_bucket_that_lists_only_whole_folders_is_refused_at_the_start() {
    let cases: [(Lists, _); 4] = [
        (|query| !query.contains("start-after"), "S3 Express"),
        (
            |query| !query.contains("prefix=prefix%2Fprobe%2Fc"),
            "S3 Express",
        ),
        (|_| true, "denied access"),
        (|_| false, "denied access"),
    ];
    for (lists, expected) in cases {
        let said = check_of_a_bucket_that(lists).await;
        assert!(said.contains(expected), "{said}");
    }
}

#[tokio::test]
async fn the_date_of_a_reply_is_noted() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_skip_signature(true);
    let backend = Backend::s3(builder, "bucket", 4).unwrap();
    let answer = async {
        let mut connection = listener.accept().await.unwrap().0;
        assert!(connection.read(&mut [0; 4096]).await.unwrap() > 0);
        let date = "date: Thu, 01 Jan 1970 00:01:40 GMT";
        let reply = format!("HTTP/1.1 200 OK\r\n{date}\r\n{TAG}\r\ncontent-length: 0\r\n\r\n");
        connection.write_all(reply.as_bytes()).await.unwrap();
        connection
    };
    let path = Path::from("object");
    let (head, _open) = tokio::join!(backend.control.head(&path), answer);
    head.unwrap();
    assert_eq!(*backend.last_date.lock(), Some(100_000_000_000));
}

#[tokio::test]
async fn a_burst_leaves_only_so_many_connections_open() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let builder = AmazonS3Builder::new()
        .with_endpoint(endpoint)
        .with_skip_signature(true);
    let (backend, path) = (
        Backend::s3(builder, "bucket", 4).unwrap(),
        Path::from("object"),
    );
    let answer_all_at_once = async {
        let mut connections = Vec::new();
        while connections.len() < 20 {
            connections.push(listener.accept().await.unwrap().0);
        }
        let mut open = JoinSet::new();
        for mut connection in connections {
            open.spawn(async move {
                while connection
                    .read(&mut [0; 4096])
                    .await
                    .is_ok_and(|bytes| bytes > 0)
                {
                    let reply = format!("HTTP/1.1 200 OK\r\n{TAG}\r\ncontent-length: 0\r\n\r\n");
                    connection.write_all(reply.as_bytes()).await.unwrap();
                }
            });
        }
        open
    };
    let (heads, mut open) = tokio::join!(
        try_join_all((0..20).map(|_| backend.data.head(&path))),
        answer_all_at_once
    );
    heads.unwrap();
    while open.len() > 4 {
        tokio::time::timeout(Duration::from_secs(30), open.join_next())
            .await
            .expect("too many stay open");
    }
    let reused = tokio::select! { head = backend.data.head(&path) => head.is_ok(), _ = listener.accept() => false };
    assert!(reused);
}

async fn served_by(reply: fn(usize, &str) -> Option<(u16, &'static str)>) -> Backend {
    served_with(format!("{TAG}\r\n{ENCRYPTED}"), reply).await
}

/// Gives each request these `headers`, and what `reply` makes of the number of its connection and
/// of its text, if anything.
async fn served_with(
    headers: String,
    reply: impl Fn(usize, &str) -> Option<(u16, &'static str)> + Copy + Send + Sync + 'static,
) -> Backend {
    let headers: &str = headers.leak();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_skip_signature(true);
    let serve = move |number, mut connection: tokio::net::TcpStream| async move {
        let mut bytes = [0; 4096];
        while let Ok(length @ 1..) = connection.read(&mut bytes).await {
            let request = String::from_utf8_lossy(&bytes[..length]);
            if let Some((status, body)) = reply(number, &request) {
                let length = body.len();
                let body = if request.starts_with("HEAD") {
                    ""
                } else {
                    body
                };
                let head = format!("{headers}\r\ncontent-length: {length}");
                let reply = format!("HTTP/1.1 {status} X\r\n{head}\r\n\r\n{body}");
                connection.write_all(reply.as_bytes()).await.ok();
            }
        }
    };
    tokio::spawn(async move {
        for number in 0.. {
            tokio::spawn(serve(number, listener.accept().await.unwrap().0));
        }
    });
    Backend::s3(builder, "bucket", 4).unwrap()
}

#[tokio::test]
async fn a_bare_tag_is_never_sent_for_a_lease_where_it_would_be_ignored() {
    let backend = served_by(|_, request| match request.split(' ').next()? {
        "PUT" if request.contains("if-match: \"") => Some((412, "")),
        "PUT" | "HEAD" => Some((200, "")),
        "POST" => Some((200, "<DeleteResult/>")),
        _ => None,
    });
    let version = Provider::S3.version_of(TAG.replace("etag: ", ""));
    let (client, mode) = (
        backend.await.control,
        object_store::PutMode::Update(version),
    );
    let put = client
        .put_opts(&"lease".into(), "".into(), mode.into())
        .await;
    assert!(
        matches!(put, Err(object_store::Error::Precondition { .. })),
        "{put:?}"
    );
}

#[tokio::test]
async fn where_a_name_takes_one_write_a_second_nodes_do_not_queue_for_the_clock() {
    let backend = served_by(|_, request| match request.split(' ').next()? {
        "PUT" if request.contains("/probe/clock") => Some((429, "")),
        "PUT" | "HEAD" => Some((200, "")),
        "POST" => Some((200, "<DeleteResult/>")),
        _ => None,
    });
    crate::probe::now(&backend.await).await.unwrap();
}

#[tokio::test]
async fn only_the_buckets_own_404_says_that_an_object_is_absent() {
    let gateway = served_by(|_, _| Some((404, "404 page not found"))).await;
    let bucket = served_by(|_, _| Some((404, "<Error><Code>NoSuchKey</Code></Error>"))).await;
    let path = Path::from("object");
    for (backend, is_absent) in [(gateway, false), (bucket, true)] {
        for client in [backend.data, backend.control] {
            let (get, head) = (client.get(&path).await, client.head(&path).await);
            for error in [get.unwrap_err(), head.unwrap_err()] {
                let says_absent = matches!(error, object_store::Error::NotFound { .. });
                assert_eq!(says_absent, is_absent, "{error}");
                assert_eq!(is_unanswered(&error), !is_absent, "{error}");
            }
        }
    }
}

#[tokio::test]
async fn a_409_is_an_outage_unless_it_says_that_the_object_exists() {
    use object_store::PutMode::{Create, Overwrite, Update};
    let replies = [
        "<Error><Code>OperationAborted</Code></Error>",
        "<Error><Code>ConditionalRequestConflict</Code></Error>",
        "<Error><Code>BlobAlreadyExists</Code></Error>",
        "Conflict",
    ];
    for reply in replies {
        let client = served_by_one(409, reply).await.data;
        for mode in [
            Overwrite,
            Create,
            Update(Provider::S3.version_of("1".into())),
        ] {
            let exists = mode == Create && reply.contains("Exists");
            let put = client.put_opts(&"a".into(), "".into(), mode.into()).await;
            let error = put.unwrap_err();
            let says_exists = matches!(error, object_store::Error::AlreadyExists { .. });
            assert_eq!(says_exists, exists, "{error}");
            assert_eq!(is_unanswered(&error), !exists, "{error}");
        }
    }
}

#[tokio::test]
async fn the_doctor_fails_a_bucket_that_repeats_an_earlier_reply() {
    let backend = served_with(
        format!("{TAG}\r\n{ENCRYPTED}\r\ncontent-range: bytes 2-4/10"),
        |_, request| match request.split(' ').next()? {
            "GET" if request.contains("/access ") => Some((206, "234")),
            "GET" | "HEAD" => Some((404, "<Error><Code>NoSuchKey</Code></Error>")),
            "PUT" => Some((200, "")),
            "POST" => Some((
                200,
                "<DeleteResult><Deleted><Key>read</Key></Deleted></DeleteResult>",
            )),
            _ => None,
        },
    );
    let findings = crate::doctor::examine(&backend.await).await;
    let reads = findings.iter().find(|it| it.check == "reads");
    let is_named = reads.is_some_and(|it| it.detail.contains("as it had been before"));
    assert!(is_named, "{findings:?}");
}

async fn served_by_one(status: u16, reply: &'static str) -> Backend {
    served_with(TAG.into(), move |_, _| Some((status, reply))).await
}

#[tokio::test]
async fn a_listing_bears_a_reply_out_though_its_first_page_is_empty() {
    const EMPTY: &str = "<ListBucketResult><IsTruncated>true</IsTruncated>\
        <NextContinuationToken>more</NextContinuationToken></ListBucketResult>";
    let reply = |_, text: &str| match text.contains("list-type") {
        true if text.contains("continuation-token=more") => Some((200, LISTED_IN_2020)),
        true => Some((200, EMPTY)),
        false => Some((200, "abc")),
    };
    let client = served_with("etag: \"1\"".into(), reply).await.data;
    client.get(&"a/b".into()).await.unwrap();
}

#[tokio::test]
async fn throttling_within_a_200_is_throttling() {
    const WHOLE: &str = "<Error><Code>SlowDown</Code><Message>Slow down.</Message></Error>";
    const OF_A_KEY: &str = "<DeleteResult><Error><Key>a</Key><Code>SlowDown</Code>\
        <Message>Slow down.</Message></Error></DeleteResult>";
    let path = Path::from("a");
    let [whole, of_a_key] = [WHOLE, OF_A_KEY].map(|it| served_by_one(200, it));
    let (whole, of_a_key) = (whole.await.data, of_a_key.await.data);
    for error in [
        of_a_key.delete(&path).await.unwrap_err(),
        whole.delete(&path).await.unwrap_err(),
        whole.put(&path, "".into()).await.unwrap_err(),
        whole.list_with_delimiter(None).await.unwrap_err(),
    ] {
        let error = StoreError::from(error);
        assert!(matches!(error, StoreError::SlowDown(_)), "{error}");
        assert!(!error.to_string().contains("gateway"), "{error}");
    }
}

#[tokio::test]
async fn the_search_for_a_lookalike_reads_page_by_page_and_ends() {
    const FIRST: &str = "<ListBucketResult><IsTruncated>true</IsTruncated>\
        <NextContinuationToken>more</NextContinuationToken></ListBucketResult>";
    // It is never the last.
    const LATER: &str = "<ListBucketResult><CommonPrefixes><Prefix>logs/</Prefix></CommonPrefixes>\
        <IsTruncated>true</IsTruncated><NextContinuationToken>more</NextContinuationToken></ListBucketResult>";
    let reply = |_, text: &str| match text.contains("list-type") {
        true if text.contains("continuation-token=more") => Some((200, LATER)),
        true => Some((200, FIRST)),
        false => Some((200, "abc")),
    };
    let found = crate::lookalike::find(&served_by(reply).await, "sign").await;
    assert!(found.unwrap().unwrap().ends_with("/logs"));
}

#[tokio::test]
async fn a_gateways_page_is_neither_an_object_nor_a_listing() {
    let pages = [
        (
            format!("{TAG}\r\ncontent-type: text/html"),
            "<html>Back soon</html>",
        ),
        (format!("{TAG}\r\ncontent-type: application/json"), "{}"),
        (
            "etag: \"6b3a-9\"\r\ncontent-type: application/octet-stream".into(),
            "Back soon",
        ),
        ("etag: \"6b3a-0\"".into(), ""),
    ];
    let path = Path::from("object");
    for (headers, page) in pages {
        let gateway = served_with(headers, move |_, _| Some((200, page))).await;
        for client in [gateway.data, gateway.control] {
            let errors = [
                client.get(&path).await.unwrap_err(),
                client.get_range(&path, 0..1).await.unwrap_err(),
                client.head(&path).await.unwrap_err(),
                client.put(&path, "".into()).await.unwrap_err(),
                client.list_with_delimiter(None).await.unwrap_err(),
            ];
            for error in errors {
                assert!(is_unanswered(&error), "{error}");
            }
            client.delete(&path).await.unwrap_err();
        }
    }
}

#[tokio::test]
async fn a_reply_of_an_unusual_form_counts_once_a_listing_has_borne_one_out() {
    const LISTING: &str = "<ListBucketResult><Contents><Key>a/listed</Key><Size>3</Size>\
        <LastModified>2020-01-01T00:00:00Z</LastModified><ETag>\"1\"</ETag></Contents>\
        <Contents><Key>b//foreign</Key></Contents></ListBucketResult>";
    let reply = |_, text: &str| {
        Some((
            200,
            if text.contains("list-type") {
                LISTING
            } else {
                "abc"
            },
        ))
    };
    for (tag, is_own) in [("1", true), ("6b3a-3", false)] {
        let headers = format!("etag: \"{tag}\"\r\ncontent-type: text/html");
        let client = served_with(headers, reply).await.data;
        for (path, counts) in [("a/b", false), ("a/listed", is_own), ("a/b", is_own)] {
            assert_eq!(client.get(&path.into()).await.is_ok(), counts, "{path}");
        }
    }
}

/// Each reply has the tag of "abc", as a gateway's page has the same whatever is sent.
#[tokio::test]
async fn an_upload_does_not_count_if_its_tag_has_ceased_to_be_its_md5() {
    let reply = |_, text: &str| match text.get(..3)? {
        "GET" => Some((200, "<ListBucketResult></ListBucketResult>")),
        "PUT" => Some((200, "")),
        _ => None,
    };
    let tag = "etag: \"900150983cd24fb0d6963f7d28e17f72\"";
    let client = served_with(tag.into(), reply).await.data;
    client.put(&"a".into(), "abc".into()).await.unwrap();
    client.put(&"b".into(), "rows".into()).await.unwrap_err();
}

#[tokio::test]
async fn where_tags_are_no_md5s_an_empty_page_does_not_count_as_an_upload() {
    let reply = |_, text: &str| match text.get(..3)? {
        "GET" => Some((200, "<ListBucketResult></ListBucketResult>")),
        "PUT" => Some((200, "")),
        _ => None,
    };
    for (headers, counts) in [(TAG.into(), false), (format!("{TAG}\r\n{ENCRYPTED}"), true)] {
        let client = served_with(headers, reply).await.data;
        assert_eq!(client.put(&"a".into(), "rows".into()).await.is_ok(), counts);
    }
}

#[tokio::test]
async fn a_range_is_beyond_an_objects_end_only_if_the_bucket_says_so() {
    let reply = |_, text: &str| Some((if text.starts_with("GET") { 416 } else { 200 }, "abc"));
    let page = served_with("etag: \"6b3a-3\"".into(), reply).await;
    let bucket = served_by(reply).await;
    for (backend, start, is_cut) in [(&page, 3, false), (&bucket, 2, false), (&bucket, 3, true)] {
        let error = backend
            .data
            .get_range(&"a".into(), start..9)
            .await
            .unwrap_err();
        assert_eq!(
            error.to_string().contains("status code: 416"),
            is_cut,
            "{error}"
        );
    }
}

const LISTED_IN_2020: &str = "<ListBucketResult><Contents><Key>a/b</Key><Size>3</Size>\
    <LastModified>2020-01-01T00:00:00.4Z</LastModified><ETag>\"1\"</ETag></Contents>\
    </ListBucketResult>";

#[tokio::test]
async fn an_unusual_reply_waits_for_no_listing_of_other_objects() {
    let reply = |_, text: &str| match text.contains("list-type") {
        true if text.contains("prefix=a%2Fb ") => Some((200, LISTED_IN_2020)),
        true => Some((503, "")),
        false => Some((200, "abc")),
    };
    let client = served_with("etag: \"1\"".into(), reply).await.data;
    client.get(&"a/b".into()).await.unwrap();
}

#[tokio::test]
async fn a_tag_that_listings_do_not_show_counts_if_its_object_has_the_listed_time() {
    let reply = |_, text: &str| match &text[..3] {
        "GET" if text.contains("list-type") => Some((200, LISTED_IN_2020)),
        "GET" | "HEA" => Some((200, "abc")),
        "PUT" => Some((200, "")),
        _ => None,
    };
    for (day, is_own) in [("Wed, 01", true), ("Thu, 02", false)] {
        let headers = format!("etag: \"opaque\"\r\nlast-modified: {day} Jan 2020 00:00:00 GMT");
        let (backend, path) = (served_with(headers, reply).await, "a/b".into());
        assert_eq!(backend.data.put(&path, "abc".into()).await.is_ok(), is_own);
        assert_eq!(backend.control.get(&path).await.is_ok(), is_own);
    }
}

#[tokio::test]
async fn only_the_buckets_own_error_counts_against_an_object() {
    const REPLIES: [(u16, &str, bool); 10] = [
        (500, "<Error><Code>OperationTimedOut</Code></Error>", false),
        (
            400,
            "<Error><Code>KMS.ThrottlingException</Code></Error>",
            false,
        ),
        (400, "<Error><Code>ExpiredToken</Code></Error>", false),
        (
            403,
            "<Error><Code>AccessDenied</Code>kms:Decrypt</Error>",
            false,
        ),
        (500, "<Error><Code>InternalError</Code></Error>", true),
        (403, "<Error><Code>AccessDenied</Code></Error>", true),
        (500, "<html>Internal Server Error</html>", false),
        (502, "<html>Bad Gateway</html>", false),
        (504, "<Error><Code>GatewayTimeout</Code></Error>", false),
        (503, "<Error><Code>SlowDown</Code></Error>", false),
    ];
    let backend = served_by(|_, request| {
        let number: usize = request.strip_prefix("GET /bucket/")?[..1].parse().ok()?;
        Some((REPLIES[number].0, REPLIES[number].1))
    });
    let client = backend.await.control;
    for (number, (_, _, counts)) in REPLIES.into_iter().enumerate() {
        let error = client.get(&number.to_string().into()).await.unwrap_err();
        assert_eq!(is_unanswered(&error), !counts, "{error}");
    }
}

#[tokio::test]
async fn a_write_on_a_connection_that_has_died_in_silence_is_sent_over_a_new_one() {
    let first_is_dead = |number, _: &str| (number > 0).then_some((200, ""));
    let (client, path) = (served_by(first_is_dead).await.control, Path::from("log"));
    let put = client.put_opts(&path, "".into(), object_store::PutMode::Create.into());
    let put = tokio::time::timeout(Duration::from_secs(25), put).await;
    put.expect("it waits for the dead connection").unwrap();
}

#[tokio::test]
async fn an_upload_of_data_that_is_late_is_not_sent_twice_at_once() {
    let first_is_slow = |number, _: &str| (number > 0).then_some((200, ""));
    let (client, path) = (served_by(first_is_slow).await.data, Path::from("file"));
    let put = tokio::time::timeout(Duration::from_secs(2), client.put(&path, "".into()));
    assert!(put.await.is_err(), "a twin was answered");
}
