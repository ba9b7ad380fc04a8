"use strict";
// V8's collector and compiler around the checkpoint.

const { getHeapCodeStatistics, getHeapStatistics, setFlagsFromString } = require("node:v8");
const { runInNewContext } = require("node:vm");

// The options that stop functions from being optimized, and their defaults.
const [DEFERRING_OPTIONS, DEFAULT_OPTIONS] =
  Number.parseInt(process.versions.node, 10) < 22
    ? [
        "--ticks-before-optimization=100 --max-bytecode-size-for-early-opt=0",
        "--ticks-before-optimization=3 --max-bytecode-size-for-early-opt=81",
      ]
    : [
        "--minimum-invocations-before-optimization=1000000",
        "--minimum-invocations-before-optimization=2",
      ];

/** @returns {() => void} */
function getCollector() {
  setFlagsFromString("--expose-gc");
  const collector = runInNewContext("globalThis.gc");
  setFlagsFromString("--no-expose-gc");
  // Another thread can reset the flag in between.
  return collector ?? getCollector();
}

const runCollector = getCollector();

/** V8 would let the heap quadruple until its next full collection, past the worker's memory limit. */
function limitHeapGrowth() {
  const maxGrowthBytes = (Number(process.env.AWS_LAMBDA_FUNCTION_MEMORY_SIZE) * 2 ** 20) / 4;
  const percentage = Math.ceil((100 * maxGrowthBytes) / getHeapStatistics().used_heap_size);
  setFlagsFromString(`--heap-growing-percent=${Math.min(percentage, 50)}`);
}

function collectGarbage() {
  limitHeapGrowth();
  runCollector();
  // This walks the heap, so it first completes the sweep that each worker would otherwise make.
  getHeapCodeStatistics();
}

/**
 * V8's counters are part of the image, so every worker would compile the functions that are just
 * below the threshold. This raises it, to where only a long computation reaches it.
 */
function deferOptimization() {
  setFlagsFromString(DEFERRING_OPTIONS);
  // A module that a worker loads is compiled on demand.
  setFlagsFromString("--lazy");
}

function resumeOptimization() {
  setFlagsFromString(DEFAULT_OPTIONS);
}

module.exports = { collectGarbage, deferOptimization, resumeOptimization };
