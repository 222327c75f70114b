//! Protobuf's wire format, read in place.

use std::borrow::Cow;

/// Groups are obsolete and OTLP has none, but a parser must be able to skip them.
const GROUP_DEPTH_MAX: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed(pub &'static str);

const CUT_SHORT: Malformed = Malformed("a field is cut short");
const WRONG_TYPE: Malformed = Malformed("a field has the wrong wire type");

#[derive(Clone, Copy, Debug)]
pub enum Field<'a> {
    Varint(u64),
    Fixed64(u64),
    Bytes(&'a [u8]),
    Fixed32(u32),
    GroupStart,
    GroupEnd,
}

impl<'a> Field<'a> {
    pub fn varint(self) -> Result<u64, Malformed> {
        if let Self::Varint(number) = self {
            Ok(number)
        } else {
            Err(WRONG_TYPE)
        }
    }

    pub fn uint32(self) -> Result<u32, Malformed> {
        self.varint().map(|number| number as u32)
    }

    pub fn fixed64(self) -> Result<u64, Malformed> {
        if let Self::Fixed64(number) = self {
            Ok(number)
        } else {
            Err(WRONG_TYPE)
        }
    }

    pub fn fixed32(self) -> Result<u32, Malformed> {
        if let Self::Fixed32(number) = self {
            Ok(number)
        } else {
            Err(WRONG_TYPE)
        }
    }

    pub fn bytes(self) -> Result<&'a [u8], Malformed> {
        if let Self::Bytes(bytes) = self {
            Ok(bytes)
        } else {
            Err(WRONG_TYPE)
        }
    }

    /// Bytes that are not UTF-8 become U+FFFD. Collectors pass on what they read from files, and
    /// one bad byte must not cost the thousands of records around it.
    #[inline]
    pub fn text(self) -> Result<Cow<'a, str>, Malformed> {
        let bytes = self.bytes()?;
        Ok(str::from_utf8(bytes).map_or_else(|_| String::from_utf8_lossy(bytes), Cow::Borrowed))
    }
}

/// The fields of one message that have not been read yet.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    /// The next field and its number.
    #[inline(always)]
    pub fn read(&mut self) -> Result<Option<(u32, Field<'a>)>, Malformed> {
        if self.0.is_empty() {
            return Ok(None);
        }
        let (number, field) = self.field()?;
        match field {
            Field::GroupStart => self.skip_group(number, 0)?,
            Field::GroupEnd => return Err(Malformed("a group ends that never began")),
            _ => {}
        }
        Ok(Some((number, field)))
    }

    #[inline(always)]
    fn field(&mut self) -> Result<(u32, Field<'a>), Malformed> {
        let key = u32::try_from(self.varint()?).ok().filter(|key| *key >= 8);
        let key = key.ok_or(Malformed("a field's number is out of range"))?;
        let field = match key & 7 {
            0 => Field::Varint(self.varint()?),
            1 => Field::Fixed64(u64::from_le_bytes(self.array()?)),
            2 => {
                let length = usize::try_from(self.varint()?).map_err(|_| CUT_SHORT)?;
                Field::Bytes(self.0.split_off(..length).ok_or(CUT_SHORT)?)
            }
            3 => Field::GroupStart,
            4 => Field::GroupEnd,
            5 => Field::Fixed32(u32::from_le_bytes(self.array()?)),
            _ => return Err(Malformed("a field has an unknown wire type")),
        };
        Ok((key >> 3, field))
    }

    #[inline(always)]
    fn varint(&mut self) -> Result<u64, Malformed> {
        match self.0 {
            [byte @ ..0x80, rest @ ..] => {
                self.0 = rest;
                Ok(u64::from(*byte))
            }
            _ => prost::encoding::decode_varint(&mut self.0)
                .map_err(|_| Malformed("a varint is invalid")),
        }
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N], Malformed> {
        let (array, rest) = self.0.split_first_chunk().ok_or(CUT_SHORT)?;
        self.0 = rest;
        Ok(*array)
    }

    #[cold]
    fn skip_group(&mut self, group: u32, depth: usize) -> Result<(), Malformed> {
        loop {
            match self.field()? {
                (number, Field::GroupEnd) if number == group => return Ok(()),
                (number, Field::GroupStart) if depth < GROUP_DEPTH_MAX => {
                    self.skip_group(number, depth + 1)?
                }
                (_, Field::GroupStart | Field::GroupEnd) => {
                    return Err(Malformed("groups are badly nested"));
                }
                _ => {}
            }
        }
    }
}
