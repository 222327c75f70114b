//! For each promise: how often it was tested, and how it was broken.

use std::collections::BTreeMap;

use serde::Serialize;

use crate::check::promise::Promise;

/// One bug breaks a promise thousands of times; the first few say it all.
const EXAMPLES_MAX: usize = 12;

#[derive(Debug, Default, Serialize)]
pub struct Finding {
    pub observations: u64,
    pub violations: u64,
    pub examples: Vec<String>,
}

#[derive(Debug, Default, Serialize)]
pub struct Findings(pub BTreeMap<Promise, Finding>);

impl Findings {
    pub fn observe(&mut self, promise: Promise, times: usize) {
        self.0.entry(promise).or_default().observations += times as u64;
    }

    pub fn violate(&mut self, promise: Promise, evidence: impl FnOnce() -> String) {
        let finding = self.0.entry(promise).or_default();
        finding.violations += 1;
        if finding.examples.len() < EXAMPLES_MAX {
            finding.examples.push(evidence());
        }
    }

    pub fn expect(&mut self, promise: Promise, kept: bool, evidence: impl FnOnce() -> String) {
        self.observe(promise, 1);
        if !kept {
            self.violate(promise, evidence);
        }
    }

    /// Makes these findings, which are about one answer, one test of a wider promise too.
    pub fn and_so(mut self, wider: Promise) -> Self {
        let example = self
            .0
            .values()
            .find_map(|finding| finding.examples.first())
            .cloned();
        self.expect(wider, example.is_none(), || example.unwrap_or_default());
        self
    }

    pub fn merge(mut self, later: Self) -> Self {
        for (promise, more) in later.0 {
            let finding = self.0.entry(promise).or_default();
            finding.observations += more.observations;
            finding.violations += more.violations;
            finding.examples.extend(more.examples);
            finding.examples.truncate(EXAMPLES_MAX);
        }
        self
    }

    pub fn broken(&self) -> Vec<Promise> {
        self.0
            .iter()
            .filter(|(_, finding)| finding.violations > 0)
            .map(|(promise, _)| *promise)
            .collect()
    }
}
