//! The piece of work that a record is about. All records of a trace share one, and so name the same
//! payment and user.

use super::dice::Dice;

const USERS: u64 = 20_000_000;
const MERCHANTS: u64 = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Context(pub u64);

impl Context {
    pub fn trace_id(self) -> u128 {
        (u128::from(Dice::new(self.0, 1).bits()) << 64) | u128::from(self.0)
    }

    pub(super) fn payment(self) -> u64 {
        Dice::new(self.0, 2).bits() >> 8
    }

    pub(super) fn user(self) -> u64 {
        let mut dice = Dice::new(self.0, 3);
        (dice.fraction() * dice.fraction() * USERS as f64) as u64
    }

    /// A user keeps one address. None begins with 10, as the company's own do.
    pub(super) fn client_address(self) -> u64 {
        (23 << 24) + Dice::new(self.user(), 4).below(200 << 24)
    }

    pub(super) fn merchant(self) -> u64 {
        Dice::new(self.0, 5).skewed(MERCHANTS)
    }

    pub(super) fn amount_cents(self) -> u64 {
        99 + Dice::new(self.0, 6).skewed(2_000) * 25
    }

    pub(super) fn currency(self) -> u64 {
        Dice::new(self.merchant(), 7).skewed(CURRENCIES.len() as u64)
    }

    pub(super) fn request(self) -> u64 {
        Dice::new(self.0, 8).bits()
    }
}

pub(super) const CURRENCIES: [&str; 8] = ["USD", "EUR", "GBP", "CAD", "JPY", "BRL", "AUD", "SGD"];

pub(super) fn payment_id(payment: u64) -> String {
    format!("pay_{payment:014x}")
}

pub(super) fn user_id(user: u64) -> String {
    format!("usr_{}", 10_000_000 + user * 2_654_435_761 % 89_999_999)
}

pub(super) fn merchant_id(merchant: u64) -> String {
    format!("mer_{}", 10_000 + merchant * 7_919 % 89_989)
}

pub(super) fn address(bits: u64) -> String {
    std::net::Ipv4Addr::from_bits(bits as u32).to_string()
}

pub(super) fn uuid(request: u64) -> String {
    let rest = Dice::new(request, 9).bits();
    let (first, second, third) = (request >> 32, (request >> 16) & 0xffff, request & 0xfff);
    format!(
        "{first:08x}-{second:04x}-4{third:03x}-{:04x}-{:012x}",
        0x8000 | (rest >> 50),
        rest & 0xffff_ffff_ffff
    )
}
