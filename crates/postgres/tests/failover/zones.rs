//! Members with zones.

use crate::cluster::{POLLER, Statuses, find_primary};
use crate::damaged_files::query_text;
use crate::writer::start_writing;

#[tokio::test]
async fn primary_returns_to_the_preferred_zone_under_load() {
    let (mut cluster, writer, [primary, standby, preferred]) = start_writing("").await;
    cluster.preferred_zone = Some(format!("zone-{preferred}"));
    for index in [standby, primary, preferred] {
        cluster.kill_member(index);
        writer.wait_for_writes().await;
        cluster.start_member(index);
        cluster.wait_until_healthy().await;
    }
    let find_preferred =
        |statuses: &Statuses| find_primary(statuses).filter(|index| *index == preferred);
    cluster
        .wait_for_statuses("the handover", find_preferred)
        .await;
    writer.assert_recovery(&cluster).await;
    let client = cluster.connect_member(preferred).await;
    let query = "SELECT current_setting('clonesafe.zone') || ' ' || current_setting('clonesafe.member_zones')";
    let expected = format!("zone-{preferred} zone-0,zone-1,zone-2");
    POLLER
        .wait_until("the zones", async || {
            query_text(&client, query).await == expected
        })
        .await;
}
