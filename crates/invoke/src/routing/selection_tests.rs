use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use clonesafe_database::HostRoute;
use tokio::net::TcpListener;
use tokio::time::Instant;
use tonic::transport::Endpoint;

use super::host::Host;
use super::selection::HostSelector;
use super::zones::ZoneSelector;

impl HostSelector {
    fn select_any_host(&self, now: Instant, is_tried: impl Fn(&Host) -> bool) -> Option<Arc<Host>> {
        Some(self.select_ranked_host(now, is_tried)?.1)
    }
}

/// Returns a host in each of `zones`, as a gateway in zone `a` sees it. The tests never yield
/// afterwards, so no monitor runs and health changes only as they record it.
async fn create_hosts(zones: &[&str]) -> Vec<Arc<Host>> {
    fastrand::seed(1);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let channel = Endpoint::from_shared(url).unwrap().connect_lazy();
    let create_host = |(index, zone): (usize, &&str)| {
        let record = HostRoute {
            host_id: index.to_string(),
            zone: (*zone).to_owned(),
            ..HostRoute::default()
        };
        Host::spawn_connection(&record, "a", channel.clone())
    };
    zones.iter().enumerate().map(create_host).collect()
}

async fn create_selector(host_count: usize) -> (HostSelector, Vec<Arc<Host>>) {
    let hosts = create_hosts(&vec!["a"; host_count]).await;
    let mut selector = HostSelector::default();
    let now = Instant::now();
    hosts.iter().for_each(|host| selector.add_host(host, now));
    (selector, hosts)
}

fn collect_selected_ids(
    selector: &HostSelector,
    now: Instant,
    is_tried: impl Fn(&Host) -> bool,
) -> Vec<String> {
    let hosts = (0..200).filter_map(|_| selector.select_any_host(now, &is_tried));
    let ids: BTreeSet<_> = hosts.map(|host| host.get_id().to_owned()).collect();
    ids.into_iter().collect()
}

#[tokio::test]
async fn each_idle_worker_is_reserved_once() {
    let (mut selector, hosts) = create_selector(1000).await;
    selector.set_idle_worker_count(&hosts[7], 2);
    selector.set_idle_worker_count(&hosts[8], 1);
    selector.set_idle_worker_count(&hosts[9], 1);
    selector.remove_host(&hosts[9]);
    let selections = std::iter::from_fn(|| selector.select_warm_host(Instant::now(), |_| false));
    let mut ids: Vec<_> = selections.map(|host| host.get_id().to_owned()).collect();
    ids.sort();
    assert_eq!(ids, ["7", "7", "8"]);
}

#[tokio::test]
async fn idle_workers_of_unsuitable_hosts_are_skipped() {
    let (mut selector, hosts) = create_selector(3).await;
    let now = Instant::now();
    hosts[0].record_disconnection();
    selector.avoid_host(&hosts[1], now + Duration::from_secs(1));
    for host in &hosts {
        selector.set_idle_worker_count(host, 100);
    }
    for _ in 0..50 {
        assert_eq!(
            selector.select_warm_host(now, |_| false).unwrap().get_id(),
            "2"
        );
    }
    let selected_host = selector.select_warm_host(now, |host| host.get_id() == "2");
    assert!(selected_host.is_none());
}

#[tokio::test]
async fn burst_spreads_evenly() {
    let (selector, hosts) = create_selector(1000).await;
    let select_host = |_| selector.select_any_host(Instant::now(), |_| false).unwrap();
    let _calls: Vec<_> = (0..5000)
        .map(select_host)
        .map(|host| host.start_call())
        .collect();
    let highest_count = hosts.iter().map(|host| host.get_call_count()).max();
    assert!(highest_count <= Some(8), "{highest_count:?}");
}

#[tokio::test]
async fn avoided_and_tried_hosts_are_the_last_choice() {
    let (mut selector, hosts) = create_selector(3).await;
    let now = Instant::now();
    let later = now + Duration::from_secs(1);
    hosts[0].record_disconnection();
    selector.avoid_host(&hosts[1], later);
    assert_eq!(collect_selected_ids(&selector, now, |_| false), ["2"]);
    let is_tried = |host: &Host| host.get_id() == "2";
    assert_eq!(collect_selected_ids(&selector, now, is_tried), ["1"]);
    assert_eq!(
        collect_selected_ids(&selector, later, |_| false),
        ["1", "2"]
    );
    hosts[1].record_disconnection();
    assert_eq!(collect_selected_ids(&selector, now, is_tried), ["2"]);
    hosts[2].record_disconnection();
    assert!(!selector.has_available_host());
    assert!(selector.select_any_host(now, |_| false).is_none());
    hosts[0].record_response();
    assert_eq!(collect_selected_ids(&selector, now, |_| false), ["0"]);
}

