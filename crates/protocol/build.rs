//! Generates the gRPC clients and servers from `proto/`.

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("cargo::rerun-if-changed=proto");
    let files = [
        "cells.proto",
        "function.proto",
        "gateway.proto",
        "host.proto",
        "lease.proto",
        "ledger.proto",
        "membership.proto",
        "sql.proto",
        "store.proto",
        "telemetry.proto",
    ];
    tonic_prost_build::configure()
        .bytes(".")
        .type_attribute(
            ".clonesafe.FunctionConfig",
            "#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]",
        )
        .type_attribute(
            ".clonesafe.OutboundDestination",
            "#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]",
        )
        .type_attribute(
            ".clonesafe.HttpConfig",
            "#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]",
        )
        .type_attribute(
            ".clonesafe.BuildConfig",
            "#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]",
        )
        .type_attribute(
            ".clonesafe.FunctionTraffic",
            "#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]",
        )
        .type_attribute(
            ".clonesafe.MessageConfig",
            "#[derive(serde::Serialize, serde::Deserialize, schemars::JsonSchema)]",
        )
        .field_attribute(
            ".clonesafe.FunctionConfig.call_targets",
            "#[serde(default)]",
        )
        .field_attribute(
            ".clonesafe.FunctionConfig.has_strict_statuses",
            "#[serde(default)]",
        )
        .field_attribute(".clonesafe.BuildConfig.reseeds_itself", "#[serde(default)]")
        .field_attribute(".clonesafe.BuildConfig.sdk_runtime", "#[serde(default)]")
        .compile_fds(protox::compile(files, ["proto"])?)?;
    Ok(())
}
