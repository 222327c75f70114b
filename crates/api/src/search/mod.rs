//! `POST /api/v1/search` and the routes below it. Each compiles its query to `ScanRequest`s, and
//! asks those of one snapshot.

mod context;
mod counts;
mod hints;
mod history;
mod patterns;
mod relations;
mod rows;
mod samples;
mod steps;
mod suspects;
mod table;
mod tail_start;

use self::context::add;
#[cfg(test)]
pub use self::context::on_own_thread;
pub use self::rows::tail_wait;
pub use self::tail_start::TailFromNow;
use crate::openapi::DescribedRouter;

/// Adds them all.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let all = [
        add::<rows::PageRequest>,
        add::<rows::TailRequest>,
        add::<counts::HistogramRequest>,
        add::<counts::ValuesRequest>,
        add::<samples::FieldsRequest>,
        add::<samples::Baseline>,
        add::<table::TableRequest>,
        add::<patterns::PatternsRequest>,
        add::<suspects::SuspectsRequest>,
        add::<hints::HintsRequest>,
        add::<steps::StepsRequest>,
    ];
    all.into_iter().fold(router, |router, add| add(router))
}
