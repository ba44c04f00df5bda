# S210. A settled lost field came back

This is [S58](S58-a-settled-lost-field-comes-back.md), which has the cause, the fix and the test. [S167](S167-two-more-needless-sides-by-field.md) and [S169](S169-a-lost-field-returns-after-a-pick.md) remain.
