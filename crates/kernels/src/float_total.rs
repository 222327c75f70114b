//! A sum of floats that does not depend on the order of its terms.
//!
//! Each addition of floats rounds, so a plain total depends on which morsel finished first. Here a
//! total is kept exactly, as a few floats whose digits do not overlap (Shewchuk's expansions, as in
//! Python's `math.fsum`), and is rounded once at the end. Only a subtotal beyond the largest float
//! is not exact: it becomes infinite.

/// The exact sum of some floats.
#[derive(Clone, Debug, Default)]
pub struct FloatTotal {
    count: u64,
    /// From the smallest to the largest. One that is not finite is the only one.
    parts: Vec<f64>,
}

impl FloatTotal {
    /// Adds one more term.
    pub fn push(&mut self, value: f64) {
        self.count += 1;
        self.add(value);
    }

    /// Adds a product as one more term, with all its digits.
    pub fn push_product(&mut self, one: f64, other: f64) {
        let product = one * other;
        self.push(product);
        let error = one.mul_add(other, -product);
        if error != 0.0 && product.is_finite() {
            self.add(error);
        }
    }

    /// How many terms it has.
    pub fn count(&self) -> u64 {
        self.count
    }

    /// For the total of `x * y`, given those of `x` and `y`: the sum of the products of their deviations
    /// from their means. Nothing is rounded before the subtraction, so no digit is lost to it.
    pub fn about_means(&self, x: &Self, y: &Self) -> f64 {
        let (mut scaled, count) = (Self::default(), self.count as f64);
        for &part in &self.parts {
            scaled.push_product(part, count);
        }
        for &of_x in &x.parts {
            for &of_y in &y.parts {
                scaled.push_product(-of_x, of_y);
            }
        }
        scaled.rounded() / count
    }

    fn add(&mut self, mut value: f64) {
        let mut kept = 0;
        for place in 0..self.parts.len() {
            let part = self.parts[place];
            let sum = value + part;
            let taken = sum - value;
            let error = (value - (sum - taken)) + (part - taken);
            if error != 0.0 {
                self.parts[kept] = error;
                kept += 1;
            }
            value = sum;
        }
        self.parts
            .truncate(if value.is_finite() { kept } else { 0 });
        self.parts.push(value);
    }

    /// The nearest float, and of two the even one.
    pub fn rounded(&self) -> f64 {
        let mut parts = self.parts.iter().rev();
        let mut sum = 0.0;
        while let Some(&part) = parts.next() {
            let before = sum;
            sum += part;
            let error = part - (sum - before);
            if error != 0.0 && sum.is_finite() {
                // If that was a tie, the smaller parts say on which side of it the total lies.
                let is_beyond = parts
                    .next()
                    .is_some_and(|next| (*next < 0.0) == (error < 0.0));
                let other = sum + 2.0 * error;
                return if is_beyond && other - sum == 2.0 * error {
                    other
                } else {
                    sum
                };
            }
        }
        sum
    }

    /// What [`Self::merge`] takes. `None` if it has no terms.
    pub fn state(&self) -> Option<Vec<u8>> {
        let parts = self.parts.iter().flat_map(|it| it.to_le_bytes());
        (self.count > 0).then(|| self.count.to_le_bytes().into_iter().chain(parts).collect())
    }

    /// Adds the terms of another.
    pub fn merge(&mut self, state: &[u8]) {
        if let [count, parts @ ..] = state.as_chunks().0 {
            self.count += u64::from_le_bytes(*count);
            parts
                .iter()
                .for_each(|it| self.add(f64::from_le_bytes(*it)));
        }
    }

    /// Beyond its own size.
    pub fn heap_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<f64>()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// By way of the states of runs of so many values.
    fn sum(values: &[f64], run: usize) -> f64 {
        let mut all = FloatTotal::default();
        for run in values.chunks(run) {
            let mut total = FloatTotal::default();
            run.iter().for_each(|&it| total.push(it));
            all.merge(&total.state().unwrap());
        }
        all.rounded()
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        /// Few digits far apart make many ties.
        #[test]
        fn any_order_and_any_division_give_the_nearest_float_to_the_true_sum(
            terms in prop::collection::vec((-3..=3_i128, 0..110), 1..8),
            run in 1..8_usize,
        ) {
            let integers = Vec::from_iter(terms.iter().map(|(digits, shift)| digits << shift));
            let values = Vec::from_iter(integers.iter().map(|&it| it as f64));
            prop_assert_eq!(sum(&values, run), integers.iter().sum::<i128>() as f64);
        }
    }

    #[test]
    fn what_is_not_finite_stays_so() {
        assert_eq!(sum(&[0.1, 1e20, f64::INFINITY, 0.2], 2), f64::INFINITY);
        assert_eq!(sum(&[-f64::MAX, -f64::MAX], 2), f64::NEG_INFINITY);
        assert!(sum(&[f64::INFINITY, 1.0, f64::NEG_INFINITY], 1).is_nan());
    }
}
