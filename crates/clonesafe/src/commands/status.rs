//! `clonesafe status`

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clonesafe_protocol::status::{
    ClusterStatus, DatabaseStatus, HostCondition, Latency, Traffic, VersionTraffic,
};
use indicatif::{HumanBytes, ProgressBar};
use reqwest::{Method, Url};

use crate::client::ClusterOptions;
use crate::output::{print_json, print_line, print_table};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Arguments {
    /// Print the status as JSON, with every host and the last two minutes by second
    #[arg(long)]
    json: bool,
    /// Wait up to this long for the cluster to start and to have no critical problem
    #[arg(long, value_name = "DURATION", default_value = "0s")]
    wait: humantime::Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub async fn run_command(arguments: Arguments) -> Result<()> {
    let (status, page_url) = wait_for_status(&arguments.cluster, arguments.wait.into()).await?;
    if arguments.json {
        print_json(&status)?;
    } else {
        print_summary(&status, page_url.as_str());
        print_tables(&status);
    }
    ensure!(!is_critical(&status), "the cluster has a critical problem");
    Ok(())
}

/// Returns the first status without a critical problem or, after `timeout`, the latest result.
async fn wait_for_status(
    cluster: &ClusterOptions,
    timeout: Duration,
) -> Result<(ClusterStatus, Url)> {
    let start_time = Instant::now();
    let spinner = ProgressBar::new_spinner();
    loop {
        let result = fetch_status(cluster).await;
        let is_ready = matches!(&result, Ok((status, _)) if !is_critical(status));
        if is_ready || start_time.elapsed() >= timeout {
            spinner.finish_and_clear();
            return result;
        }
        spinner.set_message("Waiting for the cluster");
        spinner.tick();
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Also returns the URL of the status page.
async fn fetch_status(cluster: &ClusterOptions) -> Result<(ClusterStatus, Url)> {
    let client = cluster.connect_client().await?;
    let request = client.build_request(Method::GET, "/v1/status");
    let response = client.send_request(request).await?;
    let page_url = response.url().join("../status")?;
    let status = response.json().await.context("cannot read the status")?;
    Ok((status, page_url))
}

fn is_critical(status: &ClusterStatus) -> bool {
    status.problems.iter().any(|problem| problem.is_critical)
}

fn print_summary(status: &ClusterStatus, page_url: &str) {
    if status.problems.is_empty() {
        print_line!("The cluster is healthy.");
    }
    for problem in &status.problems {
        let level = if problem.is_critical {
            "CRITICAL"
        } else {
            "WARNING"
        };
        print_line!("{level}: {}.\n  {}", problem.summary, problem.remedy);
    }
    let host_counts = HostCondition::ALL.map(|condition| {
        let hosts = (status.hosts.iter()).filter(|host| host.condition == condition);
        (condition.to_string(), hosts.count() as u64)
    });
    print_line!("\nHosts:     {}", format_counts(host_counts));
    let node_counts = status
        .nodes
        .chunk_by(|first, second| first.role == second.role)
        .map(|nodes| {
            let healthy_count = nodes.iter().filter(|node| node.problem.is_none()).count();
            format!("{healthy_count} of {} {}", nodes.len(), nodes[0].role)
        });
    match Vec::from_iter(node_counts).join(", ").as_str() {
        "" => print_line!("Healthy:   no nodes"),
        text => print_line!("Healthy:   {text} nodes"),
    }
    if status.cells.is_empty() {
        print_line!("Database:  {}", format_database(status.database.as_ref()));
        print_forecast("", status.database.as_ref());
    }
    for cell in &status.cells {
        print_forecast(&format!("cell {}: ", cell.index), cell.database.as_ref());
    }
    let mut zone_host_counts = BTreeMap::<_, u64>::new();
    for host in (status.hosts.iter()).filter(|host| host.condition == HostCondition::Live) {
        if let Some(zone) = &host.zone {
            *zone_host_counts.entry(format!("in {zone}")).or_default() += 1;
        }
    }
    if !zone_host_counts.is_empty() {
        let primary_zone = (status.database.as_ref()).and_then(|item| item.primary_zone.as_ref());
        let primary = primary_zone.map_or(String::new(), |zone| format!("; primary in {zone}"));
        print_line!(
            "Zones:     live hosts: {}{primary}",
            format_counts(zone_host_counts)
        );
    }
    let Traffic {
        outcome_counts,
        window_s,
        ..
    } = &status.traffic;
    let requests = format_counts(outcome_counts.clone());
    print_line!("Requests:  {requests} in the last {window_s} s");
    for queue in &status.queues {
        print_line!(
            "Messages:  {}: {} pending, the oldest due for {} s, {} dead",
            queue.format_name(),
            queue.pending_count,
            queue.backlog_age_s,
            queue.dead_letter_count,
        );
    }
    let fenced_count = status.fenced_commit_count;
    print_line!("Fenced:    {fenced_count} writes since the ledger nodes started");
    print_line!("Live view: {page_url}");
}

fn print_forecast(prefix: &str, database: Option<&DatabaseStatus>) {
    let Some(database) = database else {
        return;
    };
    let Some(forecast) = &database.forecast else {
        print_line!("Forecast:  {prefix}none yet; it needs 10 minutes of measurements");
        return;
    };
    let free_space = match (
        forecast.free_bytes.map(HumanBytes),
        forecast.compute_days_until_full(),
    ) {
        (None, _) => "unknown free space".to_owned(),
        (Some(free), None) => format!("{free} free, which is enough"),
        (Some(free), Some(day_count)) => format!("{free} free, full in {day_count:.1} days"),
    };
    print_line!(
        "Forecast:  {prefix}{free_space}; request IDs will take {}, other data grows by {} a day, and each ledger node's filter needs {}",
        HumanBytes(forecast.final_key_bytes),
        HumanBytes(forecast.other_bytes_per_day),
        HumanBytes(forecast.final_filter_bytes),
    );
}

fn format_database(database: Option<&DatabaseStatus>) -> String {
    database.map_or("no answer".to_owned(), |database| {
        format!(
            "{}, {} of {} connections, {} standbys",
            HumanBytes(database.size_bytes),
            database.connection_count,
            database.max_connection_count,
            database.standby_count,
        )
    })
}

fn print_tables(status: &ClusterStatus) {
    if !status.cells.is_empty() {
        print_line!("");
        let rows = status.cells.iter().map(|cell| {
            [
                cell.index.to_string(),
                cell.host_names.len().to_string(),
                format_database(cell.database.as_ref()),
                cell.function_names.join(", "),
            ]
        });
        print_table(["CELL", "HOSTS", "DATABASE", "FUNCTIONS ONLY HERE"], rows);
    }
    if !status.versions.is_empty() {
        print_line!("");
        let rows = status.versions.iter().map(|item| {
            [
                item.function.clone(),
                item.version.to_string(),
                format!("{:.1}%", item.traffic_percent),
                format!("{} of {}", item.ready_host_count, item.live_host_count),
            ]
        });
        print_table(["FUNCTION", "VERSION", "TRAFFIC", "READY HOSTS"], rows);
    }
    if !status.traffic.versions.is_empty() {
        print_line!("");
        let headers = [
            "FUNCTION",
            "VERSION",
            "REQUESTS",
            "COLD",
            "P50 / P99",
            "ERRORS",
        ];
        print_table(
            headers,
            status.traffic.versions.iter().map(format_version_traffic),
        );
    }
    let phases = &status.traffic.phases;
    if phases
        .iter()
        .any(|phase| phase.cold.or(phase.warm).is_some())
    {
        print_line!("");
        let rows = phases.iter().map(|phase| {
            [
                phase.name.clone(),
                format_latency(phase.cold),
                format_latency(phase.warm),
            ]
        });
        print_table(["PHASE", "RESUMED P50 / P99", "WARM P50 / P99"], rows);
    }
}

fn format_version_traffic(item: &VersionTraffic) -> [String; 6] {
    let format_cold_share = |latency: Latency| {
        format!(
            "{:.1}%",
            100.0 * item.cold_count as f64 / latency.count as f64
        )
    };
    [
        item.function.clone(),
        item.version.to_string(),
        item.request_count.to_string(),
        item.latency.map_or("-".to_owned(), format_cold_share),
        format_latency(item.latency),
        item.format_errors(),
    ]
}

fn format_counts(counts: impl IntoIterator<Item = (String, u64)>) -> String {
    let counts = counts.into_iter().filter(|(_, count)| *count > 0);
    let texts = Vec::from_iter(counts.map(|(name, count)| format!("{count} {name}")));
    if texts.is_empty() {
        return "none".to_owned();
    }
    texts.join(", ").replace('_', " ")
}

fn format_latency(latency: Option<Latency>) -> String {
    latency.map_or("-".to_owned(), |latency| {
        format!("{:.2} / {:.2} ms", latency.p50_ms, latency.p99_ms)
    })
}
