//! Which texts a search takes for numbers.

/// With this many characters, digits around an `e` are a commit's or a request's id.
const ID_CHARACTERS_MIN: usize = 7;

/// The text as a finite number. `inf`, `NaN` and an id such as `12345e12` are not numbers, and one of
/// them would spoil a whole sum.
pub fn as_number(text: &str) -> Option<f64> {
    let text = text.trim_ascii();
    let number = text.parse().ok().filter(|it: &f64| it.is_finite())?;
    let is_id = text.len() >= ID_CHARACTERS_MIN
        && text.contains(['e', 'E'])
        && !text.contains(['.', '+', '-']);
    // `-0` is `0`, in whatever compares or groups by the bits.
    (!is_id).then_some(number + 0.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_and_infinities_are_not_numbers() {
        for (text, number) in [
            ("-5", -5.0),
            ("1e3", 1e3),
            ("1.25e+06", 1.25e6),
            ("1234567", 1234567.0),
        ] {
            assert_eq!(as_number(text), Some(number));
        }
        for text in [
            "",
            "inf",
            "-Infinity",
            "NaN",
            "1e999",
            "12e45678",
            "12345e12",
            "0e123456",
        ] {
            assert_eq!(as_number(text), None, "{text}");
        }
    }
}
