"use strict";
// A worker thread reports each possible pool to the main thread, which fails the deploy unless the
// thread withdraws the report.

const threads = require("node:worker_threads");
const { restoreFlag } = require("./identity.js");

/** @typedef {{ threadId: number, error?: Error }} Report */

const CHANNEL_NAME = "clonesafe.pools";
// A thread can be between its draw and the call that accounts for it.
const WITHDRAWAL_TIMEOUT_MS = 5000;
const POLL_INTERVAL_MS = 5;

/** Its one element is 1 once the main thread reads no further report. */
const closedFlag = /** @type {Int32Array} */ (
  threads.getEnvironmentData(CHANNEL_NAME) ?? new Int32Array(new SharedArrayBuffer(4))
);
threads.setEnvironmentData(CHANNEL_NAME, closedFlag);

// The runtime intercepts `Atomics.wait` later.
const waitForChange = Atomics.wait;
/** @type {Map<number, Error>} */
const reports = new Map();
/** @type {threads.BroadcastChannel | undefined} */
let channel;
/** @type {number | undefined} */
let withdrawalDeadline;

function getChannel() {
  if (!channel) {
    channel = new threads.BroadcastChannel(CHANNEL_NAME);
    if (threads.isMainThread) channel.onmessage = (event) => storeReport(Object(event).data);
    channel.unref();
  }
  return channel;
}

/** @param {Report} report */
function storeReport({ threadId, error }) {
  if (error) reports.set(threadId, error);
  else reports.delete(threadId);
}

/** @param {Error | undefined} error Replaces this thread's earlier report. */
function reportPool(error) {
  getChannel().postMessage({ threadId: threads.threadId, error });
}

/** If the last report was too late for the main thread, blocks until the restore and returns true. */
function waitForRestoreIfClosed() {
  while (Atomics.load(closedFlag, 0) === 1) {
    if (Atomics.load(restoreFlag, 0) === 1) return true;
    waitForChange(restoreFlag, 0, 0, POLL_INTERVAL_MS);
  }
  return false;
}

/** Returns false while a thread can still withdraw its report, and then throws its error. */
function tryCloseReports() {
  if (!channel) return true;
  Atomics.store(closedFlag, 0, 1);
  for (;;) {
    const entry = threads.receiveMessageOnPort(Object(channel));
    if (!entry) break;
    storeReport(entry.message);
  }
  if (reports.size === 0) return true;
  Atomics.store(closedFlag, 0, 0);
  withdrawalDeadline ??= performance.now() + WITHDRAWAL_TIMEOUT_MS;
  if (performance.now() > withdrawalDeadline) throw reports.values().next().value;
  waitForChange(closedFlag, 0, 0, POLL_INTERVAL_MS);
  return false;
}

module.exports = { getChannel, reportPool, tryCloseReports, waitForRestoreIfClosed };
