# T48. A depot stayed unhealthy once its clock was right

**How it showed.** One sync while a depot's clock was two years ahead. With the clock set, it and the depots that had called it reported `clock` for a year.

**Cause.** Two years is too little to be doubted, so the depot renewed itself and its callers with that date. A depot doubted any clock that was a year before its own newest certificate.

**Fix.** The lower bound is the earliest certificate in the roster, which no clock that is ahead can move.

**Cost.** A clock that falls back, but not to before the fleet's founding, is no longer doubted. Such a clock renews nobody and shuts nobody out, and a dead battery goes back much further.

**Test.** `a_depot_that_renewed_itself_by_a_clock_that_was_ahead_is_healthy_once_that_is_set` in `keys_are_replaced_in_place.rs`.
