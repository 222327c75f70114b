//! Which query nodes are the homes of a key, by rendezvous hashing.
//!
//! Each node draws a score for the key from its address, and the highest comes first. So nodes that
//! know the same members agree without a word, and one that joins or leaves moves only its own share.
//! Nodes may disagree for a moment, so no answer may depend on who is a home.

use std::{cmp::Reverse, sync::Arc};

use stratum_model::ObjectName;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The number of this node among the [`Homes`].
pub const HERE: usize = 0;

/// The query nodes at one moment, numbered from [`HERE`]. It is cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Homes(Arc<[Node]>);

#[derive(Debug, PartialEq, Eq)]
struct Node {
    address: Arc<str>,
    seed: u64,
}

impl Homes {
    /// Takes the advertised addresses of this node and of the others.
    pub fn new(own: &str, others: &[impl AsRef<str>]) -> Self {
        let node = |address: &str| Node {
            address: address.into(),
            seed: xxh3_64(address.as_bytes()),
        };
        let addresses = [own].into_iter().chain(others.iter().map(AsRef::as_ref));
        Self(addresses.map(node).collect())
    }

    /// How many nodes there are, with this one.
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The one that `node` advertises.
    pub fn address(&self, node: usize) -> &Arc<str> {
        &self.0[node].address
    }

    /// The node that advertises this address.
    pub fn find(&self, address: &str) -> Option<usize> {
        self.0.iter().position(|node| *node.address == *address)
    }

    /// Every node, the object's first home first. The second is the first if that one leaves.
    pub fn of(&self, object: &ObjectName) -> Vec<usize> {
        let mut nodes = Vec::from_iter(0..self.count());
        nodes.sort_by_cached_key(|&node| self.distance(node, object.unique));
        nodes
    }

    /// The first home of `key`. An object's key is the `unique` part of its name.
    pub fn first(&self, key: u64) -> usize {
        let nearest = (0..self.count()).min_by_key(|&node| self.distance(node, key));
        nearest.expect("this node is one")
    }

    fn distance(&self, node: usize, key: u64) -> Reverse<u64> {
        Reverse(xxh3_64_with_seed(&key.to_le_bytes(), self.0[node].seed))
    }
}

/// This node alone.
impl Default for Homes {
    fn default() -> Self {
        Self::new("", &[""; 0])
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::{Kind, Version};

    use super::*;

    #[test]
    fn nodes_agree_on_the_order_of_homes_and_it_outlasts_one_that_leaves() {
        let order = |homes: Homes, unique| {
            let object = ObjectName {
                tenant: Default::default(),
                kind: Kind::Data,
                began: Version(0),
                unique,
            };
            let nodes = homes.of(&object);
            assert_eq!(nodes[0], homes.first(unique));
            String::from_iter(nodes.into_iter().map(|node| &**homes.address(node)))
        };
        for unique in 0..100 {
            let all = order(Homes::new("a", &["b", "c", "d"]), unique);
            assert_eq!(all, order(Homes::new("c", &["d", "a", "b"]), unique));
            let without_b = order(Homes::new("d", &["a", "c"]), unique);
            assert_eq!(all.replace('b', ""), without_b);
        }
    }
}
