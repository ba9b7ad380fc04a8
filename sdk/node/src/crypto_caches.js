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
 * @param {object[]} targets The objects whose method `name` uses the cache.
 * @param {string} name
 * @param {number} capacity
 * @param {unknown[]} drainArguments
 */
function drainOnFirstUse(targets, name, capacity, ...drainArguments) {
  const consumeValue = Reflect.get(crypto, name);
  for (const target of targets.filter((target) => name in target)) {
    interceptCalls(target, name, (original, receiver, args) => {
      reseedIfRestored();
      if (!drainedNames.has(name)) {
        for (let index = 0; index < capacity; index++) consumeValue(...drainArguments);
        drainedNames.add(name);
      }
      return Reflect.apply(original, receiver, args);
    });
  }
}

function interceptCryptoCaches() {
  registerReseeder(discardCryptoCaches);
  const targets = [crypto, Object.getPrototypeOf(crypto.webcrypto)];
  drainOnFirstUse(targets, "randomUUID", UUID_CACHE_CAPACITY);
  drainOnFirstUse(targets, "randomUUIDv7", UUID_CACHE_CAPACITY);
  drainOnFirstUse(targets, "randomInt", INTEGER_CACHE_CAPACITY, 2);
}

module.exports = { interceptCryptoCaches };
