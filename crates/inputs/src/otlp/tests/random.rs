//! Requests as no encoder would write them: fields in any order, repeated, missing and unknown.

use prost::encoding::{self, WireType, encode_key};
use rand::{
    Rng, SeedableRng,
    rngs::SmallRng,
    seq::{IndexedRandom, SliceRandom},
};
use stratum_model::Signal;

use crate::otlp::schema::{self, Schema, Type};

pub fn request(signal: Signal, seed: u64) -> Vec<u8> {
    message(
        schema::request(signal),
        0,
        &mut SmallRng::seed_from_u64(seed),
    )
}

fn message(schema: &Schema, depth: usize, rng: &mut SmallRng) -> Vec<u8> {
    let mut fields = Vec::new();
    for (name, number, kind) in schema.0 {
        let counts: &[usize] = match depth {
            0..4 => &[0, 1, 1, 1, 1, 2],
            4..8 => &[0, 0, 1, 1, 2],
            _ => &[0],
        };
        fields.extend(
            (0..*counts.choose(rng).unwrap()).map(|_| field(name, *number, kind, depth, rng)),
        );
    }
    if rng.random_ratio(1, 4) {
        let mut unknown = field(
            "",
            99,
            [Type::Text, Type::Int64, Type::Fixed32, Type::Double]
                .choose(rng)
                .unwrap(),
            0,
            rng,
        );
        if rng.random() {
            let mut group = Vec::new();
            encode_key(77, WireType::StartGroup, &mut group);
            group.append(&mut unknown);
            encode_key(77, WireType::EndGroup, &mut group);
            unknown = group;
        }
        fields.push(unknown);
    }
    fields.shuffle(rng);
    fields.concat()
}

fn field(name: &str, number: u32, kind: &Type, depth: usize, rng: &mut SmallRng) -> Vec<u8> {
    let mut out = Vec::new();
    let integer = *[0, 1, 2, 3, 300, u64::MAX, rng.random()]
        .choose(rng)
        .unwrap();
    match kind {
        Type::Repeated(kind) => return field(name, number, kind, depth, rng),
        Type::Message(schema) => {
            encoding::bytes::encode(number, &message(schema, depth + 1, rng), &mut out)
        }
        Type::Text => {
            let text = ["", "a", "b", "é\"\\\n\u{1f600}", &"long".repeat(40)]
                .choose(rng)
                .unwrap()
                .to_string();
            encoding::string::encode(number, &text, &mut out);
        }
        Type::Hex | Type::Base64 => {
            let length = if rng.random_ratio(1, 8) {
                5
            } else if name == "traceId" {
                16
            } else {
                8
            };
            encoding::bytes::encode(
                number,
                &integer.to_le_bytes().repeat(2)[..length].to_vec(),
                &mut out,
            );
        }
        Type::Bool | Type::Int64 | Type::Uint32 | Type::Enum(_) => {
            encoding::uint64::encode(number, &integer, &mut out)
        }
        Type::Fixed32 => encoding::fixed32::encode(number, &(integer as u32), &mut out),
        Type::Fixed64 => encoding::fixed64::encode(number, &integer, &mut out),
        Type::Double => encoding::double::encode(number, &(integer as i64 as f64 / 7.0), &mut out),
    }
    out
}
