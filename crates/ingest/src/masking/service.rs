//! The name under which a service is stored, if masking has touched it.
//!
//! A retry is sought by its service, and the masking may have changed since the last try. So the name must not depend on
//! the setting more than by a choice among [`stored_names`], all of which follow from the name that was sent.

use stratum_dedup::Sealer;
use stratum_format::RowsBuilder;
use stratum_mask::{Scanner, mask_in_service_name};
use stratum_model::{Origin, Value};

const KEY: &str = "service.name";

/// All that a service which was `sent` so can have in a row: itself, the same with its cards masked, and its pseudonym.
/// Only a tenant that has ever masked anything has a `sealer`.
pub(crate) fn stored_names(sent: &str, sealer: Option<Sealer>) -> impl Iterator<Item = String> {
    let masked = sealer.map(|it| [mask_in_service_name(sent), Some(pseudonym(sent, it))]);
    std::iter::once(sent.to_owned()).chain(masked.into_iter().flatten().flatten())
}

/// Stored data has it, so it may not change.
fn pseudonym(sent: &str, sealer: Sealer) -> String {
    format!("masked-{}", &sealer.name(sent)[..12])
}

/// `None` if it has nothing to mask. Its service is one of the [`stored_names`].
pub(super) fn mask_origin<'a>(
    scanner: &mut Scanner,
    origin: &Origin<'a>,
    sealer: Sealer,
) -> Option<Origin<'a>> {
    let mut masked = scanner.origin(origin)?;
    let [sent, name] = [origin, &masked].map(RowsBuilder::service_of);
    if !stored_names(&sent, Some(sealer)).any(|it| it == name) {
        masked.resource.retain(|it| it.0 != KEY);
        let name = Value::Text(pseudonym(&sent, sealer).into());
        masked.resource.push((KEY.into(), name));
    }
    Some(masked)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stratum_mask::Masker;
    use stratum_model::{Masking, Tenant};

    use super::*;

    /// The syslog that a stopping node leaves behind is masked twice.
    #[test]
    fn known_issue_a_pseudonym_that_a_pattern_matches_gets_another() {
        let masking = Masking {
            patterns: vec![r"vault\w+".into(), r"\b[0-9a-f]{12}\b".into()],
            ..Masking::default()
        };
        let mut scanner = Arc::new(Masker::new(&masking).unwrap()).scanner();
        let sealer = Sealer::new(&[7; 32], &Tenant::default());
        let sent = Origin {
            resource: vec![(KEY.into(), "vault7".into())],
            ..Origin::default()
        };
        let once = mask_origin(&mut scanner, &sent, sealer).unwrap();
        let twice = mask_origin(&mut scanner, &once, sealer).unwrap();
        assert_ne!(once.resource, twice.resource);
    }
}
