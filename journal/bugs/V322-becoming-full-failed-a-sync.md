# V322. Becoming a full van failed a sync beside the server

**Found by** the simulator.

**How it showed.** A van that was cloned with `--first` became full during a one-off `sync`, which failed with "sync it again".

**Cause.** That sync's link was a device's, and nothing made another.

**Fix.** It closes that link, as the server does its own, and `sync` calls again as a van.

**Test.** The sample of seeds covers the closing. It showed in `larch-sim --replay 14 --devices`. No test covers the second call.
