# Cleaning that any failure leaves finishable or abortable

## Problem

A cleaner took the last free segment as its destination, and copied and linked its victim in batches of 1 MiB. After a kill, both
segments held live values, writers filled the destination's tail, and no victim had a destination again. Every put was refused for
good: in 6 of 6 runs at 64 MiB, and in a pool of 1 GiB with 818 MiB free.

## Options

| Option | Verdict |
|---|---|
| Small batches, and no reopening of tails while the reserve is used ([first fix](../bugs/interrupted-cleaning-blocked-all-puts.md)) | It fails for a victim with under 1/8 of garbage, and after repeated kills on one victim. Deleted |
| A larger reserve | Each kill can cost a segment, so any reserve only raises the number of kills |
| Move the linked copies back into the victim | Slot words would recur within a grace period |
| A commit mark in the destination's label, and a takeover that reads it | Two more states, and an audit is still needed if the mark and the summary disagree. Not built |
| **Copy everything first, and let the index be the commit mark** | Chosen |

A destination that was free is bound to its victim by one word. Every remaining value is copied, sealed and read back before the first
slot changes, so one linked copy proves that all exist. A takeover hands a bound destination to the index audit, which runs after each
kill anyway. Without a linked copy, the segment is empty and is freed. Otherwise the cleaning job matches the victim's objects with
the copies by version, compares their bytes, and links them. A cleaner that is overtaken takes the same path.

Copies in the tail of a used segment need no binding: wasting them makes garbage, but costs no spare segment.

The victim gets a label, because a writer that had loaded its words before the claim could otherwise reopen it and add values without
copies. `models/cleaning.pml` fails without that, and in six other variants.

The reserve is now two segments in every pool, so that the quarantine of one native host leaves one. A pool has at least four. Requiring
20 segments would have refused every pool below 40 MiB for no gain.

## What the new invariant found

The simulator's healthy phase now requires a put to succeed if the values leave a segment's worth of garbage. That found two more
ways to stop writes for good, without any kill:

| Seed | Cause | Fix |
|---|---|---|
| 3593 | A victim's garbage count was too high, so it seemed to fit into a tail. The cleaner chose it for ever, and never evicted the pages that held the spare segments | After an attempt without a destination, the cleaner evicts |
| 7575 | A writer confirmed its claim with a second sample only if half of the pool was in use. Three writers that raced into an almost empty pool took its reserve | It confirms whenever all ports together could reach the reserve, and always in a pool of up to 512 segments |

`InterruptedCleaning` crashes two writers at random steps of their cleaners 12 times per seed, with one spare segment. 3,000 seeds passed,
and each of its three mutants fails within 24.

## Cost

A cleaner keeps 32 bytes for each live object of its victim, and writes one filler for each destination instead of one for each MiB. A
failure during the slot changes costs a second audit, which corrects the destination's garbage count.
