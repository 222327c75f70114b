//! A store in memory, which asks and searches as an ingester does.

use std::borrow::Cow;

use itertools::{Itertools, izip};
use stratum_model::{
    Delivery, Expiry, Log, Nanos, Origin, Rejection, Selector, Signal, Span, SpanId, Tenant,
    TraceId, Value, Version, attribute,
};
use stratum_wire::{decode, encode};

use crate::{
    BlockTimes, Cutoff, Depth, EqualRows, FileIds, Findings, Fingerprint, Fingerprinter, IdHorizon,
    IdKind, IdSet, Identity, IdentityBuilder, Ids, Known, RowClass, Sealer, Search, Selection,
    Sought, StoredAs, StoredRowIds, set::newest_row,
};

mod by_ids;
mod by_rows;
mod dropped;
mod joined_lines;
mod model;
mod undecidable;

const MILLISECOND: Nanos = 1_000_000;
/// Later than any time that a test states.
const START: Nanos = 1000 * stratum_model::DAY;

/// A record as it is sent.
#[derive(Clone, Debug, PartialEq)]
struct Record {
    origin: Origin<'static>,
    log: Log<'static>,
    is_span: bool,
    level: Option<&'static str>,
    /// Whatever the store's rules say.
    rejection: Option<Rejection>,
}

impl Record {
    fn of(log: Log<'static>) -> Self {
        let resource = vec![("service.name".into(), "cart".into())];
        Self {
            origin: Origin {
                resource,
                ..Origin::default()
            },
            log,
            is_span: false,
            level: None,
            rejection: None,
        }
    }

    /// As in `record_ids::tests`. Beside that, a body that begins with a capital is the log's uid, one that begins
    /// with `line` is the name of a line, and `/` and a level may follow the time. `/SHOP` gives it another service.
    fn parse(text: &str) -> Self {
        let (body, rest) = text
            .trim_matches('!')
            .split_once('@')
            .expect("a record has a time");
        let (time, level) = rest.split_once('/').unwrap_or((rest, ""));
        let (time, name) = (time.parse().unwrap(), Value::Text(Cow::Owned(body.into())));
        let mut record = Self::of(match body.starts_with("line") {
            true => crate::named_line(body.into(), time),
            false => Log {
                time,
                ..Log::default()
            },
        });
        if body == "uid" || body.starts_with(char::is_uppercase) {
            record
                .log
                .attributes
                .push(("log.record.uid".into(), name.clone()));
        }
        if body == "instance" {
            (record.origin.resource).push(("service.instance.id".into(), "x".into()));
        }
        if level == "SHOP" {
            record.origin.resource[0].1 = "shop".into();
        }
        (record.log.body, record.is_span) = (name, body == "span");
        record.level = ["DEBUG", "INFO"].into_iter().find(|it| *it == level);
        record.rejection = (text.starts_with('!').then_some(Rejection::TooOld))
            .or(text.ends_with('!').then_some(Rejection::TooNew));
        record
    }

    fn service(&self) -> &str {
        match attribute(&self.origin.resource, "service.name") {
            Some(Value::Text(name)) => name,
            _ => "",
        }
    }

    fn body(&self) -> String {
        self.log.body.to_text()
    }

    fn span(&self) -> Span<'static> {
        Span {
            start: self.log.time,
            ..Span::new(TraceId([1; 16]), SpanId([1; 8]))
        }
    }

    /// Of its row, if that has this `time`.
    fn fingerprint(&self, time: Nanos, delivery: Option<Delivery>) -> Fingerprint {
        let (mut fingerprinter, mut log) = (
            Fingerprinter::new(&Tenant::default(), Signal::Logs),
            self.log.clone(),
        );
        log.time = time;
        crate::strip_line(&mut log);
        match self.is_span {
            true => fingerprinter.span(&self.origin, &self.span(), delivery),
            false => fingerprinter.log(&self.origin, &log, delivery),
        }
    }

    fn content(&self, time: Nanos) -> u64 {
        self.fingerprint(time, None).hash as u64
    }
}

/// A request as it is sent.
#[derive(Clone, Debug, Default, PartialEq)]
struct Request {
    key: Option<&'static [u8]>,
    requires_certainty: bool,
    blocks: Vec<Vec<Record>>,
}

