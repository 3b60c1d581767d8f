# A port in use was reported as "Success"

**Found by** the model-run test of plain use. `up --devices 3 --listen 127.0.0.1:PORT` beside another listener said "cannot listen on 127.0.0.1:PORT: Success".

**Cause.** Asio clears `errno` when it formats an endpoint, and the message was built before `make_system_error` read `errno`.

**Fix.** `check_can_listen` and the device's server, the only two such callers, format the message before the system calls. It costs nothing.

**Test:** `test_up_names_a_port_that_is_in_use`.
