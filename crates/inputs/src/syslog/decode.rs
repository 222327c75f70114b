//! Frames of syslog as logs.
//!
//! Nobody could be told of a rejection. So a time that the store would refuse gives way to that of
//! arrival, and a program that the key may not write costs only its own messages.

use stratum_ingest::{Intake, Sent, WriteError};
use stratum_logparse::{Calendar, Content, Message, Record, TimeZone, text_of_bytes};

use super::frames::Frame;
use crate::{
    names::LineNames,
    parsing::{IN_UTC, Writer, mark_assumed_zone},
};

/// For a message that names no program.
const SERVICE: &str = "syslog";
/// Marks a message within which its connection ended.
const TRUNCATED_KEY: &str = "syslog.truncated";
/// RFC 3164's times are on the clocks of their senders, which are mostly in the zone of their server.
const CALENDAR: Calendar = Calendar {
    zone: TimeZone::Machine,
    ..IN_UTC
};

/// Every try of these `frames` has the same `key`.
pub fn decode(frames: &[Frame], key: &str, intake: &mut Intake) -> Result<(), WriteError> {
    let (mut writer, names) = (Writer::new(intake), LineNames::of(key, &[]));
    writer.stamps_refused_times = true;
    for (number, frame) in frames.iter().enumerate() {
        // The ack counts the rejections.
        let name = Sent::Named(names.of_line(number));
        writer.push((name, &[]), record_of(frame), None)?.ok();
    }
    Ok(())
}

pub fn record_of(frame: &Frame) -> Record<()> {
    let text = text_of_bytes(&frame.text);
    let start = frame.start_of_message.as_deref().map(text_of_bytes);
    let mut message = Message::read_syslog(start.as_ref().unwrap_or(&text), CALENDAR);
    let content = &mut message.content;
    content.service.get_or_insert_with(|| SERVICE.into());
    if start.is_some() || frame.is_truncated {
        // The fields are another piece's, or the last may be half of its value.
        *content = Content::of_source(content.service.take(), content.host.take());
    }
    if frame.is_truncated {
        content.attributes.push((TRUNCATED_KEY.into(), true.into()));
    }
    mark_assumed_zone(&mut message, CALENDAR.zone);
    let mut record = message.into_record(&text, None);
    if let Some(masked) = &frame.masked {
        masked.restore(&mut record);
    }
    record
}
