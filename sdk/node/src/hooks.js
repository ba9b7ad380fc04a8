"use strict";

const { isGeneratorObject } = require("node:util/types");
const { isMainThread } = require("node:worker_threads");
const { isInitializing } = require("./reseeding.js");

/** @typedef {import("./types").Hook} Hook */

/** @type {Hook[]} */
const beforeCheckpointHooks = [];
/** @type {{ hook: Hook, description: string }[]} */
const afterRestoreHooks = [];
/** @type {Promise<unknown>[]} */
const lateHookResults = [];
let isServing = false;

// A child process inherits this variable. It can load the function's modules again, but is neither
// checkpointed nor restored, so its hooks are not due.
const RUNNER_VARIABLE = "_CLONESAFE_HOOK_RUNNER";
// A preloaded module runs before the runtime's first statement.
if (isMainThread && process.argv[1] === `${__dirname}/bootstrap.js`) {
  process.env[RUNNER_VARIABLE] = "clonesafe";
}

/** @param {Hook} hook */
function checkHook(hook) {
  if (typeof hook !== "function")
    throw new TypeError(`hook has type ${typeof hook}, expected function`);
  if (!isMainThread) throw new Error("hooks must be registered on the main thread");
  // Outside a sandbox, as in a unit test, no hook is due.
  if (process.env.AWS_LAMBDA_RUNTIME_API && !process.env[RUNNER_VARIABLE]) {
    throw new Error(
      `hook ${hook.name || "<anonymous>"} would never run, because this copy of the SDK is not the ` +
        'runtime\'s; replace `command` in function.toml with `runtime = "node"` and `handler`',
    );
  }
}

/** @param {Hook} hook */
function registerBeforeCheckpoint(hook) {
  checkHook(hook);
  if (isInitializing()) beforeCheckpointHooks.push(hook);
}

/** @param {Hook} hook */
function registerAfterRestore(hook) {
  checkHook(hook);
  if (isServing) {
    // Until something awaits the result, a rejection is unhandled and terminates the worker.
    lateHookResults.push(Promise.resolve(callHook(hook)));
    return;
  }
  const location = new Error().stack?.split("\n")[2]?.match(/\/\w[^)]*/)?.[0];
  afterRestoreHooks.push({ hook, description: `${hook.name || "<anonymous>"} (${location})` });
}

/** @param {Hook} hook */
function callHook(hook) {
  const result = hook();
  if (isGeneratorObject(result)) {
    throw new TypeError(`hook ${hook.name} is a generator function, so a call does not run it`);
  }
  return result;
}

/** A hook may register further ones. */
async function runBeforeCheckpointHooks() {
  for (let hook = beforeCheckpointHooks.pop(); hook; hook = beforeCheckpointHooks.pop()) {
    await callHook(hook);
  }
}

function hasBeforeCheckpointHooks() {
  return beforeCheckpointHooks.length > 0;
}

/** @param {(description: string) => void} reportHook */
async function runAfterRestoreHooks(reportHook) {
  for (const { hook, description } of afterRestoreHooks) {
    reportHook(description);
    await callHook(hook);
  }
  isServing = true;
}

async function waitForLateHooks() {
  while (lateHookResults.length > 0) await lateHookResults.shift();
}

module.exports = {
  hasBeforeCheckpointHooks,
  registerAfterRestore,
  registerBeforeCheckpoint,
  runAfterRestoreHooks,
  runBeforeCheckpointHooks,
  waitForLateHooks,
};
