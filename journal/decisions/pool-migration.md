# Converting pools of format 2

## Problem

Format 3 changes the permission words, the control words and the empty index slots. Objects and committed slots
are the same. A pool of 4 TB fills its memory, so there may be no room for a second copy.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Serve both formats | Every layer keeps two paths for ever |
| Always copy to a new file and rename it | The simplest crash argument, but it needs space for a second index and all used segments |
| Always convert in place | The control region must sometimes grow. Every object would then move, with a journal to survive a crash |
| **In place where the new control words fit, and otherwise by copy** | One converter serves both, with a source and a destination that may be one file |

The new words nearly always fit into the space of the old inboxes. The layout accepts a control region that is
too large and puts the index at its end, so the index does not move either.

## Surviving a kill without a journal

The header first gets a version that no release serves. Each later step is a function of what it does not change.
Two things did not have that property at first:

- **Permission words.** The new sealed length overlaps the old label's bits, so converting a word twice is wrong.
  They are now derived from the index alone, which also frees the segments that hold only garbage.
- **Fencing tokens.** The new counters overlap the old ones. Their maximum goes into the intermediate header.

The header and its copy at the end of the file cannot be written atomically. The copy therefore only has to be a
valid header of the same pool, which detects lost memory as well as equality did.

## Testing

The test stops the converter with `ptrace` before each system call that changes a file, so the product has no test
hook. It then kills the repetition too. With one write for each 4 KiB, that took 95 s for the copied pool; with
adjacent pages merged into one write, and one step for all header relocations, 2.9 s. A pool with an index of 1.6 GB was converted
and started in 1.6 s. A power loss in the middle is covered by the same argument, but is not tested.

The first version left segments without an owner for the recovery to take. The recovery later began to report
such a word as damage, and the test's count of mismatches showed it. They now belong to a revoked incarnation.

The intermediate header no longer holds the highest token. The counters are set to the clock instead, which also keeps
two conversions of one file from repeating a token.
