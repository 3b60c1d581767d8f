# New mounts kept an earlier release's wrong capabilities

**Found by** the review of the journal.

**Symptom.** After upgrades from 0.1.0 with the keeper running, a new `mount` still showed a `security.capability` that containerd
ignores. New containers would likewise have kept the repeated inode numbers of 0.2.0 (`repeated-inode-numbers.md`).

**Cause.** A chain had one tree. The node must keep serving what the kernel has mounted, and so gave that tree to new users too.

**Fix.** A tree that an earlier release mounted, or that has outdated tables, is retired. It keeps its paths and its users, and the
next request attaches a second tree with its own layer mounts. The same owners keep both. A file `current` in a tree's record
tells them apart after a restart.

A mount to which 6075d56 gave another tenant's layers was not reproduced, and its path is not detected (`manifest-check.md`).

**Test.** `tests/system/test_retired_trees.py`.

**Cost.** After an upgrade, `mount` prints a new path, and the earlier path stays valid until `remove`. The kernel caches an
image's files twice while both trees are in use.
