//! Functions, versions and revocations as text.

use clonesafe_package::FunctionName;
use clonesafe_protocol::rpc::FunctionTraffic;
use clonesafe_protocol::versions::{Revocation, VersionList, VersionState};

use crate::output::{print_line, print_table};

pub(super) fn print_functions(functions: &[FunctionTraffic]) {
    if functions.is_empty() {
        print_line!("No function is deployed; `clonesafe deploy DIRECTORY` deploys one");
        return;
    }
    let rows = functions.iter().map(|function| {
        let current = function.current_version.map(|number| number.to_string());
        let canary = (function.canary_version)
            .map(|number| format!("{number} ({}%)", function.canary_percent));
        let [current, canary] =
            [current, canary].map(|text| text.unwrap_or_else(|| "-".to_owned()));
        let state = match function {
            FunctionTraffic {
                is_paused: true, ..
            } => "paused",
            FunctionTraffic {
                is_current_version_revoked: true,
                ..
            } => "revoked",
            FunctionTraffic {
                current_version: None,
                ..
            } => "no traffic",
            _ => "serving",
        };
        [function.name.clone(), current, canary, state.to_owned()]
    });
    print_table(["NAME", "VERSION", "CANARY", "STATE"], rows);
}

pub(super) fn print_versions(
    VersionList {
        function,
        versions,
        observation,
    }: VersionList,
) {
    let rows = versions.into_iter().map(|summary| {
        let number = summary.version;
        let state = match summary.state {
            VersionState::Published if function.current_version == Some(number) => "current",
            VersionState::Published if function.canary_version == Some(number) => "canary",
            VersionState::Published => "published",
            VersionState::Revoked => "revoked",
            VersionState::Deleted => "deleted",
        };
        [
            number.to_string(),
            state.to_owned(),
            format!("{:.2}%", summary.traffic_percent),
            summary.host_count.to_string(),
            summary.published_at,
            format!("{:.16}", summary.image_id),
        ]
    });
    let headers = ["VERSION", "STATE", "TRAFFIC", "HOSTS", "PUBLISHED", "IMAGE"];
    print_table(headers, rows);
    if let Some(observation) = observation {
        print_line!("Canary {observation}");
    }
    if function.is_paused {
        print_line!("{} is paused", function.name);
    }
}

pub(super) fn print_revocation(name: &FunctionName, revocation: Revocation) {
    print_line!(
        "Revoked version {} of {name}; its workers can no longer commit",
        revocation.version
    );
    if !revocation.unpurged_host_ids.is_empty() {
        let host_ids = revocation.unpurged_host_ids.join(", ");
        print_line!("These hosts drop the image once they reach the lease service: {host_ids}");
    }
    if (revocation.function).is_some_and(|function| function.is_current_version_revoked) {
        print_line!(
            "{name} refuses new requests until you run `clonesafe rollback {name}` or deploy"
        );
    }
}
