//! Cuts a reply into the parts that are wanted, as it arrives.
//!
//! Each byte is copied once, into a buffer that its part keeps alone and that the cache can take as it is.
//! The gaps between parts are never copied, and no buffer has the size of the whole reply.

use std::ops::Range;

use bytes::Bytes;

/// The part of one reply that has arrived.
pub(crate) struct Body<'a> {
    /// In the order of their starts. They may overlap.
    wanted: &'a [Range<u64>],
    parts: Vec<Vec<u8>>,
    /// The offset in the object of the next byte to arrive.
    pub position: u64,
}

impl<'a> Body<'a> {
    /// For a `reply` that has this range of the object.
    pub fn new(wanted: &'a [Range<u64>], reply: Range<u64>) -> Self {
        let length = |it: &Range<u64>| it.end.min(reply.end).saturating_sub(it.start) as usize;
        Self {
            wanted,
            parts: wanted.iter().map(length).map(Vec::with_capacity).collect(),
            position: reply.start,
        }
    }

    /// The parts of a reply that is all here, and begins with the first of them.
    pub fn cut(wanted: &'a [Range<u64>], reply: Bytes) -> Vec<Bytes> {
        if wanted.len() == 1 {
            return vec![reply];
        }
        let start = wanted[0].start;
        let mut body = Self::new(wanted, start..start + reply.len() as u64);
        body.push(&reply);
        body.finish()
    }

    pub fn push(&mut self, chunk: &[u8]) {
        let (start, end) = (self.position, self.position + chunk.len() as u64);
        let begun = self.wanted.iter().take_while(|it| it.start < end);
        for (wanted, part) in begun.zip(&mut self.parts).filter(|it| it.0.end > start) {
            let [from, to] = [wanted.start.max(start), wanted.end.min(end)];
            part.extend_from_slice(&chunk[(from - start) as usize..(to - start) as usize]);
        }
        self.position = end;
    }

    /// One for each wanted range. Those in which the reply ended are short.
    pub fn finish(self) -> Vec<Bytes> {
        self.parts.into_iter().map(Bytes::from).collect()
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn the_parts_are_the_same_however_the_reply_arrives_and_wherever_it_ends() {
        for seed in 0..2000 {
            let random = &mut SmallRng::seed_from_u64(seed);
            let object = Vec::from_iter((0..random.random_range(60..120)).map(|it| it as u8));
            let mut wanted = Vec::from_iter((0..random.random_range(1..6)).map(|_| {
                let start = random.random_range(0..60);
                start..start + random.random_range(1..40)
            }));
            wanted.sort_by_key(|it| it.start);
            let of =
                |it: &Range<u64>| &object[it.start as usize..object.len().min(it.end as usize)];
            let start = wanted[0].start;
            let reply = of(&(start..wanted.iter().map(|it| it.end).max().unwrap()));
            let mut body = Body::new(&wanted, start..start + reply.len() as u64);
            (reply.chunks(random.random_range(1..30))).for_each(|chunk| body.push(chunk));
            let expected = Vec::from_iter(wanted.iter().map(of));
            assert_eq!(body.finish(), expected, "{seed}");
            assert_eq!(Body::cut(&wanted, reply.to_vec().into()), expected);
        }
    }
}