impl Request {
    /// It may begin with `key:` or `other key:`, or with `certain:` if its sender cannot be told of rejections. `|` ends
    /// a block.
    fn parse(text: &str) -> Self {
        let (how, text) = text.split_once(':').unwrap_or(("", text));
        let block = |text: &str| text.split_whitespace().map(Record::parse).collect();
        Self {
            key: ["key", "other key"]
                .into_iter()
                .find(|it| *it == how)
                .map(str::as_bytes),
            requires_certainty: how == "certain",
            blocks: text.split('|').map(block).collect(),
        }
    }
}

#[derive(Clone, Debug)]
struct Row {
    record: Record,
    time: Nanos,
    delivery: Option<Delivery>,
    fingerprint: Fingerprint,
    /// What it has in `_name`.
    name: Option<String>,
    /// Whether it was sent at feature level 3.
    is_of_level_3: bool,
    /// Whether something of it is masked, so that only its seal can be compared.
    is_masked: bool,
    /// Its block, and its place in its request.
    place: (usize, usize),
    version: Version,
    /// Only its tombstone is left.
    is_purged: bool,
}

impl Row {
    /// As a reader works it out from what is stored.
    fn stored_fingerprint(&self, delivery: Option<Delivery>) -> Fingerprint {
        let seal = || sealer().record(self.record.fingerprint(self.time, None));
        match self.is_masked {
            true => fingerprinter().sealed(seal(), delivery),
            false => self.record.fingerprint(self.time, delivery),
        }
    }

    fn stored_content(&self) -> u64 {
        let content = self.record.content(self.time);
        if self.is_masked {
            sealer().content(content)
        } else {
            content
        }
    }
}

fn sealer() -> Sealer {
    Sealer::new(&[7; 32], &Tenant::default())
}

fn fingerprinter() -> Fingerprinter {
    Fingerprinter::new(&Tenant::default(), Signal::Logs)
}

/// A request that has been decoded.
#[derive(Clone)]
struct Try {
    identity: Identity,
    rows: Vec<Row>,
}

/// A batch that has been decided, and is yet to be committed.
struct Flush {
    tries: Vec<Try>,
    selection: Selection,
    asked_after: Version,
}

impl Flush {
    fn file(&self) -> FileIds {
        let identities = self.tries.iter().map(|it| &it.identity).collect_vec();
        decode(&encode(&FileIds::of(&identities, &self.selection, None))).unwrap()
    }

    fn is_kept(&self, request: usize, row: usize) -> bool {
        (self.selection.kept_rows[request].as_ref()).is_none_or(|it| it[row])
    }

    /// For each request a mark for each row, `+` if it is kept. Then how many rows its sender is told equal stored
    /// ones, and after a `!` how many have been dropped, if any.
    fn marks(&self) -> Vec<String> {
        let marks = |(number, it): (usize, &Try)| {
            let rows =
                (0..it.rows.len()).map(|row| ["-", "+"][usize::from(self.is_kept(number, row))]);
            let count = |before: &str, count: u32| (count > 0).then(|| format!("{before}{count}"));
            let told = [
                count("", self.selection.equal_rows[number]),
                count("!", self.selection.dropped_rows[number]),
            ];
            rows.collect::<String>() + &told.into_iter().flatten().join("")
        };
        self.tries.iter().enumerate().map(marks).collect()
    }
}

#[derive(Clone)]
pub(crate) struct Store {
    lasting: Ids,
    short_lived: Ids,
    /// Dropped ones stay, as they do in their files.
    rows: Vec<Row>,
    version: Version,
    horizon: IdHorizon,
    floors: Vec<Expiry>,
    /// Whether a rule rejects all DEBUG logs that state a time.
    has_rule: bool,
    /// Whether it is at feature level 3.
    has_links: bool,
    /// Which records it masks, by a bit for each of 64 classes. `None` if it never has masked any.
    masking: Option<u64>,
    now: Nanos,
}

impl Default for Store {
    fn default() -> Self {
        Self {
            lasting: Ids::default(),
            short_lived: Ids::default(),
            rows: Vec::new(),
            version: Version(0),
            horizon: IdHorizon::default(),
            floors: Vec::new(),
            has_rule: false,
            has_links: true,
            masking: None,
            now: START,
        }
    }
}

impl Store {
    fn with(request: &str) -> Self {
        Self::default().then(request)
    }

