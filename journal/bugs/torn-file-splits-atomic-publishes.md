# A restored torn file can have a part of an atomic publish, or a put that failed

**Found by** the model-run tests of the operator's tools. It is open.

**Symptom.** After `restore` of a file that was copied in use or lost power, one key of an atomic publish has its new value and another its old one.
A put that was in progress can have taken effect, although it later failed.

**Cause.** The pages of such a file have different ages, and `restore` can verify only single objects.

**Why no restore of this format can fix it.** Each case has a file with the same bytes whose correct result differs:

- Take a publish of A and B, and a copy with B's new slot and object, but the earlier pages of A's slot, A's new object and the descriptor. An object
  does not name the other keys of its publish. So a publish of B and a third key, with A untouched, can leave the same bytes, and there A's value is right.
- A put must store its object before the compare-exchange that decides it. A copy of the object from between the two is the same whether the put then
  succeeds or fails; `restore-and-refused-puts.md` has the details.

Reporting every key that an atomic publish has written as `corrupt` would give up the saved values of every consistent file too. Listing the other keys
in each object could turn the first case into `corrupt`, but not restore the value, which the file lacks. It needs a new object format, and a list that
grows with the square of a publish's keys. An export has neither problem.

**Two failed attempts.** A throwaway program wrote 21,200 times to 4,000 keys: three quarters were atomic publishes of two random keys, and the rest single puts. It made torn files
from eight images of the pool file during the last 1,200 writes, ran `restore`, and applied each rule to the result. Each value named its publish, so the rules knew all keys of every
publish, which no object of this format tells.

- *Drop* makes a value `corrupt` unless all keys of its publish still have that publish's version.
- *Roll forward* links a publish's other object if the file has it, and the same session wrote the key's current version earlier. Only those versions have an order.

| File | Sessions | Split publishes | After *roll forward* | Values that *drop* loses |
|---|---|---|---|---|
| Intact | 1 or 2 | 0 | 0 | 1,710 |
| Copied in ascending order | 1 | 142 | 0 | 1,836 |
| | 2 | 111 | 54 | 1,802 |
| Pages of random ages | 1 | 125 | 0 | 1,844 |
| | 2 | 91 | 43 | 1,775 |

*Drop* loses 43% of an intact file's values, because a key that was overwritten later looks like one whose slot is older. *Roll forward* would pass the test below, but repairs only
the share of one session, and a gateway has many. Neither was kept.

**Other options, not built.**

| Option | Why not |
|---|---|
| Complete each committed descriptor | It has only a session's last publish, and an ascending copy reads it before the index |
| Drop only the objects outside the file's sealed prefixes | That covers an ascending copy, but no power failure, after which the permission words can be newer than the index. It also loses the whole publishes of that time |
| Put the epoch into each version | A commit follows its object by any time, so close versions still have no order |

**What a complete fix needs.** No change of the objects suffices. Let a publish erase A and put B, and let the copy have only A's index page from after it. Once the tombstone is gone,
that page equals the one after a plain erase of A, for which B's old value is right. So each index page would have to record when it last changed, and a quiet page would have to be rewritten
periodically to differ from an old one. The failed put needs bits of the segment's generation in each slot. That is a new index format, which ends rolling upgrades, does nothing for existing files, and
can only turn the wrong values into `corrupt` ones.

**Test.** `KnownPoolFileIssueTest.RestoreOfATornFileServesNoPartOfAnAtomicPublish`, which is expected to fail.
