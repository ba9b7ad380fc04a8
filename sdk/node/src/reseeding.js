"use strict";
// Each thread has its own generators, and reseeds them once after the restore.

const { randomFillSync } = require("node:crypto");
const { restoreFlag } = require("./identity.js");

/** @typedef {(generateSeed: () => number[]) => void} Reseeder */

/** @type {Set<Reseeder>} */
const reseeders = new Set();
const owners = new WeakSet();
// A thread that starts in a worker has no state from the image.
let hasReseeded = restoreFlag[0] === 1;

/** Returns whether state that this thread creates now can become part of the image. */
function isInitializing() {
  return !hasReseeded;
}

/**
 * @param {Reseeder} reseeder
 * @param {object} [owner] Only the first reseeder of each owner is registered.
 */
function registerReseeder(reseeder, owner = reseeder) {
  if (hasReseeded || owners.has(owner)) return;
  owners.add(owner);
  reseeders.add(reseeder);
}

/** Returns four random 32-bit words. */
function generateSeed() {
  return Array.from(randomFillSync(new Uint32Array(4)));
}

function runReseeders() {
  for (const reseeder of reseeders) reseeder(generateSeed);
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
  generateSeed,
  interceptCalls,
  isInitializing,
  registerReseeder,
  reseeders,
  reseedIfRestored,
  runReseeders,
};
