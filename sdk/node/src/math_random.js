"use strict";
// V8 has no call that reseeds `Math.random` or clears its cache, so each context gets a replacement
// before any code can store a reference to the original.

const { randomFillSync } = require("node:crypto");
const vm = require("node:vm");
const { interceptCalls, registerReseeder, reseedIfRestored } = require("./reseeding.js");

const state = new Int32Array(4);
let isSeeded = false;

function discardMathRandomState() {
  isSeeded = false;
}

/** Returns the next 32 bits of xoshiro128**. */
function generateWord() {
  const product = Math.imul(state[1], 5);
  const shifted = state[1] << 9;
  state[2] ^= state[0];
  state[3] ^= state[1];
  state[1] ^= state[2];
  state[0] ^= state[3];
  state[2] ^= shifted;
  state[3] = (state[3] << 11) | (state[3] >>> 21);
  return Math.imul((product << 7) | (product >>> 25), 9);
}

function generateFraction() {
  reseedIfRestored();
  if (!isSeeded) {
    randomFillSync(state);
    isSeeded = true;
  }
  return ((generateWord() >>> 5) * 2 ** 26 + (generateWord() >>> 6)) / 2 ** 53;
}

function replaceMathRandom() {
  registerReseeder(discardMathRandomState);
  // The wrapper belongs to its context, so it exposes none of this context's objects.
  const script = new vm.Script(
    "'use strict'; (generate) => { Object.assign(Math, { random() { return generate(); } }); }",
  );
  script.runInThisContext()(generateFraction);

  const { runInContext } = vm.Script.prototype;
  const preparedContexts = new WeakSet();
  /** @param {unknown} context */
  const prepareContext = (context) => {
    if (typeof context !== "object" || !context || preparedContexts.has(context)) return context;
    // A `Math` that the caller supplies is not the context's own.
    if (vm.isContext(context) && !Object.prototype.propertyIsEnumerable.call(context, "Math")) {
      preparedContexts.add(context);
      runInContext.call(script, context)(generateFraction);
    }
    return context;
  };
  interceptCalls(vm, "createContext", (original, receiver, args) =>
    prepareContext(Reflect.apply(original, receiver, args)),
  );
  // `runInNewContext` calls this, and an internal reference to `createContext`.
  interceptCalls(vm.Script.prototype, "runInContext", (original, receiver, args) => {
    prepareContext(args[0]);
    return Reflect.apply(original, receiver, args);
  });
}

module.exports = { replaceMathRandom };
