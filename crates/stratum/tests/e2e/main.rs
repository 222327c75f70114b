//! Stratum from outside: real processes, the lab's S3, and nothing but the documented interface.
//!
//! Tests wait by polling, with deadlines that only a broken server meets, and assert no timings.

mod access;
mod accidents;
mod bad_input;
mod balancer;
mod bed;
mod bench;
mod causes;
mod cli;
mod clients;
mod compaction;
mod demo;
mod deployment;
mod durability;
mod evidence;
mod fan_out;
mod faults;
mod fidelity;
mod go;
mod identities;
mod jaeger;
mod memory;
mod month;
mod operation;
mod overload;
mod own_traces;
mod passed_on_tail;
mod poison;
mod progress;
mod python;
mod real_data;
mod records;
mod reference;
mod retention;
mod retries;
mod sdks;
mod search;
mod search_corners;
mod search_layers;
mod search_readings;
mod sickness;
mod sql;
mod throttling;
mod tokens;
mod trainticket;
