# `run -t` added carriage returns to early output

**Found by** a model-run review, which listed it as a known issue.

**Symptom.** A pipe or a file got CR LF in place of LF if the command wrote at once.

**Cause.** `runc run` sends the terminal and starts the command without waiting for `run` to clear `ONLCR`.

**Fix.** With a terminal, `run` calls `runc create`, sets the attributes, and then calls `runc start`. Removing CR from the
stream would also remove those that the command wrote.

**Tests.** `test_terminal_output_has_no_carriage_return`.

**Cost.** One more execution of runc for each `run -t`.
