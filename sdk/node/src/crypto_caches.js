"use strict";
// `randomUUID` and `randomInt` serve values from private caches. The first call after the restore
// consumes what the image left there. OpenSSL, which refills them, reseeds because the PID changed.

const crypto = require("node:crypto");
const { interceptCalls, registerReseeder, reseedIfRestored } = require("./reseeding.js");

const UUID_CACHE_CAPACITY = 128;
const INTEGER_CACHE_CAPACITY = 1024;

/** @type {Set<string>} */
const drainedNames = new Set();

function discardCryptoCaches() {
  drainedNames.clear();
}

/**
 * Returns a function that intercepts a method which uses the cache of `crypto[name]`.
 * @param {string} name
 * @param {number} capacity
 * @param {unknown[]} drainArguments
 */
function createInterceptor(name, capacity, ...drainArguments) {
  const consumeValue = Reflect.get(crypto, name);
  return (/** @type {object} */ target, methodName = name) => {
    if (!(methodName in target)) return;
    interceptCalls(target, methodName, (original, receiver, args) => {
      reseedIfRestored();
      if (!drainedNames.has(name)) {
        for (let index = 0; index < capacity; index++) consumeValue(...drainArguments);
        drainedNames.add(name);
      }
      return Reflect.apply(original, receiver, args);
    });
  };
}

function interceptCryptoCaches() {
  registerReseeder(discardCryptoCaches);
  const interceptUuids = createInterceptor("randomUUID", UUID_CACHE_CAPACITY);
  for (const interceptMethod of [
    interceptUuids,
    createInterceptor("randomUUIDv7", UUID_CACHE_CAPACITY),
    createInterceptor("randomInt", INTEGER_CACHE_CAPACITY, 2),
  ]) {
    interceptMethod(crypto);
    interceptMethod(Object.getPrototypeOf(crypto.webcrypto));
  }
  interceptUuids(URL, "createObjectURL");
}

module.exports = { interceptCryptoCaches };
