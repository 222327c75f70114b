//! What a masked row keeps of the record that was sent. `stratum_dedup` gives it its meaning.
//!
//! It is a fourth part of the row's mark (`as_sent`), where a reader that knows nothing of it passes over it.

use std::sync::Arc;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64};

use super::{Row, Rows, Values, as_sent::SEPARATOR};
use crate::Fixed;

/// Hashes under a secret. Two masked rows are alike just if these are, whatever was masked in either.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal {
    /// Of what the record's id covers.
    pub record: u128,
    /// Of all that its sender stated.
    pub content: u64,
    /// Of its resource.
    pub resource: u32,
}

impl Rows {
    /// Gives each row the next of the `seals`. It must have no delivery yet.
    #[must_use]
    pub fn sealed(self, seals: &mut impl Iterator<Item = Option<Seal>>) -> Self {
        let mut table = Arc::unwrap_or_clone(self.0);
        for (row, seal) in (0..table.len()).zip(seals) {
            let Some(Seal {
                record,
                content,
                resource,
            }) = seal
            else {
                continue;
            };
            let mut types = table.str(table.cell(Fixed::Types, row)).to_owned();
            let separators = if types.contains(SEPARATOR) { 1 } else { 4 };
            types.extend(std::iter::repeat_n(SEPARATOR, separators));
            BASE64.encode_string(
                [
                    &record.to_le_bytes()[..],
                    &content.to_le_bytes(),
                    &resource.to_le_bytes(),
                ]
                .concat(),
                &mut types,
            );
            let cell = table.store(&types);
            if let Values::Texts(cells) = &mut table.fixed[Fixed::Types as usize] {
                cells[row] = cell;
            }
        }
        table.text.shrink_to_fit();
        table.into()
    }
}

impl Row<'_> {
    /// `None` unless something of it was masked.
    pub fn seal(self) -> Option<Seal> {
        let (text, mut bytes) = (
            self.table.types(self.number).0.split(SEPARATOR).nth(4)?,
            [0; 28],
        );
        BASE64.decode_slice(text, &mut bytes).ok()?;
        Some(Seal {
            record: u128::from_le_bytes(*bytes.first_chunk()?),
            content: u64::from_le_bytes(*bytes[16..].first_chunk()?),
            resource: u32::from_le_bytes(*bytes.last_chunk()?),
        })
    }
}
