//! Only the bucket's own word shows that an object is there, and what it holds.
//!
//! A gateway may answer in the bucket's place with a 200 and a page of its own. For a read that would
//! pass for a damaged object, and for a write it would pass for a stored one. So a reply counts only
//! if it has a *form* that the bucket is known to give: its content type, and the length of its ETag.
//!
//! S3's form for what Stratum writes is known from the start. Any other, as of a store that guesses
//! types or of an object that was copied in, is known once a listing has borne one reply out. A listing
//! cannot be mistaken for a page (`absence`). Until then such a reply is an outage.
//!
//! A page can have that form too, but it knows nothing of what was sent. So an upload counts only if its ETag is
//! its MD5, if its reply [tells how it is kept](TellsHowItIsKept), or else if a listing bears it out.

use std::{
    collections::HashSet,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use async_trait::async_trait;
use chrono::TimeDelta;
use futures::{StreamExt, TryStreamExt, future, stream::BoxStream};
use md5::{Digest, Md5};
use object_store::{
    Attribute, CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
    client::{HttpError, HttpErrorKind},
    list::PaginatedListOptions,
    path::Path,
    prefix::PrefixStore,
};
use parking_lot::Mutex;

use crate::{
    absence::TellsHowItIsKept,
    error::without_echo,
    etag_spelling::EtagSpelling,
    meaning::is_unanswered,
    providers::{Client, Provider},
};

/// An MD5 in hexadecimal.
const USUAL_TAG_LENGTH: usize = 32;
/// A header has whole seconds, and a listing may have more digits.
const TIME_PRECISION: TimeDelta = TimeDelta::seconds(1);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Form {
    /// `None` for plain bytes.
    content_type: Option<String>,
    tag_length: usize,
}

/// What a reply says of its object.
struct Statement<'a> {
    content_type: Option<&'a str>,
    tag: Option<&'a str>,
    bytes: u64,
}

impl Statement<'_> {
    fn form(&self) -> Form {
        let content_type = (self.content_type).filter(|it| !it.ends_with("/octet-stream"));
        Form {
            content_type: content_type.map(str::to_owned),
            tag_length: bare(self.tag).len(),
        }
    }

    /// The object may have been written again since, as the lease is. Some stores list no tags.
    fn agrees_with(&self, listed: &ObjectMeta) -> bool {
        match (bare(self.tag), bare(listed.e_tag.as_deref())) {
            (_, "") => self.bytes == listed.size,
            (own, tag) => own == tag || (own.len() == tag.len() && self.bytes == listed.size),
        }
    }
}

fn bare(tag: Option<&str>) -> &str {
    let tag = tag.unwrap_or_default();
    tag.trim_start_matches("W/").trim_matches('"')
}

fn md5_of(body: &PutPayload) -> u128 {
    u128::from_be_bytes(
        body.iter()
            .fold(Md5::new(), Md5::chain_update)
            .finalize()
            .into(),
    )
}

/// Passes on only what the bucket itself has said of an object.
#[derive(Debug)]
pub(crate) struct Authentic {
    objects: PrefixStore<Arc<dyn ObjectStore>>,
    /// Only it can list one name, which takes the `prefix`.
    bucket: Arc<dyn Client>,
    prefix: Path,
    provider: Provider,
    spelling: Arc<EtagSpelling>,
    /// Only the bucket's own replies add to it, and its forms are few.
    known: Mutex<HashSet<Form>>,
    /// So that a burst of replies of one form makes one listing.
    turn: tokio::sync::Mutex<()>,
    /// Whether the last upload was judged by its MD5. The next one is then hashed while it is sent.
    needs_md5: AtomicBool,
}

impl Authentic {
    pub fn new(
        bucket: Arc<dyn Client>,
        provider: Provider,
        prefix: Path,
        spelling: Arc<EtagSpelling>,
    ) -> Self {
        let usual = Form {
            content_type: None,
            tag_length: USUAL_TAG_LENGTH,
        };
        Self {
            objects: PrefixStore::new(bucket.clone(), prefix.clone()),
            bucket,
            prefix,
            provider,
            spelling,
            known: Mutex::new([usual].into()),
            turn: Default::default(),
            needs_md5: AtomicBool::new(false),
        }
    }

    /// Beyond the prefix too. Its replies are not judged.
    pub fn whole_bucket(&self) -> &dyn Client {
        &*self.bucket
    }

    /// Whether the bucket lists whole folders, but refuses to list by part of a name or from an
    /// offset. S3 Express does.
    pub async fn lists_only_folders(&self) -> bool {
        let folder = format!("{}/", self.prefix.clone().join("probe"));
        let list = |prefix: String, offset: Option<String>| async move {
            let options = PaginatedListOptions {
                offset,
                max_keys: Some(1),
                ..Default::default()
            };
            self.bucket.list_paginated(Some(&prefix), options).await
        };
        let name = format!("{folder}clock");
        let is_refusal = |error: Error| {
            let statuses = ["status code: 400", "status code: 501"];
            statuses.iter().any(|it| error.to_string().contains(it))
        };
        list(name.clone(), Some(name)).await.is_err_and(is_refusal)
            && list(folder, None).await.is_ok()
    }

