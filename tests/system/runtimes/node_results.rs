//! Which of a Node handler's callback, context, promise and return value gives its result.

use serde_json::{Value, json};

use super::try_deploy_files;
use crate::harness::{Cluster, wait_for_value};
use crate::sql::invoke_until_answered;

const PRELUDE: &str = r#"
const net = require("node:net");
const server = net.createServer((socket) => socket.unref().on("data", (data) => {
  setTimeout(() => socket.write(data), 20).unref();
})).listen(8000, "127.0.0.1").unref();
const sendText = (callback) => net.connect(8000, "127.0.0.1").on("data", callback).write("text");
net.createServer((socket) => socket.unref().resume()).listen(8002, "127.0.0.1").unref();
net.createServer((socket) => socket.unref().on("data", () => {
  setTimeout(() => socket.end("expected"), 1200).unref();
})).listen(8003, "127.0.0.1").unref();
let logSocket;
if (require("node:fs").readFileSync(__filename, "utf8").split("exports.handler").pop().includes("logSocket")) {
  require("clonesafe").registerAfterRestore(() => new Promise((resolve) => {
    logSocket = net.connect(8002, "127.0.0.1").on("connect", resolve);
  }));
}
const zlib = require("node:zlib");
const { Worker } = require("node:worker_threads");
const WASM = Buffer.from("0061736d01000000", "hex");
const URL = "http://127.0.0.1:8001";
require("node:http").createServer((request, response) => {
  request.socket.unref();
  if (request.url === "/gzip") {
    const body = zlib.gzipSync(`["expected"${" ".repeat(1e6)}]`);
    return response.setHeader("content-encoding", "gzip").end(body);
  }
  response.flushHeaders();
  setTimeout(() => response.end("expected"), 50).unref();
}).listen(8001, "127.0.0.1").unref();
exports.handler = "#;

/// Each delivers "expected" as its result or its error.
const CALLBACK_HANDLERS: [&str; 13] = [
    "async (...all) => { net.connect(8003, '127.0.0.1').on('data', (data) => all[2](`${data}`)).write('text'); }",
    "async (e, c, callback) => { const socket = net.connect(8000, '127.0.0.1', () => socket.destroy()); socket.on('close', () => callback('expected')); }",
    "async (e, context) => { setTimeout(context.fail, 20, 'expected'); }",
    "async (e, c, callback) => { fetch(URL).then((response) => response.text()).then(callback); }",
    "(e, c, callback) => (async (...all) => { setTimeout(all[2], 20, 'expected'); })(e, c, callback)",
    "async (e, c, callback) => { callback(null, 'expected'); }",
    "async (e, c, callback) => { callback(null, 'expected'); return 'later'; }",
    "async (e, c, callback) => { setTimeout(callback, 20, null, 'expected'); }",
    "async (e, c, callback) => { sendText(() => callback('expected')); }",
    "(e, context) => setTimeout(context.succeed, 20, 'expected')",
    "(e, context) => { setTimeout(context.succeed, 20, 'expected'); return server; }",
    "(e, context) => { setTimeout(context.fail, 20, 'expected'); return {}; }",
    "(e, context) => sendText(() => context.succeed('expected'))",
];

/// Each waits for work that is neither a timer nor a handle of the event loop.
const INVISIBLE_WORK_HANDLERS: [&str; 6] = [
    "(e, c) => { zlib.gzip(require('node:crypto').randomBytes(4e6), () => c.succeed('expected')); return 1; }",
    "(e, c) => { fetch(`${URL}/gzip`).then((response) => response.json()).then(([text]) => c.succeed(text)); return 1; }",
    "(e, c) => { WebAssembly.compile(WASM).then(() => setTimeout(c.succeed, 20, 'expected')); return 1; }",
    "(e, c) => { new Worker('', { eval: true }).on('exit', () => c.succeed('expected')); return 1; }",
    "(e, c, callback) => { WebAssembly.instantiate(WASM).then(() => callback(null, 'expected')); }",
    "(e, c, callback) => { fetch(URL).then((response) => response.text()).then(callback); }",
];

