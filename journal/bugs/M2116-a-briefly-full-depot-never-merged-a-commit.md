# M2116. A depot that was full for a moment never merged a commit

**Found by** an independent test.

**How it showed.** Another program filled the disk, and then removed its file. The commit stayed set aside, and the crew's later work waited behind it.

**Cause.** It was tried again only once the free room had grown by a quarter. That room was measured after it had come back, and says nothing of inodes or quotas.

**Fix.** Every commit that is set aside is tried at doubling intervals, from one second after `serve` starts. More room only brings a try forward.
A commit that truly does not fit now fills the disk for a moment at each try, in the end about every 17 minutes.

**Test.** `when_room_comes_back_and_the_free_bytes_hardly_show_it`.
