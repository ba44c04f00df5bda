# D210: A share that maps owners was never updated

- **Found by:** the review of file systems and packaging.
- **Showed:** every update after the first was refused.
- **Cause:** the files' owner was compared with the user's id.
- **Fix:** an owner is also accepted if new files there get it.
- **Test:** none in the repository, as it needs a mount. It was checked on bindfs with `--force-user`.
- **Cost:** None.
