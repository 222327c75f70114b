//! SQL's three-valued logic, for rows of which only something is known.

use std::ops::BitOr;

/// Which of true, false and NULL a test may give for some rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Truth(u8);
stratum_wire::newtype!(Truth(u8));

impl Truth {
    /// For every row.
    pub const TRUE: Self = Self(1);
    /// For every row.
    pub const FALSE: Self = Self(2);
    /// For every row.
    pub const NULL: Self = Self(4);
    /// Nothing is known.
    pub const ANY: Self = Self(7);

    /// For keeping many.
    pub fn to_byte(self) -> u8 {
        self.0
    }

    /// Undoes [`Self::to_byte`].
    pub fn from_byte(byte: u8) -> Self {
        Self(byte)
    }

    /// Whether some of the rows may pass.
    pub fn may_pass(self) -> bool {
        self.has(Self::TRUE)
    }

    /// Whether all the rows pass, or none does.
    pub fn is_decided(self) -> bool {
        self == Self::TRUE || !self.may_pass()
    }

    /// `NOT`.
    pub fn negated(self) -> Self {
        Self(self.0 & 4 | (self.0 & 1) << 1 | (self.0 & 2) >> 1)
    }

    /// `IS NOT TRUE`.
    pub fn not_true(self) -> Self {
        Self::possible(self != Self::TRUE, self.may_pass(), false)
    }

    /// `AND`, of tests that are not known to depend on each other.
    pub fn and(self, other: Self) -> Self {
        let is_null_with = |one: Self, other: Self| one.has(Self::NULL) && other != Self::FALSE;
        Self::possible(
            self.may_pass() && other.may_pass(),
            self.has(Self::FALSE) || other.has(Self::FALSE),
            is_null_with(self, other) || is_null_with(other, self),
        )
    }

    /// `OR`, likewise.
    pub fn or(self, other: Self) -> Self {
        self.negated().and(other.negated()).negated()
    }

    fn has(self, value: Self) -> bool {
        self.0 & value.0 != 0
    }

    fn possible(is_true: bool, is_false: bool, is_null: bool) -> Self {
        Self(u8::from(is_true) | u8::from(is_false) << 1 | u8::from(is_null) << 2)
    }
}

impl From<Option<bool>> for Truth {
    fn from(value: Option<bool>) -> Self {
        Self::possible(value == Some(true), value == Some(false), value.is_none())
    }
}

/// Either may be the case.
impl BitOr for Truth {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operator_gives_exactly_what_its_operands_allow() {
        let values = |set: Truth| {
            let all = [Some(true), Some(false), None].into_iter();
            all.filter(move |&value| set.has(value.into()))
        };
        let and = |one, other| match (one, other) {
            (Some(false), _) | (_, Some(false)) => Some(false),
            _ => one.and(other),
        };
        let all =
            |results: Vec<Option<bool>>| results.into_iter().map(Truth::from).reduce(BitOr::bitor);
        for one in (1..8).map(Truth) {
            let not_true = values(one).map(|it| Some(it != Some(true)));
            assert_eq!(all(not_true.collect()), Some(one.not_true()));
            for other in (1..8).map(Truth) {
                let both = values(one).flat_map(|a| values(other).map(move |b| and(a, b)));
                assert_eq!(all(both.collect()), Some(one.and(other)));
            }
        }
    }
}
