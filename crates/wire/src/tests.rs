use std::{sync::Arc, time::Duration};

use proptest::{collection::vec, option, prelude::*};
use prost::Message as _;

use crate::*;

#[derive(Clone, Debug, PartialEq)]
struct Ours {
    count: u64,
    time: i64,
    name: Arc<str>,
    limit: Option<u32>,
    steps: Vec<i64>,
    ratio: f64,
    children: Vec<Ours>,
}
message!(Ours { 1 count, 2 time, 3 name, 4 limit, 5 steps, 6 ratio, 300 children });

#[derive(Clone, PartialEq, prost::Message)]
struct Derived {
    #[prost(uint64, tag = 1)]
    count: u64,
    #[prost(sint64, tag = 2)]
    time: i64,
    #[prost(string, tag = 3)]
    name: String,
    #[prost(uint32, optional, tag = 4)]
    limit: Option<u32>,
    #[prost(sint64, repeated, tag = 5)]
    steps: Vec<i64>,
    #[prost(double, tag = 6)]
    ratio: f64,
    #[prost(message, repeated, tag = 300)]
    children: Vec<Derived>,
}

impl From<Ours> for Derived {
    fn from(ours: Ours) -> Self {
        let Ours {
            count,
            time,
            name,
            limit,
            steps,
            ratio,
            children,
        } = ours;
        let children = children.into_iter().map(Self::from).collect();
        Self {
            count,
            time,
            name: name.to_string(),
            limit,
            steps,
            ratio,
            children,
        }
    }
}

fn any_message() -> impl Strategy<Value = Ours> {
    let number = || prop_oneof![-1..2i64, any::<i64>()];
    let fields = (
        number(),
        number(),
        ".{0,60}",
        option::of(0..3u32),
        vec(number(), 0..40),
    );
    let leaf = fields.prop_map(|(count, time, name, limit, steps)| Ours {
        count: count as u64,
        time,
        name: name.into(),
        limit,
        steps,
        ratio: time as f64,
        children: Vec::new(),
    });
    leaf.prop_recursive(3, 200, 9, |inner| {
        (inner.clone(), vec(inner, 0..9)).prop_map(|(one, children)| Ours { children, ..one })
    })
}

proptest! {
    #[test]
    fn the_bytes_are_those_of_prosts_derive(ours in any_message()) {
        let bytes = Derived::from(ours.clone()).encode_to_vec();
        prop_assert_eq!(&encode(&ours), &bytes);
        prop_assert_eq!(decode(&bytes), Ok(ours));
    }

    #[test]
    fn any_bytes_decode_or_fail(ours in any_message(), at: usize, byte: u8) {
        let mut bytes = encode(&ours);
        bytes.insert(at % (bytes.len() + 1), byte);
        _ = (decode::<Ours>(&bytes), decode::<New>(&bytes));
    }
}

#[derive(Debug, PartialEq)]
enum Old {
    Ping,
    Claim { id: u64 },
    Wait(Duration),
}
oneof!(Old { 1 Ping, 2 Claim { 1 id }, 3 Wait(time) });

#[derive(Debug, PartialEq)]
enum New {
    Ping(bool),
    Claim { owner: Option<String>, id: u64 },
    Wait(Duration, Vec<[u8; 2]>),
    Leave,
}
oneof!(New { 1 Ping(loud), 2 Claim { 2 owner, 1 id }, 3 Wait(time, ids), 4 Leave });

#[test]
fn added_fields_are_skipped_by_old_readers_and_empty_in_old_bytes() {
    let check = |old: Old, new: New, old_read_anew: New| {
        assert_eq!(decode(&encode(&old)), Ok(old_read_anew));
        assert_eq!(decode(&encode(&new)), Ok(old));
        assert_eq!(decode(&encode(&new)), Ok(new));
    };
    let (claim, time) = (
        |owner| New::Claim { owner, id: 7 },
        Duration::from_millis(1500),
    );
    check(Old::Ping, New::Ping(true), New::Ping(false));
    check(
        Old::Claim { id: 7 },
        claim(Some(String::new())),
        claim(None),
    );
    check(
        Old::Wait(time),
        New::Wait(time, vec![[0, 0], [1, 2]]),
        New::Wait(time, Vec::new()),
    );
}

#[test]
fn an_added_variant_is_too_new_and_not_malformed() {
    #[derive(Debug, PartialEq)]
    enum Kind {
        Data,
    }
    enumeration!(Kind { 0 Data });
    assert_eq!(
        decode::<Old>(&encode(&New::Leave)),
        Err(Error::TooNew("Old"))
    );
    assert_eq!(decode(&encode(&(0u32,))), Ok((Kind::Data,)));
    assert_eq!(
        decode::<(Kind,)>(&encode(&(1u32,))),
        Err(Error::TooNew("Kind"))
    );
}

#[test]
fn nesting_is_bounded() {
    let mut deep: Ours = decode(&[]).unwrap();
    for _ in 0..=crate::input::DEPTH_MAX {
        deep = Ours {
            children: vec![deep],
            ..decode(&[]).unwrap()
        };
    }
    assert!(matches!(
        decode::<Ours>(&encode(&deep)),
        Err(Error::Malformed(_))
    ));
}
