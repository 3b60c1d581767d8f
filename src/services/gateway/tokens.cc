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

// It is longer than any tenant's name.
std::string make_token_name(const TokenHash& hash) {
  return std::string(kMaxTenantBytes, '#').append(hash.begin(), hash.end());
}

Status remove_revoked_hashes(Session& session, std::vector<TokenHash>& hashes) {
  std::vector<std::string> names(hashes.size());
  std::vector<Lookup> lookups(hashes.size());
  for (std::size_t index = 0; index < hashes.size(); ++index)
    lookups[index].key = {kTokenTenant, names[index] = make_token_name(hashes[index])};
  RACKPOOL_TRY(session.get_batch(lookups));
  std::size_t count = 0;
  for (std::size_t index = 0; index < hashes.size(); ++index) {
    if (has_error(lookups[index].result, ErrorCode::not_found)) continue;
    RACKPOOL_TRY(lookups[index].result);
    hashes[count++] = hashes[index];
  }
  hashes.resize(count);
  return {};
}

Result<TokenRecord> load_record(Session& session, std::string_view tenant) {
  if (!is_valid_tenant(tenant)) return TokenRecord();
  const Result<VersionedValue> record = session.get_versioned({kTokenTenant, tenant});
  if (has_error(record, ErrorCode::not_found)) return TokenRecord();
  if (!record) return tl::unexpected(record.error());
  std::vector<TokenHash> hashes(record->value.size() / sizeof(TokenHash));
  for (std::size_t index = 0; index < hashes.size(); ++index)
    std::memcpy(hashes[index].data(), &record->value[index * sizeof(TokenHash)], sizeof(TokenHash));
  RACKPOOL_TRY(remove_revoked_hashes(session, hashes));
  return TokenRecord{std::move(hashes), record->version};
}

Status add_listed_hash(Session& session, std::string_view tenant, const TokenHash& hash) {
  while (true) {
    RACKPOOL_ASSIGN(record, load_record(session, tenant));
    if (record.hashes.size() >= kMaxTokenCount) {
      return make_error(ErrorCode::full, concatenate("the tenant has ", kMaxTokenCount,
                                                     " tokens, which is the limit; revoke one"));
    }
    record.hashes.push_back(hash);
    const Result<Version> version = session.put(
        {kTokenTenant, tenant}, std::as_bytes(std::span(record.hashes)), record.version);
    if (!has_error(version, ErrorCode::conflict)) return version.map([](Version) {});
  }
}

Status erase_token(Session& session, const TokenHash& hash) {
  return session.erase({kTokenTenant, make_token_name(hash)});
}

Status erase_one_token(Session& session, std::string_view tenant, std::string_view id) {
  RACKPOOL_ASSIGN(record, load_record(session, tenant));
  const auto hash = std::ranges::find(record.hashes, id, format_token_id);
  if (hash == record.hashes.end()) return make_error(ErrorCode::not_found);
  RACKPOOL_TRY(erase_token(session, *hash));
  // A list without a valid token grants nothing, so this only frees its space.
  if (record.hashes.size() == 1)
    std::ignore = session.erase({kTokenTenant, tenant}, record.version);
  return {};
}

// An unconditional erase also removes a damaged list. An unlisted token grants nothing.
Status erase_all_tokens(Session& session, std::string_view tenant) {
  const TokenRecord record = load_record(session, tenant).value_or(TokenRecord());
  RACKPOOL_TRY(session.erase({kTokenTenant, tenant}));
  for (const TokenHash& hash : record.hashes) std::ignore = erase_token(session, hash);
  return {};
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
  const TokenHash hash = hash_password(password);
  RACKPOOL_TRY(session.put({kTokenTenant, make_token_name(hash)}, {}));
  if (const Status status = add_listed_hash(session, tenant, hash); !status) {
    std::ignore = erase_token(session, hash);
    return tl::unexpected(status.error());
  }
  return password;
}

Status revoke_tokens(Session& session, std::string_view tenant,
                     const std::optional<std::string>& id) {
  Status status = id ? erase_one_token(session, tenant, *id) : erase_all_tokens(session, tenant);
  // It also waits without a token, which a concurrent call may just have removed. The margin covers
  // the different rates of the hosts' clocks.
  std::this_thread::sleep_for(kTokenCacheDuration * 9 / 8);
  return status;
}

}  // namespace rackpool::gateway
