# F642: A second frame's new feature deleted the first's

**Found by.** A review of the clients, with a script on real processes.

**How it showed.** Two frames each added a flat with the outline of lot 7. The second deleted the first's flat, or under the same key overwrote its owner.

**Cause.** Having a new feature's outline, even a null one, counted as proof of having seen it.

**Fix.** That guess is gone. A new feature is an edit of every cell that it filled in.

**Test.** `a_second_frames_new_feature_replaces_none_of_the_firsts`, in `larchdb/tests/files/a_file_replaces_only_what_its_writer_saw.rs`.

**Cost.** One frame that adds a feature, and changes one of those cells after its check-in, makes a conflict too, unless the layer is read again first.
