"use strict";
// The JSON encoding of responses and ledger entries. `JSON.stringify` alone would write `null` or
// `{}` for a value that JSON lacks, and that would commit.

const { isDate, isMap, isNumberObject, isPromise, isSet } = require("node:util/types");
const { refuseRoundedIntegers } = require("./payload.js");

/**
 * @this {Record<string, unknown>}
 * @param {string} key
 * @param {unknown} value The result of `toJSON`, if `this[key]` has that method.
 */
function checkNumber(key, value) {
  if ((typeof value === "number" || isNumberObject(value)) && !Number.isFinite(Number(value))) {
    throw new TypeError(`JSON has no number ${value}`);
  }
  if (value === null && isDate(this[key])) throw new TypeError("an invalid Date has no JSON form");
  return value;
}

/**
 * @this {Record<string, unknown>}
 * @param {string} key
 * @param {unknown} value
 */
function checkEntryValue(key, value) {
  const isOmitted = ["function", "symbol", "undefined"].includes(typeof value);
  if ((isOmitted && Array.isArray(this)) || isMap(value) || isSet(value) || isPromise(value)) {
    const typeName = value?.constructor.name ?? "undefined";
    throw new TypeError(`entries has a value of type ${typeName}, which has no JSON form`);
  }
  if (Number.isInteger(value) && !Number.isSafeInteger(value)) {
    throw new RangeError("entries has an integer beyond 2^53, which may be rounded; use a string");
  }
  return checkNumber.call(this, key, value);
}

/** @param {unknown} value */
function encodeJson(value) {
  return JSON.stringify(value, checkNumber) ?? "null";
}

/** @param {unknown} result */
function encodeResponse(result) {
  const json = encodeJson(result);
  refuseRoundedIntegers(json);
  return json;
}

/** @param {unknown} entries */
function encodeEntries(entries) {
  if (!Array.isArray(entries)) {
    throw new TypeError(
      `entries has type ${typeof entries}, expected an array; pass [entry] to stage a single one`,
    );
  }
  const json = JSON.stringify(entries, checkEntryValue);
  refuseRoundedIntegers(json);
  return json;
}

module.exports = { encodeEntries, encodeJson, encodeResponse };
