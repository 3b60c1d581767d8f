#include "services/registry/system_authorities.h"

#include <cstdlib>
#include <set>

#include "services/registry/hosts_directory.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

namespace fs = std::filesystem;

constexpr Duration kCacheDuration = std::chrono::seconds(10);

const char* get_variable(const char* name, const char* default_value) {
  const char* value = std::getenv(name);
  return value != nullptr && *value != '\0' ? value : default_value;
}

// libcurl would reject all certificates because of one other block that it cannot parse.
void add_certificates(const fs::path& path, std::set<std::string>& certificates) {
  constexpr std::string_view kEndLine = "-----END CERTIFICATE-----";
  if (std::error_code ignored; !fs::is_regular_file(path, ignored)) return;
  const std::string text = read_text_file(path).value_or("");
  for (std::size_t end = 0; (end = text.find(kEndLine, end)) != std::string::npos;) {
    const std::size_t start = text.rfind("-----BEGIN CERTIFICATE-----", end);
    end += kEndLine.size();
    if (start != std::string::npos) certificates.insert(text.substr(start, end - start) + "\n");
  }
}

std::string load_system_authorities() {
  std::set<std::string> certificates;
  add_certificates(get_variable("SSL_CERT_FILE", "/etc/ssl/certs/ca-certificates.crt"),
                   certificates);
  for (const fs::path& directory :
       split_search_path(get_variable("SSL_CERT_DIR", "/etc/ssl/certs:/etc/pki/tls/certs"))) {
    std::error_code error;
    for (fs::directory_iterator file(directory, error); !error && file != end(file);
         file.increment(error))
      add_certificates(*file, certificates);
  }
  std::string pem;
  for (const std::string& certificate : certificates) pem += certificate;
  return pem;
}

}  // namespace

std::string SystemAuthorities::get_pem(TimePoint now, bool must_reload) {
  const std::lock_guard lock(mutex_);
  if (now >= expiry_time_ || must_reload) {
    pem_ = load_system_authorities();
    expiry_time_ = now + kCacheDuration;
  }
  return pem_;
}

}  // namespace rackpool::registry
