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
const URL = "http://127.0.0.1:8001";
require("node:http").createServer((request, response) => {
  request.socket.unref();
  response.flushHeaders();
  setTimeout(() => response.end("expected"), 50).unref();
}).listen(8001, "127.0.0.1").unref();
exports.handler = "#;

/// Each delivers "expected" as its result or its error.
const CALLBACK_HANDLERS: [&str; 11] = [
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

const RETURNING_HANDLERS: [&str; 5] = [
    "async (e, c, callback) => { setInterval(() => {}, 20); callback(null, 'expected'); return 1; }",
    "(e, context) => { setInterval(() => {}, 20); return 'expected'; }",
    "(e, context) => { console.log(1); setTimeout(() => {}, 20); return 'expected'; }",
    "(e, context) => { setInterval(() => {}, 20).unref(); return 'expected'; }",
    "(e) => { setInterval(() => {}, 20); return 'expected'; }",
];

/// Each has no result, and leaves work that cannot deliver one.
const HANDLERS_WITHOUT_RESULT: [&str; 3] = [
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
async fn return_value_is_the_result_without_a_pending_callback() {
    check_results(&RETURNING_HANDLERS, json!("expected")).await;
}

#[tokio::test]
async fn promise_without_a_value_does_not_wait_for_idle_resources() {
    check_results(&HANDLERS_WITHOUT_RESULT, Value::Null).await;
}
