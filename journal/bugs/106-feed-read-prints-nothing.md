# `feed read` printed nothing after 1,000 entries had expired

**Found by** the model tester for histories, without a fault.

**Cause.** `read_feed` counted expired positions toward the page's limit, so a read without a cursor returned an empty page.

**Fix.** It counts from the newest expired batch.

**Test.** `messages::feed::feed_has_whole_requests_until_they_expire`, in its last read.

**Cost.** None.
