# S140. Withdrawing an original brought back the one before it

**Found by** the first run of the crew model's histories of devices.

**How it showed.** A device wrote a key twice, and saved both commits again. A van replaced the second stand-in. Once the originals had merged too, the first value was a side of a conflict.

**Cause.** The device chose for each commit by itself. It withdrew the second original, which was a side, and the first stand-in. Nothing then replaced the first original.

**Fix.** It goes from the newest down. On a key where it withdraws one original, it withdraws the earlier ones too.
