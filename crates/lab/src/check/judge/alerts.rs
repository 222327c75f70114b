//! Whether every pulse fired, and every saved search was kept.

use super::evidence::faults_at;
use super::facts::Facts;
use super::findings::Findings;
use crate::check::history::Event;
use crate::check::promise::Promise;

pub fn check(events: &[Event], facts: &Facts, findings: &mut Findings) {
    let fired = events.iter().find_map(|event| match event {
        Event::Fired(names) => Some(names),
        _ => None,
    });
    for event in events {
        match (event, fired) {
            (Event::Pulsed { at, name }, Some(fired)) => {
                findings.expect(Promise::Fires, fired.contains(name), || {
                    format!("{name} at {at:.1} s never fired{}", faults_at(facts, *at))
                })
            }
            (Event::Saved(saving), _) => findings.expect(
                Promise::StaysSaved,
                saving.versions.contains(&saving.found),
                || format!("{saving:?}{}", faults_at(facts, saving.at)),
            ),
            _ => {}
        }
    }
}
