# N2924. A device's backlog never crossed a link that drops

**Found by** an independent test.

**How it showed.** A device had 7,000 commits, and each link was cut after 200 KB. About 4,600 arrived, and then nothing more. The device never got a slice.

**Cause.** Each link began by offering again every commit that had been handed over, and the request for a slice listed them all. The answer listed them too. None of those three messages could resume.

**Fix.** A device that has handed over many commits first takes a slice without listing them, which settles those that have merged. It sends new commits before it offers the rest again. A long answer travels as a parcel, and resumes as a delta does.

**What is left.** If thousands of commits cannot merge, as when they are held, they all arrive but `wait --delivered` needs a link that outlasts their list. So does leaving a mainline that the depots have lost.

**Test.** `a_backlog_whose_ids_alone_outlast_a_link_crosses_it`, in `crates/larchdb/tests/devices/a_device_recovers_as_a_van_does.rs`.
