# A pasted secret is truncated, and a root key rotation skips a node

**Found by** the model testers for the clients and for the operator's tools.

**The prompt** of `secrets set` read one line, stored 27 of 183 bytes and exited 0. It now reads on for 0.3 s without canonical mode, which would hide an
unterminated line, and refuses the value if more arrives. That also keeps the rest of the key from the shell.
Test: `prompt_stores_one_line_and_refuses_a_paste_with_several`.

**`keys rotate root`** asked no other node. One without the new key could never load the ring again, only logged that, and kept encrypting with replaced keys.
Nodes now announce IDs of their root keys with their addresses, and the rotation is refused while an address lacks the new one. A node that cannot decrypt the
ring exits. Nodes of the first release announce no IDs, so the root key cannot be rotated until all are upgraded.
Test: `root_key_is_not_rotated_while_a_node_lacks_the_new_one`.
