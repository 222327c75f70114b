//! Reads in pieces of time what a small node cannot hold as one answer.
//!
//! A smaller sample would be simpler, but nodes of different sizes would then give different suspects.

use arrow::array::RecordBatch;
use axum::http::StatusCode;
use stratum_http::failure::Failure;
use stratum_memory::Meter;
use stratum_model::TimeRange;
use stratum_plan::ScanRequest;

use crate::search::context::SearchContext;

/// Each follows a scan that failed.
const CUTS_MAX: usize = 16;
/// What a comparison takes for each row, beside the row, whose texts it borrows.
const COMPARISON_BYTES_PER_ROW: usize = 800;

/// For each request, its answers for the pieces. The requests have the same times, and any groups have
/// one time each. Times that are refused are halved, until the pieces would be too large to compare.
pub async fn scan_in_pieces<const N: usize>(
    context: &mut SearchContext,
    requests: [ScanRequest; N],
) -> Result<[Vec<RecordBatch>; N], Failure> {
    // It may hold more than it is assured while there is room, but never twice that.
    let bytes_max = Meter::current().map_or(usize::MAX, |it| it.assured_bytes().saturating_mul(2));
    let mut answers = [const { Vec::new() }; N];
    let (mut unread, mut refusals, mut bytes) = (vec![requests[0].times], Vec::new(), 0);
    while let Some(times) = unread.pop() {
        let within = (requests.iter().cloned()).map(|it| ScanRequest { times, ..it });
        match context.scan_all(within.collect()).await {
            Ok(tables) => {
                for (pieces, table) in answers.iter_mut().zip(tables) {
                    bytes +=
                        table.get_array_memory_size() + table.num_rows() * COMPARISON_BYTES_PER_ROW;
                    pieces.push(table);
                }
            }
            Err(failure) if failure.status == StatusCode::BAD_REQUEST && times.min < times.max => {
                let middle = times.min.midpoint(times.max - 1);
                let halves = [TimeRange::since(middle + 1), TimeRange::until(middle)];
                unread.extend(halves.map(|it| it.intersection(times)));
                refusals.push(failure);
            }
            Err(failure) => return Err(failure),
        }
        if refusals.len() > CUTS_MAX || bytes > bytes_max && !refusals.is_empty() {
            return Err(refusals.swap_remove(0));
        }
    }
    Ok(answers)
}
