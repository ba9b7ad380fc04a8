# A page from before a truncation returns in place of a page of zeros

- **Found by** the model tester for the core. Release 0.3.0 has it too.
- **How it shows.** Vacuum truncates a table, and concurrent inserts extend it with pages of zeros. If the disk loses the write of one, and the block still has its former contents, the running primary returns 15 deleted rows.
- **Cause.** The page map's entry for a page of zeros is 0, which accepts any page.
- **Open.** Entry 0 also stands for a page that replay restores, so a comparison with the truncation's LSN would report healthy data after a rewind. A fix needs a distinct entry for pages of zeros. That was analysed, and not built.
- **Test.** `known_issue_stale_page_replaces_a_page_of_zeros`
