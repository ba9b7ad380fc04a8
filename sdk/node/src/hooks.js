"use strict";

const { isMainThread } = require("node:worker_threads");

/** @typedef {import("./types").Hook} Hook */

/** @type {Hook[]} */
const beforeCheckpointHooks = [];
/** @type {{ hook: Hook, description: string }[]} */
const afterRestoreHooks = [];

/** @param {Hook} hook */
function checkHook(hook) {
  if (typeof hook !== "function")
    throw new TypeError(`hook has type ${typeof hook}, expected function`);
  if (!isMainThread) throw new Error("hooks must be registered on the main thread");
}

/** @param {Hook} hook */
function registerBeforeCheckpoint(hook) {
  checkHook(hook);
  beforeCheckpointHooks.push(hook);
}

/** @param {Hook} hook */
function registerAfterRestore(hook) {
  checkHook(hook);
  const location = new Error().stack?.split("\n")[2]?.match(/\/\w[^)]*/)?.[0];
  afterRestoreHooks.push({ hook, description: `${hook.name || "<anonymous>"} (${location})` });
}

module.exports = {
  afterRestoreHooks,
  beforeCheckpointHooks,
  registerAfterRestore,
  registerBeforeCheckpoint,
};
