#include "services/registry/reference.h"

#include <algorithm>
#include <locale>

#include "core/base/errors.h"
#include "core/base/units.h"
#include "services/registry/text.h"

namespace rackpool::registry {
namespace {

constexpr std::size_t kMaxNameBytes = 255;
constexpr std::size_t kMaxTagBytes = 128;
constexpr auto kNone = std::string_view::npos;
constexpr std::string_view kAlphanumerics = "abcdefghijklmnopqrstuvwxyz0123456789";

bool is_alphanumeric(char character) { return kAlphanumerics.find(character) != kNone; }

// Whether `text` has only lowercase letters, digits and the characters of `punctuation`.
bool has_only_alphanumerics_or(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(text, [&](char character) {
    return is_alphanumeric(character) || punctuation.find(character) != kNone;
  });
}

bool is_valid_registry(std::string_view registry) {
  if (const std::size_t colon = registry.rfind(':'); colon != kNone && !registry.ends_with(']')) {
    if (parse_integer<std::uint16_t>(registry.substr(colon + 1)).value_or(0) == 0) return false;
    registry = registry.substr(0, colon);
  }
  if (registry.size() > 2 && registry.starts_with('[') && registry.ends_with(']')) {
    return registry.find_first_not_of("0123456789abcdef:", 1) == registry.size() - 1;
  }
  return !registry.empty() && has_only_alphanumerics_or(registry, ".-") &&
         is_alphanumeric(registry.front()) && is_alphanumeric(registry.back());
}

// Alphanumeric runs, separated by "/", ".", "_", "__" or any number of "-".
bool is_valid_path(std::string_view path) {
  if (path.empty() || !is_alphanumeric(path.front())) return false;
  for (std::size_t start; (start = path.find_first_not_of(kAlphanumerics)) != kNone;) {
    const std::size_t end = path.find_first_of(kAlphanumerics, start);
    if (end == kNone) return false;
    const std::string_view separator = path.substr(start, end - start);
    if (separator != "/" && separator != "." && separator != "_" && separator != "__" &&
        separator.find_first_not_of('-') != kNone) {
      return false;
    }
    path.remove_prefix(end);
  }
  return true;
}

bool is_valid_tag(std::string_view tag) {
  return !tag.empty() && tag.size() <= kMaxTagBytes && tag.front() != '.' && tag.front() != '-' &&
         has_only_alphanumerics_or(to_lower(tag), "_.-");
}

// Docker's rule: the first component is a host only if it could not be a path component.
Repository split_name(std::string_view name, bool is_expanded) {
  Repository repository{std::string(kDockerHub), std::string(name)};
  const std::size_t slash = name.find('/');
  const std::string_view first = name.substr(0, slash);
  if (slash != kNone && (is_expanded || first.find_first_of(".:") != kNone ||
                         first == "localhost" || first != to_lower(first))) {
    repository = {normalize_registry(first), std::string(name.substr(slash + 1))};
  }
  if (repository.registry == kDockerHub && repository.path.find('/') == kNone) {
    repository.path.insert(0, "library/");
  }
  return repository;
}

}  // namespace

std::string Repository::to_string() const { return registry + "/" + path; }

Result<Reference> Reference::parse(std::string_view text, bool is_expanded) {
  std::string_view name = trim_whitespace(text);
  // Neither of these two errors quotes the text, which may contain a password.
  if (name.find("://") != kNone) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid image reference: expected [REGISTRY/]PATH[:TAG][@DIGEST] without a "
                      "URL scheme");
  }
  const std::size_t at_sign = name.find('@');
  if (at_sign != kNone && name.find('/', at_sign) != kNone) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid image reference: '@' may only precede a digest; credentials belong "
                      "in the authentication file");
  }
  const auto reject = [&](std::string_view cause) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("invalid image reference ", quote_text(text), ": ", cause));
  };
  Reference reference;
  if (at_sign != kNone) {
    const auto digest = ContentDigest::parse(name.substr(at_sign + 1));
    if (!digest) return reject(digest.error().message);
    reference.digest = *digest;
    name = name.substr(0, at_sign);
  }
  if (const std::size_t colon = name.find_last_of(":/"); colon != kNone && name[colon] == ':') {
    reference.tag = name.substr(colon + 1);
    name = name.substr(0, colon);
    if (!is_valid_tag(reference.tag)) {
      return reject("a tag has 1 to 128 letters, digits, '_', '.' or '-'");
    }
  } else if (!reference.digest) {
    reference.tag = "latest";
  }
  reference.repository = split_name(name, is_expanded);
  const auto& [registry, path] = reference.repository;
  if (registry.size() > kMaxNameBytes || path.size() > kMaxNameBytes) {
    return reject("the registry or the repository path exceeds 255 bytes");
  }
  if (!is_valid_registry(registry)) return reject("the registry is not HOST or HOST:PORT");
  if (!is_valid_path(path)) {
    return reject("a repository path has lowercase letters and digits, separated by / . _ or -");
  }
  return reference;
}

std::string Reference::to_string() const {
  return repository.to_string() + (tag.empty() ? "" : ":" + tag) +
         (digest ? "@" + digest->to_string() : "");
}

std::string Reference::format_for_commands() const {
  std::string text = to_string();
  const std::size_t letter_index = text.find_first_not_of("0123456789-");
  if (split_name(repository.to_string(), /*is_expanded=*/false) != repository)
    text[letter_index] = std::toupper(text[letter_index], std::locale::classic());
  return text;
}

std::string normalize_registry(std::string_view host_or_url) {
  std::string_view host = trim_whitespace(host_or_url);
  if (const std::size_t scheme_end = host.find("://"); scheme_end != kNone) {
    host.remove_prefix(scheme_end + 3);
  }
  std::string registry = to_lower(host.substr(0, host.find('/')));
  if (registry == "index.docker.io" || registry == "registry-1.docker.io") registry = kDockerHub;
  return registry;
}

std::string normalize_port(std::string host) {
  if (const std::size_t colon = host.rfind(':');
      colon != std::string::npos && !host.ends_with(']')) {
    while (colon + 2 < host.size() && host[colon + 1] == '0') host.erase(colon + 1, 1);
  }
  return host;
}

std::string get_tls_alias(std::string host) {
  host = normalize_port(std::move(host));
  if (host.ends_with(":443")) return host.substr(0, host.rfind(':'));
  return host.ends_with(']') || host.find(':') == std::string::npos ? host + ":443" : host;
}

}  // namespace rackpool::registry
