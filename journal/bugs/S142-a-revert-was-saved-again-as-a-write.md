# S142. A revert was saved again as a write

**Found by** the crew model, as soon as its devices could revert.

**How it showed.** A device reverted a slip, and moved to a depot that lacked its mainline. The save from before the slip was gone there.

**Cause.** The stand-in was a pick of what the revert leaves. A device can only guess that, and the guess became an ordinary write.

**Fix.** The stand-in withdraws whichever copies of the target the new branch has. The withdrawal of a duplicate is not repeated at all:
the model showed within 100 seeds that the copy which it names may be the only one on the new mainline.
A revert of any stand-in counts for the original, even if that stand-in has been saved again in its turn.
An original that is stranded a second time leaves out what the crew had reverted, since the revert is saved again only once.
