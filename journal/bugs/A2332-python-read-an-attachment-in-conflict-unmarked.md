# A2332. Python read an attachment in conflict with no mark

**Found by** an independent test.

**How it showed.** `attachment(key)` gave one crew's file, with no sign of the other's. The command line and HTTP mark it.

**Cause.** It read only the key's provisional value.

**Fix.** It raises `ConflictError`, as `get_json` does. Each side's reference can be opened by itself.

**Test.** `test_an_attachment_in_conflict_is_not_opened_as_if_settled`.
