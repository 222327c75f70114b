//! Turns one request's records into rows: decides which can be stored, and charges their memory as
//! they come.

use std::{cell::OnceCell, sync::Arc};

use stratum_catalog::{Clock, ExpiredOnArrival, TenantRules};
use stratum_dedup::{
    Findings, Fingerprinter, Identity, IdentityBuilder, SentLine, StoredRowIds, TooManyIds,
    line_name,
};
use stratum_format::{Additions, Rows, RowsBuilder};
use stratum_model::{
    Level, Log, MINUTE, Nanos, Origin, Rejection, Rejections, Signal, Span, Tenant, Version,
    attribute,
};

use crate::{
    Reservation, WriteError,
    cpu_limit::CpuLimit,
    masking::{Mask, Record, Unmasked, mask_message, seal_uid},
    shares::Shares,
    shedding::Sender,
    urgency::{Pace, Urgency},
};

/// Rows are charged this far ahead, so that most records cost no atomic operation.
const CHARGE_STEP_BYTES: usize = 256 << 10;
/// A builder's columns double before they can be charged, so a large request is built in parts of
/// about this size, besides their first resource.
const PART_BYTES: usize = 4 << 20;
/// Rows stay in memory while their file is sorted, built and uploaded. This covers that, and the
/// allocator's slack.
const FLUSH_FACTOR: usize = 2;
const AGE_IS_IN_DOUBT: &str = "the bucket's clock has gone back or is ahead of the leader's, and a \
    record is within the retention by one time but has expired by the other: set the clocks right";

/// Where a decoder puts what it finds. It is used on a thread that may block.
pub struct Intake {
    signal: Signal,
    clock: Clock,
    identity: IdentityBuilder,
    /// Whether `identity` has yet to be told that its block has ended.
    has_block_ended: bool,
    ended_blocks: usize,
    pace: Pace,
    rejections: Rejections,
    newest_too_old: Option<Nanos>,
    unstamped_logs: Nanos,
    pub(crate) expired: ExpiredOnArrival,
    pub(crate) rules: Arc<TenantRules>,
    /// The time by which mutes are set and listed. The clock's may be the bucket's, even when that is known to be wrong.
    pub(crate) now_of_mutes: Nanos,
    /// `None` if nothing is masked.
    pub(crate) mask: Option<Mask>,
    /// Whether the store's level lets an altered record have the ids of what was sent.
    pub(crate) has_unaltered_ids: bool,
    is_any_expired_by_rule: bool,
    builder: RowsBuilder,
    builder_has_resource: bool,
    builder_has_scope: bool,
    /// What the builder held once it had its first origin.
    first_origin_bytes: usize,
    pub(crate) cpu_limit: CpuLimit,
    /// `None` if it is not to be refused for who sent it.
    pub(crate) sender: Option<Sender>,
    /// Of the records that are stored or muted.
    shares: Shares,
    is_allowed: Option<ServiceTest>,
    /// What that says of the current resource.
    is_resource_allowed: Option<bool>,
    /// That of the current resource's rows, once a mute has needed it.
    service: OnceCell<String>,
    rejects_forbidden_singly: bool,
    /// The first that was rejected so.
    forbidden_service: Option<String>,
    parts: Vec<Rows>,
    memory: Reservation,
    part_bytes: usize,
    buffer_bytes: usize,
    row_bytes_charged: usize,
}

type ServiceTest = Box<dyn Fn(&str) -> bool + Send>;

/// Whether a record is stored, or why it is not.
pub type Verdict = Result<(), Rejection>;

/// What identifies a log whose row a parser has made.
pub enum Sent<'a> {
    /// This alone, as for a line of a file.
    Named(String),
    /// What its sender stated. If that has a time, the row's must be in the same millisecond.
    Unnamed(Log<'a>),
}

/// What was sent for a log whose row a parser has made. It is compared with tombstones by this.
pub struct SentLines<'a> {
    /// At least one.
    pub lines: &'a [SentLine],
    /// The service that it has if the parser finds none.
    pub fallback_service: &'a str,
}

