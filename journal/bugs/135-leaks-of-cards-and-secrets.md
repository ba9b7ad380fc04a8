# Card numbers and secrets leaked

**Found by** the model testers for clients, for a new user's work and for interfaces.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A card with full-width hyphens reached the log | The list had only some of Unicode's spaces and dashes | It has both categories | `card_number_with_a_single_dot_or_any_dash_or_space_is_removed` |
| So did `4111.1111 1111 1111` | A single dot counted as a decimal point | In a whole card's groups, every dot separates. Joining at every dot would also remove amounts beside a time. | The same |
| A secret's line made JSON invalid | Its quotes and comma were replaced too | Such a line is logged as one JSON string | `json_with_a_line_of_a_secret_stays_valid` |
| `.env` was bundled through a symlink | Only the link's own name was checked | So is each link of the chain, the target and its directories | `link_to_a_secret_is_bundled_only_on_request` |
| The S3 session token went to another server | The library's client follows redirects | The gateway builds its own, and reports a redirect | `redirect_is_not_followed` |
| `deploy` failed after 0.3 s of status 500 from S3 (bug 153) | Only throttling was retried for 20 s | So are 500, 502 and 504 | `request_is_repeated_while_the_server_fails` |

A full directory store has [its own entry](135-full-store-erases-nothing.md).

**Cost.** Two numbers such as `1234.5678 1234.5678` are now redacted as a card.
