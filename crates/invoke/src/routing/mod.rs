//! Which hosts serve which function, how healthy they are, and how much extra work they may get.

mod backlog;
mod budget;
mod functions;
mod host;
mod latency;
mod route;
mod selection;
#[cfg(test)]
mod selection_tests;
mod slowdown;
mod snapshot;
mod speculation;
mod table;
mod zones;

pub use backlog::BacklogWindow;
pub use budget::BudgetKind;
pub use functions::{Selection, Target};
pub use host::{Host, HostCall, HostKey};
pub use route::Route;
pub use table::{MAX_SNAPSHOT_AGE, RouteError, RoutingTable};
