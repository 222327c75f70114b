//! S3's operations on [`Objects`]. `s3s` does the parsing and the XML.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use s3s::access::{S3Access, S3AccessContext};
use s3s::auth::SimpleAuth;
use s3s::dto::{self, CopySource, ETag, ETagCondition, StreamingBlob};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3, S3Error, S3ErrorCode, S3Request, S3Response, S3Result, s3_error};

use super::objects::{Description, Entry, Metadata, Object, Objects, etag};

/// Both the access key and the secret.
pub(super) const CREDENTIAL: &str = "stratum-lab";
// S3's own limits, so that a client that works here works there.
pub(super) const LIST_KEYS_MAX: i32 = 1000;
const DELETE_KEYS_MAX: usize = 1000;
const PART_BYTES_MIN: usize = 5 << 20;

pub(super) fn service(objects: Arc<Objects>) -> S3Service {
    let mut builder = S3ServiceBuilder::new(Protocol {
        objects,
        uploads: Mutex::default(),
    });
    builder.set_auth(SimpleAuth::from_single(CREDENTIAL, CREDENTIAL));
    builder.set_access(Anyone);
    builder.build()
}

struct Anyone;

#[async_trait::async_trait]
impl S3Access for Anyone {
    async fn check(&self, _: &mut S3AccessContext<'_>) -> S3Result<()> {
        Ok(())
    }
}

struct Protocol {
    objects: Arc<Objects>,
    /// Unfinished multipart uploads, by id.
    uploads: Mutex<HashMap<String, Upload>>,
}

#[derive(Clone)]
struct Upload {
    metadata: Metadata,
    parts: BTreeMap<i32, (String, Bytes)>,
}

type S3Reply<T> = S3Result<S3Response<T>>;

#[derive(Default)]
struct Preconditions {
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
}

impl Preconditions {
    /// `on_match` is the error for an `If-None-Match` that matches, which differs between reads and
    /// writes.
    fn check(&self, current: Option<&Description>, on_match: S3ErrorCode) -> S3Result<()> {
        let matches = |condition: &ETagCondition| {
            current.is_some_and(|current| {
                condition
                    .as_etag()
                    .is_none_or(|etag| etag.value() == current.etag)
            })
        };
        match (&self.if_match, &self.if_none_match) {
            (Some(_), _) if current.is_none() => Err(s3_error!(NoSuchKey)),
            (Some(condition), _) if !matches(condition) => Err(s3_error!(PreconditionFailed)),
            (_, Some(condition)) if matches(condition) => Err(S3Error::new(on_match)),
            _ => Ok(()),
        }
    }
}

impl Protocol {
    fn find(&self, bucket: &str, key: &str, conditions: &Preconditions) -> S3Result<Arc<Object>> {
        let object = self
            .objects
            .get(&path(bucket, key))
            .ok_or(S3ErrorCode::NoSuchKey)?;
        conditions.check(Some(&object.description), S3ErrorCode::NotModified)?;
        Ok(object)
    }

    fn store(
        &self,
        path: String,
        chunks: Vec<Bytes>,
        metadata: Metadata,
        conditions: &Preconditions,
    ) -> S3Result<ETag> {
        let description = Description::new(path, &chunks, metadata, self.objects.now());
        let etag = ETag::Strong(description.etag.clone());
        let admit = |current: Option<&Description>| {
            conditions.check(current, S3ErrorCode::PreconditionFailed)
        };
        self.objects
            .put(description, chunks, admit)
            .map_err(S3Error::internal_error)??;
        Ok(etag)
    }

    fn copy_source(&self, source: &CopySource) -> S3Result<(Vec<Bytes>, Metadata)> {
        let CopySource::Bucket { bucket, key, .. } = source else {
            return Err(s3_error!(NotImplemented));
        };
        let object = self.find(bucket, key, &Preconditions::default())?;
        let chunks = object
            .read(0..object.description.size)
            .map_err(S3Error::internal_error)?;
        Ok((chunks, object.description.metadata.clone()))
    }

