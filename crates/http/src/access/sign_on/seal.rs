//! Values that a client carries and cannot change: JSON, and a MAC of it.

use std::time::Duration;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};
use serde::{Serialize, de::DeserializeOwned};

/// Seconds since 1970.
pub type Seconds = u64;

/// A value that can be sealed.
pub trait Sealed: Serialize + DeserializeOwned {
    /// Begins its text, and is covered by the MAC, so that no kind of value passes for another.
    const PREFIX: &str;
}

/// Makes and opens them.
pub struct Seal(pub [u8; 32]);

impl Seal {
    pub fn make<T: Sealed>(&self, value: &T, expires: Seconds) -> String {
        let json = serde_json::to_vec(&(expires, value)).expect("plain data always encodes");
        let text = format!("{}{}", T::PREFIX, BASE64.encode(json));
        let mac = blake3::keyed_hash(&self.0, text.as_bytes());
        format!("{text}.{}", BASE64.encode(mac.as_bytes()))
    }

    /// With the time at which it expires. `None` if it is forged or has expired.
    pub fn open<T: Sealed>(&self, sealed: &str, now: Seconds) -> Option<(T, Seconds)> {
        let (text, mac) = sealed.split_once('.')?;
        // `Hash` compares in constant time.
        let mac = blake3::Hash::from_slice(&BASE64.decode(mac).ok()?).ok()?;
        let text = (mac == blake3::keyed_hash(&self.0, text.as_bytes())).then_some(text)?;
        let json = BASE64.decode(text.strip_prefix(T::PREFIX)?).ok()?;
        let (expires, value): (Seconds, T) = serde_json::from_slice(&json).ok()?;
        (now < expires).then_some((value, expires))
    }
}

pub fn now() -> Seconds {
    std::time::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs()
}

pub fn after(time: Duration) -> Seconds {
    now().saturating_add(time.as_secs())
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Sealed for u8 {
        const PREFIX: &str = "a_";
    }

    impl Sealed for u16 {
        const PREFIX: &str = "b_";
    }

    #[test]
    fn only_what_was_sealed_opens_and_only_in_time() {
        let seal = Seal([1; 32]);
        let sealed = seal.make(&7_u8, 100);
        assert_eq!(seal.open(&sealed, 99), Some((7_u8, 100)));
        assert_eq!(seal.open::<u8>(&sealed, 100), None);
        assert_eq!(Seal([2; 32]).open::<u8>(&sealed, 0), None);
        assert_eq!(seal.open::<u16>(&sealed, 0), None);
        assert_eq!(seal.open::<u16>(&sealed.replacen('a', "b", 1), 0), None);
        for place in 0..sealed.len() {
            let mut changed = sealed.clone().into_bytes();
            changed[place] ^= 1;
            assert_eq!(seal.open::<u8>(str::from_utf8(&changed).unwrap(), 0), None);
            assert_eq!(seal.open::<u8>(&sealed[..place], 0), None);
        }
    }
}