    /// Its first request is stored below feature level 3.
    fn without_links(request: &str) -> Self {
        let older = Self {
            has_links: false,
            ..Self::default()
        };
        Self {
            has_links: true,
            ..older.then(request)
        }
    }

    fn then(mut self, request: &str) -> Self {
        self.send(request);
        self
    }

    fn all_so_far(&self) -> Cutoff {
        Cutoff::through(Some(self.version), Some(self.now))
    }

    fn expired(&self) -> Self {
        let mut store = self.clone();
        (store.short_lived, store.horizon.expired) = (Ids::default(), self.all_so_far());
        store.horizon.expired_pairs = Some(self.horizon.expired_pairs());
        store
    }

    /// As release 0.2 leaves it, if all its logs state their time.
    fn without_pairs(&self) -> Self {
        let mut store = self.expired();
        store.lasting[IdKind::Block] = IdSet::default();
        store.lasting[IdKind::Record] = IdSet::default();
        store.horizon.expired_pairs = None;
        (store.rows.iter_mut()).for_each(|it| it.fingerprint = it.fingerprint.with_link(None));
        store
    }

    fn without_ids(&self) -> Self {
        let mut store = self.expired();
        (store.lasting, store.horizon.lost) = (Ids::default(), self.all_so_far());
        store
    }

    /// As an ingester leaves it that has met the loss, and has read the ids in `_name` back.
    fn with_only_the_ids_in_rows(&self) -> Self {
        let mut ids = StoredRowIds::new(&Tenant::default(), Signal::Logs);
        for Row {
            name, time, record, ..
        } in &self.rows
        {
            if let Some(name) = name {
                ids.add_name(name, *time, RowClass::of(record.service(), record.level));
            }
        }
        Self {
            lasting: (ids.finish().iter()).fold(Ids::default(), |all, it| all.merged(it)),
            ..self.without_ids()
        }
    }

    /// As a leader of release 0.2 leaves its receipts.
    fn without_descriptions(&self) -> Self {
        let strip =
            |(id, receipt): crate::Item| (id, receipt.map(|it| it.stored_as(StoredAs::default())));
        let lasting = Ids::from_fn(|kind| self.lasting[kind].iter().map(strip).collect());
        Self {
            lasting,
            ..self.clone()
        }
    }

    /// Purges the rows of that `time`.
    fn purged(&self, time: Nanos) -> Self {
        self.purged_if(|it| it.time == time)
    }

    fn purged_if(&self, is_purged: impl Fn(&Row) -> bool) -> Self {
        let mut store = self.clone();
        for row in store
            .rows
            .iter_mut()
            .filter(|it| is_purged(it) && !self.is_dropped(it))
        {
            row.is_purged = true;
            store.horizon.purged_before = store.horizon.purged_before.max(row.time + 1);
        }
        store
    }

    /// Has a rule drop all the DEBUG logs so far.
    fn dropped(&self) -> Self {
        let (mut store, selector) = (self.clone(), Selector::Level("DEBUG".into()));
        store.floors = vec![Expiry {
            selector,
            before: self.now,
        }];
        store
    }

    fn is_dropped(&self, row: &Row) -> bool {
        row.time < self.horizon.dropped_before
            || (self.floors.iter())
                .any(|it| it.covers(row.record.service(), row.record.level, row.time))
    }

    fn live_rows(&self) -> impl Iterator<Item = &Row> {
        self.rows
            .iter()
            .filter(|it| !it.is_purged && !self.is_dropped(it))
    }

