"use strict";
// Refuses Powertools' idempotency in a function that uses the ledger or SQL.

const { existsSync } = require("node:fs");

const PACKAGE_NAME = "@aws-lambda-powertools/idempotency";
const { LAMBDA_TASK_ROOT: taskRoot, POWERTOOLS_IDEMPOTENCY_DISABLED: setting = "" } = process.env;

// It is a package of its own, so only a function that depends on it has the directory.
const hasIdempotency =
  existsSync(`${taskRoot}/node_modules/${PACKAGE_NAME}`) && !/^(1|true)$/i.test(setting);

function forbidIdempotency() {
  if (!hasIdempotency) return;
  throw new Error(
    `a function with the ledger or [sql] cannot depend on ${PACKAGE_NAME}: its store would replay ` +
      "the results of executions that never committed. Make clients send the decorator's key as " +
      "Idempotency-Key. Then remove the package, or set POWERTOOLS_IDEMPOTENCY_DISABLED = true " +
      "under [env] in function.toml",
  );
}

module.exports = { forbidIdempotency };
