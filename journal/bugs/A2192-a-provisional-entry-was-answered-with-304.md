# A2192. A provisional entry was answered with 304

**Found by** an independent test.

**How it showed.** A client's cached row never gained the mark, or never lost it.

**Cause.** A key's ETag covered only its state.

**Fix.** A provisional key's tag ends in `-provisional`, as a scan's does. It never gives 304, and still serves for `If-Match`.

**Test.** `an_entry_whose_mark_has_changed_is_never_called_unmodified`.
