"use strict";
// Parses a request's payload, and finds the integers of it that a `number` has changed.

const DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
// Every shorter integer is safe.
const LONG_INTEGER = /(?<![\d.])[1-9]\d{15,20}(?!\d)/g;

let payloadText = "";

/**
 * Refuses bytes that are not UTF-8, which `Buffer` would replace with U+FFFD.
 * @param {Buffer} body
 */
function parsePayload(body) {
  payloadText = DECODER.decode(body);
  return JSON.parse(payloadText || "{}");
}

/**
 * Throws if `json` has the rounded form of an integer of the payload. That includes strings on both
 * sides, because a web framework parses and encodes the body of an HTTP request itself.
 * @param {string} json
 */
function refuseRoundedIntegers(json) {
  const outputs = json.match(LONG_INTEGER);
  if (!outputs) return;
  const inputs = new Set(payloadText.match(LONG_INTEGER));
  const roundedInputs = new Set([...inputs].map((text) => String(Number(text))));
  if (outputs.some((text) => roundedInputs.has(text) && !inputs.has(text))) {
    throw new RangeError(
      "an integer of the payload exceeds 2^53, and has been rounded; send it as a string, and do not convert it to a number",
    );
  }
}

module.exports = { parsePayload, refuseRoundedIntegers };
