"use strict";
// Runs on the main thread and on every worker thread, before any of the function's code.

const { createHook } = require("node:async_hooks");
const { syncBuiltinESMExports } = require("node:module");
const os = require("node:os");
const workerThreads = require("node:worker_threads");
const { interceptCryptoCaches } = require("./crypto_caches.js");
const { updateProcessId } = require("./identity.js");
const { replaceMathRandom } = require("./math_random.js");
const { checkThreadPools, exemptFromReseeding, trackRandomPools } = require("./random_pools.js");
const {
  generateSeed,
  interceptCalls,
  isInitializing,
  registerReseeder,
  reseedIfRestored,
} = require("./reseeding.js");
const { getChannel, reportExit } = require("./thread_pools.js");
require("./index.js");

/** Makes each new thread load this module, whatever its options are. */
function preloadInNewThreads() {
  const Worker = new Proxy(workerThreads.Worker, {
    construct(original, [source, options], newTarget) {
      const execArgv = ["--require", __filename, ...(options?.execArgv ?? process.execArgv)];
      // A channel receives only what is sent after its creation.
      if (isInitializing()) getChannel();
      const worker = Reflect.construct(original, [source, { ...options, execArgv }], newTarget);
      if (isInitializing()) reportExit(worker);
      return worker;
    },
  });
  Object.assign(workerThreads, { Worker });
}

/** A thread of the image wakes in its event loop or in `Atomics.wait`. */
function reseedOnWakeup() {
  const hook = createHook({ before: reseedIfRestored }).enable();
  registerReseeder(() => isInitializing() || hook.disable());
  interceptCalls(Atomics, "wait", (original, receiver, args) => {
    checkThreadPools();
    const result = Reflect.apply(original, receiver, args);
    reseedIfRestored();
    return result;
  });
}

/** The sandbox has no netlink socket, without which `os.networkInterfaces` throws. */
function listLoopbackInterface() {
  const address = { address: "127.0.0.1", netmask: "255.0.0.0", cidr: "127.0.0.1/8" };
  return { lo: [{ ...address, family: "IPv4", mac: "00:00:00:00:00:00", internal: true }] };
}

Object.assign(os, { networkInterfaces: listLoopbackInterface });
registerReseeder(updateProcessId);
replaceMathRandom();
interceptCryptoCaches();
trackRandomPools();
preloadInNewThreads();
if (!workerThreads.isMainThread && isInitializing()) reseedOnWakeup();
// `deploy` inserts calls of these into ID libraries.
Object.defineProperty(globalThis, "__clonesafeRegisterReseeder", { value: registerReseeder });
Object.defineProperty(globalThis, "__clonesafeGenerateSeed", { value: generateSeed });
Object.defineProperty(globalThis, "__clonesafeExemptArray", { value: exemptFromReseeding });
syncBuiltinESMExports();
