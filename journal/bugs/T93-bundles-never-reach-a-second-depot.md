# T93. A device's bundles never reach a second depot

**How it showed.** In 12 of 18 random histories with two depots that met only by bundles, some device's rounds still exited with 11 after three full rounds of the whole fleet. No disk was lost or restored.

**Cause.** The device's commit names a ledger that only the other depot ever had. A depot cannot ask its peers for one while it reads a file, as in [V3](V3-what-a-device-still-needs-a-link-for.md), and having all the same commits does not give it that ledger.
The work stays on the device. The message says to make another round, which does not help.

**Fix.** A round by file now does all that one over a link does. After a reply that shows a lack, the next bundle has the device's merged commits and its originals too.
The device saves again whatever the depot still cannot take. That is three rounds, and it also covers a restored depot.
Having depots' bundles carry every ledger would have cured only the case where the depots had met.
