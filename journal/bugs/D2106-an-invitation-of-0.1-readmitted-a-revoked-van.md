# D2106. An invitation of 0.1 readmitted a revoked van

**Found by** an independent test.

**How it showed.** A spare invitation from 0.1 still worked after another depot had revoked its name, if 0.2 or 0.3 had upgraded the depot.

**Cause.** Only an upgrade straight from 0.1 voided such invitations.

**Fix.** A step of every upgrade voids the unused invitations of names that 0.1 revoked.

**Test.** `one_of_0_1_for_a_revoked_name_lapses_although_another_release_upgraded_its_depot`, on a depot that 0.1 and 0.2 really made.
