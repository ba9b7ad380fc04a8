# A file system error reached the handler as its own

**Found by** the model tester for earlier leads.

**Symptom.** On a read-only file system, or with a damaged inode, handlers committed their fallback "declined".

**Cause.** PostgreSQL reports `EROFS` and `EACCES` as 42501, and unlisted values of `errno` as XX000. Only the SQLSTATE was examined.

**Fix.** Those codes are failures of the server if the error's source file belongs to the storage layer. All of XX000 cannot be one, since extensions answer invalid input with it.

**Test.** `sql::server_failures::file_system_error_aborts_the_execution`.

**Cost.** None.
