//! Work and errors that outlive a Node handler stay out of the next request.

use serde_json::{Value, json};

use super::try_deploy_files;
use crate::harness::{CARD_NUMBER, Cluster, Response};
use crate::sql::invoke_until_answered;

/// A request with `starts` leaves work behind, which waits until the worker's next request wakes it.
const SOURCE: &str = r#"
const { once } = require("node:events");
const http = require("node:http");
const net = require("node:net");
const { setImmediate: waitForImmediate } = require("node:timers/promises");
const zlib = require("node:zlib");
const { stageEntries } = require("clonesafe");

let currentContext, wakeWork, pooledSocket, sharedStream;
const wakeup = new Promise((resolve) => { wakeWork = resolve; });
let [hasLateWork, isAwake] = [false, false];
net.createServer((socket) => socket.on("data", async (data) => {
  if (data.toString() === "late") await wakeup;
  socket.write(data);
})).listen(8000, "127.0.0.1");

const logStream = zlib.createGzip().resume();
const agent = new http.Agent({ keepAlive: true });
http.createServer(async (request, response) => {
  if (request.url === "/late") await wakeup;
  response.end();
}).listen(8001, "127.0.0.1");

async function sendText(text, callback) {
  if (!pooledSocket) await once((pooledSocket = net.connect(8000, "127.0.0.1")), "connect");
  pooledSocket.once("data", callback).write(text);
}

const jobs = [];
wakeup.then(() => jobs.forEach((job) => job()));

const starters = {
  consumer: (action) => void jobs.push(action),
  promise: (action) => void wakeup.then(action),
  microtask: (action) => void wakeup.then(() => queueMicrotask(action)),
  timer: (action) => void setInterval(() => isAwake && action(), 1),
  socket: (action) => sendText("late", action),
  async reused_socket(action) {
    const sendRequest = (path, callback) => http.get({ host: "127.0.0.1", port: 8001, path, agent }, callback);
    await new Promise((resolve) => sendRequest("/", (response) => response.resume().on("close", resolve)));
    sendRequest("/late", action);
  },
  async gunzip(action) {
    const server = net.createServer((socket) => wakeup.then(() => socket.end(zlib.gzipSync("late"))));
    await once(server.listen(0, "127.0.0.1"), "listening");
    net.connect(server.address().port, "127.0.0.1").pipe(zlib.createGunzip()).once("data", action);
  },
  zlib(action) {
    const compress = () => zlib.gzip("", () => (isAwake ? action() : compress()));
    compress();
  },
};

exports.handler = async (event, context) => {
  currentContext = context;
  if (event.starts) {
    await starters[event.starts](() => {
      if (event.error) throw new Error(event.error);
      stageEntries(currentContext, ["late"]);
      hasLateWork = false;
    });
    hasLateWork = true;
    if (event.fails) throw new Error("failed on purpose");
  } else if (event.usesPool) {
    await new Promise((resolve) => sendText("own", () => {
      if (event.error) throw new URIError(event.error);
      resolve(stageEntries(currentContext, ["own"]));
    }));
  } else if (event.logsLate) {
    wakeup.then(() => logStream.write("late"));
  } else if (event.logs) {
    wakeWork();
    await wakeup;
    await new Promise((resolve) => logStream.write("own", () => {
      resolve(stageEntries(context, ["own"]));
    }));
  } else if (event.usesStream) {
    sharedStream ??= zlib.createDeflate().resume();
    await new Promise((resolve) => sharedStream.write("own", () => {
      resolve(stageEntries(currentContext, ["own"]));
    }));
  } else if (hasLateWork) {
    isAwake = true;
    wakeWork();
    while (hasLateWork) await waitForImmediate();
  }
  return "done";
};"#;

const WORK_KINDS: [&str; 7] = [
    "promise",
    "microtask",
    "timer",
    "socket",
    "reused_socket",
    "gunzip",
    "zlib",
];

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start_with_faults(&["extend_ready_grace_period"]).await;
    let settings = "runtime = 'node'\nhandler = 'index.handler'\nhedge = false\n\
        idle_timeout = '1h'\nclone_check.enabled = false";
    (try_deploy_files(&cluster, settings, &[("index.js", SOURCE)]).await).assert_success();
    cluster
}

async fn send_request(cluster: &Cluster, payload: Value) -> Response {
    invoke_until_answered(cluster, "inline", payload).await
}

#[tokio::test]
async fn late_work_with_a_stored_context_stages_nothing_in_the_next_request() {
    let cluster = start_cluster().await;
    for kind in WORK_KINDS {
        for fails in [true, false] {
            send_request(&cluster, json!({"starts": kind, "fails": fails})).await;
            let next = send_request(&cluster, json!({})).await;
            assert!(next.is_acknowledged(), "{kind}: {next:?}");
            assert_eq!(cluster.count_ledger_entries().await, 0, "{kind}");
        }
    }
}

#[tokio::test]
#[should_panic(expected = "the next request has committed the entry")]
async fn known_issue_consumer_from_initialization_stages_nothing_in_the_next_request() {
    let cluster = start_cluster().await;
    for payload in [json!({"starts": "consumer"}), json!({})] {
        let response = send_request(&cluster, payload).await;
        assert!(response.is_acknowledged(), "{response:?}");
    }
    let entry_count = cluster.count_ledger_entries().await;
    assert_eq!(entry_count, 0, "the next request has committed the entry");
}

#[tokio::test]
async fn late_error_does_not_answer_the_next_request() {
    let cluster = start_cluster().await;
    for kind in WORK_KINDS {
        send_request(&cluster, json!({"starts": kind, "error": CARD_NUMBER})).await;
        let next = send_request(&cluster, json!({})).await;
        assert_eq!(next.parse_json(), "done", "{kind}");
    }
    assert!(!cluster.read_all_logs().contains(CARD_NUMBER));
}

#[tokio::test]
async fn callback_of_a_pooled_connection_belongs_to_the_request_that_uses_it() {
    let cluster = start_cluster().await;
    let first = send_request(&cluster, json!({"usesPool": true})).await;
    let second = send_request(&cluster, json!({"usesPool": true})).await;
    assert_eq!(first.get_generation(), second.get_generation());
    assert_eq!(cluster.count_ledger_entries().await, 2);
    let third = send_request(&cluster, json!({"usesPool": true, "error": "own"})).await;
    assert_eq!(third.parse_json()["errorType"], "URIError");
}

/// A WebSocket keeps one compression stream for all its messages.
#[tokio::test]
async fn callback_of_a_compression_stream_belongs_to_the_request_that_uses_it() {
    let cluster = start_cluster().await;
    let first = send_request(&cluster, json!({"usesStream": true})).await;
    let second = send_request(&cluster, json!({"usesStream": true})).await;
    assert_eq!(first.get_generation(), second.get_generation());
    assert_eq!(cluster.count_ledger_entries().await, 2);
}

#[tokio::test]
async fn write_to_a_stream_from_initialization_can_follow_that_of_an_earlier_request() {
    let cluster = start_cluster().await;
    let first = send_request(&cluster, json!({"logsLate": true})).await;
    let second = send_request(&cluster, json!({"logs": true})).await;
    assert_eq!(first.get_generation(), second.get_generation());
    assert_eq!(cluster.count_ledger_entries().await, 1);
}
