# F45. A van that had not heard of an import saved its edit again, after it was put back

**Found by** the author of F44's fix.

**How it showed.** One van imported an edit and put the old value back. A second van imported the same file before word of that reached it.
Mainline ended with the edit, and no conflict.

**Cause.** To the second van this is the file's first import. A put-back withdraws only its own crew's write, so that it conflicts with nobody. And an import
and its correction between two commits left no write at all.

**Fix.** Only a depot sees both imports, and each commit already tells which export it brought back, for which keys. Under rule 4, a put-back of an imported edit is a side
against a write from the same export, if neither had seen the other. A save that would cancel an unsealed import, in a whole value or one field, seals the import first.
`undo` and `revert` do not name the rule, so an import on the wrong van can be undone and made on the right one.

**Tests.** In `crates/larchdb/tests/imports_meet_other_work_truly.rs`: `an_edit_that_was_put_back_is_disputed_when_another_van_imports_it_unawares` and
`by_field_that_holds_for_each_cell`. Two more there guard against needless conflicts.
The first two fail without the fix, and so does the crew model, whose oracle has the rule.

**Cost.**
- A depot with `e7d3cb9` holds back a commit that puts back an imported edit, until it is upgraded.
- A second clerk's different edit of that key, from a copy of the same export, is a conflict too. A replica that had heard would have refused it.
- After such a correction, the next `commit -m` holds only the saves from the correction on.
- Until the next commit, saves to the keys of an imported export share no sync with other threads' saves. After an import of over 64 keys, that holds for all keys.

**What was weighed.** Making such a correction an ordinary write needs no rule, but it would conflict with every other crew's write to the key. Sealing each import at once
would take the message from the `commit` that follows it. Comparing the two imports' values misses an edit that was changed once more before it was put back.
