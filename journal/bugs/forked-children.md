# A child of `fork` acted on its parent's node

**Found by** the test of the library, a model-run test of 0.2.0.

**Symptom.** A child that returned from `main` crashed or hung in the destructors of the handles that it had
inherited. Over TCP it released its parent's lock through the parent's TLS connection, which also got the
parent fenced. On `file` it kept three writable descriptors of the pool.

**Cause.** Only the two innermost destructors checked the process id. The others joined threads that a child
does not have, and used the port. Only the native back end closed a descriptor in the child.

**Fix.** `core/base/process_local.h` counts forks with `pthread_atfork`.

- The state behind each public handle derives from `ProcessLocalState`. In a child its destructor does not
  run, and each call fails with `fenced`.
- `ProcessLocalDescriptor` owns every socket and every written or locked file of the library, and the child
  closes them. It replaces the native back end's own registry. The TCP client no longer uses Asio's socket,
  whose reactor had three more descriptors.
- `ForkExclusionScope` makes a concurrent `fork` wait between `open` and the registration, and between `mmap`
  and `MADV_DONTFORK`. A child from such an interval would hold its parent's file locks.

Making the inherited port look detached would have needed no check in the calls. But a call also takes
mutexes, which a thread of the parent may have held at the fork. Process ids are no substitute for the count,
because they repeat across pid namespaces.

**Tests.** `HostProcessTest.ChildCanNeitherUseNorReleaseItsParentsHandles` and
`HostProcessTest.ChildReplacesInheritedHandlesWithItsOwn`, on all three back ends.

**Cost.** One comparison for each call. A child never frees the memory of the handles that it inherited.
