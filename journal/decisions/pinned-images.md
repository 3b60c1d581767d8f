# Pinned images

**Problem.** An image that must start during a registry outage has to be in the pool then.

| Option | Verdict |
|---|---|
| The pins of zero-copy mounts | They exist only in native pools, and outlast a dead host until it is fenced |
| Protection, as for running containers | An image that is being loaded for a start ranks above it |
| A rank above all other pages, renewed like protection | Chosen. It is the same word with another check, and ends 30 s after its node |

A retained segment is evicted only for an insert that waits while no other space is on its way. Refusing that insert would let pages,
which can be fetched again, block values, which cannot. The pin's node then reloads the image: the protector already looks up a tenth of
the pages each second, so a loss costs no further scan to notice.