/// A decoded request.
pub(crate) struct Request {
    pub signal: Signal,
    pub identity: Identity,
    pub rejections: Rejections,
    /// None of them is empty.
    pub parts: Vec<Rows>,
    pub unmasked: Option<Unmasked>,
    /// The clock by which it was decoded, if that stamped a log or found a record too new. Either is
    /// wrong if the clock was behind.
    pub relies_on: Option<Clock>,
    /// The latest time of a record that was found too old.
    pub newest_too_old: Option<Nanos>,
    /// When the retention rules were set by which a record was found too old, and the clock by which it was.
    pub relies_on_rules: Option<(Version, Clock)>,
    /// The version of the tenant's masking by which it was decoded.
    pub masking_since: Version,
    /// What has been read of its stored rows since the last answer about its ids.
    pub findings: Findings,
    pub urgency: Urgency,
    pub memory: Reservation,
}

impl Intake {
    pub(crate) fn new(
        signal: Signal,
        clock: Clock,
        identity: IdentityBuilder,
        memory: Reservation,
    ) -> Self {
        Self {
            signal,
            clock,
            identity,
            has_block_ended: false,
            ended_blocks: 0,
            pace: Pace::default(),
            rejections: Rejections::default(),
            newest_too_old: None,
            unstamped_logs: 0,
            expired: ExpiredOnArrival::default(),
            rules: Arc::default(),
            now_of_mutes: clock.now,
            mask: None,
            has_unaltered_ids: false,
            is_any_expired_by_rule: false,
            builder: RowsBuilder::new(signal),
            builder_has_resource: false,
            builder_has_scope: false,
            first_origin_bytes: 0,
            cpu_limit: CpuLimit::for_decoding(),
            sender: None,
            shares: Shares::default(),
            is_allowed: None,
            is_resource_allowed: None,
            service: OnceCell::new(),
            rejects_forbidden_singly: true,
            forbidden_service: None,
            parts: Vec::new(),
            memory,
            part_bytes: 0,
            buffer_bytes: 0,
            row_bytes_charged: 0,
        }
    }

    /// A record of any other service is then counted as rejected, and the others are stored.
    pub fn allow_only(&mut self, services: impl Fn(&str) -> bool + Send + 'static) {
        self.is_allowed = Some(Box::new(services));
    }

    /// For a sender that keeps such records and sends the others again: one of them fails the whole request.
    pub fn refuse_forbidden_services_whole(&mut self) {
        self.rejects_forbidden_singly = false;
    }

    /// Fails the request if some records were rejected for their service, and none is left.
    pub fn require_an_allowed_record(&mut self) -> Result<(), WriteError> {
        let service = self.forbidden_service.take().filter(|_| !self.has_rows());
        service.map_or(Ok(()), |it| Err(WriteError::ForbiddenService(it)))
    }

    /// Counts such a rejection. The record keeps its place in the identity, which so does not depend on the key.
    fn judge_service(&mut self, origin: &Origin) -> Verdict {
        let Some(test) = (self.is_allowed.as_ref()).filter(|_| self.rejects_forbidden_singly)
        else {
            return Ok(());
        };
        let service = || RowsBuilder::service_of(origin);
        if *self
            .is_resource_allowed
            .get_or_insert_with(|| test(&service()))
        {
            return Ok(());
        }
        if self.forbidden_service.is_none() {
            self.forbidden_service = Some(self.service_of(origin));
        }
        self.reject(Rejection::Forbidden);
        Err(Rejection::Forbidden)
    }

    /// Whether a record is stored. One that is not is counted, once.
    fn judge_record(
        &mut self,
        origin: &Origin,
        time: Nanos,
        level: impl Fn() -> Option<Level>,
    ) -> Result<Verdict, WriteError> {
        if let forbidden @ Err(_) = self.judge_service(origin) {
            return Ok(forbidden);
        }
        match self.judge(time)? {
            Ok(()) => self.judge_by_rules(time, origin, level),
            rejection => Ok(rejection),
        }
    }