    fn decode(&mut self, request: &Request) -> Try {
        let (mut builder, mut rows) = (
            IdentityBuilder::new(&Tenant::default(), Signal::Logs, request.key),
            Vec::new(),
        );
        if request.requires_certainty {
            builder.require_certainty();
        }
        if self.has_links {
            builder.link_rows();
        }
        if self.masking.is_some() {
            builder.seal_with(sealer());
        }
        let mut places = 0..;
        for (block, records) in request.blocks.iter().enumerate() {
            for (record, place) in records.iter().zip(&mut places) {
                let time = if record.log.time == 0 {
                    self.now
                } else {
                    record.log.time
                };
                self.now += 1;
                let row = Row {
                    record: record.clone(),
                    time,
                    delivery: None,
                    fingerprint: Fingerprint::from_bytes([0; 21]),
                    name: None,
                    is_of_level_3: self.has_links,
                    is_masked: self
                        .masking
                        .is_some_and(|it| it >> (record.content(0) % 64) & 1 == 1),
                    place: (block, place),
                    version: Version(0),
                    is_purged: false,
                };
                let is_old = self.is_dropped(&row)
                    || self.has_rule && record.level == Some("DEBUG") && time < START;
                let verdict =
                    (record.rejection.or(is_old.then_some(Rejection::TooOld))).map_or(Ok(()), Err);
                match record.is_span {
                    true => builder.add_span(&record.origin, &record.span(), time, verdict),
                    false => builder.add_log(&record.origin, &record.log, time, verdict),
                }
                rows.extend(verdict.is_ok().then_some(row));
            }
            builder.end_block().unwrap();
        }
        let mut identity = builder.finish().unwrap();
        identity.note_rows(rows.iter().map(|it| (it.record.service(), it.record.level)));
        let deliveries = identity.deliveries(self.now as u32).into_iter().flatten();
        std::iter::zip(&mut rows, deliveries).for_each(|(row, delivery)| row.delivery = delivery);
        let links = identity
            .links()
            .into_iter()
            .flatten()
            .chain(std::iter::repeat(None));
        for (row, link) in std::iter::zip(&mut rows, links) {
            row.fingerprint = row.stored_fingerprint(row.delivery).with_link(link);
        }
        if identity.has_record_names() {
            let names = identity.record_names(std::iter::repeat(false));
            std::iter::zip(&mut rows, names).for_each(|(row, name)| row.name = name);
        }
        Try { identity, rows }
    }

    /// Only those that are `asked` about.
    fn stored(&self, asked: &Ids) -> Ids {
        Ids::from_fn(|kind| {
            let found = asked[kind].iter().filter_map(|it| {
                self.lasting[kind]
                    .get(it.0)
                    .or(self.short_lived[kind].get(it.0))
            });
            found
                .filter(|it| newest_row(it) >= self.horizon.dropped_before)
                .collect()
        })
    }

    fn decide(&self, mut tries: Vec<Try>) -> Flush {
        tries.retain(|it| !it.rows.is_empty());
        let mut known = Known {
            horizon: self.horizon,
            ..Known::default()
        };
        loop {
            let identities = tries.iter().map(|it| &it.identity).collect_vec();
            let all = Selection::of_new(&identities).ids;
            known.stored = self.stored(&Identity::question(&identities, &all));
            let unsealed = Known {
                stored: self.stored(&Identity::unsealed_question(&identities)),
                ..known.clone()
            };
            known.add_unsealed(&unsealed, &identities);
            let gains = |it: &mut Try| {
                (it.identity
                    .take_further_ids(&known.stored, &all, &self.floors))
                .unwrap()
            };
            if !tries.iter_mut().map(gains).collect_vec().contains(&true) {
                break;
            }
        }
        let needs_floors = tries
            .iter()
            .any(|it| it.identity.needs_floors(&known, &self.floors));
        let floors = if needs_floors { &self.floors[..] } else { &[] };
        let mut findings = vec![Findings::default(); tries.len()];
        // Old rows, all rows, tombstones at stored times, and gaps after each of those.
        for _ in 0..8 {
            let requests = izip!(&tries, &findings).map(|it| (&it.0.identity, it.1));
            match Selection::of(&requests.collect_vec(), &known, floors) {
                Ok(selection) => {
                    return Flush {
                        tries,
                        selection,
                        asked_after: self.version,
                    };
                }
                Err(searches) => izip!(&tries, &mut findings, &searches)
                    .for_each(|it| self.find(it.0, it.1, it.2)),
            }
        }
        panic!("its searches do not end");
    }

