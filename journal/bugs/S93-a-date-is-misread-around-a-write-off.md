# S93. A date is misread around a write-off

**A fault of the crew model, and mended.** Larch's answers were right. Seeds 91026856 and 92023705.

**How it showed.** After a write-off, a read by date gave another stamp than the model had noted for that second.

**Cause.** The model's operator wrote a commit off and accepted a barred one without moving the clock. So the depot had two mainlines in one second,
and a date names the later. The clock now moves between the two. `dates_are_read_rightly_around_a_write_off` has the history.

Two reports of a false line of `history` were the model's too:

- Seed 92008267. It compared two depots' states wherever their histories had the same lines. A revert that changes nothing has no line, but can change
  what a later write leaves. It now compares states that have the same writers.
- Seed 92009865. It required a save to be a put-back, though a twin's commit had since made mainline's value a conflict. Withdrawing would not have
  given the saved value, so the manual calls for an ordinary write. It now requires that, as it already did where other writes had come between.
