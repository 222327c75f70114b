//! A pool that refuses when it is full, but that no tenant or person can fill for the others.
//!
//! Anyone may take up to the pool's size, since one request may need all of it. Beyond that there
//! are two reserves, each of a quarter more:
//!
//! 1. for a person who would hold at most an eighth of the pool;
//! 2. for a tenant that would hold at most a quarter. A client can claim to be many people, and so
//!    use up the first reserve, but not this one.

use std::{collections::HashMap, hash::Hash, sync::Arc};

use parking_lot::Mutex;

/// A tenant, and one of its people.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Owner {
    pub tenant: Arc<str>,
    pub person: Arc<str>,
}

/// See the module. It counts bytes or places.
pub struct FairPool {
    size: usize,
    held: Mutex<Held>,
}

/// The maps have only those that hold any.
#[derive(Default)]
struct Held {
    by_all: usize,
    by_tenant: HashMap<Arc<str>, usize>,
    by_person: HashMap<Owner, usize>,
}

/// What one request holds of a pool, until this is dropped.
pub struct Holding {
    pool: Arc<FairPool>,
    owner: Owner,
    amount: usize,
}

impl FairPool {
    /// With its reserves it holds half as much again as `size`.
    pub fn new(size: usize) -> Arc<Self> {
        let held = Mutex::default();
        Arc::new(Self { size, held })
    }

    /// One that holds nothing yet.
    pub fn open(self: &Arc<Self>, owner: Owner) -> Holding {
        Holding {
            pool: self.clone(),
            owner,
            amount: 0,
        }
    }

    /// `None` if it is refused.
    pub fn try_take(self: &Arc<Self>, owner: Owner, amount: usize) -> Option<Holding> {
        let mut holding = self.open(owner);
        holding.try_grow(amount).then_some(holding)
    }
}

impl Holding {
    /// Whether it was granted.
    #[must_use]
    pub fn try_grow(&mut self, more: usize) -> bool {
        let (size, held) = (self.pool.size, &mut *self.pool.held.lock());
        let with_more = |held: Option<&usize>| held.unwrap_or(&0) + more;
        let by_tenant = with_more(held.by_tenant.get(&self.owner.tenant));
        let by_person = with_more(held.by_person.get(&self.owner));
        let reserves = match (by_tenant <= size.div_ceil(4), by_person <= size.div_ceil(8)) {
            (true, _) => 2,
            (false, is_modest) => usize::from(is_modest),
        };
        let fits = held.by_all + more <= size + reserves * size.div_ceil(4);
        if fits && more > 0 {
            (held.by_all, self.amount) = (held.by_all + more, self.amount + more);
            held.by_tenant.insert(self.owner.tenant.clone(), by_tenant);
            held.by_person.insert(self.owner.clone(), by_person);
        }
        fits
    }
}

impl Drop for Holding {
    fn drop(&mut self) {
        if self.amount > 0 {
            let held = &mut *self.pool.held.lock();
            held.by_all -= self.amount;
            count_down(&mut held.by_tenant, &self.owner.tenant, self.amount);
            count_down(&mut held.by_person, &self.owner, self.amount);
        }
    }
}

/// A key whose count reaches zero is removed.
pub fn count_down<K: Eq + Hash>(held: &mut HashMap<K, usize>, key: &K, amount: usize) {
    let count = held.get_mut(key).expect("it holds some");
    *count -= amount;
    if *count == 0 {
        held.remove(key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_a_person_nor_a_tenant_can_fill_it_for_the_others() {
        for size in [3, 4096] {
            let pool = FairPool::new(size);
            let take = |tenant: &str, person: &str| {
                let (tenant, person) = (tenant.into(), person.into());
                pool.try_take(Owner { tenant, person }, 1)
            };
            let one_person = Vec::from_iter(std::iter::from_fn(|| take("noisy", "greedy")));
            assert_eq!(one_person.len(), size);
            let many = Vec::from_iter((0..).map_while(|it: u32| take("noisy", &it.to_string())));
            assert_eq!(many.len(), size.div_ceil(4));
            assert!(take("quiet", "").is_some());
            drop((one_person, many));
            assert!(take("noisy", "greedy").is_some());
        }
    }
}
