//! Which services a request is made of.

use itertools::Itertools;

/// Each run of one service's records.
#[derive(Default)]
pub(crate) struct Shares(Vec<(String, u64)>);

impl Shares {
    /// What lies beyond so many runs is not counted.
    const RUNS_MAX: usize = 1 << 12;

    pub fn count(&mut self, service: &str) {
        let has_room = self.0.len() < Self::RUNS_MAX;
        match self.0.last_mut() {
            Some((last, records)) if last == service => *records += 1,
            _ if has_room => self
                .0
                .push((service[..service.floor_char_boundary(1024)].to_owned(), 1)),
            _ => {}
        }
    }

    /// Divides a request's `bytes` among its services by their records.
    pub fn divide(self, bytes: usize) -> Vec<(String, u64)> {
        let all: u64 = self.0.iter().map(|it| it.1).sum();
        let by_service = self.0.into_iter().into_grouping_map().sum().into_iter();
        Vec::from_iter(by_service.map(|(service, records)| (service, bytes as u64 * records / all)))
    }
}
