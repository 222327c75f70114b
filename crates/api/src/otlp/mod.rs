//! OTLP. A request passes through `http` or `grpc`, then `export`, `compression`, perhaps `json`,
//! and `protobuf`.

mod compression;
mod export;
pub mod grpc;
pub mod http;
mod json;
mod json_salvage;
mod progress;
pub mod protobuf;
mod schema;
mod skipped;
pub mod trace_json;
mod wire;

#[cfg(test)]
mod tests;
