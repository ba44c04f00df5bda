# Overload costs waiting

A depot that was offered more than it could merge [slowed down](bugs/X2160-a-depot-that-fell-behind-merged-ever-more-slowly.md). The aim is that it goes on at nine tenths of its best rate.
