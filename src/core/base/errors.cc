#include "core/base/errors.h"

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <system_error>

namespace rackpool {

void fail_assertion(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "%s:%d: assertion failed: %s\n", file, line, condition);
  std::abort();
}

tl::unexpected<Error> make_system_error(std::string_view operation) {
  const int number = errno;
  ErrorCode code = ErrorCode::io_error;
  if (number == ENOENT) code = ErrorCode::not_found;
  if (number == EACCES || number == EPERM) code = ErrorCode::access_denied;
  return make_error(code, concatenate(operation, ": ", std::generic_category().message(number)));
}

}  // namespace rackpool
