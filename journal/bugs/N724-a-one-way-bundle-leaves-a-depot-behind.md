# N724. A bundle that goes one way can leave a depot behind, with exit code 0

**Found by** reading the fix of [N210](N210-a-third-depot-put-everything-in-bundles.md), which caused it.

**Cause.** A `--commits` bundle leaves out what a depot lacks once that one has been silent for ten days. Only applying its reply reports this.

**Fix.** That part of N210's fix is undone. Counting the missing commits as stuck also reported it, but changed what a restored depot's first `bundle apply` says.

**Test.** `checks/tests/a-one-way-bundle-leaves-a-depot-behind.sh`
