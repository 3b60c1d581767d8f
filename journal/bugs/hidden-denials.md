# Denials that did not end the outage grace

A pull that got 401, 403 or 404 could succeed by the grace, which also continued. Only a call's final error was examined.

| What hid the denial | Fix |
|---|---|
| Its body was truncated or stalled, so it counted as a transport failure | A 4xx status is the answer, whatever happens to the body |
| HEAD was denied, and the following GET got 503 | An `io_error` of GET no longer replaces HEAD's denial |
| A password or a new token was refused, and the repeated authentication got 503 | The refusal is returned |
| A refetch reported none, and a mirror's outage or other credentials changed a blob request's error | `EndpointSelection::is_denied`, which `Context::report_blob_status` acts on |
| A download followed a denied access check | The check records the denial |

A request that then succeeds is no denial, because some registries refuse every HEAD, and tokens and signed URLs expire. A denial of
one of a tenant's several credentials does end the grace, until the next pull. The tests are in `tests/image/outage_denial_test.cc`.
