# The test workers passed what a cluster fails

**Found by** the model tester who followed the manual.

| Difference | Cause | Fix |
|---|---|---|
| An entry with U+0000 or an unpaired surrogate committed | Only sizes were checked | All four check the text |
| Rust ignored HTTP statuses, Java committed each 4xx, and the others knew two event formats | Each had its own approximation | All four apply the host's rule for `[http]`, with `commit_statuses` |
| Python's route committed an object as `body`, or a line break in a header | The response was not checked | It is |
| Python's route passed `Authorization` | Every header was copied | It drops those that the gateway drops |
| Python rounded decimals, and replayed an ID with another amount | `json.loads` | It parses as the runtime does |
| Python skipped the hook of a module that two handlers share | A hook belonged to the first handler | It also runs for each handler that imports its module |

The workers of the other languages have no routes. Their attempts are those of the Invoke API, where a GET event can write in a cluster too.

**Test.** The cases in each SDK's tests of its worker. **Cost.** A Rust or Java test that expects a 4xx to commit must list it.
