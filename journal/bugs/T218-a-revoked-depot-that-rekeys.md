# T218. A revoked depot that rekeyed said that it was in

This is [N131](N131-a-new-key-hides-that-a-depot-is-shut-out.md), which has the cause, the fix and the test.
