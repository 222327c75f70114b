//! SplitMix64. It is written out, not borrowed from `rand`, because a store loaded today must match
//! what a later build generates, and `rand` does not promise the same numbers from one release to
//! the next.

const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;

/// A seeded source of random numbers that costs nothing to create.
#[derive(Clone, Debug)]
pub struct Dice(u64);

impl Dice {
    /// One seed gives an unrelated sequence for each `purpose`.
    pub fn new(seed: u64, purpose: u64) -> Self {
        Self(scramble(
            seed ^ scramble(purpose.wrapping_add(GOLDEN_RATIO)),
        ))
    }

    pub fn bits(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(GOLDEN_RATIO);
        scramble(self.0)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    /// Uniform in `[0, 1)`.
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    /// Below `bound`, with half of all draws in the lowest eighth.
    pub fn skewed(&mut self, bound: u64) -> u64 {
        let fraction = self.fraction();
        (fraction * fraction * fraction * bound as f64) as u64
    }

    pub fn log_normal(&mut self, median: f64, sigma: f64) -> f64 {
        let radius = (-2.0 * (1.0 - self.fraction()).ln()).sqrt();
        median * (sigma * radius * (std::f64::consts::TAU * self.fraction()).cos()).exp()
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len() as u64) as usize]
    }
}

fn scramble(mut bits: u64) -> u64 {
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}
