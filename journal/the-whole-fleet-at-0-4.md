# The whole fleet at 0.4

## The questions

One machine of 32 cores has been taken to its limit. With 2,000 devices on two depots it took 766 to 1,148 commits a second, and the devices had the same cores as the depots.
It holds about 45 vans at their links' full rate. That leaves two questions that only more machines can answer.

1. Do 8 depots with cores of their own take 1,650 commits a second from 20,000 devices, and show each on a colleague's device within 5 s? What do a slow depot and a lost region cost then?
   This needs 8 machines for the depots, and about as many for the devices, which share processes.
2. How long do the slowest 1% of 800 vans and 20,000 devices wait in a night, with no fault, with a slow depot and with a lost region? Vans at their full rate and devices have never been in one night.
   This needs about three cores for five vans, so its machines are held for those three nights only.
