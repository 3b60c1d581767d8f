# Lost index memory, and destroyed headers

## Problem

Lost memory reads as zero, and so did an empty slot. After a hole was punched in the index alone, saved
keys read as `not_found`, although a loss must be detected and never served. Objects were already
covered by their checksums, and the whole file by its header and trailer.

## Options

Only the last was built; the others fail on paper.

| Option | Verdict |
|---|---|
| Poll `SEEK_HOLE` or `st_blocks` | A read through any mapping fills the hole again, so the first lookup both gets the wrong answer and erases the evidence |
| inotify on the file | The event follows the loss, no node sees a loss between two runs, and a user has 128 instances |
| `userfaultfd` with `SIGBUS` on missing pages | Costs nothing and covers the whole control region, but only on tmpfs, not under Docker's default seccomp profile, and not when a huge page cannot be split and is zeroed instead |
| A marker word in each 4 KiB | Each miss needs two more loads, ordered after its buckets: another round trip |
| Owners notice that their slots are zero | That looks exactly like an erase whose hint was lost |
| **An empty slot holds 1** | The buckets that a lookup has loaded prove their own integrity, on every back end |

A hit is unchanged. A miss also searches its 16 words for a zero. A miss after a fingerprint collision
no longer has the words, and loads them again.

The evidence must last. Letting pages, which may treat a loss as an eviction, reuse zero slots would
turn them into 1 at the next eviction. So nothing writes to a zero slot. An unconditional put uses the
key's other bucket, as it would overwrite a damaged value; an erase or a conditional put fails with
`corrupt`.

## Cost

Five alternating runs with 32 nodes and 16 million keys, as ranges in millions a second. Three runs of the
new code and two of the old were disturbed by the host; the medians lie inside the other's range.

| | Before | After |
|---|---|---|
| Single lookups | 54.7 to 59.6 | 53.3 to 60.5 |
| Batched lookups | 136 to 182 | 138 to 180 |
| Publishes | 25.3 to 31.6 | 27.9 to 32.0 |
| `rackpool up` with 1 GiB; with 32 GiB (median) | 39 ms; 38 ms | 41 ms; 52 ms |

Creating a pool writes the index, 16 bytes a key, so `rackpool up` checks the memory before it creates the
file instead of afterwards. The word is one of the pool's settings, and zero in pools of format 1, which
open unchanged and stay unprotected. So does a pool that exceeds its file system, such as a sparse 4 TB
file, whose index alone would be 16 GB to write. One simulator seed in eight uses that format.

The lock tables still use zero. A
hole in them alone frees the locks in it undetected.

## A destroyed header

An object whose header fails its check counts as whichever absent key has its bucket and its 16-bit
fingerprint. `DestroyedHeaderTest` forces that across tenants: no byte is returned and intact values are
unaffected, but the other key reads as `corrupt`, and writing it makes the damaged key read as absent. With two
buckets per key and four keys of capacity per bucket, a given key collides with a given damaged object with
probability 2 / (capacity / 4) / 65,535: 1 in 9 billion at a capacity of 2^20. The hash is seeded per pool.

It was left as a limit. The slot is all that remains outside the fault box, so a call for the damaged
key and one for the other key see identical state, and must act alike.

| Option | Why not |
|---|---|
| Insert beside the damaged object | Right for both keys after a put, but the object is never freed, and the key turns `corrupt` again after an erase |
| Erase by publishing a tombstone beside it | An erase would need a block and a slot, so it fails on a full pool, and both stay for ever |
| Only an operator removes such objects | Breaks "corrupt until overwritten or erased" for every damaged header, to protect one call in billions |
| A second word per slot | Doubles the index and the lines of each lookup, and only lowers the probability |

## Stray stores of any value

### Problem

An empty word of 1 detects only zeros. Of 60,000 saved values, 21 read as absent after 500 stores through
stray pointers: any word without the key's fingerprint looked like another key's slot. Protection keys
block such stores, but not every processor has them. A slot has no spare bit, and the slots of format 2
had to stay valid.

### Options

