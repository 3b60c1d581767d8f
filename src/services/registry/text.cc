#include "services/registry/text.h"

#include <fcntl.h>

#include <array>

#include "core/base/errors.h"
#include "core/base/file_descriptor.h"

namespace rackpool::registry {

std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxQuotedBytes = 200;
  std::string quoted = "\"";
  for (const char character : text.substr(0, kMaxQuotedBytes)) {
    quoted += character >= ' ' && character <= '~' ? character : '?';
  }
  return quoted + (text.size() > kMaxQuotedBytes ? "...\"" : "\"");
}

std::string to_lower(std::string_view text) {
  std::string lower(text);
  for (char& character : lower) {
    if (character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  return lower;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  const std::size_t first = text.find_first_not_of(kWhitespace);
  if (first == std::string_view::npos) return {};
  return text.substr(first, text.find_last_not_of(kWhitespace) + 1 - first);
}

Result<std::string> read_text_file(const std::filesystem::path& path) {
  constexpr std::size_t kMaxFileBytes = std::size_t{4} << 20;
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text;
  std::array<char, 16384> buffer{};
  while (text.size() <= kMaxFileBytes) {
    const ssize_t byte_count =
        file ? TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), buffer.size())) : -1;
    if (byte_count == 0) return text;
    if (byte_count < 0) {
      return make_error(ErrorCode::invalid_argument,
                        make_system_error("read " + path.string()).value().message);
    }
    text.append(buffer.data(), byte_count);
  }
  return make_error(ErrorCode::invalid_argument, path.string() + " exceeds the limit of 4 MiB");
}

}  // namespace rackpool::registry
