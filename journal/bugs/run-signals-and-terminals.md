# `rackpool run` mishandled signals, terminals and `NOTIFY_SOCKET`

**Found by** the test of users' reports, and the test of images for the last row.

| Symptom | Cause |
|---|---|
| A hangup never reached the container | `run` dropped the kernel's signals, assuming that runc got them too. A hangup signals only the session leader |
| SIGPWR, SIGALRM or a real-time signal killed `run` | It forwarded a list of seven |
| `run ... &` stopped, and runc spun | runc read the terminal from the background |
| With `NOTIFY_SOCKET`, the start failed or `run` never ended | runc inherited the variable, and waited for `READY=1` |
| An early SIGKILL left the container running | runc started before the process that cleans up |

**Fix.** runc runs detached, in a process group of its own and without that variable. `run` adopts the container's
first process as a subreaper, and is the only source of its signals, so each arrives once. A terminal's signals go to
the container's process group, and Ctrl-Z stops that group with the job. A fatal signal before the command has started
cancels the start. Input is read with SIGTTIN blocked, so a background job waits for the foreground without stopping.
With `--tty`, `run` receives the pseudo-terminal on runc's console socket. The process that cleans up is forked first,
and deletes the container until a pipe that runc inherits is closed.

Process 1 still ignores a signal for which it has no handler, as in any container. Emulating the default action from
`/proc/PID/status` was rejected: an init that waits in `sigtimedwait` shows neither a handler nor a blocked signal.

**Tests.** `test_container_streams.py`. `count_runc_mounts` in `test_mount_namespaces.py` now reads the namespace from
`run`, because runc has exited.

**Cost.** `runc delete` is one more process after the container's end: a whole `run` of an empty script took 99 ms
against 86 ms (medians of 40, on an overloaded machine). Leaving that to the cleaning process avoided the cost, but then
the container's cgroups and layers outlived `run`, and `test_pages_stay_pinned_while_a_pipe_references_them` failed.
