//! Checks of a deployment's settings.

use clonesafe_protocol::api::DeployRequest;
use clonesafe_protocol::identifiers::{is_valid_function_name, is_valid_secret_name};
use clonesafe_protocol::limits::MAX_SECRET_COUNT;
use clonesafe_protocol::messages::MAX_CALL_TARGET_COUNT;
use clonesafe_protocol::outbound::parse_destinations;

/// Returns a message for the user that names the first invalid setting.
pub fn validate_request(request: &DeployRequest) -> Result<(), String> {
    let DeployRequest { config, build, .. } = request;
    let limits = [
        ("config.memory_mib", config.memory_mib),
        ("config.tmp_mib", config.tmp_mib),
        ("config.max_threads", config.max_threads),
        ("config.cpu_millicores", config.cpu_millicores),
        ("config.hook_timeout_ms", config.hook_timeout_ms),
        ("config.handler_timeout_ms", config.handler_timeout_ms),
        ("config.idle_timeout_ms", config.idle_timeout_ms),
        (
            "config.max_concurrent_requests",
            config.max_concurrent_requests,
        ),
        ("build.init_timeout_ms", build.init_timeout_ms),
        ("build.init_memory_mib", build.init_memory_mib),
    ];
    if let Some((name, _)) = limits.iter().find(|(_, value)| *value == 0) {
        return Err(format!("{name} must be greater than 0"));
    }
    if let Some(percent) = request.traffic_percent
        && !(0.0..=100.0).contains(&percent)
    {
        return Err(format!("traffic_percent {percent} must be from 0 to 100"));
    }
    if let Some(rule) = request.observe {
        rule.check_limits()?;
        if !(request.traffic_percent).is_some_and(|percent| percent > 0.0 && percent < 100.0) {
            return Err("observe needs a traffic_percent above 0 and below 100".to_owned());
        }
    }
    if !build
        .command
        .first()
        .is_some_and(|path| path.starts_with('/'))
    {
        return Err("build.command must start with an absolute path".to_owned());
    }
    parse_destinations(config).map_err(|error| format!("config.outbound: {error}"))?;
    let names = &config.secret_names;
    if names.len() > MAX_SECRET_COUNT.into() || !names.iter().all(|name| is_valid_secret_name(name))
    {
        return Err(format!(
            "config.secret_names must be at most {MAX_SECRET_COUNT} valid names"
        ));
    }
    let targets = &config.call_targets;
    if targets.len() > MAX_CALL_TARGET_COUNT
        || !targets.iter().all(|name| is_valid_function_name(name))
    {
        return Err(format!(
            "config.call_targets, which is `calls` in function.toml, must be at most {MAX_CALL_TARGET_COUNT} function names"
        ));
    }
    if let Some(Err(requirement)) = config.messages.map(|messages| messages.check_limits()) {
        return Err(format!("config.messages: {requirement}"));
    }
    let mut pointers = config.unique_fields.iter();
    match pointers.find(|pointer| !pointer.is_empty() && !pointer.starts_with('/')) {
        Some(pointer) => Err(format!(
            "{pointer:?} in config.unique_fields is not a JSON pointer such as \"/payment_id\""
        )),
        None => Ok(()),
    }
}
