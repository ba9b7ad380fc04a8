// The request and its validation. No message quotes a field's value.

/**
 * @typedef {object} Payment
 * @property {string} pan
 * @property {string} expiry
 * @property {number} amount_minor
 * @property {string} currency
 * @property {string} merchant_id
 */

const TEXT_FORMATS = /** @type {const} */ ([
  ["pan", /^[0-9]{12,19}$/, "12 to 19 digits"],
  ["expiry", /^(0[1-9]|1[0-2])\/[0-9]{2}$/, "the form MM/YY"],
  ["currency", /^[A-Z]{3}$/, "three uppercase letters"],
  ["merchant_id", /^[!-~]{1,64}$/, "1 to 64 visible ASCII characters"],
]);

/**
 * Returns the payment in `event`, or throws an error that names the invalid field.
 * @param {unknown} event
 * @returns {Payment}
 */
function parsePayment(event) {
  if (typeof event !== "object" || event === null || Array.isArray(event)) {
    throw new TypeError("the payload must be a JSON object");
  }
  const { pan, expiry, amount_minor, currency, merchant_id } = /** @type {Payment} */ (event);
  const payment = { pan, expiry, amount_minor, currency, merchant_id };
  for (const [name, pattern, description] of TEXT_FORMATS) {
    if (typeof payment[name] !== "string" || !pattern.test(payment[name])) {
      throw new TypeError(`${name} must have ${description}`);
    }
  }
  if (!Number.isSafeInteger(amount_minor) || amount_minor <= 0) {
    throw new RangeError("amount_minor must be a positive integer below 2^53");
  }
  if (!hasValidCheckDigit(pan)) throw new RangeError("pan has a wrong check digit");
  const [month, year] = expiry.split("/").map(Number);
  // Months count from 0 here, so this is the start of the next one.
  if (Date.UTC(2000 + year, month) <= Date.now()) throw new RangeError("expiry is in the past");
  return payment;
}

/**
 * The Luhn check.
 * @param {string} digits
 */
function hasValidCheckDigit(digits) {
  const values = [...digits].reverse().map((digit, index) => Number(digit) << (index % 2));
  return values.reduce((sum, value) => sum + (value > 9 ? value - 9 : value), 0) % 10 === 0;
}

module.exports = { parsePayment };
