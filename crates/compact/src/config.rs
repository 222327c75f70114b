//! What one compactor may use.

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// For all running merges together. Files reach their full size from about 2 GiB, and are
    /// smaller with less.
    pub memory_bytes: u64,
    /// How many merges compute at once, while others wait for the bucket. At least two, or a long
    /// one holds up the rest.
    pub cores: usize,
}