    /// Whether a reply with these headers is known to be the bucket's own.
    pub fn knows(&self, content_type: Option<&str>, tag: Option<&str>) -> bool {
        let statement = Statement {
            content_type,
            tag,
            bytes: 0,
        };
        self.known.lock().contains(&statement.form())
    }

    async fn check(&self, path: &Path, statement: Statement<'_>) -> Result<()> {
        let form = statement.form();
        let is_known = || self.known.lock().contains(&form);
        if is_known() {
            return Ok(());
        }
        let _turn = self.turn.lock().await;
        if is_known() {
            return Ok(());
        }
        let doubt = match self.is_borne_out(path, &statement).await {
            Ok(true) => {
                self.known.lock().insert(form);
                return Ok(());
            }
            Ok(false) => "the bucket's listing does not bear it out".to_owned(),
            Err(error) => without_echo(&error.to_string()).replace("status code: ", "status "),
        };
        Err(outage(path, &doubt))
    }

    /// It lists that one name, since its caller waits no longer than for a reply's first byte.
    async fn listed(&self, path: &Path) -> Result<Option<ObjectMeta>> {
        let key = Path::from_iter(self.prefix.parts().chain(path.parts()));
        let mut start = key.to_string();
        // Azure's client leaves out a name that is the whole prefix.
        if self.provider == Provider::Azure {
            start.pop();
        }
        // A page may be short, or empty, and still not be the last.
        let mut options = PaginatedListOptions::default();
        loop {
            let page = self.bucket.list_paginated(Some(&start), options.clone());
            let page = page.await?;
            let listed = (page.result.objects.into_iter()).find(|it| it.location == key);
            options.page_token = page.page_token.filter(|it| !it.is_empty());
            if listed.is_some() || options.page_token.is_none() {
                return Ok(listed);
            }
        }
    }

    async fn is_borne_out(&self, path: &Path, statement: &Statement<'_>) -> Result<bool> {
        let Some(listed) = self.listed(path).await? else {
            return Ok(false);
        };
        if statement.agrees_with(&listed) {
            return Ok(true);
        }
        // A proxy may change the tags in headers, and leave those in listings.
        let head = self.objects.head(path).await?;
        Ok(bare(head.e_tag.as_deref()) == bare(statement.tag)
            && [head.size, statement.bytes] == [listed.size; 2]
            && (head.last_modified - listed.last_modified).abs() <= TIME_PRECISION)
    }
}

fn outage(path: &Path, doubt: &str) -> Error {
    let error = format!("the reply for {path} may be a gateway's page: {doubt}");
    Error::Generic {
        store: "bucket",
        source: HttpError::new_boxed(HttpErrorKind::Request, error.into()).into(),
    }
}

#[async_trait]
impl ObjectStore for Authentic {
    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let reply = match self.objects.get_opts(path, options.clone()).await {
            // A HEAD's 404 does not say whose it is. Should the object be there after all, the body of
            // this reply is left unread.
            Err(Error::NotFound { .. }) if options.head => {
                (self.objects.get_opts(path, options.with_head(false))).await
            }
            // It shows that the object was cut short, or else that a gateway's page is shorter.
            Err(error)
                if is_unanswered(&error) && error.to_string().contains("status code: 416") =>
            {
                let bytes = self.head(path).await?.size;
                match options.range.is_some_and(|it| it.as_range(bytes).is_ok()) {
                    true => Err(outage(path, "it refuses a range that the object has")),
                    false => Err(error),
                }
            }
            reply => reply,
        }?;
        let statement = Statement {
            content_type: (reply.attributes.get(&Attribute::ContentType)).map(AsRef::as_ref),
            tag: reply.meta.e_tag.as_deref(),
            bytes: reply.meta.size,
        };
        self.check(path, statement).await?;
        Ok(reply)
    }

    async fn put_opts(&self, path: &Path, body: PutPayload, how: PutOptions) -> Result<PutResult> {
        let (bytes, sent) = (body.content_length() as u64, body.clone());
        let hash = || {
            let sent = sent.clone();
            tokio::task::spawn_blocking(move || md5_of(&sent))
        };
        let md5 = self.needs_md5.load(Relaxed).then(hash);
        let reply = match self.provider {
            Provider::S3 => self.spelling.put(&self.objects, path, body, how).await?,
            Provider::Gcs | Provider::Azure => self.objects.put_opts(path, body, how).await?,
        };
        let statement = Statement {
            content_type: None,
            tag: reply.e_tag.as_deref(),
            bytes,
        };
        let tag = u128::from_str_radix(bare(statement.tag), 16);
        let needs_md5 = reply.extensions.get::<TellsHowItIsKept>().is_none();
        self.needs_md5.store(needs_md5, Relaxed);
        let is_own = !needs_md5
            || (md5.unwrap_or_else(hash).await).is_ok_and(|md5| tag == Ok(md5))
            || matches!(self.is_borne_out(path, &statement).await, Ok(true));
        if !is_own {
            return Err(outage(path, "its ETag is not the MD5 of what was sent"));
        }
        self.check(path, statement).await?;
        Ok(reply)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, how).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(paths)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        // Azure's older versions, and its emulator, ignore the offset.
        let (listing, offset) = (
            self.objects.list_with_offset(prefix, offset),
            offset.clone(),
        );
        listing
            .try_filter(move |it| future::ready(it.location > offset))
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, how).await
    }
}

impl fmt::Display for Authentic {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.objects, formatter)
    }
}
