# L2042: Resolving a field put it on other land

**Found by.** An independent test of a survey firm's two weeks.

**How it showed.** After a renumbering, `resolve --field owner` gave a buyer the neighbour's land. By field, the seller's own side did.

**Cause.** Fields were mixed across two lots that had one key.

**Fix.** Under rule 18 such sides stay whole, and `--field` leaves them open.

**Test.** `no_field_passes_from_one_lot_to_another`, in `larchdb/tests/land/a_number_stands_for_one_lot_at_a_time.rs`.