    fn add_part(&self, upload_id: &str, number: i32, chunks: Vec<Bytes>) -> S3Result<ETag> {
        let etag = etag(&chunks);
        let bytes = if let [whole] = &chunks[..] {
            whole.clone()
        } else {
            chunks.concat().into()
        };
        let mut uploads = self.uploads.lock();
        uploads
            .get_mut(upload_id)
            .ok_or(S3ErrorCode::NoSuchUpload)?
            .parts
            .insert(number, (etag.clone(), bytes));
        Ok(ETag::Strong(etag))
    }
}

fn path(bucket: &str, key: &str) -> String {
    format!("{bucket}/{key}")
}

async fn collect(body: Option<StreamingBlob>) -> S3Result<Vec<Bytes>> {
    let Some(body) = body else {
        return Ok(Vec::new());
    };
    body.try_collect()
        .await
        .map_err(|error| S3Error::with_source(S3ErrorCode::IncompleteBody, error))
}

#[async_trait::async_trait]
impl S3 for Protocol {
    async fn create_bucket(
        &self,
        _: S3Request<dto::CreateBucketInput>,
    ) -> S3Reply<dto::CreateBucketOutput> {
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(
        &self,
        _: S3Request<dto::HeadBucketInput>,
    ) -> S3Reply<dto::HeadBucketOutput> {
        Ok(S3Response::new(Default::default()))
    }

    async fn get_object(
        &self,
        request: S3Request<dto::GetObjectInput>,
    ) -> S3Reply<dto::GetObjectOutput> {
        let dto::GetObjectInput {
            bucket,
            key,
            range,
            if_match,
            if_none_match,
            ..
        } = request.input;
        let object = self.find(
            &bucket,
            &key,
            &Preconditions {
                if_match,
                if_none_match,
            },
        )?;
        let Description {
            size,
            etag,
            modified,
            metadata,
            ..
        } = &object.description;
        let bytes = range.map_or(Ok(0..*size), |range| range.check(*size))?;
        let chunks = object
            .read(bytes.clone())
            .map_err(S3Error::internal_error)?;
        Ok(S3Response::new(dto::GetObjectOutput {
            body: Some(StreamingBlob::wrap(stream::iter(
                chunks.into_iter().map(io::Result::Ok),
            ))),
            content_length: Some((bytes.end - bytes.start) as i64),
            content_range: range.map(|_| {
                format!(
                    "bytes {}-{}/{size}",
                    bytes.start,
                    bytes.end.saturating_sub(1)
                )
            }),
            e_tag: Some(ETag::Strong(etag.clone())),
            last_modified: Some((*modified).into()),
            metadata: Some(metadata.clone()),
            ..Default::default()
        }))
    }

    async fn head_object(
        &self,
        request: S3Request<dto::HeadObjectInput>,
    ) -> S3Reply<dto::HeadObjectOutput> {
        let dto::HeadObjectInput {
            bucket,
            key,
            if_match,
            if_none_match,
            ..
        } = request.input;
        let found = self
            .find(
                &bucket,
                &key,
                &Preconditions {
                    if_match,
                    if_none_match,
                },
            )?
            .description
            .clone();
        Ok(S3Response::new(dto::HeadObjectOutput {
            accept_ranges: Some("bytes".into()),
            content_length: Some(found.size as i64),
            e_tag: Some(ETag::Strong(found.etag)),
            last_modified: Some(found.modified.into()),
            metadata: Some(found.metadata),
            ..Default::default()
        }))
    }

    async fn put_object(
        &self,
        request: S3Request<dto::PutObjectInput>,
    ) -> S3Reply<dto::PutObjectOutput> {
        let dto::PutObjectInput {
            bucket,
            key,
            body,
            metadata,
            if_match,
            if_none_match,
            ..
        } = request.input;
        let conditions = Preconditions {
            if_match,
            if_none_match,
        };
        let etag = self.store(
            path(&bucket, &key),
            collect(body).await?,
            metadata.unwrap_or_default(),
            &conditions,
        )?;
        Ok(S3Response::new(dto::PutObjectOutput {
            // As S3 does where an ETag is no MD5.
            server_side_encryption: Some(dto::ServerSideEncryption::from_static("aws:kms")),
            e_tag: Some(etag),
            ..Default::default()
        }))
    }

    async fn copy_object(
        &self,
        request: S3Request<dto::CopyObjectInput>,
    ) -> S3Reply<dto::CopyObjectOutput> {
        let input = request.input;
        let (chunks, mut metadata) = self.copy_source(&input.copy_source)?;
        if input
            .metadata_directive
            .is_some_and(|directive| directive.as_str() == dto::MetadataDirective::REPLACE)
        {
            metadata = input.metadata.unwrap_or_default();
        }
        let condition =
            |name| ETagCondition::parse_http_header(request.headers.get(name)?.as_bytes()).ok();
        let conditions = Preconditions {
            if_match: condition("if-match"),
            if_none_match: condition("if-none-match"),
        };
        let etag = self.store(
            path(&input.bucket, &input.key),
            chunks,
            metadata,
            &conditions,
        )?;
        let last_modified = Some(self.objects.now().into());
        let result = dto::CopyObjectResult {
            e_tag: Some(etag),
            last_modified,
            ..Default::default()
        };
        Ok(S3Response::new(dto::CopyObjectOutput {
            copy_object_result: Some(result),
            ..Default::default()
        }))
    }

    async fn delete_object(
        &self,
        request: S3Request<dto::DeleteObjectInput>,
    ) -> S3Reply<dto::DeleteObjectOutput> {
        self.objects
            .delete(&path(&request.input.bucket, &request.input.key));
        Ok(S3Response::new(Default::default()))
    }

    async fn delete_objects(
        &self,
        request: S3Request<dto::DeleteObjectsInput>,
    ) -> S3Reply<dto::DeleteObjectsOutput> {
        let dto::DeleteObjectsInput { bucket, delete, .. } = request.input;
        if delete.objects.len() > DELETE_KEYS_MAX {
            return Err(s3_error!(MalformedXML, "more than {DELETE_KEYS_MAX} keys"));
        }
        let mut deleted = Vec::new();
        for object in delete.objects {
            self.objects.delete(&path(&bucket, &object.key));
            deleted.push(dto::DeletedObject {
                key: Some(object.key),
                ..Default::default()
            });
        }
        let deleted = (delete.quiet != Some(true)).then_some(deleted);
        Ok(S3Response::new(dto::DeleteObjectsOutput {
            deleted,
            ..Default::default()
        }))
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<dto::ListObjectsV2Input>,
    ) -> S3Reply<dto::ListObjectsV2Output> {
        let input = request.input;
        let limit = input
            .max_keys
            .unwrap_or(LIST_KEYS_MAX)
            .clamp(0, LIST_KEYS_MAX);
        let after = input
            .continuation_token
            .as_ref()
            .or(input.start_after.as_ref());
        let mut entries = self.objects.list(
            &path(&input.bucket, input.prefix.as_deref().unwrap_or("")),
            input
                .delimiter
                .as_deref()
                .filter(|delimiter| !delimiter.is_empty()),
            &path(&input.bucket, after.map_or("", String::as_str)),
            limit as usize + 1,
        );
        let truncated = entries.len() > limit as usize;
        entries.truncate(limit as usize);

        let key_of = |entry: &Entry| match entry {
            Entry::Object(object) => object.description.path[input.bucket.len() + 1..].to_owned(),
            Entry::Folder(folder) => folder[input.bucket.len() + 1..].to_owned(),
        };
        let (mut objects, mut folders) = (Vec::new(), Vec::new());
        for entry in &entries {
            match entry {
                Entry::Object(object) => objects.push(dto::Object {
                    key: Some(key_of(entry)),
                    size: Some(object.description.size as i64),
                    e_tag: Some(ETag::Strong(object.description.etag.clone())),
                    last_modified: Some(object.description.modified.into()),
                    ..Default::default()
                }),
                Entry::Folder(_) => folders.push(dto::CommonPrefix {
                    prefix: Some(key_of(entry)),
                }),
            }
        }
        Ok(S3Response::new(dto::ListObjectsV2Output {
            next_continuation_token: entries.last().filter(|_| truncated).map(key_of),
            is_truncated: Some(truncated),
            key_count: Some(entries.len() as i32),
            max_keys: Some(limit),
            contents: Some(objects),
            common_prefixes: Some(folders),
            name: Some(input.bucket),
            prefix: input.prefix,
            delimiter: input.delimiter,
            ..Default::default()
        }))
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<dto::CreateMultipartUploadInput>,
    ) -> S3Reply<dto::CreateMultipartUploadOutput> {
        let dto::CreateMultipartUploadInput {
            bucket,
            key,
            metadata,
            ..
        } = request.input;
        let id = format!("{:032x}", rand::random::<u128>());
        self.uploads.lock().insert(
            id.clone(),
            Upload {
                metadata: metadata.unwrap_or_default(),
                parts: BTreeMap::new(),
            },
        );
        let (bucket, key, upload_id) = (Some(bucket), Some(key), Some(id));
        Ok(S3Response::new(dto::CreateMultipartUploadOutput {
            bucket,
            key,
            upload_id,
            ..Default::default()
        }))
    }

    async fn upload_part(
        &self,
        request: S3Request<dto::UploadPartInput>,
    ) -> S3Reply<dto::UploadPartOutput> {
        let dto::UploadPartInput {
            upload_id,
            part_number,
            body,
            ..
        } = request.input;
        let etag = self.add_part(&upload_id, part_number, collect(body).await?)?;
        Ok(S3Response::new(dto::UploadPartOutput {
            e_tag: Some(etag),
            ..Default::default()
        }))
    }

    async fn upload_part_copy(
        &self,
        request: S3Request<dto::UploadPartCopyInput>,
    ) -> S3Reply<dto::UploadPartCopyOutput> {
        let input = request.input;
        if input.copy_source_range.is_some() {
            return Err(s3_error!(
                NotImplemented,
                "only whole objects can be copied into a part"
            ));
        }
        let etag = self.add_part(
            &input.upload_id,
            input.part_number,
            self.copy_source(&input.copy_source)?.0,
        )?;
        let result = dto::CopyPartResult {
            e_tag: Some(etag),
            ..Default::default()
        };
        Ok(S3Response::new(dto::UploadPartCopyOutput {
            copy_part_result: Some(result),
            ..Default::default()
        }))
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<dto::CompleteMultipartUploadInput>,
    ) -> S3Reply<dto::CompleteMultipartUploadOutput> {
        let input = request.input;
        let upload = self
            .uploads
            .lock()
            .get(&input.upload_id)
            .cloned()
            .ok_or(S3ErrorCode::NoSuchUpload)?;
        let uploaded = |part: &dto::CompletedPart| {
            let (etag, bytes) = upload.parts.get(&part.part_number?)?;
            (part.e_tag.as_ref()?.value() == etag).then(|| bytes.clone())
        };
        let parts = input
            .multipart_upload
            .and_then(|upload| upload.parts)
            .unwrap_or_default();
        let chunks: Vec<_> = parts
            .iter()
            .map(uploaded)
            .collect::<Option<_>>()
            .ok_or(S3ErrorCode::InvalidPart)?;
        if chunks
            .iter()
            .rev()
            .skip(1)
            .any(|chunk| chunk.len() < PART_BYTES_MIN)
        {
            return Err(s3_error!(EntityTooSmall));
        }
        let conditions = Preconditions {
            if_match: input.if_match,
            if_none_match: input.if_none_match,
        };
        let e_tag = Some(self.store(
            path(&input.bucket, &input.key),
            chunks,
            upload.metadata,
            &conditions,
        )?);
        self.uploads.lock().remove(&input.upload_id);
        let (bucket, key) = (Some(input.bucket), Some(input.key));
        Ok(S3Response::new(dto::CompleteMultipartUploadOutput {
            bucket,
            key,
            e_tag,
            ..Default::default()
        }))
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<dto::AbortMultipartUploadInput>,
    ) -> S3Reply<dto::AbortMultipartUploadOutput> {
        self.uploads
            .lock()
            .remove(&request.input.upload_id)
            .ok_or(S3ErrorCode::NoSuchUpload)?;
        Ok(S3Response::new(Default::default()))
    }
}
