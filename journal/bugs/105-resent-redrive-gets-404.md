# A redrive that had taken effect got 404

**Found by** the model tester for messages. The primary was killed during the command.

**Cause.** The pool resent `redrive_messages`, which then counted 0.

**Fix.** The procedure stores its result for a minute, under the call's time and arguments, and a copy returns that. A token in the redriven rows would be lost with their commit.

**Test.** `messages::verdicts::resent_redrive_repeats_its_result_and_not_its_effect`.

**Cost.** The table `redrives`.
