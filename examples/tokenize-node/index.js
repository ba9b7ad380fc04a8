// Tokenizes a card payment: scores it, signs a new token and records it in the ledger.

const { randomBytes } = require("node:crypto");
const clonesafe = require("clonesafe");
const { FraudModel } = require("./model.js");
const { parsePayment } = require("./payment.js");
const { Signer } = require("./signer.js");

const WARM_UP_COUNT = 2000;
const WARM_UP_EVENT = {
  pan: "4111111111111111",
  expiry: "12/99",
  amount_minor: 1,
  currency: "EUR",
  merchant_id: "warm_up",
};

// Built once, and part of the image.
const model = FraudModel.computeFromEnvironment();
const signer = Signer.loadFromEnvironment();

// V8 compiles the hot code here, instead of in every worker. The image then holds used generators.
clonesafe.registerBeforeCheckpoint(() => {
  for (let index = 0; index < WARM_UP_COUNT; index++) createReceipt(parsePayment(WARM_UP_EVENT));
});

/** @param {import("./payment.js").Payment} payment */
function createReceipt(payment) {
  const token = `tok_${clonesafe.generateId()}`;
  const identity = clonesafe.getIdentity();
  const libraryBytes = Array.from({ length: 16 }, () => Math.floor(Math.random() * 256));
  return {
    payment_id: `pay_${clonesafe.generateId()}`,
    token,
    nonce: clonesafe.generateNonce().toString("hex"),
    random: randomBytes(16).toString("hex"),
    library_random: Buffer.from(libraryBytes).toString("hex"),
    signature: signer.signMessage(Buffer.from(token)).toString("hex"),
    public_key: signer.publicKey.toString("hex"),
    fraud_score: model.scorePayment(payment),
    worker_id: identity.workerId,
    generation: String(identity.generation),
  };
}

/** @satisfies {clonesafe.Handler} */
const tokenizePayment = async (event, context) => {
  const payment = parsePayment(event);
  const receipt = createReceipt(payment);
  const { payment_id, token } = receipt;
  clonesafe.stageEntries(context, [
    { payment_id, account: `card:${token}`, amount_minor: -payment.amount_minor },
    { payment_id, account: `merchant:${payment.merchant_id}`, amount_minor: payment.amount_minor },
  ]);
  return receipt;
};

module.exports = { tokenizePayment };
