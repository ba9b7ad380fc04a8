# An acknowledgement lacked its version

- **Found by** the model tester of the last fixes, in 1 of 19,383 acknowledgements of a history check. It was not repeated. Nothing was lost.
- **How it shows.** A function was deleted during a request and two failovers. The response had no `X-Amz-Executed-Version`.
- **Cause**, by reading. The version had left the routing snapshot, so `find_version_number` asked the database, and timed out after 300 ms.
- **Open**, and not tried. The attempt could keep its route's version number.
- **Test.** None.
