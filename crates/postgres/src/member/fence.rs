//! Decides from which member a standby can receive WAL.
//!
//! A server applies a new `primary_conninfo` asynchronously, and `ALTER SYSTEM` overrides it. The
//! fence depends on neither: a WAL receiver accepts only the certificates in [`UPSTREAM_FILE`].

use std::path::Path;

use super::config::format_member_name;
use super::context::{CERTIFICATE_FILE, Context, KEY_FILE, PASSFILE};
use crate::election::{Incarnation, MEMBER_COUNT};
use crate::error::Result;
use crate::settings::USER_NAME;

const UPSTREAM_FILE: &str = "run/upstream.crt";

/// Lets later WAL receivers connect to `primary_index` only, or to no peer.
pub(super) fn allow_upstream(context: &Context, primary_index: Option<usize>) -> Result<()> {
    let member_index = primary_index.unwrap_or(context.member_index);
    let certificate = &context.get_members()[member_index].certificate;
    context.write_file(UPSTREAM_FILE, certificate)
}

/// Returns the configuration line with which the member `standby_index`, whose files are in
/// `standby_directory`, streams from `primary` if its fence allows that.
///
/// The WAL receiver shows the incarnation's ID, by which ledger nodes confirm their reads on `primary`.
/// It presents its machine's certificate, which a primary refuses once that machine has been replaced.
pub(super) fn format_upstream_setting(
    context: &Context,
    standby_index: usize,
    standby_directory: &Path,
    primary: Incarnation,
) -> String {
    let quote_text = |text: &str| format!("'{}'", text.replace('\\', r"\\").replace('\'', r"\'"));
    let [passfile, certificate, own_certificate, own_key] =
        [PASSFILE, UPSTREAM_FILE, CERTIFICATE_FILE, KEY_FILE]
            .map(|file| quote_text(&standby_directory.join(file).to_string_lossy()));
    let connection_string = format!(
        "{}options=--clonesafe.upstream_incarnation={} user={USER_NAME} application_name={} \
         passfile={passfile} sslmode=verify-ca sslrootcert={certificate} sslcert={own_certificate} sslkey={own_key}",
        format_address(context, primary.member_index),
        primary.id,
        format_member_name(standby_index),
    );
    format!("primary_conninfo = {}", quote_text(&connection_string))
}

/// Returns the member that a value of `primary_conninfo` names.
pub(super) fn find_upstream(context: &Context, connection_string: &str) -> Option<usize> {
    (0..MEMBER_COUNT).find(|index| connection_string.contains(&format_address(context, *index)))
}

fn format_address(context: &Context, member_index: usize) -> String {
    let address = context.get_address(member_index).postgres;
    format!("host={} port={} ", address.ip(), address.port())
}
