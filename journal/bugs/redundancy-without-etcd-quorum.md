# The pool reported redundancy while etcd had two voters

`is_redundant` checked only the shards. With two of three devices, or before a restarted device's etcd member was promoted, it was
true although the next failure cost etcd its quorum and stopped the pool. It now also requires three current voters on serving
devices. `has_two_copies` has the previous meaning, and the commands that wait for repair use it.

Open (S11): a drain removes the device's member before its replacement votes. The reverse order has four voters for a time, which
invariant 4 of `etcd_supervisor.h` excludes, and needs a rule for removing the fourth after any failure.
