# S112. A van rested while a device depended on it

**Found by** reading. The manual says that a van never lets steps go by while a device is linked to it. The van looked for devices among its peers, and devices are not listed there.
So a tablet that could reach only its van could lag by half an hour.

**Fix.** The van asks the list of linked devices.

**Test.** `a_device_that_links_ends_the_rest`.
