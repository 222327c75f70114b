//! Fields that the decoders do not know, and so skip.
//!
//! OTLP wants them ignored, so that it can grow. But records can lie under one: spans sent to the
//! route for logs, OTLP from before `scopeLogs` was so named, or JSON that is not OTLP at all. So a
//! request that has such a field and no record is refused, and one that has both is stored with a
//! warning that names the field.
//!
//! In JSON, where a name can be misspelt, that holds for a field at any depth. In protobuf it holds
//! for those around the records. One inside a record can only be an addition of a later OTLP.

use stratum_ingest::WriteError;
use stratum_model::Signal;

use crate::wire::{Fields, Malformed};

/// For the request, a resource's group and a scope's group: the field that holds its members, and
/// the highest that is known.
const LEVELS: [(u32, u32); 3] = [(1, 1), (2, 3), (2, 3)];

/// The warning for a request in protobuf, if it needs one. `in_json` describes what was skipped
/// when it was converted from JSON.
pub fn warning(
    signal: Signal,
    request: &[u8],
    in_json: Option<String>,
) -> Result<Option<String>, WriteError> {
    let mut found = Found::default();
    found.walk(request, &LEVELS)?;
    let in_protobuf = found.unknown.map(|number| format!("field number {number}"));
    let Some(unknown) = in_json.or(in_protobuf) else {
        return Ok(None);
    };
    if found.has_record {
        return Ok(Some(format!(
            "the unknown {unknown} was skipped, and nothing in it is stored"
        )));
    }
    let (place, others) = match signal {
        Signal::Logs => (
            "resourceLogs.scopeLogs.logRecords",
            "spans go to /v1/traces",
        ),
        Signal::Spans => ("resourceSpans.scopeSpans.spans", "logs go to /v1/logs"),
    };
    Err(WriteError::Malformed(format!(
        "it has the unknown {unknown}, and no record under {place}: send OTLP 1.0 or later; {others}"
    )))
}

#[derive(Default)]
struct Found {
    has_record: bool,
    unknown: Option<u32>,
}

impl Found {
    fn walk(&mut self, message: &[u8], levels: &[(u32, u32)]) -> Result<(), Malformed> {
        let Some((&(members, highest), inner)) = levels.split_first() else {
            self.has_record = true;
            return Ok(());
        };
        let mut fields = Fields(message);
        while let Some((number, field)) = fields.read()? {
            if number == members {
                self.walk(field.bytes()?, inner)?;
            } else if number > highest {
                self.unknown.get_or_insert(number);
            }
        }
        Ok(())
    }
}