const RETURNING_HANDLERS: [&str; 10] = [
    "(e, context) => { logSocket.write('line'); return 'expected'; }",
    "(e, context) => { if (!e) context.fail(); logSocket.write('line'); return 'expected'; }",
    "(e, context, callback) => { setInterval(() => {}, 20); callback(null, 'expected'); context.done(); }",
    "(e, context) => { sendText(() => {}); return 'expected'; }",
    "(e, context) => { new Worker('setInterval(() => {}, 1e3)', { eval: true }); return 'expected'; }",
    "async (e, c, callback) => { setInterval(() => {}, 20); callback(null, 'expected'); return 1; }",
    "(e, context) => { setInterval(() => {}, 20); return 'expected'; }",
    "(e, context) => { console.log(1); setTimeout(() => {}, 20); return 'expected'; }",
    "(e, context) => { setInterval(() => {}, 20).unref(); return 'expected'; }",
    "(e) => { setInterval(() => {}, 20); return 'expected'; }",
];

/// Each has no result, and leaves work that cannot deliver one.
const HANDLERS_WITHOUT_RESULT: [&str; 4] = [
    "async (...all) => { logSocket.write('line'); }",
    "(e, c, callback) => (async () => { setTimeout(() => {}, 1e6); })(e, c, callback)",
    "async (e, c, callback) => { setInterval(() => {}, 20); }",
    "async (e, c, callback) => { await new Promise(sendText).catch(callback); }",
];

async fn check_results(handlers: &[&str], expected: Value) {
    let cluster = Cluster::start_default().await;
    let settings = "runtime = 'node'\nhandler = 'index.handler'\nclone_check.enabled = false";
    for handler in handlers {
        let source = format!("{PRELUDE}{handler};");
        (try_deploy_files(&cluster, settings, &[("index.js", &source)]).await).assert_success();
        let response = invoke_until_answered(&cluster, "inline", json!({})).await;
        let body = response.parse_json();
        let result = body.get("errorMessage").unwrap_or(&body);
        assert_eq!(*result, expected, "{handler}");
    }
}

#[tokio::test]
async fn pending_callback_gives_the_result() {
    check_results(&CALLBACK_HANDLERS, json!("expected")).await;
}

#[tokio::test]
async fn callback_that_waits_for_a_thread_gives_the_result() {
    check_results(&INVISIBLE_WORK_HANDLERS, json!("expected")).await;
}

#[tokio::test]
async fn exception_of_a_microtask_is_a_function_error() {
    let handler = "() => new Promise(() => queueMicrotask(() => { throw new Error('expected'); }))";
    check_results(&[handler], json!("expected")).await;
}

/// Each handler runs a transaction whose first reply arrives in two parts, closes a connection, and
/// writes again. Both pools stay open.
#[tokio::test]
async fn result_waits_for_each_sql_reply_but_not_for_an_idle_pool() {
    let cluster = Cluster::start_default().await;
    let settings = "runtime = 'node'\nhandler = 'index.handler'\nclone_check.enabled = false\n\
        handler_timeout = '60s'\nsql.migrations = 'migrations'";
    let prelude = r#"const pool = new (require("pg").Pool)({ idleTimeoutMillis: 1e6 });
    async function insertItems() {
      const client = await pool.connect();
      const { stream } = client.connection;
      stream.push = (chunk) => {
        delete stream.push;
        stream.push(chunk.subarray(0, -3));
        setTimeout(() => stream.push(chunk.subarray(-3)), 1500).unref();
      };
      for (const text of ["BEGIN", "INSERT INTO items VALUES (1)", "COMMIT"]) await client.query(text);
      client.release();
      const closingClient = new (require("pg").Client)();
      await closingClient.connect();
      await closingClient.end();
      await require("postgres")({ max_lifetime: null })`INSERT INTO items VALUES (2)`;
      return "expected";
    }
    exports.handler = "#;
    let handlers = [
        "async (e, context) => { insertItems().then(context.succeed); }",
        "async (e, c, callback) => { insertItems(); callback(null, 'expected'); }",
        "(e, context) => { insertItems(); return 'expected'; }",
    ];
    for (handler, row_count) in handlers.into_iter().zip((2..).step_by(2)) {
        let source = format!("{prelude}{handler};");
        let files = [
            ("index.js", &*source),
            (
                "package.json",
                r#"{"dependencies": {"pg": "8.23.1", "postgres": "3.4.7"}}"#,
            ),
            ("migrations/1_items.sql", "CREATE TABLE items (id integer)"),
        ];
        (try_deploy_files(&cluster, settings, &files).await).assert_success();
        let response = invoke_until_answered(&cluster, "inline", json!({})).await;
        assert_eq!(response.parse_json(), "expected", "{handler}");
        let query = "SELECT count(*) FROM fn_inline.items";
        assert_eq!(cluster.query_count(query).await, row_count, "{handler}");
    }
}

