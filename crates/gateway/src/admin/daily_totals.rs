//! `GET /operator/usage`: the whole service's daily totals, added up as the operator asks.

mod question;
pub mod report;
mod sums;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};

use self::question::Question;
use self::report::Report;
use self::sums::Sums;
use crate::auth::Operator;
use crate::http::error::ApiError;
use crate::http::headers::NO_STORE;
use crate::state::Gateway;

/// The most rows in a report. It is enough for each of 130 keys on each day of two years.
const MAX_ROWS: usize = 100_000;
/// The memory for one row, as a sum and then in the answer.
const BYTES_PER_ROW: usize = 1 << 10;

pub(crate) async fn read(
    State(gateway): State<Arc<Gateway>>,
    Operator(operator, permit): Operator,
    Query(fields): Query<Vec<(String, String)>>,
) -> Result<Response, ApiError> {
    let Question { days, per, by, is_csv } = Question::parse(&fields)?;
    let (mut sums, mut time_zones) = (Sums::new(per, by), BTreeSet::new());
    let mut forgotten = BTreeMap::new();
    let reading = gateway.service.read_usage(days, |part| {
        let before = sums.len();
        for sheet in &part.sheets {
            if let Some(cell) = sheet.lost_cell() {
                let day = sheet.id.day;
                forgotten.entry(cell).or_insert((day, day)).1 = day;
                continue;
            }
            sums.add(sheet);
            if sums.len() > MAX_ROWS {
                let rule = format!(
                    "that makes over {MAX_ROWS} rows; choose a longer period, or fewer days"
                );
                return Err(ApiError::invalid("per", rule));
            }
        }
        time_zones.extend(part.time_zones);
        permit.reserve_memory((sums.len() - before) * BYTES_PER_ROW)
    });
    let missing = reading.await?;
    // An anchor sends any change of the keys ahead of its answer, so the gateway's are now up to date.
    gateway.check_key(operator).map_err(|_| Operator::refusal())?;
    let (rows, total) = sums.into_rows(gateway.keys.all().iter());
    let gap = |(cell, (first, last))| match first == last {
        true => format!("{cell} on {first}"),
        false => format!("{cell} from {first} to {last}"),
    };
    let forgotten = forgotten.into_iter().map(gap).collect();
    let report = Report { per, by, time_zones, missing, forgotten, rows, total };
    Ok(if is_csv {
        let kind = [(header::CONTENT_TYPE, "text/csv; charset=utf-8")];
        (NO_STORE, kind, report.to_csv()).into_response()
    } else {
        (NO_STORE, Json(report)).into_response()
    })
}
