//! OTLP. A request passes through `http` or `grpc`, then `inputs`, perhaps `json`, and `protobuf`.

pub mod grpc;
pub mod http;
pub mod json;
pub mod json_salvage;
pub mod protobuf;
mod schema;
pub mod skipped;
pub mod trace_json;
mod wire;

#[cfg(test)]
mod tests;
