"use strict";
// A payments API. An amount of 402 is declined, and one of 500 throws after its writes.

const clonesafe = require("clonesafe");
const express = require("express");
const { Pool } = require("pg");

const pool = new Pool();
pool.on("error", () => {});
const app = express();
let currentContext;

app.post("/payments", express.json(), async (request, response) => {
  const [id, amountMinor] = [clonesafe.generateId(), request.body.amount_minor];
  const row = [id, currentContext.requestId, amountMinor];
  await pool.query("INSERT INTO payments VALUES ($1, $2, $3)", row);
  clonesafe.stageEntries(currentContext, [{ id }]);
  if (amountMinor === 500) throw new Error("the acquirer is unreachable");
  response.status(amountMinor === 402 ? 402 : 201);
  response.location(`payments/${id}`).json({ id });
});

app.get("/payments/:id", async (request, response) => {
  const query = "SELECT amount_minor FROM payments WHERE id = $1";
  const { rows } = await pool.query(query, [request.params.id]);
  response.status(rows.length > 0 ? 200 : 404).json(rows[0] ?? {});
});

const adapters = [
  require("serverless-http")(app),
  require("@codegenie/serverless-express")({ app }),
];

// The request ID's last character selects the adapter.
exports.handler = (event, context) => {
  currentContext = context;
  return adapters[context.requestId.at(-1).charCodeAt(0) % 2](event, context);
};
