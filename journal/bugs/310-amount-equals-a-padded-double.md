# Python and Java rounded long amounts that equal a padded double

- **Found by** the model tester for the clients. An echo of 90299516.19558831 committed 90299516.1955883, and up to 7.5% of random long amounts changed. Release 0.3.0 rounds all of them.
- **Cause.** Any fraction with more than 4 decimals that equals its double, printed with as many digits, counted as the output of an encoder that pads doubles.
- **Fix.** That applies only if the double's shortest form has at most 12 digits.
- **Open.** The two kinds of sender write the same text, so no rule is exact. Of 200,000 random amounts for each of seven formats, 0 to 3 changed. Keeping every text would turn a padded 19.99 into 1,998 cents when it is truncated.
- **Tests.** `test_amount_that_equals_a_padded_float_by_chance_keeps_all_digits`, `testMapping` in Java's `SdkTest`, and `test_known_issue_amount_near_a_short_one_keeps_all_digits`.
- **Cost.** A padded double with more digits, such as 0.33333333333333331, is now a `BigDecimal` in Java and the subclass of `float` in Python.
