//! The compiled maskings of the tenants that have written lately.
//!
//! A dozen patterns take megabytes, and some milliseconds to compile. So they are kept within a budget, and the least
//! recently used go first.

use std::{collections::HashMap, sync::Arc};

use parking_lot::Mutex;
use stratum_catalog::TenantRules;
use stratum_mask::Masker;
use stratum_model::{Masking, Tenant};

use crate::WriteError;

pub(crate) struct Maskers {
    /// The one that is asked for stays, even if it alone is larger.
    bytes_max: usize,
    kept: Mutex<Kept>,
}

#[derive(Default)]
struct Kept {
    by_tenant: HashMap<Tenant, Entry>,
    bytes: usize,
    uses: u64,
}

struct Entry {
    masking: Masking,
    masker: Arc<Masker>,
    /// When it was last asked for.
    bytes: usize,
    last_use: u64,
}

impl Maskers {
    pub fn new(bytes_max: usize) -> Self {
        Self {
            bytes_max,
            kept: Mutex::default(),
        }
    }

    /// `None` if nothing is masked. It may block for some milliseconds.
    pub fn of(
        &self,
        tenant: &Tenant,
        rules: &TenantRules,
    ) -> Result<Option<Arc<Masker>>, WriteError> {
        if rules.masking.is_off() {
            return Ok(None);
        }
        let is_current = |it: &&Entry| it.masking == rules.masking;
        let known =
            (self.kept.lock().by_tenant.get(tenant).filter(is_current)).map(|it| it.masker.clone());
        let masker = match known {
            Some(masker) => masker,
            None => Arc::new(Masker::new(&rules.masking).map_err(WriteError::unavailable)?),
        };
        self.note_use(tenant, rules, &masker);
        Ok(Some(masker))
    }

    /// Also after a request, in which its caches may have grown.
    pub fn note_use(&self, tenant: &Tenant, rules: &TenantRules, masker: &Arc<Masker>) {
        let mut entry = Entry {
            masking: rules.masking.clone(),
            masker: masker.clone(),
            bytes: masker.memory_bytes(),
            last_use: 0,
        };
        let kept = &mut *self.kept.lock();
        (kept.uses, kept.bytes) = (kept.uses + 1, kept.bytes + entry.bytes);
        entry.last_use = kept.uses;
        kept.bytes -= (kept.by_tenant.insert(tenant.clone(), entry)).map_or(0, |it| it.bytes);
        while kept.bytes > self.bytes_max && kept.by_tenant.len() > 1 {
            let oldest = kept.by_tenant.iter().min_by_key(|it| it.1.last_use);
            let oldest = oldest.expect("there are several").0.clone();
            kept.bytes -= kept.by_tenant.remove(&oldest).map_or(0, |it| it.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_maskers_of_many_tenants_keep_to_the_budget_and_a_busy_one_stays() {
        let mut rules = TenantRules::default();
        rules.masking.patterns = vec![r"token=\w+".into()];
        let maskers = Maskers::new(1 << 20);
        let of = |name: &str| maskers.of(&name.parse().unwrap(), &rules).unwrap().unwrap();
        let (busy, mut others) = (of("busy"), Vec::new());
        for number in 0..100 {
            others.push(Arc::downgrade(&of(&format!("team{number}"))));
            assert!(Arc::ptr_eq(&busy, &of("busy")));
        }
        let kept = others
            .iter()
            .filter_map(|it| Some(it.upgrade()?.memory_bytes()));
        assert!((1..=1 << 20).contains(&kept.sum::<usize>()));
    }
}