    /// What would become of the log if it had that time. Nothing is counted.
    pub fn foresee(&self, origin: &Origin, log: &Log, time: Nanos) -> Verdict {
        let Some(time) = stated(time) else {
            return Ok(());
        };
        judge(time, &self.clock)?;
        let level = || Level::of(log.severity_number, &log.severity_text);
        match self.is_expired_by_rule(time, origin, level) {
            true => Err(Rejection::TooOld),
            false => Ok(()),
        }
    }

    /// How far a record of that time is ahead, if it would be rejected for that.
    pub fn time_ahead_if_too_new(&self, time: Nanos) -> Option<Nanos> {
        (judge(time, &self.clock) == Err(Rejection::TooNew)).then(|| time - self.clock.now)
    }

    /// Memory that stays charged after the request has its answer.
    pub fn reserve_for_reply(&mut self, bytes: usize) -> Result<Reservation, WriteError> {
        let held_bytes = self.buffer_bytes + self.row_bytes_charged;
        resize_blocking(&mut self.memory, held_bytes + bytes)?;
        Ok(self.memory.split_off(bytes))
    }

    /// States how much the decoder's own buffers will hold in all, before they do.
    pub fn hold_buffers(&mut self, bytes: usize) -> Result<(), WriteError> {
        self.buffer_bytes = bytes;
        resize_blocking(&mut self.memory, self.buffer_bytes + self.row_bytes_charged)
    }

    /// Ends a block: records of one resource that a forwarder keeps together, even if it puts them
    /// into another request. Without this, the request is one block.
    pub fn end_block(&mut self) {
        self.change_resource_of_rows();
        self.has_block_ended = true;
        self.ended_blocks += 1;
    }

    /// A block gets its ids as late as can be, so that the last one, which may be the whole request,
    /// does not need them and the decoder's buffers at once.
    fn give_ids_to_ended_block(&mut self) -> Result<(), WriteError> {
        if std::mem::take(&mut self.has_block_ended) {
            self.charge_with(self.identity.bytes_to_end_block())?;
            self.identity.end_block().map_err(too_many_ids)?;
        }
        Ok(())
    }

    /// Must come before a record whose origin is not that of the last one, since an origin is read
    /// once for its run. Its resource can change only with the block.
    pub fn change_origin(&mut self) {
        self.builder_has_scope = false;
        self.identity.change_scope();
    }

    /// For a sender that cannot be told of a rejection: no record is taken for a retry unless that is certain.
    pub fn keep_what_is_in_doubt(&mut self) {
        self.identity.require_certainty();
    }

    /// Must come before a rewritten log whose row has another resource than the last.
    pub fn change_resource_of_rows(&mut self) {
        (self.is_resource_allowed, self.service) = (None, OnceCell::new());
        (self.builder_has_resource, self.builder_has_scope) = (false, false);
    }

    /// A `time` of 0, which says that the log states none, is replaced with its observed time, or
    /// else with the time of arrival. Such logs go a nanosecond apart, which keeps their order.
    pub fn push_log(&mut self, origin: &Origin, log: &mut Log) -> Result<(), WriteError> {
        self.push_parsed_log(origin, log, &Additions::default())
    }

    /// As [`Self::push_log`]. The `additions` go into its row, and are no part of its identity.
    pub fn push_parsed_log(
        &mut self,
        origin: &Origin,
        log: &mut Log,
        additions: &Additions,
    ) -> Result<(), WriteError> {
        self.push_altered_log(origin, log, None, additions)
    }

