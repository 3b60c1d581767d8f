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

**Test.** `KnownPoolFileIssueTest.RestoreOfATornFileServesNoPartOfAnAtomicPublish`, which is expected to fail.
