# The lost file of an empty table stopped all commits

**Found by** the model tester for the database. A standby lost one file of 0 bytes, stayed trusted and was promoted. Every payment got 503, and a rewind and a copy removed the file from both peers.

## Cause

The page guard recorded pages and not files, so a missing file passed for an empty one.

## Fix

The table and the map record that a relation's file exists, and its removal is recorded first. A missing file ends the server before a query, a backup or a rewind overlooks it.
The next start creates it again if it had no page at its last sync, because replay writes every later one. A power loss that drops a new file's name therefore costs no copy.

Listing such files only in the manifest was rejected by reasoning: PostgreSQL removes a dropped table's file after the checkpoint, so each start would bring some back.

## Tests

`failover::page_guard::lost_file_of_an_empty_table_is_created_again`, and `lost_empty_file_stops_a_server_and_is_created_again_unless_it_was_removed`.

## Cost

Each empty file has a map, which costs one sync at its first checkpoint and two at its removal.