/// Sends one request every 2 ms for 30 s, and returns the share that `is_counted` hosts got.
fn simulate_traffic(
    selector: &mut HostSelector,
    now: &mut Instant,
    get_latency: impl Fn(&Host) -> Duration,
    is_counted: impl Fn(&Host) -> bool,
) -> f64 {
    let mut request_count = 0;
    for _ in 0..15_000 {
        *now += Duration::from_millis(2);
        let warm_host = selector.select_warm_host(*now, |_| false);
        let host = warm_host
            .or_else(|| selector.select_any_host(*now, |_| false))
            .unwrap();
        let log_ratio = selector.baseline.record_latency(get_latency(&host), false);
        selector.record_slowdown(&host, *now, log_ratio);
        request_count += u32::from(is_counted(&host));
    }
    f64::from(request_count) / 15_000.0
}

#[tokio::test]
async fn slow_hosts_lose_traffic_until_they_are_fast_again() {
    let (mut selector, hosts) = create_selector(100).await;
    let mut now = Instant::now();
    let is_slow = |host: &Host| host.get_id().ends_with('0');
    let get_latency = |host: &Host| {
        let scale = if is_slow(host) { 10 } else { 1 };
        Duration::from_millis(fastrand::u64(5..15) * scale)
    };
    let share = simulate_traffic(&mut selector, &mut now, get_latency, is_slow);
    assert!(share > 0.0 && share < 0.01, "{share}");
    selector.record_slowdown(&hosts[0], now, f64::INFINITY);
    selector.set_idle_worker_count(&hosts[0], 5);
    assert!(selector.select_warm_host(now, |_| false).is_none());

    let get_latency = |_: &Host| Duration::from_millis(fastrand::u64(5..15));
    simulate_traffic(&mut selector, &mut now, get_latency, is_slow);
    let share = simulate_traffic(&mut selector, &mut now, get_latency, is_slow);
    assert!(share > 0.09, "{share}");
}

#[tokio::test(start_paused = true)]
async fn returned_host_gets_its_share_gradually() {
    let (selector, hosts) = create_selector(3).await;
    hosts[0].record_disconnection();
    tokio::time::advance(Duration::from_secs(10)).await;
    hosts[0].record_response();
    let count_calls_of_burst = |delay| {
        let now = Instant::now() + delay;
        let selections = (0..300).map(|_| selector.select_any_host(now, |_| false).unwrap());
        let _calls: Vec<_> = selections.map(|host| host.start_call()).collect();
        hosts[0].get_call_count()
    };
    let counts =
        [0, 1500, 3000].map(|delay_ms| count_calls_of_burst(Duration::from_millis(delay_ms)));
    assert!(
        counts[0] < 25 && (50..70).contains(&counts[1]) && counts[2] > 95,
        "{counts:?}"
    );
}

#[tokio::test]
async fn another_zone_is_selected_only_while_the_local_one_lacks_capacity() {
    let hosts = create_hosts(&["a", "b", "c"]).await;
    let (mut selector, now) = (ZoneSelector::default(), Instant::now());
    for host in &hosts {
        selector.get_selector(host).add_host(host, now);
    }
    let count_remote_calls = |selector: &mut ZoneSelector, time, is_local_tried: bool| {
        let is_tried = |host: &Host| is_local_tried && !host.is_remote();
        let select_host = |_| selector.select_host(time, false, is_tried).unwrap();
        let calls = Vec::from_iter((0..90).map(select_host).map(|host| host.start_call()));
        calls
            .iter()
            .filter(|call| call.get_host().is_remote())
            .count()
    };
    (selector.get_selector(&hosts[1])).set_idle_worker_count(&hosts[1], 5);
    assert_eq!(count_remote_calls(&mut selector, now, false), 0);
    assert_eq!(count_remote_calls(&mut selector, now, true), 90);

    let queued_call = hosts[0].start_call();
    hosts[0].record_queue_delay(1000);
    assert_eq!(count_remote_calls(&mut selector, now, false), 60);
    drop(queued_call);
    assert_eq!(count_remote_calls(&mut selector, now, false), 0);

    let later = now + Duration::from_secs(1);
    selector
        .get_selector(&hosts[0])
        .avoid_host(&hosts[0], later);
    assert!(selector.has_accepting_host(now));
    assert_eq!(count_remote_calls(&mut selector, now, false), 90);
    assert_eq!(count_remote_calls(&mut selector, later, false), 0);

    hosts[0].record_disconnection();
    assert!(selector.has_available_host());
    assert_eq!(count_remote_calls(&mut selector, later, false), 90);
}
