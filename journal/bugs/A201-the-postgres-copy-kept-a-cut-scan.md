# A201. The PostgreSQL example kept a cut scan as the whole table

**Found by** the review of clients, behind nginx.

**Cause.** The proxy turns a reset into a close, and Python's `read` then ends quietly.

**Fix.** The example checks the bytes still due, and compares the table's rows with the version's keys whenever it starts to follow.

**Test.** The review's script, with a proxy that cuts the scan. CI has no PostgreSQL.
