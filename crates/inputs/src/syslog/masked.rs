//! Masks the frames that a stopping node leaves behind.
//!
//! A masked text may have lost its time or its header. So it is parsed first, and what the header said goes with it.
//! The names of frames do not depend on their texts, so a try that was committed is still known.

use std::sync::Arc;

use stratum_http::access::Services;
use stratum_ingest::{MARK_KEY, Mask};
use stratum_logparse::{Record, text_of_bytes};
use stratum_model::{Attributes, Log, Nanos, Origin, Value, attribute};

use super::{decode::record_of, frames::Frame};

const SERVICE_KEY: &str = "service.name";
const HOST_KEY: &str = "host.name";

/// What the row of a masked frame would have had if it had been stored at once.
#[derive(Clone, PartialEq, prost::Message)]
pub struct Masked {
    #[prost(int64, optional, tag = "1")]
    time: Option<Nanos>,
    #[prost(string, optional, tag = "2")]
    service: Option<String>,
    #[prost(string, optional, tag = "3")]
    host: Option<String>,
    #[prost(string, optional, tag = "4")]
    level_text: Option<String>,
    /// The value of [`MARK_KEY`].
    #[prost(string, tag = "5")]
    mark: String,
}

impl Masked {
    /// Puts that into the `record` of the masked text.
    pub fn restore(&self, record: &mut Record<()>) {
        let content = &mut record.content;
        record.time = self.time;
        content.service.clone_from(&self.service);
        content.host.clone_from(&self.host);
        content.level_text.clone_from(&self.level_text);
        let mark = Some(self.mark.as_str()).filter(|it| !it.is_empty());
        (content.attributes).extend(mark.map(|it| (MARK_KEY.into(), it.into())));
    }
}

/// Masks the `frames`. The `services` that may be written gain the stored name of each that they have.
pub fn mask(mask: &mut Mask, frames: &mut [Frame], services: &mut Services) {
    let mut stored_names = Vec::new();
    for frame in frames {
        let record = record_of(frame);
        let names = [
            (SERVICE_KEY, &record.content.service),
            (HOST_KEY, &record.content.host),
        ];
        let names = (names.into_iter())
            .filter_map(|(key, name)| Some((key.into(), name.as_deref()?.into())));
        let origin = Origin {
            resource: names.collect(),
            ..Origin::default()
        };
        let log = Log {
            body: Value::Text(text_of_bytes(&frame.text).into()),
            severity_text: record
                .content
                .level_text
                .as_deref()
                .unwrap_or_default()
                .into(),
            ..Log::default()
        };
        let (origin, log) = mask.masked_log(&origin, &log).unwrap_or((origin, log));
        let mark = text_of(&log.attributes, MARK_KEY);
        // A later piece has the start of its message, secrets and all, only for the header.
        if mark.is_some() || frame.start_of_message.is_some() {
            let masked = Masked {
                time: record.time,
                service: text_of(&origin.resource, SERVICE_KEY),
                host: text_of(&origin.resource, HOST_KEY),
                level_text: Some(log.severity_text.to_string()).filter(|it| !it.is_empty()),
                mark: mark.unwrap_or_default(),
            };
            if record
                .content
                .service
                .iter()
                .any(|it| services.contains(it))
            {
                stored_names.extend(masked.service.clone());
            }
            frame.text = log.body.to_text().into();
            frame.start_of_message = frame.start_of_message.as_ref().map(|_| Arc::default());
            frame.masked = Some(masked.into());
        }
    }
    *services = Services::union([&*services, &Some(stored_names).into()].into_iter());
}

fn text_of(attributes: &Attributes, key: &str) -> Option<String> {
    attribute(attributes, key).map(Value::to_text)
}
