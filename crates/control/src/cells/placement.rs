//! Decides in which cells a function's requests commit.

use clonesafe_invoke::{ApiError, InvokePath};
use clonesafe_protocol::cells::Placement;

use super::call_cell;

/// Returns the function's placement, or the one for its first deployment. It stores nothing.
pub async fn choose_placement(
    invoke_path: &InvokePath,
    function_name: &str,
    has_sql: bool,
) -> Result<Placement, ApiError> {
    if let Some(placement) = find_placement(invoke_path, function_name).await? {
        return check_placement(placement, function_name, has_sql);
    }
    if !has_sql {
        return Ok(Placement::AllCells);
    }
    let cell_index = invoke_path
        .cell_directory
        .find_bucket_cell(function_name, "");
    Ok(Placement::OneCell(cell_index.await))
}

/// Stores the result of [`choose_placement`], and returns it or that of a concurrent command.
pub async fn place_function(
    invoke_path: &InvokePath,
    function_name: &str,
    has_sql: bool,
) -> Result<Placement, ApiError> {
    let mut placement = choose_placement(invoke_path, function_name, has_sql).await?;
    if invoke_path.cells.len() > 1 {
        let database = invoke_path.get_catalog_cell().get_database()?;
        placement = database.place_function(function_name, placement).await?;
    }
    check_placement(placement, function_name, has_sql)
}

/// A restore of the catalog can have lost a placement under which other cells have committed requests.
async fn find_placement(
    invoke_path: &InvokePath,
    function_name: &str,
) -> Result<Option<Placement>, ApiError> {
    if invoke_path.cells.len() == 1 {
        return Ok(Some(Placement::OneCell(0)));
    }
    for cell in &invoke_path.cells {
        let query = async { Ok(cell.get_database()?.load_placements().await?) };
        if let Some(placement) = call_cell(cell, query).await?.remove(function_name) {
            return Ok(Some(placement));
        }
    }
    Ok(None)
}

fn check_placement(
    placement: Placement,
    function_name: &str,
    has_sql: bool,
) -> Result<Placement, ApiError> {
    if has_sql && placement == Placement::AllCells {
        return Err(ApiError::InvalidRequest(format!(
            "the requests of {function_name} commit in all cells, and a function with [sql] lives in one, \
             where their retries would execute again; deploy it under another name"
        )));
    }
    Ok(placement)
}
