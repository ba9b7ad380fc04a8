// A clonesafe function. This module is imported once, and every worker is a clone of the result.

/** @type {import("clonesafe").Handler} */
export const handler = async (_event, _context) => {
  return {};
};
