# N28. Work on a local branch that is larger than the free room cannot leave the van

**Found by** a tester.

**How it showed.** With 44 MB of photos on a local branch of a 100 MB disk, `merge` exits with 9, also after a collection. `sync` then has nothing to deliver.

**Cause.** `merge` seals its source by copying. Only the default branch has `seal_on_full_disk`.

**Open.** `checks/open_bugs/full-van-cannot-merge-its-branch.sh` shows it.
