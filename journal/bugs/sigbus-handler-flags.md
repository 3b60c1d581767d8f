# A program's second SIGBUS killed it

**Found by** the test of the library and the review of the journal.

**Symptom.** A program whose `SIGBUS` handler has `SA_NODEFER` and leaves with `longjmp` died at its second fault. One that ignores
the signal with `SA_RESETHAND` died at the second signal.

**Cause.** The library called the program's handler with its own signal mask, and reset the saved action although no handler ran.

**Fix.** It sets the mask that the kernel would have set, and resets the action only when it calls a handler.

**Tests.** `test_sigbus_handler_with_nodefer_receives_second_fault` and `test_ignored_sigbus_with_resethand_stays_ignored`.

**Cost.** One system call for each foreign `SIGBUS`.
