"use strict";
// The runtime: `node bootstrap.js MODULE.HANDLER`.

// Threads and child processes inherit this, and `Worker` refuses V8's options.
process.execArgv = [];
require("./prepare_thread.js");

const { setImmediate: waitForImmediate } = require("node:timers/promises");
const backgroundWork = require("./background_work.js");
const { Connection } = require("./connection.js");
const { HostRefusedError } = require("./errors.js");
const { isErrorOfLatestExecution, trackExecutions } = require("./executions.js");
const { callHandler, loadHandler } = require("./handler.js");
const hooks = require("./hooks.js");
const { CREDENTIAL_PATH, runtimeState } = require("./host_calls.js");
const identity = require("./identity.js");
const { encodeResponse } = require("./json.js");
const { forbidIdempotency } = require("./powertools.js");
const { refuseUnknownPools } = require("./random_pools.js");
const { reseedIfRestored, runReseeders } = require("./reseeding.js");
const { tryCloseReports } = require("./thread_pools.js");
const { collectGarbage, deferOptimization, resumeOptimization } = require("./v8_state.js");

const RUNTIME_PATH = "/2018-06-01/runtime";
const HOOK_PATH = "/clonesafe/v1/hook";
// V8 allocates a function's inline caches only after several calls.
const WARM_UP_COUNT = 20;

/**
 * Where an error is reported now, and the type that replaces the error's own.
 * @type {{ resource: string, errorType?: string } | undefined}
 */
let phase;
/** The headers for the next call of `invocation/next`. */
let backgroundReport = "";

/** @param {string} handlerName */
async function runFunction(handlerName) {
  const connection = await Connection.openConnection();
  runtimeState.connection = connection;
  trackExecutions();
  backgroundWork.trackBackgroundWork();
  process.on("uncaughtException", (error) => {
    // The error may quote another request. After the exit, the gateway runs this one again.
    if (!phase?.errorType && !isErrorOfLatestExecution(error)) phase = undefined;
    exitWithError(connection, error);
  });
  try {
    phase = { resource: "init", errorType: "Runtime.InitError" };
    if (backgroundWork.HAS_SQL) forbidIdempotency();
    await warmUpRuntime(connection);
    const handler = await loadHandler(handlerName);
    phase = { resource: "init", errorType: "Runtime.BeforeSnapshotError" };
    await restoreWorker(connection);
    await serveInvocation(connection, handler);
    resumeOptimization();
    for (;;) await serveInvocation(connection, handler);
  } catch (error) {
    exitWithError(connection, error);
  }
}

/**
 * Does once, for all workers, what each of them would otherwise do on first use. After the
 * function's own warm-up, these calls would invalidate its optimized code.
 * @param {Connection} connection
 */
async function warmUpRuntime(connection) {
  // Node creates these streams lazily.
  for (const stream of [process.stdout, process.stderr]) stream.write("");
  for (let index = 0; index < WARM_UP_COUNT; index++) {
    runReseeders();
    identity.readGenerationPage();
    connection.sendRequest(HOOK_PATH, "warm-up");
    connection.callHostSync(CREDENTIAL_PATH);
    const generateValues = async () => [
      identity.generateId(),
      identity.generateNonce(),
      identity.getIdentity().workerId,
      Math.random(),
    ];
    encodeResponse(await callHandler(generateValues, await connection.callHost(CREDENTIAL_PATH)));
    await waitForImmediate();
  }
}

/**
 * Blocks until the checkpoint, and finishes in each worker after its hooks.
 * @param {Connection} connection
 */
async function restoreWorker(connection) {
  do {
    await hooks.runBeforeCheckpointHooks();
    // A reseeder that fails does so here, and fails the deploy.
    runReseeders();
    // A new `WeakRef` keeps its target until the event loop runs, where a timer can register a hook.
    await waitForImmediate();
  } while (hooks.hasBeforeCheckpointHooks() || !tryCloseReports());
  collectGarbage();
  refuseUnknownPools();
  deferOptimization();
  const header = `Clonesafe-Reseed-Thread: ${process.pid}\r\n`;
  const { headers } = connection.callHostSync(`${RUNTIME_PATH}/restore/next`, undefined, header);

  phase = { resource: "restore", errorType: "Runtime.AfterRestoreError" };
  identity.readGenerationPage();
  Atomics.store(identity.restoreFlag, 0, 1);
  reseedIfRestored();
  if (headers.has("clonesafe-report-reseed")) connection.callHostSync("/clonesafe/v1/reseeded", "");
  // Pools see that the image's connections are reset in one iteration, and closed in the next.
  await waitForImmediate();
  await waitForImmediate();
  await hooks.runAfterRestoreHooks((description) => {
    if (headers.has("clonesafe-report-hooks")) connection.sendRequest(HOOK_PATH, description);
  });
}

/**
 * @param {Connection} connection
 * @param {import("./types").Handler} handler
 */
async function serveInvocation(connection, handler) {
  phase = undefined;
  const request = await connection.callHost(`${RUNTIME_PATH}/invocation/next`, backgroundReport);
  runtimeState.credential = request.headers.get("clonesafe-credential");
  const resource = `invocation/${request.headers.get("lambda-runtime-aws-request-id")}`;
  phase = { resource };
  await hooks.waitForLateHooks();
  const result = callHandler(handler, request);
  await Promise.allSettled([result]);
  await hooks.waitForLateHooks();
  await result.then(encodeResponse).then(
    (body) => sendResult(connection, `${resource}/response`, body),
    (error) => reportError(connection, error),
  );
  phase = undefined;
  if (backgroundWork.HAS_SQL && !(await backgroundWork.waitForNewWork())) {
    backgroundReport = "Clonesafe-Background-Work: running\r\n";
  }
}

/**
 * @param {Connection} connection
 * @param {string} resource
 * @param {string} body
 */
function sendResult(connection, resource, body) {
  try {
    connection.callHostSync(`${RUNTIME_PATH}/${resource}`, body);
  } catch (error) {
    if (!(error instanceof HostRefusedError)) throw error;
    console.error(error.message);
  }
}

/**
 * @param {Connection} connection
 * @param {unknown} error
 */
function reportError(connection, error) {
  const { name = typeof error, message = String(error), stack } = Object(error);
  const frames = String(stack).replace(message, "").split("\n");
  const stackTrace = frames.filter(
    (line) => line.startsWith("    at ") && !line.includes(__dirname),
  );
  // The message goes to the caller only, because it may quote the payload.
  if (!phase?.errorType) console.error([`The function threw ${name}:`, ...stackTrace].join("\n"));
  if (!phase) return;
  const report = phase.errorType
    ? { errorType: phase.errorType, errorMessage: stack ?? message, stackTrace }
    : { errorType: name, errorMessage: message, stackTrace };
  sendResult(connection, `${phase.resource}/error`, JSON.stringify(report));
}

/**
 * @param {Connection} connection
 * @param {unknown} error
 */
function exitWithError(connection, error) {
  try {
    reportError(connection, error);
  } finally {
    process.exit(1);
  }
}

runFunction(process.argv[2]);
