//! A query that takes several requests.

use std::sync::Arc;

use stratum_model::Tenant;
use stratum_scan::Result;

use super::{Answering, Engine, QueryOptions, Terms};
use crate::session::{Scanner, Session};

impl Engine {
    /// What `work` makes of its scans, which share one admission, one snapshot and one deadline. It may be done
    /// twice. `kind` names such queries in the metrics.
    pub fn scan_several<'a, T: Send + 'a, F: Future<Output = Result<T>> + Send + 'a>(
        &'a self,
        tenant: &'a Tenant,
        kind: &'static str,
        options: QueryOptions,
        work: impl FnOnce(Scanner) -> F + Clone + Send + 'a,
    ) -> Answering<'a, T> {
        let terms = Terms {
            options,
            ..Terms::of(kind, String::new())
        };
        let work = move |session: Arc<Session>| work(session.standing_scanner());
        self.answer(tenant, terms, work)
    }
}
