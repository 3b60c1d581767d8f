# An image whose `/dev` is a symbolic link changed a host directory

**Found by** the second test of the connectors.

**Symptom.** `rackpool run` of an image with `dev -> /HOST/DIRECTORY` replaced the file `ptmx` in that directory, and
created four links there.

**Cause.** runc 1.1.5 joins its root and `/dev/...` without resolving the result inside the root. runc 1.3.6 does not.

**Fix.** `run` creates `/dev`, `/proc` and `/sys` in the writable layer before it mounts the overlay. They hide whatever
else the image has under those names, with no check that could race. Containers that containerd starts depend on its runc.

**Test.** `test_links_in_place_of_mount_points_change_nothing_on_the_host`.

**Cost.** None: runc created those directories otherwise.
