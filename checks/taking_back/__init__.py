"""Random stories of slips, `undo`, `reject`, `accept`, `revert` and `cherry-pick`, on real replicas.

The judge knows only what the crews saved, what the operator typed, what each dry run said, and what mainline
shows. [The checks' README](../README.md#taking-work-back) has its rules.
"""
