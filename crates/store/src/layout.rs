//! Every folder of a store, and what the operator's commands do with it.
//!
//! Whoever writes to the bucket takes the folder's name from [`StoreFolder`]. A new one needs a row in
//! the table below, and so a [`Holds`], from which its treatment follows:
//!
//! | it holds | `backup` | `verify` | `recover` |
//! |---|---|---|---|
//! | [records](Holds::Records) | copies them, or fails | checks them | reads them, and deletes none |
//! | [derived objects](Holds::Derived) | copies those that are sound | checks and repairs them | has them derived again |
//! | [ids](Holds::Ids) | copies them, or fails | checks those of a backup | keeps those whose rows it has |
//! | [the catalog](Holds::Catalog) | takes one image, from which a restore writes all of it | loads it as a node would | writes it anew |
//! | [side objects](Holds::Side) | puts them in its snapshot | parses them | leaves them |
//! | [what is local](Holds::Local) to one copy | leaves it out | | leaves it |

use stratum_model::Kind;

/// What is in a folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holds {
    /// Objects that the catalog lists, and that nothing can make again.
    Records,
    /// Objects that the catalog lists, and that a compactor can make again, or queries can do without.
    Derived,
    /// The index of ids.
    Ids,
    /// The catalog, or evidence from which it can be recovered.
    Catalog,
    /// Small objects of which the catalog knows nothing.
    Side(Side),
    /// What must not, or need not, reach another copy of the store.
    Local,
}

/// How the side objects of a folder change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    /// Each document is a folder of `<number>.json`, none of which is written twice. The highest counts,
    /// and is empty if the document was deleted.
    Revisions,
    /// Each is overwritten, or deleted, as nodes work.
    States,
    /// Each is written once, as `<seconds since 1970>-<anything>`, and matters until then.
    Expiring,
}

macro_rules! folders {
    ($($folder:ident $name:literal $holds:expr,)*) => {
        /// A folder of a store. docs/formats.md says what is in each.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum StoreFolder {
            $(#[doc = concat!("`", $name, "/`")] $folder,)*
        }

        impl StoreFolder {
            pub const ALL: &[Self] = &[$(Self::$folder,)*];

            pub const fn name(self) -> &'static str {
                match self {
                    $(Self::$folder => $name,)*
                }
            }

            pub const fn holds(self) -> Holds {
                match self {
                    $(Self::$folder => $holds,)*
                }
            }
        }
    };
}

/// A restore writes this path, followed by its second, to end all earlier sessions. It reads as a sign-out that
/// expires in 2100.
pub const RESTORE_MARK: &str = "cluster/sign-outs/4102444800-";

folders! {
    Data "data" Holds::Records,
    Tombstones "tombstones" Holds::Records,
    Index "index" Holds::Derived,
    Rollup "rollup" Holds::Derived,
    Summary "summary" Holds::Derived,
    Timeline "timeline" Holds::Derived,
    Ids "ids" Holds::Ids,
    IdCopies "id-copies" Holds::Ids,
    Catalog "catalog" Holds::Catalog,
    Checkpoints "checkpoints" Holds::Catalog,
    Spare "spare" Holds::Catalog,
    Commits "commits" Holds::Catalog,
    DataCommits "data/commits" Holds::Catalog,
    Cluster "cluster" Holds::Catalog,
    Saved "saved" Holds::Side(Side::Revisions),
    Alerts "alerts" Holds::Side(Side::States),
    Changes "cluster/changes" Holds::Side(Side::States),
    SignOuts "cluster/sign-outs" Holds::Side(Side::Expiring),
    // In a backup they would let purged rows outlive their erasure.
    LogKeys "log-keys" Holds::Local,
    Syslog "cluster/syslog" Holds::Local,
    Unlisted "unlisted" Holds::Local,
    Watermark "watermark" Holds::Local,
    Damaged "damaged" Holds::Local,
    Probe "probe" Holds::Local,
    Backup "backup" Holds::Local,
}

impl StoreFolder {
    /// The innermost that has this `path`.
    pub fn of_path(path: &str) -> Option<Self> {
        let has = |it: &Self| (path.strip_prefix(it.name())).is_some_and(|it| it.starts_with('/'));
        let folders = Self::ALL.iter().copied().filter(has);
        folders.max_by_key(|it| it.name().len())
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.iter().copied().find(|it| it.name() == name)
    }

    pub const fn of_kind(kind: Kind) -> Self {
        match kind {
            Kind::Data => Self::Data,
            Kind::Index => Self::Index,
            Kind::Rollup => Self::Rollup,
            Kind::Summary => Self::Summary,
            Kind::Timeline => Self::Timeline,
            Kind::Tombstones => Self::Tombstones,
        }
    }

    pub fn is_derived(self) -> bool {
        self.holds() == Holds::Derived
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_object_is_in_its_folder() {
        for kind in Kind::LISTED {
            assert_eq!(StoreFolder::of_kind(kind).name(), kind.folder());
        }
    }
}
