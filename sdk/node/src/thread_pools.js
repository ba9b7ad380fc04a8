"use strict";
// Only a worker thread can inspect its own arrays. It reports each possible pool to the main thread,
// which fails the deploy unless the thread withdraws the report or exits.

const threads = require("node:worker_threads");
const { restoreFlag } = require("./identity.js");

/**
 * `path` has the IDs of a thread and its ancestors. `isChecked` means that `error` is the answer to
 * a `CHECK_REQUEST`.
 * @typedef {{ path: string, error?: Error, isChecked?: boolean, hasExited?: boolean }} Report
 */

const CHANNEL_NAME = "clonesafe.pools";
const CHECK_REQUEST = "check";
const CHECK_TIMEOUT_MS = 5000;
const POLL_INTERVAL_MS = 5;

const parent = /** @type {{ path: string, flag: Int32Array } | undefined} */ (
  threads.getEnvironmentData(CHANNEL_NAME)
);
const threadPath = `${parent?.path ?? ""}${threads.threadId}/`;
/** Its one element is 1 once the main thread reads no further report. */
const closedFlag = parent?.flag ?? new Int32Array(new SharedArrayBuffer(4));
threads.setEnvironmentData(CHANNEL_NAME, { path: threadPath, flag: closedFlag });

// The runtime intercepts `Atomics.wait` later.
const waitForChange = Atomics.wait;
/** @type {Map<string, Report>} */
const reports = new Map();
/** @type {threads.BroadcastChannel | undefined} */
let channel;
/** @type {number | undefined} */
let checkDeadline;

function getChannel() {
  if (!channel) {
    channel = new threads.BroadcastChannel(CHANNEL_NAME);
    if (threads.isMainThread) channel.onmessage = (event) => storeReport(Object(event).data);
    channel.unref();
  }
  return channel;
}

/** @param {Report} report */
function storeReport(report) {
  for (const path of reports.keys()) {
    if (report.hasExited ? path.startsWith(report.path) : path === report.path) {
      reports.delete(path);
    }
  }
  if (report.error) reports.set(report.path, report);
}

/** @param {Error | undefined} error Replaces this thread's earlier report. */
function reportPool(error, isChecked = false) {
  getChannel().postMessage({ path: threadPath, error, isChecked });
}

/** @param {threads.Worker} worker */
function reportExit(worker) {
  const report = { path: `${threadPath}${worker.threadId}/`, hasExited: true };
  // A channel does not receive its own messages.
  worker.once("exit", () =>
    threads.isMainThread ? storeReport(report) : getChannel().postMessage(report),
  );
}

/** @param {() => void} checkPools */
function answerCheckRequests(checkPools) {
  getChannel().onmessage = (event) => Object(event).data === CHECK_REQUEST && checkPools();
}

/** If the last report was too late for the main thread, blocks until the restore and returns true. */
function waitForRestoreIfClosed() {
  while (Atomics.load(closedFlag, 0) === 1) {
    if (Atomics.load(restoreFlag, 0) === 1) return true;
    waitForChange(restoreFlag, 0, 0, POLL_INTERVAL_MS);
  }
  return false;
}

/** Returns false while a thread has yet to check its arrays, and throws if one keeps a pool. */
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
  checkDeadline ??= performance.now() + CHECK_TIMEOUT_MS;
  for (const { error, isChecked } of reports.values()) {
    if (isChecked || performance.now() > checkDeadline) throw error;
  }
  channel.postMessage(CHECK_REQUEST);
  waitForChange(closedFlag, 0, 0, POLL_INTERVAL_MS);
  return false;
}

module.exports = {
  answerCheckRequests,
  getChannel,
  reportExit,
  reportPool,
  tryCloseReports,
  waitForRestoreIfClosed,
};
