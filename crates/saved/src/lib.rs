//! Saved searches, dashboards and alert rules: what each may say, and how it is kept in the bucket.
//!
//! They lie apart from the catalog, under `saved/`, so saving needs no leader and a recovery leaves them
//! as they are. journal/saved-documents.md has the reasons.

mod alert_rule;
mod dashboard;
mod document;
mod erasure;
mod library;
mod revisions;
mod search;
mod template;

pub use self::{
    alert_rule::{AlertRule, Labels, label_names, labels_of},
    dashboard::Dashboard,
    document::{Document, Invalid, Kind, Length},
    library::{Error, Expected, Library, Saved},
    revisions::id_of,
    search::SavedSearch,
    template::fill_in,
};
