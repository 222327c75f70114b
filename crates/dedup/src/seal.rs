//! Keeps what is masked from being guessed by its hashes.
//!
//! Ids are hashes of what was sent, under a key that anyone can work out. A card number has so few values that such a hash
//! gives it away. So once a tenant has masked anything, each hash that a write stores is *sealed*: hashed again under a
//! secret. That goes for every record, whatever the masking is by then, so a change of the masking changes no id.
//!
//! | what is stored | how a retry is compared with it |
//! |---|---|
//! | ids | The question has each in both forms, and the answer is read as if all were sealed |
//! | deliveries and links | Either form matches |
//! | a masked row, which keeps the sealed hashes of its record | The record as it was sent is sought in each form that a try of it may have stored |
//!
//! Invariant: `decide` sees the same as in a store that masks nothing. `decide::tests::model` holds that.

use std::fmt;

use siphasher::sip128::SipHasher24;
use stratum_model::{Delivery, Tenant};

use crate::{Fingerprint, Id, IdKind, Identity, Ids, Known, Part, Receipt};

/// Seals one tenant's hashes. SipHash is a pseudorandom function, and takes a quarter of BLAKE3's time for so few bytes.
#[derive(Clone, Copy)]
pub struct Sealer(SipHasher24);

/// Says what a sealed hash is of. None of this may change.
enum Purpose {
    Id = 1,
    Neighbourhood = 2,
    Bits = 3,
    Key = 4,
    Record = 5,
    Content = 6,
    Name = 7,
}

impl Sealer {
    /// In a sealed record, whether it names itself.
    pub(crate) const IS_NAME: u128 = 1 << 127;

    pub fn new(secret: &[u8; 32], tenant: &Tenant) -> Self {
        let key: [u8; 32] = blake3::keyed_hash(secret, tenant.as_str().as_bytes()).into();
        Self(SipHasher24::new_with_key(&key.as_chunks().0[0]))
    }

    fn hash(&self, purpose: Purpose, value: u128) -> u128 {
        let mut bytes = [purpose as u8; 17];
        bytes[1..].copy_from_slice(&value.to_le_bytes());
        self.0.hash(&bytes).as_u128()
    }

    /// Ids that lay together still do.
    fn id(&self, id: Id) -> Id {
        let hash = self.hash(Purpose::Id, id.hash);
        match id.is_timeless() {
            true => Id::timeless(
                self.hash(Purpose::Neighbourhood, id.time as u128) as u64,
                hash,
            ),
            false => Id { hash, ..id },
        }
    }

    /// It is never 0, which in a link stands for no neighbour.
    fn bits(&self, bits: u32) -> u32 {
        (self.hash(Purpose::Bits, bits.into()) as u32).max(1)
    }

    /// For [`Fingerprinter::sealed`](crate::Fingerprinter::sealed), from that of the unmasked row without its delivery.
    pub fn record(&self, unmasked: Fingerprint) -> u128 {
        let hash = self.hash(Purpose::Record, unmasked.with_time_observed(false).hash);
        hash & !Self::IS_NAME | if unmasked.is_name { Self::IS_NAME } else { 0 }
    }

    /// From the content that the tombstone of the unmasked row would have.
    pub fn content(&self, unmasked: u64) -> u64 {
        self.hash(Purpose::Content, unmasked.into()) as u64
    }

    /// From what [`Fingerprinter::resource`](crate::Fingerprinter::resource) gives for the unmasked row.
    pub fn resource(&self, unmasked: u32) -> u32 {
        self.bits(unmasked)
    }

    /// For the row of a line or a document, in place of a uid that is a hash of its text.
    pub fn name(&self, name: &str) -> String {
        let hash = self.hash(Purpose::Name, self.0.hash(name.as_bytes()).as_u128());
        format!("{:024x}", hash >> 32)
    }
}

impl fmt::Debug for Sealer {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Sealer")
    }
}

/// What a sealed request would have stored before its tenant masked anything. It never leaves the memory of nodes.
#[derive(Clone, Copy, Debug)]
pub struct Unsealed {
    pub sealer: Sealer,
    request: Option<Id>,
    key_hash: Option<u64>,
}

impl Unsealed {
    /// That of a row which now has this `sealed` one. The hash of a block is no part of a fingerprint's, and stays.
    pub(crate) fn delivery(&self, sealed: Option<Delivery>) -> Option<Delivery> {
        match (sealed?, self.request) {
            (Delivery::Key(_), _) => self.key_hash.map(Delivery::Key),
            (Delivery::Request(_), Some(id)) => Some(Delivery::Request(id.hash as u32)),
            _ => sealed,
        }
    }
}

