# T208: recovering a stolen only depot undid its purges and holds

**Found by** a review of the operator's tools.

**How it showed.** After the restore and `rekey`, a purged photo was served again, and held work merged.

**Cause.** What a key that is out had signed was dropped in silence.

**Fix.** A depot keeps such purges and policies, and `status` names them until an operator repeats or dismisses them. A depot that has ever been restored also withholds the attachments, and applies the stricter policy. Others do not, or any thief could make a sound fleet withhold its files. A depot knows nothing of them until a van that has them calls.

**Test.** `a_revoked_depots_word_waits.rs`.
