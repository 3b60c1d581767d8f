# Devices on separate machines

Two questions remained after the runs on one machine, where devices share cores, memory, a kernel and a clock.

1. Do values survive a real loss of power and a replaced machine under load?
2. Do page bandwidth, lookups and commits grow with devices that have their own cores and links?
