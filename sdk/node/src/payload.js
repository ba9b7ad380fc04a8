"use strict";
// Parses a request's payload, and finds the integers of it that a `number` has changed.

const DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });
// Every shorter integer is safe.
const LONG_INTEGER = /(?<![\d.])[1-9]\d{15,20}(?!\d)/g;

// A number of JSON, which can itself be in a string, where its white space is escaped.
const NUMBER_TOKEN =
  /[1-9](?<=(?:^|[:,[])(?:\s|\\+[nrt])*-?.)\d{15,20}(?=(?:\.\d+)?(?:\s|\\+[nrt])*(?:[,\]}]|$))/g;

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
 * Throws if `json` has the rounded form of an integer of the payload. One of the two must be a number,
 * because an ID's successor can have those digits too. It can be in a string, because a web framework
 * parses and encodes the body of an HTTP request itself.
 * @param {string} json
 */
function refuseRoundedIntegers(json) {
  const outputs = json.match(LONG_INTEGER);
  if (!outputs) return;
  const inputs = new Set(payloadText.match(LONG_INTEGER));
  /** @type {(sources: Iterable<string> | null, results: string[] | null) => boolean} */
  const hasRoundedForm = (sources, results) => {
    const roundedSources = new Set([...(sources ?? [])].map((text) => String(Number(text))));
    return Boolean(results?.some((text) => roundedSources.has(text) && !inputs.has(text)));
  };
  if (
    hasRoundedForm(inputs, outputs) &&
    (hasRoundedForm(payloadText.match(NUMBER_TOKEN), outputs) ||
      hasRoundedForm(inputs, json.match(NUMBER_TOKEN)))
  ) {
    throw new RangeError(
      "an integer of the payload exceeds 2^53, and has been rounded; send it as a string, and do not convert it to a number",
    );
  }
}

module.exports = { parsePayload, refuseRoundedIntegers };
