//! Greenlets of gevent and eventlet that outlive their handler.

use super::*;

const GEVENT: FunctionOptions = FunctionOptions {
    has_consumer: false,
    requirement: "gevent==26.9.0",
    prelude: "import gevent.monkey\ngevent.monkey.patch_all()",
    statement: "import gevent.pool
import greenlet
from gevent import spawn_raw
def repeat(): gevent.spawn_later(0.001, repeat)
def repeat_raw(): time.sleep(0.001), spawn_raw(repeat_raw)
def repeat_link(_): time.sleep(0.001), gevent.spawn(int).link(repeat_link)
repeat(), spawn_raw(repeat_raw), gevent.spawn(int).link(repeat_link)
events = []
greenlet.settrace(lambda event, greenlets: events.append(event))
def join_linked_greenlet(callback):
    source = gevent.Greenlet(int)
    source.link(callback)
    source.start()
    source.join()
def finish_work():
    started_kinds.clear()
    gevent.spawn_later(3600, write_table).kill()
    gevent.pool.Pool(2).map(time.sleep, [0.01] * 4)
    gevent.get_hub().threadpool.apply(int)
    events.clear()
    has_linked = threading.Event()
    spawn_raw(int), join_linked_greenlet(lambda _: time.sleep(0) or has_linked.set())
    has_linked.wait()
    assert events, 'the tracer of the function was not called'
STARTERS.update(
    spawn=lambda: gevent.spawn(write_table),
    delayed=lambda: gevent.spawn_later(0.1, write_table),
    nested=lambda: gevent.spawn(gevent.spawn, write_table).join(),
    raw=lambda: spawn_raw(write_table),
    link=lambda: join_linked_greenlet(lambda _: write_table()),
    link_spawn=lambda: join_linked_greenlet(lambda *_: gevent.spawn(write_table)),
    finished=finish_work,
)",
    setting: "",
    fault_name: "",
};

const EVENTLET: FunctionOptions = FunctionOptions {
    requirement: "eventlet==0.41.4",
    prelude: "import eventlet\neventlet.monkey_patch()",
    statement: "import eventlet.tpool
def repeat(): eventlet.spawn_after(0.001, repeat)
repeat()
def finish_work():
    started_kinds.clear()
    eventlet.spawn_after(3600, write_table).cancel()
    list(eventlet.GreenPool(2).imap(time.sleep, [0.01] * 4))
    eventlet.tpool.set_num_threads(0)
    eventlet.tpool.setup()
STARTERS.update(
    spawn=lambda: eventlet.spawn(write_table),
    delayed=lambda: eventlet.spawn_after(0.1, write_table),
    nested=lambda: eventlet.spawn(eventlet.spawn_n, write_table).wait(),
    finished=finish_work,
)",
    ..GEVENT
};

/// Each worker also has a periodic greenlet from initialization and an idle thread of a pool.
async fn check_greenlets(options: FunctionOptions<'_>) {
    let cluster = start_cluster_with_options(options).await;
    let is_kept = check_next_request(&cluster, json!({"starts": "finished"})).await;
    assert!(is_kept, "a worker without leftover work was terminated");
    for kind in ["spawn", "delayed", "nested"] {
        check_next_request(&cluster, json!({"starts": kind})).await;
    }
}

#[tokio::test]
async fn only_an_unfinished_gevent_greenlet_terminates_its_worker() {
    check_greenlets(GEVENT).await;
}

#[tokio::test]
async fn only_an_unfinished_eventlet_greenlet_terminates_its_worker() {
    check_greenlets(EVENTLET).await;
}

#[tokio::test]
async fn greenlet_of_a_handler_that_imports_gevent_does_not_write_in_the_next_request() {
    let statement = "def spawn_greenlet():
    import gevent
    is_done.wait = gevent.spawn(write_table).join
STARTERS['spawn'] = spawn_greenlet";
    let options = FunctionOptions {
        prelude: "",
        statement,
        ..GEVENT
    };
    let cluster = start_cluster_with_options(options).await;
    check_next_request(&cluster, json!({"starts": "spawn"})).await;
}

#[tokio::test]
async fn raw_greenlet_does_not_write_in_the_next_request() {
    let cluster = start_cluster_with_options(GEVENT).await;
    check_next_request(&cluster, json!({"starts": "raw"})).await;
}

#[tokio::test]
async fn link_callback_does_not_write_in_the_next_request() {
    let cluster = start_cluster_with_options(GEVENT).await;
    for kind in ["link", "link_spawn"] {
        check_next_request(&cluster, json!({"starts": kind})).await;
    }
}

#[tokio::test]
#[should_panic(expected = "a committed handler's work has written later")]
async fn known_issue_link_callback_that_rebinds_its_parameter_does_not_write_later() {
    let definitions = "def write_result(result):
    result = result.get()
    write_table()
STARTERS['link'] = lambda: join_linked_greenlet(write_result)";
    let options = FunctionOptions {
        statement: &format!("{}\n{definitions}", GEVENT.statement),
        ..GEVENT
    };
    check_unreported_work(options, "link").await;
}

/// Without monkey patching, the hub does not run between the handler's return and the report.
#[tokio::test]
async fn pending_link_callback_does_not_write_in_the_next_request() {
    let statement = "import gevent, gevent.event
is_awake, is_done = gevent.event.Event(), gevent.event.Event()
def link_finished_greenlet():
    source = gevent.spawn(int)
    source.join()
    source.link(lambda _: write_table())
STARTERS['link'] = link_finished_greenlet";
    let options = FunctionOptions {
        prelude: "",
        statement,
        ..GEVENT
    };
    let cluster = start_cluster_with_options(options).await;
    check_next_request(&cluster, json!({"starts": "link"})).await;
}

#[tokio::test]
async fn raw_greenlet_of_a_handler_that_imports_eventlet_does_not_write_in_the_next_request() {
    let statement = "def spawn_greenlet():
    import eventlet
    eventlet.spawn_n(write_table)
    is_done.wait = eventlet.sleep
STARTERS['spawn'] = spawn_greenlet";
    let options = FunctionOptions {
        prelude: "",
        statement,
        ..EVENTLET
    };
    let cluster = start_cluster_with_options(options).await;
    check_next_request(&cluster, json!({"starts": "spawn"})).await;
}
