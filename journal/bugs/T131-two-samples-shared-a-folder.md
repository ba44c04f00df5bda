# T131. Two samples of seeds shared a folder

**How it showed.** `slips_are_reviewed_at_depots_apart::a_sample_passes` said that no seed had led to a case which its seeds do reach. It passed when run alone.

**Cause.** The parts of a sample pool what happened in a folder that was named after the sample. Another module has a sample of that name, so each could overwrite the other's files.

**Fix.** The folder is named after the whole path of the module.
