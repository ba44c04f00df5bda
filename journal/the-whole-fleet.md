# The whole fleet on separate machines

## The questions

One machine of 32 cores holds about 45 vans at the links' full rate, or a few thousand idle devices. That leaves two questions.

1. Do 800 vans on three lossy links finish within 1.1 times what their bytes need? The last run of that size gave 1.55. Long links have been mended since (`far-links.md`), but that was only shown with 45 vans,
   where each must upload 3 MB before anything comes down. That run also starved, with five vans on two cores, so this one gives them three.
2. Do 20,000 devices on 8 depots meet their targets beside the vans, also when a depot is lost at the peak?
