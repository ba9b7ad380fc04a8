"use strict";

const assert = require("node:assert/strict");
const { test } = require("node:test");
const { Worker } = require("clonesafe/testing");
const { contexts, events } = require("./payments.js");

const startWorker = (secret = "value") =>
  Worker.startFunction(`${__dirname}/payments.handler`, { secrets: { KEY: secret } });

test("concurrent workers keep their generations and secrets", async () => {
  const workers = await Promise.all(["first", "second"].map(startWorker));
  const results = await Promise.all(workers.map((worker) => worker.invokeHandler({})));
  const [first, second] = results.map((result) => Object(result.response));
  assert.deepEqual([first.secret, second.secret], ["first", "second"]);
  assert.deepEqual(events, ["before", first.workerId, second.workerId]);
  assert.notEqual(first.workerId, second.workerId);
});

test("a committed request ID replays only its payload and caller", async () => {
  const worker = await startWorker();
  /** @type {(event: unknown, caller?: string) => ReturnType<typeof worker.invokeHandler>} */
  const invoke = (event, caller) => worker.invokeHandler(event, { requestId: "r", caller });
  const event = { entries: [1, 2], delays: [5] };
  const first = await invoke(event, "shop");
  assert.deepEqual([first.entries, first.messages[0].delay_seconds], [[1, 2], 5]);
  const retry = await invoke({ delays: [5], entries: [1, 2] });
  assert.deepEqual(retry, { ...first, isReplayed: true, entries: [], messages: [] });
  assert.match(String((await invoke({}, "shop")).error), /another payload/);
  assert.match(String((await invoke(event, "other")).error), /another caller/);
});

test("a failure commits nothing", async () => {
  const worker = await startWorker();
  for (const [event, expected] of [
    [{ entries: [1], secretName: "OTHER" }, /lack OTHER/],
    [{ entries: Array(1001).fill(0) }, /1000 entries/],
    [{ entries: ["x".repeat(2 ** 20)] }, /1048576 bytes/],
    [{ delays: Array(101).fill(0) }, /100 messages/],
    [{ entries: [1], rawPath: "/", statusCode: 500 }, /status 500/],
    [{ entries: [1], requestContext: { elb: {} }, statusCode: "500 Error" }, /status 500/],
    [{ entries: [1], rawPath: "/", statusCode: 307 }, /status 307/],
    [{ entries: [{ "a\0": 1 }] }, /U\+0000/],
    [{ entries: ["\ud83d"] }, /unpaired surrogate/],
  ]) {
    const result = await worker.invokeHandler(event, { requestId: "r" });
    assert.match(String(result.error), /** @type {RegExp} */ (expected));
    assert.deepEqual([result.isCommitted, result.entries, result.messages], [false, [], []]);
  }
});

test("only the last execution commits, and a probe does not", async () => {
  const worker = await startWorker();
  /** @param {import("clonesafe/testing").AttemptOptions} options */
  const invoke = (options) => worker.invokeHandler({ entries: [1] }, options);
  assert.equal((await invoke({ isProbe: true, traceparent: "trace" })).isCommitted, false);
  assert.deepEqual((await invoke({ executionCount: 2 })).entries, [1]);
  const fields = contexts.slice(-3).flatMap(({ isProbe, traceparent }) => [isProbe, traceparent]);
  assert.deepEqual(fields, [true, "trace", false, undefined, false, undefined]);
});
