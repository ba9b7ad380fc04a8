//! Which of a Node handler's callback, context, promise and return value gives its result.

use serde_json::{Value, json};

use super::try_deploy_files;
use crate::harness::Cluster;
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
