# R7. A device's *To fetch* is that of a full van

**Found by** looking at the page of a depot with 20,000 devices, each of which held one key. It said that 7.7 GB were left to fetch.

**Cause.** The figure adds up the stored steps since the member's mainline, and a sighting does not say that the member is a device.

**Fix.** A sighting now says so, and a device's figure is *unknown*.

**Test.** `checks/tests/test_a_devices_bytes_to_fetch.py`.
