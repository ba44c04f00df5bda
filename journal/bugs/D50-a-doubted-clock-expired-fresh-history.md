# D50. A clock that the depot doubted still made history expire

**How it showed.** A depot's clock jumped 20 years. `/health` reported `clock`, and yet `gc` dropped the mainlines of a minute before.

**Cause.** Only certificates asked whether the clock was doubted. Versions, undo steps, deleted commits, set-aside edits, deltas, downloads, loans, pins and the week after a restore each read the clock themselves.

**Fix.** They all ask one `Calendar`. Under a doubted clock nothing expires. The bounds on room still apply, and loans and pins, which had none, end when the disk is filling up.

The same loss had two other routes: a van's clock, which nobody doubts, and a clock that falls back to 1970 and is then set, so that a right clock meets wrong dates.
So history's age is never measured between a date that the certificates make likely and one that they do not.

**Options not taken.**

- Have the replica's clock stand still while it is doubted. That needs no change at any expiry. But a depot that is only used locally renews nothing, doubts a right clock after three years, and would date its commits wrongly.
- Have vans doubt as depots do. Nobody is told to set a van's clock, so one that is wrong for good would keep everything until its disk filled.
- Let invitations live under a doubted clock. A depot that was off for four years would then take a four-year-old invitation. The refusal is not stored, so it ends when the clock is set.

**Cost.** History that a wrong clock dated stays until its room is needed. A jump of under three years is believed, since a replica that was switched off for that long has the same disk and reads the same clock.

**Tests.** `a_wrong_clock_expires_nothing.rs`, and those in `replica/members/calendar.rs`.
