//! Work that a read leaves behind does not write in a later request.

use super::*;

/// A read starts a thread, which stages an entry with the context of the next write.
const SOURCE: &str = "import queue, threading, clonesafe
contexts, threads = queue.Queue(), []
def stage_view():
    clonesafe.Ledger().stage_entries(contexts.get(), ['view'])
def handler(event, context):
    if event['requestContext']['http']['method'] == 'GET':
        threads.append(threading.Thread(target=stage_view))
        threads[-1].start()
    elif threads:
        contexts.put(context)
        threads[0].join()
    return {}";

async fn count_entries_after_a_read_and_a_write(fault_name: &str) -> i64 {
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period", fault_name]).await;
    let settings = "hedge = false\nidle_timeout = '1h'\nclone_check.enabled = false\n[http]";
    let directory = cluster.write_python_function("views", SOURCE, settings);
    cluster.deploy_directory(directory, &[]).await;
    for (route, key) in [("GET /http/views", ""), ("POST /http/views", "write")] {
        let response = send_until_answered(build_request(cluster.get_client(), route, key)).await;
        assert_outcome(&response, 200, !key.is_empty());
    }
    cluster.count_ledger_entries().await
}

#[tokio::test]
async fn thread_of_a_read_does_not_write_in_the_next_request() {
    let counts = tokio::join!(
        count_entries_after_a_read_and_a_write(""),
        count_entries_after_a_read_and_a_write("give_writes_to_readers")
    );
    assert_eq!(counts, (0, 1));
}
