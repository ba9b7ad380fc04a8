"use strict";
// Each thread has its own generators, and reseeds them once after the restore.

const { restoreFlag } = require("./identity.js");

/** @type {Set<() => void>} */
const reseeders = new Set();
// A thread that starts in a worker has no state from the image.
let hasReseeded = restoreFlag[0] === 1;

/** Returns whether state that this thread creates now can become part of the image. */
function isInitializing() {
  return !hasReseeded;
}

/** @param {() => void} reseeder */
function registerReseeder(reseeder) {
  if (!hasReseeded) reseeders.add(reseeder);
}

function runReseeders() {
  for (const reseeder of reseeders) reseeder();
}

function reseedIfRestored() {
  if (hasReseeded || Atomics.load(restoreFlag, 0) === 0) return;
  hasReseeded = true;
  runReseeders();
}

/**
 * Replaces `target[name]`, and keeps the function's name, length and other properties.
 * @param {object} target
 * @param {string} name
 * @param {(original: Function, receiver: unknown, args: unknown[]) => unknown} apply
 */
function interceptCalls(target, name, apply) {
  Object.defineProperty(target, name, { value: new Proxy(Reflect.get(target, name), { apply }) });
}

module.exports = {
  interceptCalls,
  isInitializing,
  registerReseeder,
  reseeders,
  reseedIfRestored,
  runReseeders,
};