impl Identity {
    /// Before any id is derived from its others.
    pub(crate) fn seal(&mut self, sealer: Sealer) {
        let (request, key_hash) = (self.request, self.key_hash);
        self.unsealed = Some(Unsealed {
            sealer,
            request,
            key_hash,
        });
        self.request = request.map(|it| sealer.id(it));
        self.key_hash = key_hash.map(|it| sealer.hash(Purpose::Key, it.into()) as u64);
        self.unsealed_ids = self.parts.iter().map(|it| it.id).collect();
        (self.parts.iter_mut()).for_each(|it| it.id = sealer.id(it.id));
    }

    /// `None` unless it is sealed.
    pub fn unsealed(&self) -> Option<Unsealed> {
        self.unsealed
    }

    /// Has `add_parts` derive further ids from those that it has, once in each form.
    pub(crate) fn derive(&mut self, add_parts: impl Fn(&mut Self)) {
        let swap_forms = |this: &mut Self| {
            let unsealed = this.unsealed.as_mut().expect("it is sealed");
            std::mem::swap(&mut this.request, &mut unsealed.request);
            for (part, id) in std::iter::zip(&mut this.parts, &mut this.unsealed_ids) {
                std::mem::swap(&mut part.id, id);
            }
        };
        if self.unsealed.is_some() {
            swap_forms(self);
            let count = self.parts.len();
            add_parts(self);
            let added = Vec::from_iter(self.parts.drain(count..).map(|it| it.id));
            swap_forms(self);
            self.unsealed_ids.extend(added);
        }
        add_parts(self);
    }

    /// Adds a `part` whose id is made from the hashes of records.
    pub(crate) fn add_unsealed_part(&mut self, part: Part) {
        self.unsealed_ids.extend(self.unsealed.map(|_| part.id));
        self.parts.push(Part {
            id: self.stored_id(part.id),
            ..part
        });
    }

    /// As it stores such an `id`.
    pub(crate) fn stored_id(&self, id: Id) -> Id {
        self.unsealed.map_or(id, |it| it.sealer.id(id))
    }

    /// As its rows keep 32 `bits` of the hash of a block or a neighbour.
    pub(crate) fn stored_bits(&self, bits: u32) -> u32 {
        self.unsealed.map_or(bits, |it| it.sealer.bits(bits))
    }

    /// As any try's rows may.
    pub(crate) fn forms_of(&self, bits: u32) -> [u32; 2] {
        [self.stored_bits(bits), bits]
    }

    /// For a `block` that stands for its key and a resource: the same as a try from before would show it, and a masked row.
    pub(crate) fn other_forms_of_keyed(&self, block: u32) -> Option<[u32; 2]> {
        let (unsealed, key) = (self.unsealed?, self.key_hash? as u32);
        let resource = block ^ key;
        Some([
            unsealed.key_hash? as u32 ^ resource,
            key ^ unsealed.sealer.resource(resource),
        ])
    }

    /// Each of its sealed ids with its kind, after what it was.
    fn id_forms(&self) -> impl Iterator<Item = (Id, IdKind, Id)> {
        let request = self
            .unsealed
            .and_then(|it| Some((it.request?, IdKind::Request, self.request?)));
        let parts = std::iter::zip(&self.unsealed_ids, &self.parts);
        (request.into_iter()).chain(parts.map(|(unsealed, part)| (*unsealed, part.kind, part.id)))
    }

    /// What to ask about for some `requests` besides their [question](Self::question). Nothing, unless they are sealed.
    pub fn unsealed_question(requests: &[&Self]) -> Ids {
        Ids::from_fn(|kind| {
            let all = requests.iter().flat_map(|it| it.id_forms());
            let of_kind = all.filter(|it| it.1 == kind);
            (of_kind.map(|it| (it.0, kind.has_receipts().then(Receipt::default)))).collect()
        })
    }
}

impl Known {
    /// Adds the `answer` to the unsealed question of these `requests`. Its holds do not count: no commit adds such ids any more.
    pub fn add_unsealed(&mut self, answer: &Self, requests: &[&Identity]) {
        self.horizon = self.horizon.join(answer.horizon);
        if answer.stored.is_empty() {
            return;
        }
        let sealed = Ids::from_fn(|kind| {
            let all = requests.iter().flat_map(|it| it.id_forms());
            let of_kind = all.filter(|it| it.1 == kind);
            (of_kind.filter_map(|it| Some((it.2, answer.stored[kind].get(it.0)?.1)))).collect()
        });
        self.stored = self.stored.merged(&sealed);
    }
}
