# A native pool file replayed a pending put after a power loss

**Found by** the second test of the operator's tools, and independently by the second history check.

**Symptom.** The pool process stopped cleanly, and an application then began to overwrite a key. The power failed when
only the start of the file was on disk. The file was accepted, and the key read as `corrupt`.

**Cause.** The request rings lie outside the file's checksum. The next pool process resumed them, and so committed an
object that had never reached the disk.

**Fix.** A new pool process does not poll the ring of an incarnation that its machine knows to have ended. Nobody waits
for those requests, so their outcome was unknown anyway. Leaving the file unmarked while any node is attached would also
work, but a file that is intact would then be refused after the reboot.

**Test.** `NativeTest.NewPoolProcessIgnoresThePendingRequestOfAnEndedProcess`.

**Cost.** One test of a file lock for each attached port, when a pool process starts.
