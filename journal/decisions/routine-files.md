# One file for each SQL routine

The migrations held 195 definitions of 169 routines, and a reader had to find the last copy. Each change copied a whole procedure.

Routines now live in `crates/database/routines`, and are loaded after the migrations, in the same transaction. An old node must never replace a newer definition.
A digest of the files cannot say which side is newer, and a revision number in each file is easy to forget. So a node loads its routines only when it also applies
its last migration: a database of a later release has that one already. The price is an empty migration for a release that changes only routines.

Routines that only nodes of the previous release call have no file. They stay as the migrations left them, until a later migration drops them.
