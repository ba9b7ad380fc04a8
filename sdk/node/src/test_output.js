"use strict";
// A real cluster's rules for the outputs that commit, in a unit test.

// An event is an HTTP request if it has all members of one element.
const HTTP_EVENT_MEMBERS = [
  ["httpMethod"],
  ["requestContext/httpMethod"],
  ["requestContext/elb"],
  ["requestContext/http"],
  ["rawPath"],
  ["requestContext/connectionId"],
  ["method", "raw_path"],
  ["method", "path"],
  ["method", "requestPath"],
  ["Records/0/cf"],
];
const STATUS_MEMBERS = ["statusCode", "response/httpStatusCode", "status"];

/**
 * @param {unknown} document
 * @param {string} path
 */
function findMember(document, path) {
  return path.split("/").reduce((value, name) => Object(value)[name], document);
}

/**
 * Returns the status of `response` if it must not commit.
 * @param {unknown} event
 * @param {unknown} response
 * @param {readonly number[]} commitStatuses
 */
function findErrorStatus(event, response, commitStatuses) {
  const hasMember = (/** @type {string} */ path) => findMember(event, path) !== undefined;
  const status = STATUS_MEMBERS.slice(0, hasMember("rawPath") ? 1 : undefined)
    .map((path) => Number(String(findMember(response, path)).match(/^\d+(?=[ .]|$)/)?.[0]))
    .find(Boolean);
  if (!status || !HTTP_EVENT_MEMBERS.some((paths) => paths.every(hasMember))) return undefined;
  const isError = status === 307 || status === 308 || (status >= 400 && status < 600);
  return isError && !commitStatuses.includes(status) ? status : undefined;
}

/**
 * Throws if `value` has text that PostgreSQL's `jsonb` cannot store.
 * @param {unknown} value
 */
function checkEntryText(value) {
  if (typeof value === "string" && (value.includes("\0") || /\p{Surrogate}/u.test(value))) {
    throw new RangeError("an entry cannot have U+0000 or an unpaired surrogate");
  }
  if (value && typeof value === "object") Object.entries(value).flat().forEach(checkEntryText);
}

module.exports = { checkEntryText, findErrorStatus };
