# A2329. The PostgreSQL follower never resumed in the C locale

**Found by** an independent test.

**How it showed.** With a database in `SQL_ASCII`, the table stayed old for ever after any restart of the example.

**Cause.** psycopg gives text as bytes there, so the stored cursor was sent as `b'…'`.

**Fix.** The example connects with UTF-8.

**Test.** `checks/tests/test_the_follower_resumes_in_any_locale.py`, with a stand-in for psycopg. `python -m checks.postgres` now makes its real database in that locale.