    /// As [`Self::push_parsed_log`]. If the decoder has moved or cut the `log`, its identity is that of the one `sent`.
    pub fn push_altered_log(
        &mut self,
        origin: &Origin,
        log: &mut Log,
        sent: Option<&Log>,
        additions: &Additions,
    ) -> Result<(), WriteError> {
        let line = stratum_dedup::take_text_of_line(log);
        let (time, verdict) = self.begin_log(origin, log, additions.level)?;
        // That is the level of its first line. Each frame would count as a further error.
        if self.identity.leaves_unjoined(log) {
            (log.severity_number, log.severity_text) = (0, "".into());
        }
        match sent.filter(|_| self.has_unaltered_ids) {
            Some(sent) => (self.identity).add_altered_log(
                origin,
                [log, sent],
                (time, self.clock.now),
                verdict,
            ),
            None => self.identity.add_log(origin, log, time, verdict),
        }
        let name = (self.identity.sealer()).and_then(|it| Some((line_name(log)?.to_owned(), it)));
        stratum_dedup::strip_line(log);
        if let Some((name, sealer)) = name {
            seal_uid(log, &name, sealer);
        }
        let is_time_observed = log.time == 0 && log.observed_time.is_some();
        log.time = time;
        self.push(
            origin,
            time,
            verdict,
            Record::Log(log, additions, is_time_observed, line.as_deref()),
        )
    }

    /// Stores `row`, under the identity of what was `sent` from that source. The row cannot give that back, so its
    /// ids are kept for as long as it is. If its body is only the message of a `line`, masking judges that too.
    /// It needs its `lines` unless each try of it has the same name.
    pub fn push_rewritten_log(
        &mut self,
        (source, sent): (&Origin, Sent),
        lines: Option<SentLines>,
        origin: &Origin,
        mut row: Log,
        line: Option<&str>,
    ) -> Result<Verdict, WriteError> {
        let (time, verdict) = self.begin_log(origin, &row, None)?;
        let sent = match sent {
            Sent::Named(name) => stratum_dedup::named_line(name, row.time),
            Sent::Unnamed(log) => log,
        };
        self.identity.add_log(source, &sent, time, verdict);
        let uid = attribute(&row.attributes, StoredRowIds::UID_KEY);
        let shows_another_uid = uid
            .zip(line_name(&sent))
            .is_some_and(|it| *it.0 != it.1.into());
        self.identity.note_rewritten(shows_another_uid);
        if let Some(it) = lines {
            (self.identity).note_sent_lines(it.lines, stated(row.time), it.fallback_service);
        }
        row.time = time;
        if let Some((sealer, name)) = self.identity.sealer().zip(line_name(&sent)) {
            seal_uid(&mut row, name, sealer);
        }
        self.push(
            origin,
            time,
            verdict,
            Record::Log(&row, &Additions::default(), false, line),
        )?;
        Ok(verdict)
    }

    /// Returns the time of its row.
    fn begin_log(
        &mut self,
        origin: &Origin,
        log: &Log,
        parsed_level: Option<Level>,
    ) -> Result<(Nanos, Verdict), WriteError> {
        self.give_ids_to_ended_block()?;
        let observed = log.observed_time.and_then(stated);
        let stated = stated(log.time).or(observed);
        let time = stated.unwrap_or(self.clock.now + self.unstamped_logs);
        self.unstamped_logs += Nanos::from(stated.is_none());
        self.pace.count(observed.unwrap_or(time));
        let level = || Level::of(log.severity_number, &log.severity_text).or(parsed_level);
        let verdict = self.judge_record(origin, time, level)?;
        Ok((
            time,
            verdict.and_then(|()| self.judge_by_mutes(origin, stated, level)),
        ))
    }

    /// Counts a rejection. A log that has `stated` no time is judged by its arrival.
    fn judge_by_mutes(
        &mut self,
        origin: &Origin,
        stated: Option<Nanos>,
        level: impl Fn() -> Option<Level>,
    ) -> Verdict {
        let mut mutes = self.rules.mutes.iter().filter(|it| {
            it.is_in_force(self.now_of_mutes)
                && stated.is_none_or(|time| it.times.contains(time))
                && it.covers_level(level())
        });
        if !mutes.any(|it| it.service == *self.service.get_or_init(|| self.service_of(origin))) {
            return Ok(());
        }
        (self.shares).count(self.service.get().expect("a mute has named it"));
        self.reject(Rejection::Muted);
        Err(Rejection::Muted)
    }

    pub fn push_span(&mut self, origin: &Origin, span: &Span) -> Result<(), WriteError> {
        self.push_altered_span(origin, span, None)
    }

