# A partial first segment of a timeline hid acknowledged commits

A standby streams a new timeline from the start of the segment in which it forks, and a server always reads the newest timeline's file. Until that file
reaches the fork, it hides the records of the previous timeline's file.

An independent test lost 20 of 20 acknowledged rows with one lost disk: the same member led both timelines, the third had been down, and the primary's disk failed
while the standby had only the start of that segment. The hiding was known when [votes from WAL files](../decisions/votes-from-wal-files.md) were designed, and was
dismissed because both the old and the new primary have those records. That argument missed that they can be one member.

## Fix

The position is the longest WAL over the newest timeline and each of its ancestors. A start removes the timelines that this WAL does not need, unless other evidence shows that WAL
is lost, or one of them has records beyond its fork. That is damage. A winner that has fetched a later history first restarts: its server would read the partial file, and name that timeline as its parent.

Completing the file from the previous timeline's was rejected, because the parent would still be wrong. The test is `partial_first_segment_of_a_timeline_hides_no_commit`.
