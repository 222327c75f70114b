//! OTLP/gRPC. A unary call is one message behind five bytes, and a status in the trailers.
//!
//! tonic's server would read and decompress a whole message, on an async thread, before admission
//! could refuse it or charge its memory. So the framing is done here, and a call takes the same way
//! as a request over HTTP.

use std::convert::Infallible;

use axum::{
    Extension,
    body::Body,
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use bytes::{Buf, Bytes};
use http::{HeaderMap, HeaderValue, StatusCode, header::CONTENT_TYPE};
use http_body_util::StreamBody;
use hyper::body::Frame;
use stratum_http::{
    Node,
    access::{
        Principal,
        policy::{Kind, Policy},
    },
    failure::Failure,
    grpc::refuse,
};
use stratum_ingest::WriteError;
use stratum_model::Signal;

use super::decode::{self, Encoding};
use crate::{
    compression::Compression,
    export::{self, Packing},
};

/// For a call whose refusals are gRPC's.
pub fn policy(kind: Kind) -> Policy {
    Policy::new(kind, |mut failure, request| {
        // A forwarder keeps its records only if it is told to retry, and its key can be mended.
        if matches!(failure.status.as_u16(), 401 | 403) {
            failure.retryable |= decode::Options::of(request).is_acknowledged;
        }
        refuse(failure)
    })
}

pub async fn call(
    State(node): State<Node>,
    Extension(signal): Extension<Signal>,
    principal: Principal,
    request: Request,
) -> Response {
    let (head, body) = request.into_parts();
    let compression = export::compression(&head.headers, "grpc-encoding");
    let options = decode::Options::of(&head.headers);
    let decoder = decode::decoder(signal, Encoding::Protobuf, options);
    let input = compression.map(|compression| {
        (
            Packing {
                compression,
                unframe,
            },
            decoder,
        )
    });
    let answer = export::export(&node, principal, signal, input, &head, body).await;
    let mut response = match answer {
        Ok(stored) => reply(&decode::protobuf_response(stored)),
        // A forwarder keeps it, until the node has more memory or the forwarder cuts smaller requests.
        Err(failure)
            if options.is_acknowledged && failure.status == StatusCode::PAYLOAD_TOO_LARGE =>
        {
            refuse(Failure::new(StatusCode::TOO_MANY_REQUESTS, failure.message).for_export())
        }
        Err(failure) => refuse(failure.for_export()),
    };
    response.headers_mut().insert(
        "grpc-accept-encoding",
        HeaderValue::from_static("gzip,zstd,identity"),
    );
    response
}

fn unframe(mut body: Bytes, announced: Compression) -> Result<(Bytes, Compression), WriteError> {
    match (
        body.try_get_u8(),
        body.try_get_u32()
            .map(|length| length as usize == body.len()),
    ) {
        (Ok(0), Ok(true)) => Ok((body, Compression::None)),
        (Ok(1), Ok(true)) if announced != Compression::None => Ok((body, announced)),
        _ => Err(WriteError::Malformed(
            "it is not exactly one gRPC message".into(),
        )),
    }
}

fn reply(message: &[u8]) -> Response {
    let framed = [&[0][..], &(message.len() as u32).to_be_bytes(), message].concat();
    let trailers =
        HeaderMap::from_iter([(tonic::Status::GRPC_STATUS, HeaderValue::from_static("0"))]);
    let frames =
        [Frame::data(Bytes::from(framed)), Frame::trailers(trailers)].map(Ok::<_, Infallible>);
    (
        [(CONTENT_TYPE, "application/grpc")],
        Body::new(StreamBody::new(futures::stream::iter(frames))),
    )
        .into_response()
}
