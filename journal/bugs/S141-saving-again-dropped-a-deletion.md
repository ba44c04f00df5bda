# S141. Saving edits again dropped a deletion

**Found by** the crew model's histories of devices, at seeds 826 and 1273.

**How it showed.** A device deleted a key, and moved to a depot that had never had the key. Once the depots met, the deleted value was back, with no conflict.

**Cause.** A commit holds only what differs, so the stand-in had no such edit, and the original never merged. A correction back to an older value went the same way.
In the other seed the deletion was a put-back. The write that it put back reached mainline by a van, and the put-back did not.

**Fix.** An edit that changes nothing on the new mainline is saved as a join, so the other value makes a conflict when it comes.
When an original merges, the device withdraws it on every key where the crew had taken back either copy.