    fn find(&self, Try { identity, rows }: &Try, findings: &mut Findings, search: &Search) {
        let mut sought = Vec::new();
        for &probe in &search.probes {
            let Row {
                record, delivery, ..
            } = &rows[probe.row as usize];
            if probe.depth == Depth::AnyTombstone {
                let is_there = |it: &Row| {
                    it.is_purged && (it.time, it.record.service()) == (probe.time, record.service())
                };
                findings.note_tombstone(probe, self.rows.iter().any(is_there));
                continue;
            }
            let (key, content) = (identity.delivery_of_key(), || record.content(probe.time));
            let fingerprint = |it| record.fingerprint(probe.time, it);
            sought.push(match identity.unsealed() {
                Some(it) => Sought::in_any_form(
                    (it, &mut fingerprinter()),
                    probe.row,
                    *delivery,
                    key,
                    content(),
                    fingerprint,
                ),
                None => Sought::new(probe.row, *delivery, key, content, fingerprint),
            });
        }
        let newest = search
            .probes
            .iter()
            .map(|it| it.depth.newest_version(self.horizon))
            .max()
            .flatten();
        let (mut equal, mut blocks) = (
            EqualRows::of(&sought),
            BlockTimes::of(identity.gaps_to_check(findings).into_iter()),
        );
        for row in &self.rows {
            if row.is_purged {
                let delivery = crate::tombstone_delivery(row.delivery, row.fingerprint.link);
                equal.add_purged(
                    Fingerprint::from_bytes(row.stored_fingerprint(delivery).to_bytes()),
                    row.stored_content(),
                );
            } else if Some(row.version) <= newest && !self.is_dropped(row) {
                equal.add(row.fingerprint);
            }
            let resource = fingerprinter().resource(&row.record.origin);
            let resource = if row.is_masked {
                sealer().resource(resource)
            } else {
                resource
            };
            let block = (row.delivery).and_then(|it| BlockTimes::block_of(it, resource));
            block.inspect(|&block| blocks.add(block, row.time));
        }
        match search.wants_gaps {
            true => blocks.note_in(findings, identity),
            false if search.is_empty() => {}
            false => equal.note_in(findings, identity, &search.probes, &sought),
        }
    }

    /// Returns false if a registrar would refuse it.
    fn commit(&mut self, flush: &Flush) -> bool {
        if flush.selection.is_empty() {
            return true;
        }
        let (mut ids, stored) = (
            Ids::clone(&flush.selection.ids),
            self.stored(&flush.selection.ids),
        );
        let revision = |ids: &Ids, kind, id| Some(ids[kind].get(id)?.1?.notes.revision);
        if stored
            .iter()
            .any(|(kind, id)| revision(&ids, kind, id) <= revision(&stored, kind, id))
        {
            assert_ne!(
                flush.asked_after, self.version,
                "it conflicts with ids that it was told of"
            );
            return false;
        }
        let added = flush.file().into_added();
        assert!(
            IdKind::ALL.iter().all(|&it| added[it] == ids[it]),
            "its file has other ids"
        );
        for kind in IdKind::ALL {
            let [lasting, short_lived] = ids.take_families(kind);
            self.lasting[kind] = self.lasting[kind].merged(&lasting);
            self.short_lived[kind] = self.short_lived[kind].merged(&short_lived);
        }
        self.version.0 += 1;
        for (number, it) in flush.tries.iter().enumerate() {
            let mut rows = it.rows.clone();
            let kept = flush.selection.kept_rows[number]
                .iter()
                .filter(|_| self.has_links);
            for (row, ties) in
                kept.flat_map(|kept| it.identity.carried_ties(kept, &flush.selection.ids))
            {
                rows[row].name.get_or_insert_default().push_str(&ties);
            }
            let kept = rows
                .iter()
                .enumerate()
                .filter(|it| flush.is_kept(number, it.0));
            (self.rows).extend(kept.map(|it| Row {
                version: self.version,
                ..it.1.clone()
            }));
        }
        true
    }

    /// Stores one batch, and returns its [`Flush::marks`].
    fn send_all(&mut self, requests: impl IntoIterator<Item = Request>) -> Vec<String> {
        let tries = requests.into_iter().map(|it| self.decode(&it)).collect();
        let flush = self.decide(tries);
        assert!(self.commit(&flush));
        flush.marks()
    }

    fn send(&mut self, request: &str) -> String {
        self.send_all([Request::parse(request)]).concat()
    }

    /// Stores one batch, and returns the ids of its file.
    pub fn upload(&mut self, requests: &[&str]) -> FileIds {
        let tries = requests
            .iter()
            .map(|it| self.decode(&Request::parse(it)))
            .collect();
        let flush = self.decide(tries);
        assert!(self.commit(&flush));
        flush.file()
    }

    pub fn send_log(&mut self, log: Log<'static>) -> String {
        let blocks = vec![vec![Record::of(log)]];
        (self.send_all([Request {
            blocks,
            ..Request::default()
        }]))
        .concat()
    }

    #[track_caller]
    fn check(&self, request: &str, expected: &str) {
        assert_eq!(self.clone().send(request), expected, "{request}");
    }
}