    /// If the decoder has moved the `span`, it also has the identity of the one `sent`.
    pub fn push_altered_span(
        &mut self,
        origin: &Origin,
        span: &Span,
        sent: Option<&Span>,
    ) -> Result<(), WriteError> {
        self.give_ids_to_ended_block()?;
        let time = stated(span.start).unwrap_or(0);
        let verdict = self.judge_record(origin, time, || None)?;
        self.pace.count(time.saturating_add(span.duration_ns));
        self.identity.add_span(origin, span, time, verdict);
        if let Some(sent) = sent.filter(|_| self.has_unaltered_ids && verdict.is_ok()) {
            self.identity.note_moved_span(origin, sent, self.clock.now);
        }
        self.push(origin, time, verdict, Record::Span(span))
    }

    /// A `message` for the sender, without anything that it may quote of what is masked.
    pub fn masked(&self, message: String) -> String {
        (self.mask.as_ref()).map_or(message.clone(), |it| mask_message(it.masker(), &message))
    }

    /// That which the rows of an `origin` have.
    fn service_of(&self, origin: &Origin) -> String {
        match &self.mask {
            Some(mask) => mask.service_of(origin),
            None => RowsBuilder::service_of(origin),
        }
    }

    /// Each service's share of a request of so many `bytes`, once it is decoded.
    pub fn take_shares(&mut self, bytes: usize) -> Vec<(String, u64)> {
        std::mem::take(&mut self.shares).divide(bytes)
    }

    /// For a request of so many `bytes` that is refused once it is decoded. Such work has a budget, beyond which the
    /// tenant's requests are refused unread.
    pub fn count_as_wasted(&self, bytes: usize) {
        self.sender.iter().for_each(|it| it.count_as_wasted(bytes));
    }

    /// Whether any record so far is not rejected.
    pub fn has_rows(&self) -> bool {
        !(self.parts.is_empty() && self.builder.is_empty())
    }

    /// Counts a record that could not be stored at any time.
    pub fn reject(&mut self, rejection: Rejection) {
        self.rejections.add(rejection);
    }

    /// The decoder's buffers must be gone by now.
    ///
    /// `random` stands for a request that has no id.
    pub(crate) fn finish(mut self, tenant: &Tenant, random: u32) -> Result<Request, WriteError> {
        if !self.builder.is_empty() {
            self.end_part();
        }
        self.buffer_bytes = 0;
        self.charge_with(self.identity.bytes_to_finish())?;
        let relies_on_rules = self
            .is_any_expired_by_rule
            .then_some((self.expired.rules_since, self.clock));
        let Self {
            signal,
            identity,
            mut parts,
            rejections,
            mut memory,
            clock,
            newest_too_old,
            unstamped_logs,
            ended_blocks,
            pace,
            rules,
            mask,
            ..
        } = self;
        let mut identity = identity.finish().map_err(too_many_ids)?;
        let rows = parts.iter().flat_map(Rows::iter);
        identity.note_rows(rows.map(|row| (row.service(), row.severity().name())));
        let unmasked = mask.and_then(Mask::finish);
        if let Some(unmasked) = &unmasked {
            let sealer = identity
                .unsealed()
                .expect("a tenant that masks has its ids sealed")
                .sealer;
            parts = unmasked.seal(parts, sealer, Fingerprinter::new(tenant, signal));
        }
        if let Some(mut deliveries) = identity.deliveries(random) {
            parts = Vec::from_iter(parts.into_iter().map(|it| it.delivered(&mut deliveries)));
        }
        if let Some(mut links) = identity.links() {
            parts = Vec::from_iter(parts.into_iter().map(|it| it.with_links(&mut links)));
        }
        parts = crate::tombstones::with_names(parts, &identity);
        let part_bytes = parts.iter().map(Rows::memory_bytes).sum::<usize>()
            + unmasked.as_ref().map_or(0, Unmasked::memory_bytes);
        // A request that fits at all is let through, if need be with the whole budget to itself.
        let bytes = ((part_bytes + identity.memory_bytes()) * FLUSH_FACTOR).min(memory.bytes_max());
        memory.expect(0);
        resize_blocking(&mut memory, bytes)?;
        let is_relied_on = unstamped_logs > 0 || rejections.count(Rejection::TooNew) > 0;
        Ok(Request {
            findings: Findings::default(),
            urgency: pace.urgency(ended_blocks),
            signal,
            identity,
            rejections,
            parts,
            unmasked,
            relies_on: is_relied_on.then_some(clock),
            relies_on_rules,
            masking_since: rules.masking_since,
            newest_too_old,
            memory,
        })
    }