#[tokio::test]
async fn return_value_is_the_result_without_a_pending_callback() {
    check_results(&RETURNING_HANDLERS, json!("expected")).await;
}

#[tokio::test]
async fn promise_without_a_value_does_not_wait_for_idle_resources() {
    check_results(&HANDLERS_WITHOUT_RESULT, Value::Null).await;
}

/// Only a payload with `writes` runs `statement`, so the probe passes.
async fn check_result_after_write(statement: &str) {
    let cluster = Cluster::start_default().await;
    let settings =
        "runtime = 'node'\nhandler = 'index.handler'\nclone_check.enabled = false\nhedge = false";
    let source =
        format!("{PRELUDE}(e, context) => {{ if (e.writes) {statement}; return 'expected'; }};");
    (try_deploy_files(&cluster, settings, &[("index.js", &source)]).await).assert_success();
    let client = cluster.get_client();
    let response = wait_for_value("the handler has a result or a timeout", async || {
        let response = client
            .try_invoke("inline", "write", json!({"writes": true}))
            .await;
        assert!(
            !cluster
                .read_all_logs()
                .contains("did not finish within handler_timeout"),
            "the finished handler has timed out"
        );
        response.ok().filter(|response| response.status == 200)
    });
    assert_eq!(response.await.parse_json(), "expected");
}

#[tokio::test]
#[should_panic(expected = "the finished handler has timed out")]
async fn known_issue_return_value_is_sent_after_a_write_to_a_new_one_way_socket() {
    check_result_after_write("net.connect(8002, '127.0.0.1').write('line')").await;
}

#[tokio::test]
#[should_panic(expected = "the finished handler has timed out")]
async fn known_issue_return_value_is_sent_after_a_write_to_a_one_way_socket_with_a_reader() {
    check_result_after_write("logSocket.on('data', () => {}).write('line')").await;
}

/// `handler` gives "expected" as its result, after 20 s if the payload has `waits`.
async fn check_delayed_callback(handler: &str) {
    let cluster = Cluster::start_default().await;
    let settings = "runtime = 'node'\nhandler = 'index.handler'\nclone_check.enabled = false\n\
        handler_timeout = '60s'";
    let server = "net.createServer((socket) => socket.unref().on('data', () => {
        socket.write('expe');
        setTimeout(() => socket.end('cted'), 20e3).unref();
    })).listen(8004, '127.0.0.1').unref()";
    let source = format!("{PRELUDE}{handler};\n{server};");
    (try_deploy_files(&cluster, settings, &[("index.js", &source)]).await).assert_success();
    let response = invoke_until_answered(&cluster, "inline", json!({"waits": true})).await;
    assert!(response.is_acknowledged(), "{response:?}");
    assert_eq!(
        response.parse_json(),
        "expected",
        "the result precedes the callback"
    );
}

#[tokio::test]
#[should_panic(expected = "the result precedes the callback")]
async fn known_issue_callback_that_waits_for_the_rest_of_a_reply_gives_the_result() {
    let handler = "async (e, context) => {
        if (!e.waits) return 'expected';
        let text = '';
        const socket = net.connect(8004, '127.0.0.1').on('data', (data) => { text += data; });
        socket.on('end', () => context.succeed(text)).write('text');
    }";
    check_delayed_callback(handler).await;
}

#[tokio::test]
#[should_panic(expected = "the result precedes the callback")]
async fn known_issue_callback_of_a_long_timer_behind_a_wrapper_gives_the_result() {
    let handler = "((handler) => async (...all) => handler(...all))(
        (e, c, callback) => { setTimeout(callback, e.waits ? 20e3 : 0, null, 'expected'); })";
    check_delayed_callback(handler).await;
}
