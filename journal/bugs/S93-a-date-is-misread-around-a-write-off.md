# S93. A date is misread around a write-off

**Open.** `dates_are_read_rightly_around_a_write_off` in the crew model's tests is expected to fail.

**Found by** the crew model, in seeds 91026856 and 92023705.

**How it shows.** A depot and a van are both restored, so that a commit is lost, and a depot writes it off. Once its old versions are collected, a read by date gives another stamp than its mainline had then.

**Cause.** Not traced.
