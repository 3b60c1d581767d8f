# The gateway called documented commands unknown

**Found by** the model-run test of plain use. `CONFIG GET databases`, `CLIENT INFO` and `CLIENT SETNAME` without a name got "ERR unknown command", so
redis-py's `config_get` raised an exception.

**Cause.** `CLIENT`, `COMMAND` and `CONFIG` used that error for every argument list that they do not implement.

**Fix.** `CONFIG GET` returns those of its two settings that are named, which may be none. The other cases name the subcommand. It costs nothing.

**Test:** `test_stubs_answer_other_arguments_without_an_unknown_command`.
