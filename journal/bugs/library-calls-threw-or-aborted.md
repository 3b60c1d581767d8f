# Library calls threw or aborted

**Found by** the test of the library, a model-run test.

| How it showed | Cause | Fix |
|---|---|---|
| At a thread limit, `PageReader::read` and `Node::join` threw | The read-ahead and supervisor threads were started outside any handler | The reader skips the read-ahead, and the join returns `io_error` |
| With a relative rack directory in a deleted working directory, `Node::join` and `Inspector::open` threw | The throwing overload of `std::filesystem::absolute` | The path stays relative, so opening it gives the error |
| Each of those aborted a C program | The C interface caught only `std::bad_alloc` | It catches `std::exception` |
| `look_up_pages` aborted with 17 lookups | An assertion on the caller's argument | `invalid_argument` |

**Tests.** `tests/system/test_library_limits.py`. It does not cover the join at a thread limit, which only the tester's script showed.

**Cost.** None. A reader at a thread limit loads one extent at a time.
