# `df` hung after `leave`

**Found by** the model-run test that followed users' reports about similar systems.

**Symptom.** `statfs` on the node's FUSE mount blocked until the node ran again.

**Cause.** The keeper holds the connection open and answers nothing, and the kernel caches no `statfs`.

**Fix.** A node that stops mounts an empty tmpfs over the FUSE mount, and its successor unmounts that. Mounted layers hold
their files, so containers are not affected. Moving the FUSE mount into the layer namespace would also cover a killed node
until its restart. But the monitor of a lost pool would then need a responsive keeper to abort the mount, and a running 0.2.0
node could not use the new helper.

**Tests.** `test_df_returns_after_leave`.

**Cost.** After a downgrade, an earlier release mounts no new layer until `umount RACK/nodes/N/mount/images` removes the
tmpfs.
