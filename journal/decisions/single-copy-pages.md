# One copy of image pages

## Problem

Every line had two copies, so a pool of images needed twice its size in memory, although the registry has every page. The usable size
had to stay `pool.size` for values too, and no value may ever have one copy.

## Where the single copy is

| Option | Verdict |
|---|---|
| Static value and page shards | One kind could no longer fill the pool, and each estimate of free space needs a kind |
| Page shards without a tail | A loss takes the permission words too, so writers lose their segments and the slots dangle in free memory |
| Any segment, with its lines at the head | Half the traffic of a write, but a node cannot tell from an offset where to read |
| **Any segment, with its lines at the tail** | Chosen. Reads, direct loads and all words are unchanged |

The claim of a page segment writes a mark into its generation. A head with a complete tail forwards the lines of such a segment without
storing them. It first zeroes the segment, because a tenant's earlier value could imitate a page. Tables, traces and lists have no hint,
and so get unmarked segments. A head allocates a value segment's second copy at its claim, where a refusal is an ordinary lost race.

Lost lines read as zeros, which the lookups, the cleaner and the audit already handle as destroyed pages. The only addition is that
damage in a marked segment is not reported once its shard has lost a tail. No job clears the slots: a read or an eviction does.

That was wrong for an untiled segment, whose cleaner skips anything that is no header. In 1 of 600 seeds, a second loss zeroed a page
after the audit, and its slot outlived the segment. An audit therefore unlinks all pages of a marked segment.

## What it changed in moves

The head fed the joiner when the tail left, but it no longer has the pages. The tail now feeds every joiner, and serves reads through that
stream. When it leaves, the head sends its unacknowledged records to the joiner, which skips those whose positions it has. That deleted
the second stream. The planner evens out heads and tails separately, since a returned device got only tails, and so twice its share of
the pages.

## The hint

A refetch downloads a span, so a span has one hint: the layer's hash plus its index. Hints select devices in rotation. A hash of both
would put four of eight spans on one given device of four in 11% of the layers. A zstd layer is usually one span, whose loss would cost
the whole download, so it keeps two copies.

## Not built

A device that returns at once does not keep its pages. A page that several layers share lies where the first one put it, and a full
pool takes any free segment, so both can cost more than 1/N.

A kill of all devices can lose a shard's pages too. `fault restart --pool` refetched 16 MiB of 128 in 2 of 5 runs beside one writer,
and in none of 5 idle runs. The likely cause is a record in flight: the head's position is then the later one, so its memory is restored,
which has no pages.

| Option | Verdict |
|---|---|
| The head saves its acknowledged position, so that the tail wins | Rejected. A tail that never received the last record looks like one that applied it, served it to a read, and was rolled back with its machine. The read would be undone to save a download |
| The head saves its unacknowledged records, and the restored tail applies them | Exact, but a further copy in every write, and a new stored format |
| Restore the head, and reuse the tail's memory for the new tail | Exact, and would also keep the pages of one restarted device. Reads must then wait for that tail instead of missing |
