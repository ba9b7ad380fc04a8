# Four kinds of process state changed silently at a restore

**Found by** the model tester for the clones.

| State | Cause | Fix |
|---|---|---|
| An unread datagram of a bound Unix socket was lost | Only connected sockets' data was saved | `deploy` fails |
| A `recv` with `MSG_WAITALL` returned a part of its bytes | The checkpoint's stop ends a partial transfer, as a signal does | `deploy` fails |
| A private mapping of a file in `/tmp` missed later writes to the file | The image has a copy of it | Each worker maps its own file over the unwritten pages |
| A socket's file lost its mode | `bind` creates it again | The restore sets the mode |

A file with an executable mapping stays a copy, so that an extracted library's pages are shared. So do the ranges after the first 256.

**Format.** The image has two optional fields and the same version. A host of 0.3.0 ignores them, and restores the image as it restores its own.

**Test.** `private_file_mappings_and_a_socket_file_continue` and `unread_datagram_and_partial_receive_are_refused` in `restored_state`.

**Cost.** Each worker has its own page faults on such a mapping.
