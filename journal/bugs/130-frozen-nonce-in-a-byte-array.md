# The clone check missed a frozen nonce in a JSON array of bytes

**Found by** the model tester for the runtimes.

**Cause.** All elements went into one column, whose content varies with the ciphertext.

**Fix.** An array of at least 12 integers from 0 to 255 is also compared as bytes.

**Test.** `frozen_values::frozen_part_of_an_array_of_bytes_is_found`. **Cost.** None.
