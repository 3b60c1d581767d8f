// The certificate authorities that containerd trusts without any setting, which are Go's.
#pragma once

#include <mutex>
#include <string>

#include "core/base/runtime.h"

namespace rackpool::registry {

// The PEM certificates of $SSL_CERT_FILE or else the distribution's bundle, and of every file in
// $SSL_CERT_DIR or else the distribution's directories. Unreadable files are skipped. Reading them
// takes about 10 ms, so the result is kept for 10 s. Thread-safe.
class SystemAuthorities {
 public:
  [[nodiscard]] std::string get_pem(TimePoint now, bool must_reload);

 private:
  std::mutex mutex_;
  std::string pem_;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace rackpool::registry
