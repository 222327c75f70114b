//! What has been made of the services of one day whose rows have all been counted.

use stratum_format::EncodedFile;
use stratum_model::{Nanos, Part, Signal, TimeRange, TimeRanges};

use super::{draft::Draft, fields, service::ServiceRows, shapes, terms};
use crate::{
    Gap, Resolution,
    interner::Arena,
    shapes::EncodedSegment,
    table::{Writer, label_order},
    timeline::{self, EncodedSection, SectionDraft},
};

pub(super) struct DayDraft {
    signal: Signal,
    day: Nanos,
    finest: Option<Resolution>,
    terms: Draft,
    labels: Arena<u8>,
    segments: Vec<EncodedSegment>,
    all_services: shapes::AllServices,
    gaps: Vec<Gap>,
    times: Vec<TimeRange>,
    segment_bytes: usize,
    /// Of a timeline: the open one, and those that have ended.
    section: SectionDraft,
    sections: Vec<EncodedSection>,
}

impl DayDraft {
    pub fn new(signal: Signal, day: Nanos, finest: Option<Resolution>) -> Self {
        Self {
            signal,
            day,
            finest,
            terms: Draft::default(),
            labels: Arena::default(),
            segments: Vec::new(),
            all_services: Default::default(),
            gaps: Vec::new(),
            times: Vec::new(),
            segment_bytes: 0,
            section: SectionDraft::new(signal, day),
            sections: Vec::new(),
        }
    }

    /// Services come in order.
    pub fn add(&mut self, name: &str, mut service: ServiceRows, keeps_longest: bool) {
        // Rows are moved to the starts of their periods, so a gap must reach back to those.
        let kept_by = self.finest.unwrap_or(Resolution::TenSeconds);
        let periods = service.periods(kept_by);
        let times = TimeRanges::covering(periods.map(|period| kept_by.times_of(self.day, period)));
        self.times.extend(times.ranges());
        let Some(finest) = self.finest else { return };
        service.coarsen(finest);
        let values = fields::choose(&service);
        for segment in shapes::segments(name, &service, &values) {
            self.segment_bytes += size_of_val(&segment) + segment.body.len() + segment.header.len();
            self.segments.push(segment);
        }
        if self.signal == Signal::Spans {
            self.all_services.add(name, &service);
        }
        if !terms::add(
            name,
            &service,
            &values,
            keeps_longest,
            &mut self.labels,
            &mut self.terms,
        ) {
            (self.gaps).extend(gaps(|it| it >= finest, Some(name), &times));
        } else if finest == Resolution::TenSeconds && !service.times.is_empty() {
            // Without the period's totals a timeline is of no use, and random words would swell it.
            super::timeline::add(&mut self.section, (self.signal, name), &service, &values);
        }
    }

    /// Encodes what it has of a timeline, which [`Self::write`] would otherwise do on one thread.
    pub fn end_section(&mut self) {
        let new = SectionDraft::new(self.signal, self.day);
        (self.sections).extend(std::mem::replace(&mut self.section, new).finish());
    }

    /// With the summary that it will become.
    pub fn memory_bytes(&self) -> usize {
        self.terms.memory_bytes()
            + 2 * self.segment_bytes
            + self.all_services.memory_bytes()
            + self.section.memory_bytes()
    }

    /// One summary of all `drafts`, which are of one day and may share services. Then any timeline.
    pub fn write(mut drafts: Vec<Self>) -> Vec<EncodedFile> {
        let (signal, finest) = (drafts[0].signal, drafts[0].finest);
        drafts.iter_mut().for_each(Self::end_section);
        let sections = drafts.iter_mut().flat_map(|it| it.sections.drain(..));
        let timeline = timeline::write(signal, sections.collect());
        let times = TimeRanges::covering(drafts.iter().flat_map(|it| &it.times).copied());
        let is_left_out = |it| finest.is_none_or(|finest| it < finest);
        let mut all_gaps = gaps(is_left_out, None, &times);

        let mut sorted = Vec::from_iter(drafts.iter().flat_map(|it| it.labels.iter()));
        sorted.sort_by_key(|label| label_order(label));
        sorted.dedup();
        let number =
            |label| sorted.partition_point(|it| label_order(it) < label_order(label)) as u32;
        let numbers =
            Vec::from_iter((drafts.iter()).map(|it| it.labels.iter().map(number).collect()));
        let mut labels = Arena::default();
        sorted.iter().for_each(|label| _ = labels.push(label));

        let (mut terms, mut segments) = (Vec::new(), Vec::new());
        for (draft, numbers) in drafts.into_iter().zip(numbers) {
            terms.push((draft.terms, numbers));
            all_gaps.extend(draft.gaps);
            segments.extend(
                draft
                    .segments
                    .into_iter()
                    .chain(draft.all_services.segments()),
            );
        }
        let mut writer = Writer::new(signal, times, labels, all_gaps, vec![Part::WHOLE]);
        Draft::write(terms, &mut writer);
        segments.sort_by_cached_key(|it| (it.entry.name.position(), it.entry.name.clone()));
        segments.into_iter().for_each(|it| writer.push_segment(it));
        writer.finish().into_iter().chain(timeline).collect()
    }
}

fn gaps(lacks: impl Fn(Resolution) -> bool, service: Option<&str>, times: &TimeRanges) -> Vec<Gap> {
    let of_resolution = |resolution| {
        times.ranges().iter().map(move |&times| Gap {
            resolution,
            service: service.map(str::to_owned),
            times,
        })
    };
    let resolutions = Resolution::ALL.into_iter().filter(|it| lacks(*it));
    resolutions.flat_map(of_resolution).collect()
}
