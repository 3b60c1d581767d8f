# Looking paths up in the container's own overlay

## Problem

A first start took 1.45x to 1.6x the time of cached local files, and 3x or more under load. A profile of
ten starts gave these processor times for one, in ms:

| Process | Total | Largest parts |
|---|---|---|
| The replay | 505 | `openat2` 240, allocating and requesting pages 200 |
| FUSE workers | 550 | Wake-ups 140, copy and checksum 100, spin locks 55. 11,500 requests, 2,700 of them for metadata |
| The container | 220 | `openat` 82, hashing 43, page faults 42 |
| The unmount | 115 | Freeing pages |
| Tables | 80 | |

The paths were resolved twice through 17 layers: by the replay in the tree's overlay, and by the container
in its own. Overlays share no directory entries.

## Options

Each row is one run on an otherwise idle 32-core virtual machine: 12 first and 12 second starts, and then 148
starts in 14 s beside the index load, without faults. Times are in ms, and "local" is runc on cached local
files. Its p99 under load was 289 to 323. The host withheld between 2 and 126 processor seconds in a pair
of runs, so the times under load differ by 30% for equal settings.

| Replay threads, FUSE workers | Other change | First/local | Second/local | Under load: median, p99 |
|---|---|---|---|---|
| 16, 16 | | 314/205, 319/222, 301/191 | 270/216, 248/194 | 526, 1151; 453, 991; 575, 1339 |
| 4, 16 | | 312/200 | | 725, 1446 |
| 8, 6 | | 315/196 | | 759, 1563 |
| 8, 6 | Local metadata | 348/227 | | 642, 1534 |
| 4, 3 | Local metadata | 314/199 | | 1030, 2150 |
| 4, 3 | Local metadata, nice 10 | 309/202 | | 723, 1523 |
| 3, 3 | Local metadata, replay in the layers | 322/194 | | 1077, 2267 |
| 4, 4 | Local metadata, 256 KiB windows, 30 us of spinning | 362/241 | | 902, 1514 |
| **16, 16** | **Replay in the layers, lookups in the container's overlay** | 244/192, 328/234 | 211/193, 290/247 | 449, 1039; 621, 1146 |
| 16, 16 | The same, local metadata | 275/201 | 228/212 | 509, 1109 |
| 16, 16 | The same, 20 us of spinning, single pages at a file's end | 295/193 | 238/196 | 512, 961 |
| 8, 8 | The same | 272/200 | 224/204 | 728, 1362 |
| 8, 8 | The same, local metadata, 20 us of spinning | 307/203 | 255/202 | 1295, 2207 |

Chosen: the replay opens each file in its layer, and two threads look the paths up in the new container's
overlay while runc sets up. That also helps a second start, which has no replay. For containerd, a process
waits for the overlay's work directory to change, and then finds the mount. One run of six starts gave 1.45x
for the pull and the first start, and 1.05x for the second.

Local metadata gave EROFS a second device, a file in ramfs, for the blocks that hold inodes and
directories. It removes 2,700 requests on Linux 7.3, and about a tenth of the processor time on a busy
machine, but no time that could be told from noise. Its commit is "Try a local device for a layer's
metadata". With the devices the other way round, EROFS merges no folios, and a start made 37,000 requests.

## Wrong guesses

- Fewer threads would save the wake-ups, and so processor time. Under load a start took 1.6 to 2.0
  processor seconds with every setting, and containers overtook their replay.
- The lookups would lower the p99 as they lower the median. Under load 26 to 29 of the 32 virtual cores are
  busy, 8 of them with the index, and a burst of arrivals simply queues for processors.

## Not tried

- One merged metadata layer that redirects to the layers' files would remove most of the remaining lookups.
  It needs Linux 6.5, and a table for each image.
- A new trace holds its first start's differing tenth for about ten minutes, which is 8% of the bytes copied.
