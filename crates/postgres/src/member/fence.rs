//! The two files through which the election restricts Patroni.
//!
//! Patroni points a standby at whichever member etcd names, and promotes that member. But the
//! standby's WAL receiver accepts only the certificates in [`UPSTREAM_FILE`], and Patroni's
//! `pre_promote` command fails unless it can remove [`PERMIT_FILE`].

use super::context::Context;
use super::timeline::reserve_timelines_before;
use crate::error::Result;
use crate::files::remove_path;

pub(super) const UPSTREAM_FILE: &str = "run/upstream.crt";
pub(super) const PERMIT_FILE: &str = "run/promotion-permit";

/// Lets later WAL receivers connect to `primary_index` only, or to no peer.
pub(super) fn allow_upstream(context: &Context, primary_index: Option<usize>) -> Result<()> {
    // Patroni also opens replication connections to its own server.
    let member_indexes = primary_index.into_iter().chain([context.member_index]);
    context.write_file(UPSTREAM_FILE, &context.join_certificates(member_indexes))
}

/// Permits one promotion, to the timeline `term`.
pub(super) fn permit_promotion(context: &Context, term: u32) -> Result<()> {
    reserve_timelines_before(context, term)?;
    context.write_file(PERMIT_FILE, "")
}

/// Forbids promotion and streaming.
pub(super) fn close_fence(context: &Context) -> Result<()> {
    remove_path(&context.get_path(PERMIT_FILE))?;
    allow_upstream(context, None)
}
