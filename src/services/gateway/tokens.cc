#include "services/gateway/tokens.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/random.h>

#include <cstring>
#include <thread>

#include "core/base/errors.h"

namespace rackpool::gateway {
namespace {

struct TokenRecord {
  std::vector<TokenHash> hashes;
  Version version = kAbsent;
};

bool is_valid_tenant(std::string_view tenant) {
  return !tenant.empty() && tenant.size() <= kMaxTenantBytes && tenant != kTokenTenant;
}

Result<TokenRecord> load_record(Session& session, std::string_view tenant) {
  if (!is_valid_tenant(tenant)) return TokenRecord();
  const Result<VersionedValue> record = session.get_versioned({kTokenTenant, tenant});
  if (has_error(record, ErrorCode::not_found)) return TokenRecord();
  if (!record) return tl::unexpected(record.error());
  std::vector<TokenHash> hashes(record->value.size() / sizeof(TokenHash));
  for (std::size_t index = 0; index < hashes.size(); ++index)
    std::memcpy(hashes[index].data(), &record->value[index * sizeof(TokenHash)], sizeof(TokenHash));
  return TokenRecord{std::move(hashes), record->version};
}

// Calls `modify` on the tenant's hashes and saves them, until no other update interferes.
template <typename Modifier>
Status update_record(Session& session, std::string_view tenant, const Modifier& modify) {
  while (true) {
    RACKPOOL_ASSIGN(record, load_record(session, tenant));
    RACKPOOL_TRY(modify(record.hashes));
    const Key key{kTokenTenant, tenant};
    Status status = record.hashes.empty()
                        ? session.erase(key, record.version)
                        : session.put(key, std::as_bytes(std::span(record.hashes)), record.version)
                              .map([](Version) {});
    if (!has_error(status, ErrorCode::conflict) && !has_error(status, ErrorCode::not_found))
      return status;
  }
}

}  // namespace

TokenHash hash_password(std::string_view password) {
  TokenHash hash{};
  ::SHA256(reinterpret_cast<const unsigned char*>(password.data()), password.size(), hash.data());
  return hash;
}

std::string format_token_id(const TokenHash& hash) {
  return fmt::format("{:02x}", fmt::join(std::span(hash).first<6>(), ""));
}

Result<std::vector<TokenHash>> load_tokens(Session& session, std::string_view tenant) {
  RACKPOOL_ASSIGN(record, load_record(session, tenant));
  return std::move(record.hashes);
}

Result<std::string> create_token(Session& session, std::string_view tenant) {
  if (!is_valid_tenant(tenant)) {
    return make_error(ErrorCode::invalid_argument,
                      concatenate("the tenant name is reserved, or does not have from 1 to ",
                                  kMaxTenantBytes, " bytes"));
  }
  std::array<unsigned char, 32> secret{};
  if (::getentropy(secret.data(), secret.size()) != 0) return make_system_error("getentropy");
  std::string password = fmt::format("{:02x}", fmt::join(secret, ""));
  RACKPOOL_TRY(update_record(session, tenant, [&](std::vector<TokenHash>& hashes) -> Status {
    if (hashes.size() >= kMaxTokenCount) {
      return make_error(ErrorCode::full, concatenate("the tenant has ", kMaxTokenCount,
                                                     " tokens, which is the limit; revoke one"));
    }
    hashes.push_back(hash_password(password));
    return {};
  }));
  return password;
}

Status revoke_tokens(Session& session, std::string_view tenant,
                     const std::optional<std::string>& id) {
  const auto remove_token = [&](std::vector<TokenHash>& hashes) -> Status {
    if (std::erase_if(hashes, [&](const TokenHash& hash) { return format_token_id(hash) == id; }))
      return {};
    return make_error(ErrorCode::not_found);
  };
  // An unconditional erase also removes a damaged record.
  Status status =
      id ? update_record(session, tenant, remove_token) : session.erase({kTokenTenant, tenant});
  // It also waits without a token, which a concurrent call may just have removed. The margin covers
  // the different rates of the hosts' clocks.
  std::this_thread::sleep_for(kTokenCacheDuration * 9 / 8);
  return status;
}

}  // namespace rackpool::gateway
