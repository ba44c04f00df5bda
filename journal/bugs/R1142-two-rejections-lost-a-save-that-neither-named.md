# R1142. Two rejections lost a save that neither named

**How it showed.** Three saves gave a key a new value, its old value, and a wrong one. One depot rejected the last two, and another the last. The key ended with its old value, and not the first save's.

**Cause.** A rejection that led back to the commit's own starting state withdrew the whole write, and with it the part that the other had kept.

**Fix.** A rejection cuts the write whenever any earlier save to the key stays, whatever the values are.

**Test.** `of_two_rejections_the_earlier_state_stands_whatever_values_recur`.
