//! The routes of each function, and the choice of a version for a request.

use std::collections::HashMap;
use std::sync::Arc;

use clonesafe_messages::QueuePolicy;
use clonesafe_protocol::rpc::{Catalog, FunctionTraffic, FunctionVersion, MessageConfig};

use super::route::Route;

/// The parts of a request that select its version.
#[derive(Clone, Copy)]
pub struct Target<'a> {
    pub function_name: &'a str,
    pub request_id: &'a str,
    /// A version number.
    pub qualifier: Option<u32>,
}

pub enum Selection {
    Route(Arc<Route>),
    /// The function serves only replays. The text names the cause and the remedy.
    Refusal(String),
    /// The qualifier names no active version.
    InactiveVersion,
    /// The function has had only deployments without traffic.
    NoCurrentVersion,
}

struct Function {
    traffic: FunctionTraffic,
    /// The active versions, by number.
    routes: HashMap<u32, Arc<Route>>,
}

#[derive(Default)]
pub struct FunctionRoutes {
    by_name: HashMap<String, Function>,
    /// Each version's number and route.
    by_version_id: HashMap<u64, (u32, Arc<Route>)>,
}

impl FunctionRoutes {
    /// Reuses the routes that remain, since they hold statistics.
    pub fn apply_catalog(
        &mut self,
        catalog: &Catalog,
        create_route: impl Fn(&FunctionVersion) -> Arc<Route>,
    ) {
        let mut previous = std::mem::take(self).by_version_id;
        for traffic in catalog.functions.iter().cloned() {
            let routes = HashMap::new();
            self.by_name
                .insert(traffic.name.clone(), Function { traffic, routes });
        }
        for version in &catalog.versions {
            let route = previous.remove(&version.version_id);
            let route = route.map_or_else(|| create_route(version), |(_, route)| route);
            if let Some(function) = self.by_name.get_mut(&version.function_name) {
                function.routes.insert(version.number, Arc::clone(&route));
            }
            self.by_version_id
                .insert(version.version_id, (version.number, route));
        }
    }

    /// Returns `None` if the function does not exist.
    pub fn select_route(&self, target: Target<'_>) -> Option<Selection> {
        let Function { traffic, routes } = self.by_name.get(target.function_name)?;
        let name = &traffic.name;
        if traffic.is_paused {
            return Some(Selection::Refusal(format!(
                "function {name} is paused until an operator runs `clonesafe unpause {name}`"
            )));
        }
        let find_route = |number: u32| {
            let route = routes.get(&number)?;
            Some(match route.needs_new_deployment() {
                true => Selection::Refusal(format!(
                    "version {number} of {name} has an image of checkpoint format 1, which hosts refuse; deploy again"
                )),
                false => Selection::Route(Arc::clone(route)),
            })
        };
        if let Some(number) = target.qualifier {
            return Some(find_route(number).unwrap_or(Selection::InactiveVersion));
        }
        if let Some(number) = traffic.canary_version
            && is_in_canary(target.request_id, number, traffic.canary_percent)
            && let Some(route) = routes.get(&number)
            && route.has_available_host()
        {
            return Some(Selection::Route(Arc::clone(route)));
        }
        let Some(number) = traffic.current_version else {
            return Some(Selection::NoCurrentVersion);
        };
        Some(find_route(number).unwrap_or_else(|| {
            Selection::Refusal(format!(
                "version {number} of {name} is revoked, and an operator has yet to run \
                 `clonesafe rollback {name}` or deploy another"
            ))
        }))
    }

    /// The settings are those of the current version, or else of the newest active one.
    pub fn get_queue_policy(&self, function_name: &str) -> Option<QueuePolicy> {
        let Function {
            traffic, routes, ..
        } = self.by_name.get(function_name)?;
        let route = (routes.iter())
            .max_by_key(|(number, _)| (traffic.current_version == Some(**number), **number));
        Some(QueuePolicy {
            config: route.map_or(MessageConfig::DEFAULT, |(_, route)| route.message_config),
            is_paused: traffic.is_paused,
            revoked_number: traffic
                .current_version
                .filter(|_| traffic.is_current_version_revoked),
        })
    }

    pub fn list_functions(&self) -> impl Iterator<Item = (FunctionTraffic, Vec<Arc<Route>>)> {
        self.by_name.values().map(|function| {
            (
                function.traffic.clone(),
                function.routes.values().cloned().collect(),
            )
        })
    }

    pub fn get_route(&self, version_id: u64) -> Option<&Arc<Route>> {
        Some(&self.by_version_id.get(&version_id)?.1)
    }

    pub fn get_version_number(&self, version_id: u64) -> Option<u32> {
        Some(self.by_version_id.get(&version_id)?.0)
    }
}

/// Depends only on its arguments, so every gateway sends every attempt of a request to the same
/// version, and a larger `percent` only adds requests.
fn is_in_canary(request_id: &str, canary_number: u32, percent: f64) -> bool {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&canary_number.to_le_bytes());
    hasher.update(request_id.as_bytes());
    let [first, second, third, fourth, ..] = *hasher.finalize().as_bytes();
    let sample = u32::from_le_bytes([first, second, third, fourth]);
    f64::from(sample) < f64::from(u32::MAX) * percent / 100.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn canary_gets_its_share_of_sequential_request_ids() {
        for (percent, expected_range) in
            [(0.1, 70..130), (10.0, 9700..10_300), (99.0, 98_900..99_100)]
        {
            let is_selected = |index: &u32| is_in_canary(&index.to_string(), 2, percent);
            let count = (0..100_000).filter(is_selected).count();
            assert!(expected_range.contains(&count), "{count} at {percent}%");
        }
    }
}