    /// Counts a rejection. Fails the whole request, for a retry, if the clock is too doubtful for one.
    fn judge(&mut self, time: Nanos) -> Result<Verdict, WriteError> {
        if (self.clock.oldest_retryable..self.clock.oldest_accepted).contains(&time) {
            return Err(WriteError::unavailable(AGE_IS_IN_DOUBT));
        }
        let verdict = judge(time, &self.clock);
        // The two limits differ by a few seconds at any time, since the store's is set by ticks.
        let is_retained = time > self.clock.oldest_retained.saturating_add(MINUTE);
        match verdict {
            Err(Rejection::TooOld) if is_retained => self.rejections.add(Rejection::AmongDropped),
            Err(rejection) => self.rejections.add(rejection),
            Ok(()) => {}
        }
        if verdict == Err(Rejection::TooOld) {
            self.newest_too_old = self.newest_too_old.max(Some(time));
        }
        Ok(verdict)
    }

    /// Likewise.
    fn judge_by_rules(
        &mut self,
        time: Nanos,
        origin: &Origin,
        level: impl Fn() -> Option<Level>,
    ) -> Result<Verdict, WriteError> {
        if !self.is_expired_by_rule(time, origin, &level) {
            return Ok(Ok(()));
        }
        let (service, level) = (self.service_of(origin), level().map(Level::name));
        self.is_any_expired_by_rule = true;
        let [is_too_old, is_dropped] = [&self.expired.too_old, &self.expired.dropped]
            .map(|all| all.iter().any(|it| it.covers(&service, level, time)));
        self.rejections.add(match (is_too_old, is_dropped) {
            (true, _) => Rejection::TooOld,
            (false, true) => Rejection::AmongDropped,
            (false, false) => return Err(WriteError::unavailable(AGE_IS_IN_DOUBT)),
        });
        Ok(Err(Rejection::TooOld))
    }

    fn is_expired_by_rule(
        &self,
        time: Nanos,
        origin: &Origin,
        level: impl Fn() -> Option<Level>,
    ) -> bool {
        if self.expired.rows.iter().all(|it| it.before <= time) {
            return false;
        }
        let (service, level) = (self.service_of(origin), level().map(Level::name));
        (self.expired.rows.iter()).any(|it| it.covers(&service, level, time))
    }

    fn push(
        &mut self,
        origin: &Origin,
        time: Nanos,
        verdict: Result<(), Rejection>,
        record: Record,
    ) -> Result<(), WriteError> {
        self.cpu_limit.check(!self.builder_has_scope)?;
        if verdict.is_err() {
            if let Some(mask) = &mut self.mask {
                mask.pass_over(origin, record);
            }
            return self.charge();
        }
        if (self.mask.as_mut()).is_some_and(|it| it.changes_host(origin, record)) {
            (self.builder_has_resource, self.builder_has_scope) = (false, false);
        }
        let mask = self.mask.as_mut().filter(|_| !self.builder_has_scope);
        let masked_origin = mask.and_then(|it| it.set_origin(origin));
        let stored_origin = masked_origin.as_ref().unwrap_or(origin);
        if !self.builder_has_resource {
            self.builder.set_origin(stored_origin);
            if (self.is_allowed.as_ref()).is_some_and(|it| !it(&RowsBuilder::service_of(origin))) {
                return Err(WriteError::ForbiddenService(
                    self.builder.service().to_owned(),
                ));
            }
            if let Some(sender) = &mut self.sender {
                let age = self.clock.now.saturating_sub(time);
                sender.begin_run(self.builder.service(), age, self.buffer_bytes)?;
            }
        } else if !self.builder_has_scope {
            self.builder.set_scope(stored_origin);
        }
        (self.builder_has_resource, self.builder_has_scope) = (true, true);
        if self.builder.is_empty() {
            self.first_origin_bytes = self.builder.memory_bytes();
        }
        match &mut self.mask {
            None => record.push_to(&mut self.builder),
            Some(mask) => {
                if let Some(body_bytes) = mask.push(&mut self.builder, origin, record) {
                    self.identity.note_masked_text(body_bytes);
                }
            }
        }
        self.sender.iter_mut().for_each(Sender::count_record);
        self.shares.count(self.builder.service());
        self.charge()?;
        // Columns are full at a power of two. A part that ended just after it would be half empty.
        let bytes_max = PART_BYTES >> u8::from(self.builder.len().is_power_of_two());
        if self.builder.memory_bytes() > bytes_max + 2 * self.first_origin_bytes {
            self.end_part();
        }
        Ok(())
    }

