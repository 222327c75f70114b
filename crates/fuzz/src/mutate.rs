//! Small damage to valid bytes, aimed at lengths, counts and offsets.

use rand::{Rng, rngs::SmallRng};

/// A number at or beside a power of two, or near the largest.
pub fn edge(random: &mut SmallRng) -> u64 {
    let power = 1_u64.checked_shl(random.random_range(0..=66)).unwrap_or(0);
    power.wrapping_add_signed(random.random_range(-1..=1))
}

/// Makes one change, or a few.
pub fn mutate(bytes: &mut Vec<u8>, random: &mut SmallRng) {
    loop {
        // Headers come first.
        let reach = if random.random_ratio(1, 4) {
            bytes.len().min(32)
        } else {
            bytes.len()
        };
        let at = random.random_range(0..reach.max(1));
        let upto = |length: usize| at..bytes.len().min(at + length);
        let some = upto(random.random_range(1..64));
        let (replaced, with) = match random.random_range(0..12) {
            0 | 1 if bytes.get(at).is_some_and(u8::is_ascii_digit) => {
                let length = bytes[at..]
                    .iter()
                    .take_while(|byte| byte.is_ascii_digit())
                    .count();
                (upto(length), edge(random).to_string().into_bytes())
            }
            0..=2 => (
                upto(1),
                vec![bytes.get(at).unwrap_or(&0) ^ 1 << random.random_range(0..8)],
            ),
            3 => (upto(1), vec![random.random()]),
            4 => (upto(1), vec![edge(random) as u8]),
            5 => (upto(4), (edge(random) as u32).to_le_bytes().to_vec()),
            6 => (upto(8), edge(random).to_le_bytes().to_vec()),
            7 | 8 => {
                let length = bytes[at..].iter().take_while(|byte| **byte >= 0x80).count() + 1;
                (upto(length), varint(edge(random)))
            }
            9 => (some, Vec::new()),
            10 => (upto(0), bytes[some].repeat(1 << random.random_range(0..8))),
            _ if random.random() => (upto(bytes.len()), Vec::new()),
            _ => (
                some,
                bytes
                    .iter()
                    .skip(random.random_range(0..=bytes.len()))
                    .take(32)
                    .copied()
                    .collect(),
            ),
        };
        bytes.splice(replaced, with);
        if random.random_ratio(2, 3) {
            return;
        }
    }
}

fn varint(mut number: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    while number >= 0x80 {
        bytes.push(number as u8 | 0x80);
        number >>= 7;
    }
    bytes.push(number as u8);
    bytes
}
