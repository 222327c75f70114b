//! Remembers short texts that did not match. Most of a record's texts are keys and values that the last records had too, and
//! starting a search takes longer than comparing them.

const SLOTS: usize = 512;
const TEXT_BYTES_MAX: usize = 31;

/// Each slot has a length, and a text of that length. At first they all have the empty text, which matches nothing.
pub struct Seen(Box<[[u8; 1 + TEXT_BYTES_MAX]; SLOTS]>);

impl Default for Seen {
    fn default() -> Self {
        Self(Box::new([[0; _]; _]))
    }
}

impl Seen {
    pub const BYTES: usize = SLOTS * (1 + TEXT_BYTES_MAX);

    /// What `is_match` says of the `text`. It is not asked again about one of which it has lately said no.
    #[inline]
    pub fn unless_known(&mut self, text: &[u8], is_match: impl FnOnce() -> bool) -> bool {
        let length = text.len();
        if !(1..=TEXT_BYTES_MAX).contains(&length) {
            return length > 0 && is_match();
        }
        let sample = [text[0], text[length / 2], text[length - 1], length as u8];
        let hash = u32::from_le_bytes(sample).wrapping_mul(0x9e37_79b9);
        let slot = &mut self.0[(hash >> (32 - SLOTS.ilog2())) as usize];
        if usize::from(slot[0]) == length && slot[1..=length] == *text {
            return false;
        }
        let is_match = is_match();
        if !is_match {
            slot[0] = length as u8;
            slot[1..=length].copy_from_slice(text);
        }
        is_match
    }
}
