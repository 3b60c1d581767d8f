# Listing, erasing and backing up keys

## Where the work runs

A node process could scan and stream the results over its socket. That needs a paging protocol, copies
each value twice, and lets a backup compete with containers inside the daemon. The commands join the
rack as an application instead. They need one application id, and no live node except for image sizes.

| 100M keys, one run on an idle 32-core machine | Seconds | Private MiB |
|---|---|---|
| `import` | 10.2 | 5 |
| `tenants` | 2.7 | 6 |
| `list` | 3.8 | 7 |
| `export` | 7.7 | 9 |
| `erase --all` | 12.4 | 15 |

## Decisions

- An export is no snapshot. A snapshot would need a read section as long as the export, and a section
  that lasts 1 s gets its node fenced.
- Each block's checksum is seeded with the previous one, so a lost or moved block is found without
  sequence numbers.
- A file is verified whole before the first put. A pipe cannot be, short of spooling up to 4 TB.
- A damaged value first failed the whole export, although a damaged pool is when one is needed most. The
  intact values are now written, but never over an earlier file.

## Mistakes

- An empty tenant means all tenants to `scan`, and the command line left its validation to the daemon.
  `erase --all --tenant ""` would have erased every tenant. The option now refuses it.
- The thread that found damage returned before writing its last block, and so dropped intact values. The
  test had 8 keys for 8 threads and caught it only sometimes. It now has 108.