| Option | Verdict |
|---|---|
| A miss checks that all 16 words are in bounds | Free, but passes a flipped fingerprint bit, a copy of another slot, and by calculation 17% of random committed words in a 4 TB pool |
| Check bits in place of half the fingerprint | Rewrites every slot, and still passes 1 store in 256 |
| A miss verifies the object of every slot | Complete, but 10 cache misses instead of 2, and one destroyed header makes every absent key of its bucket `corrupt` |
| A second array of fingerprints | 25% more index, two more lines a miss, and one more miss an insert |
| **A checksum in the bucket's last slot, and the objects only if it fails** | No further line. The last slot is nearly always empty, because inserts take the lowest free one |

Only the last was built. The checksum is the XOR of the fingerprints of the bucket's values. A writer
applies its difference after an insert or an erase, so updates commute and none can make the checksum agree
with a damaged bucket. A crash between the two steps leaves that bucket on the slow path for good, which
costs time only. A port that no stray store can reach (TCP, native, protection keys) neither maintains the
checksum nor loads the objects.

Two more changes were needed, because the slow path cannot tell a stale checksum from an erase or an
unfinished insert. The empty word depends on the slot's position, and a tentative slot has a size class of
its own instead of one more bit.

### What the test found

`NoStoreIntoASlotMakesItsKeyAbsent` stores constants, each flipped bit, random words and other slots.

- A flipped kind bit turned a value into a page, and a scan skipped it silently. Scans now check buckets too.
- A copy of a slot whose key has this bucket as its other choice passed the object check. The slow path now
  also looks for the original.
- A flipped address bit landed on the object of a failed conditional put of the same key, which was returned.
  That remains: only a second copy of each slot could detect a word that the slot could validly hold.

## Operations that removed the evidence

The checksum only triggers a verification, so the stray word itself is the evidence of a loss. The tests read the key
right after the store. With inserts, erases and evictions in between, each of twelve kinds of store failed:

| Operation | Now |
|---|---|
| An insert displaces a word that looks like a page | It verifies the page, unless the checksum is valid |
| An insert, a rollback or an audit clears a word that looks tentative | Not if it is malformed, names another key's object, or lies in a prefix that has been closed |
| A write takes a damaged word with its fingerprint for its own key | Only if the header is destroyed, or the checksum confirms the fingerprint |
| A writer settles a damaged marker, or a cleaner evicts a page with two slots | They leave a word that is no key's |
| A put replaces one of two equal slots, or an erase removes it | Duplicates are found by key, and the erase fails |

The new test also showed that an emptied last slot restarted its checksum at zero. That is the checksum of a bucket
without values, so the loss of a bucket's only value looked valid. It now restarts at an arbitrary constant. A flag for
"unknown" would be exact, but needs a seventeenth bit, and a reserved checksum would be reached by chance and stay.

A value's word that becomes the exact tentative word of its own object is still undetected until its segment has been
closed. The checksum cannot decide that case: an erase whose checksum update is late, followed by an insert of the same
key, looks the same.

## A duplicate that is being replaced

`StraySlotTest` failed in about 1 of 300 runs when the stray word copied a page's slot. A lookup or `check` loaded the
bucket, the cleaner replaced both copies with `kLostSlot`, and the search for the duplicate then found none. Both now
count the replacement as evidence. That case then passed 3,520 runs.

At first any `kLostSlot` in a page's buckets counted, so one lost slot spread through intact pages to every neighbouring
bucket without a valid checksum: in a small index full of pages, 1,899 of 2,000 absent keys read as `corrupt` instead of 201.
The replacement now keeps the page's line number, and counts only for that page.

## Format 4 has no bucket checksum

Only executors store into the index, so no stray store reaches a slot, and a slot is judged by its form alone. The checksum in a bucket's last slot is
gone, and with it the verification of every object of a bucket that had once been full. That verification made an unrelated destroyed header fail a
miss (`test_destroyed_headers_leave_absent_keys_absent`), and cost a scan two round trips for each such bucket. An insert or erase also saves the
round trips that updated the checksum.
