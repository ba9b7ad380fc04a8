"use strict";
// The events of HTTP routes in a unit test, and a real host's rule for their statuses.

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
 * @param {readonly number[] | null} commitStatuses
 */
function findErrorStatus(event, response, commitStatuses) {
  const isHttp = HTTP_EVENT_MEMBERS.some((paths) =>
    paths.every((path) => findMember(event, path) !== undefined),
  );
  const texts = STATUS_MEMBERS.map((path) => String(findMember(response, path)));
  const status = Number.parseInt(texts.find((text) => /^\d+([ .]|$)/.test(text)) ?? "200", 10);
  const isError = status >= (commitStatuses ? 400 : 500) && status < 600;
  return isHttp && isError && !commitStatuses?.includes(status) ? status : undefined;
}

/**
 * @param {string} route
 * @param {string | undefined} body
 * @param {import("./testing_types").RouteOptions} options
 */
function createHttpEvent(route, body, { headers = {}, caller }) {
  const [, method, path, query = ""] = /^([A-Z]+) (\/[^?]*)(?:\?(.*))?$/.exec(route) ?? [];
  if (!method) throw new TypeError(`route is "${route}", expected a form such as "POST /payments"`);
  const parameters = new URLSearchParams(query);
  const names = [...parameters.keys()];
  return {
    version: "2.0",
    routeKey: "$default",
    rawPath: path,
    rawQueryString: query,
    queryStringParameters: query
      ? Object.fromEntries(names.map((name) => [name, parameters.getAll(name).join()]))
      : undefined,
    headers: {
      host: "localhost",
      "content-type": body && "application/json",
      ...Object.fromEntries(new Headers(headers)),
    },
    body,
    isBase64Encoded: false,
    requestContext: {
      http: { method, path, protocol: "HTTP/1.1", sourceIp: "127.0.0.1" },
      stage: "$default",
      authorizer: caller ? { iam: { userId: caller } } : undefined,
    },
  };
}

module.exports = { createHttpEvent, findErrorStatus };
