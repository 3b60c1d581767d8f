// OpenSSL has global state that neither `fork` nor `exit` leaves usable for a node's threads.
#pragma once

#include <memory>

#include "core/base/process_local.h"

namespace rackpool::tcp {

// Surrounds each use of that state: all but the encryption and decryption of records. `fork` waits
// for it, so that a child inherits no held lock, and so does OpenSSL's cleanup. It must not nest
// with any ForkExclusionScope.
class OpenSslScope {
 public:
  OpenSslScope();
  OpenSslScope(const OpenSslScope&) = delete;
  ~OpenSslScope();

  // False once the cleanup has begun, as in the `exit` of a program that initialised OpenSSL first.
  [[nodiscard]] bool is_usable() const { return is_usable_; }

 private:
  ForkExclusionScope fork_exclusion_;
  bool is_usable_;
};

// Leaks its object after OpenSSL's cleanup.
struct OpenSslDeleter {
  template <typename T>
  void operator()(T* object) const {
    if (const OpenSslScope scope; scope.is_usable()) delete object;
  }
};

// Owns an object whose destructor calls OpenSSL.
template <typename T>
using OpenSslOwner = std::unique_ptr<T, OpenSslDeleter>;

}  // namespace rackpool::tcp