    fn charge(&mut self) -> Result<(), WriteError> {
        self.charge_with(0)
    }

    fn charge_with(&mut self, coming_bytes: usize) -> Result<(), WriteError> {
        let held = self.part_bytes + self.builder.memory_bytes() + self.identity.memory_bytes();
        let row_bytes = held + self.mask.as_ref().map_or(0, Mask::memory_bytes) + coming_bytes;
        if row_bytes > self.row_bytes_charged {
            self.row_bytes_charged = row_bytes + CHARGE_STEP_BYTES;
            self.hold_buffers(self.buffer_bytes)?;
        }
        Ok(())
    }

    fn end_part(&mut self) {
        let part = std::mem::replace(&mut self.builder, RowsBuilder::new(self.signal)).finish();
        (self.builder_has_resource, self.builder_has_scope) = (false, false);
        self.part_bytes += part.memory_bytes();
        self.parts.push(part);
    }
}

pub(crate) fn too_many_ids(error: TooManyIds) -> WriteError {
    WriteError::TooLarge(error.to_string())
}

fn resize_blocking(memory: &mut Reservation, bytes: usize) -> Result<(), WriteError> {
    if memory.try_resize(bytes) {
        Ok(())
    } else {
        let runtime = tokio::runtime::Handle::current();
        stratum_cpu::while_blocked(|| runtime.block_on(memory.resize(bytes)))
    }
}

/// OTLP's times are unsigned, so one that reads as negative lies beyond the year 2262.
fn stated(time: Nanos) -> Option<Nanos> {
    match time {
        0 => None,
        ..0 => Some(Nanos::MAX),
        _ => Some(time),
    }
}

fn judge(time: Nanos, clock: &Clock) -> Result<(), Rejection> {
    if time < clock.oldest_accepted {
        Err(Rejection::TooOld)
    } else if time > clock.newest_accepted {
        Err(Rejection::TooNew)
    } else {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::DAY;

    use super::*;

    #[test]
    fn times_are_accepted_from_the_retention_to_a_day_ahead() {
        let clock = Clock {
            rules_since: Version(0),
            rules_hide_by: 0,
            rules_reject_by: 0,
            now: 100 * DAY,
            earliest: 100 * DAY,
            is_in_doubt: false,
            oldest_accepted: 70 * DAY,
            oldest_retryable: 70 * DAY,
            oldest_retained: 70 * DAY,
            oldest_disputed: None,
            newest_accepted: 101 * DAY,
            corroborated: 100 * DAY,
            jumped: 0,
            stamped_until: 0,
            at: tokio::time::Instant::now(),
        };
        let check = |time, expected| assert_eq!(judge(stated(time).unwrap(), &clock), expected);
        check(70 * DAY - 1, Err(Rejection::TooOld));
        check(70 * DAY, Ok(()));
        check(101 * DAY, Ok(()));
        check(101 * DAY + 1, Err(Rejection::TooNew));
        check(u64::MAX as Nanos, Err(Rejection::TooNew));
    }
}
