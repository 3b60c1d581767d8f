#include "services/gateway/tokens.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/random.h>

#include <cstring>
#include <thread>

#include "core/base/errors.h"
#include "core/node/scan_amender.h"

namespace rackpool::gateway {
namespace {

struct TokenRecord {
  std::vector<TokenHash> hashes;
  // Unset for a damaged list, which only an unconditional write replaces.
  std::optional<Version> version = kAbsent;
};

constexpr char kTokenFiller = '#';
constexpr char kMarkerFiller = '+';

bool is_valid_tenant(std::string_view tenant) {
  return !tenant.empty() && tenant.size() <= kMaxTenantBytes && tenant != kTokenTenant;
}

// It is longer than any tenant's name.
std::string make_token_name(const TokenHash& hash, char filler = kTokenFiller) {
  return std::string(kMaxTenantBytes, filler).append(hash.begin(), hash.end());
}

std::vector<TokenHash> decode_hashes(std::string_view bytes) {
  std::vector<TokenHash> hashes(bytes.size() / sizeof(TokenHash));
  for (std::size_t index = 0; index < hashes.size(); ++index)
    std::memcpy(hashes[index].data(), &bytes[index * sizeof(TokenHash)], sizeof(TokenHash));
  return hashes;
}

// It writes nothing unless release 0.3.0, which had no markers, has created one of the tokens.
Status mark_hashes(Session& session, std::span<const TokenHash> hashes) {
  for (const TokenHash& hash : hashes) {
    const Result<Version> version =
        session.put({kTokenTenant, make_token_name(hash, kMarkerFiller)}, {}, kAbsent);
    if (!has_error(version, ErrorCode::conflict) && !has_error(version, ErrorCode::corrupt))
      RACKPOOL_TRY(version);
  }
  return {};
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

// The result can include revoked tokens.
Result<TokenRecord> load_list(Session& session, std::string_view tenant) {
  if (!is_valid_tenant(tenant)) return TokenRecord();
  const Result<VersionedValue> record = session.get_versioned({kTokenTenant, tenant});
  if (has_error(record, ErrorCode::not_found)) return TokenRecord();
  if (!record) return tl::unexpected(record.error());
  return TokenRecord{decode_hashes(record->value), record->version};
}

Result<TokenRecord> load_record(Session& session, std::string_view tenant) {
  RACKPOOL_ASSIGN(record, load_list(session, tenant));
  RACKPOOL_TRY(remove_revoked_hashes(session, record.hashes));
  return std::move(record);
}

// Publishes the token, its marker and `list` with it, atomically. Fails with `conflict` unless the
// token has `expected_version`, or if that is kAbsent and the marker exists.
Status add_token(Session& session, std::string_view tenant, TokenRecord list, const TokenHash& hash,
                 Version expected_version = kAbsent) {
  RACKPOOL_TRY(mark_hashes(session, list.hashes));
  RACKPOOL_TRY(remove_revoked_hashes(session, list.hashes));
  if (list.hashes.size() >= kMaxTokenCount) {
    return make_error(ErrorCode::full, concatenate("the tenant has ", kMaxTokenCount,
                                                   " tokens, which is the limit; revoke one"));
  }
  list.hashes.push_back(hash);
  const std::string token_name = make_token_name(hash);
  const std::string marker_name = make_token_name(hash, kMarkerFiller);
  std::array<Write, 3> writes{
      {{{kTokenTenant, tenant}, std::as_bytes(std::span(list.hashes)), list.version},
       {{kTokenTenant, token_name}, {}, expected_version},
       {{kTokenTenant, marker_name},
        {},
        expected_version == kAbsent ? std::optional(kAbsent) : std::nullopt}}};
  return session.put_atomic(writes);
}

Status erase_token(Session& session, const TokenHash& hash) {
  const Status status = session.erase({kTokenTenant, make_token_name(hash)});
  return has_error(status, ErrorCode::not_found) ? Status() : status;
}

// A revocation takes effect even if `mark_hashes` has failed with `status`.
Status describe_marking(const Status& status) {
  return status.map_error([](const Error& error) {
    return Error{error.code, "the revocation has taken effect, but an import could undo it: " +
                                 error.describe()};
  });
}

Status erase_one_token(Session& session, std::string_view tenant, std::string_view id) {
  RACKPOOL_ASSIGN(record, load_record(session, tenant));
  const auto hash = std::ranges::find(record.hashes, id, format_token_id);
  if (hash == record.hashes.end()) return make_error(ErrorCode::not_found);
  const Status marking = mark_hashes(session, {&*hash, 1});
  RACKPOOL_TRY(erase_token(session, *hash));
  // A list without a valid token grants nothing, so this only frees its space.
  if (record.hashes.size() == 1)
    std::ignore = session.erase({kTokenTenant, tenant}, record.version);
  return describe_marking(marking);
}

// An unconditional erase also removes a damaged list. An unlisted token grants nothing.
Status erase_all_tokens(Session& session, std::string_view tenant) {
  const TokenRecord list = load_list(session, tenant).value_or(TokenRecord());
  const Status marking = mark_hashes(session, list.hashes);
  RACKPOOL_TRY(session.erase({kTokenTenant, tenant}));
  for (const TokenHash& hash : list.hashes) std::ignore = erase_token(session, hash);
  return describe_marking(marking);
}

enum class ImportOutcome { unchanged, restored, revoked };

// A token that exists without being listed was revoked, unless `was_list_damaged`.
Result<ImportOutcome> try_import_token(Session& session, std::string_view tenant,
                                       const TokenHash& hash, bool& was_list_damaged) {
  Result<TokenRecord> list = load_list(session, tenant);
  if (has_error(list, ErrorCode::corrupt)) {
    was_list_damaged = true;
    list = TokenRecord{.version = std::nullopt};
  }
  RACKPOOL_TRY(list);
  const bool is_listed = std::ranges::count(list->hashes, hash) != 0;
  const std::string name = make_token_name(hash);
  const Result<ValueInfo> token = session.get({kTokenTenant, name}, {});
  if (is_listed && has_error(token, ErrorCode::corrupt)) {
    RACKPOOL_TRY(session.put({kTokenTenant, name}, {}));
    return ImportOutcome::restored;
  }
  if (!has_error(token, ErrorCode::not_found)) RACKPOOL_TRY(token);
  if (token && is_listed) return ImportOutcome::unchanged;
  if (token ? !was_list_damaged : is_listed) return ImportOutcome::revoked;
  if (!token) {
    const Result<ValueInfo> marker =
        session.get({kTokenTenant, make_token_name(hash, kMarkerFiller)}, {});
    if (marker || has_error(marker, ErrorCode::corrupt)) return ImportOutcome::revoked;
  }
  RACKPOOL_TRY(add_token(session, tenant, *list, hash, token ? token->version : kAbsent));
  return ImportOutcome::restored;
}

Status import_list(Session& session, std::string_view tenant, std::string_view list,
                   const TokenValues& values, const TokenReporter& report) {
  bool was_list_damaged = false;
  for (const TokenHash& hash : decode_hashes(list)) {
    const auto token = values.find(make_token_name(hash));
    if (token == values.end() || !token->second) continue;
    Result<ImportOutcome> outcome;
    do {
      outcome = try_import_token(session, tenant, hash, was_list_damaged);
    } while (has_error(outcome, ErrorCode::conflict));
    RACKPOOL_TRY(outcome);
    if (*outcome != ImportOutcome::unchanged)
      report(tenant, hash, *outcome == ImportOutcome::revoked);
  }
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

Result<std::vector<bool>> find_wrong_passwords(Session& session,
                                               std::span<const Credentials> credentials) {
  constexpr std::size_t kListBytes = kMaxTokenCount * sizeof(TokenHash);
  std::string lists(credentials.size() * kListBytes, 0);
  std::vector<Lookup> lookups;
  lookups.reserve(credentials.size());
  for (const auto& [tenant, password] : credentials) {
    lookups.push_back({{kTokenTenant, tenant},
                       std::as_writable_bytes(std::span(lists))
                           .subspan(lookups.size() * kListBytes, kListBytes)});
  }
  RACKPOOL_TRY(session.get_batch(lookups));
  std::vector<bool> results;
  for (const auto& [key, list, offset, result] : lookups) {
    const TokenHash hash = hash_password(credentials[results.size()].password);
    results.push_back(!is_valid_tenant(key.name) || has_error(result, ErrorCode::not_found) ||
                      (result && result->size <= kListBytes &&
                       std::ranges::count(decode_hashes(std::string_view(lists).substr(
                                              results.size() * kListBytes, result->size)),
                                          hash) == 0));
  }
  return results;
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
  while (true) {
    RACKPOOL_ASSIGN(list, load_list(session, tenant));
    const Status status = add_token(session, tenant, std::move(list), hash);
    if (!has_error(status, ErrorCode::conflict)) return status.map([&] { return password; });
  }
}

Status revoke_tokens(Session& session, std::string_view tenant,
                     const std::optional<std::string>& id) {
  Status status = id ? erase_one_token(session, tenant, *id) : erase_all_tokens(session, tenant);
  // It also waits without a token, which a concurrent call may just have removed. The margin covers
  // the different rates of the hosts' clocks.
  std::this_thread::sleep_for(kTokenCacheDuration * 9 / 8);
  return status;
}

void collect_token_hashes(std::string_view name, Bytes value, std::set<TokenHash>& hashes) {
  const std::vector<TokenHash> found = decode_hashes(
      name.size() > kMaxTenantBytes
          ? name.substr(kMaxTenantBytes)
          : std::string_view(reinterpret_cast<const char*>(value.data()), value.size()));
  hashes.insert(found.begin(), found.end());
}

Result<std::vector<std::string>> find_revoked_tokens(Session& session,
                                                     const std::set<TokenHash>& hashes) {
  std::vector<std::string> names;
  names.reserve(hashes.size());
  std::vector<Lookup> lookups;
  lookups.reserve(hashes.size());
  for (const TokenHash& hash : hashes)
    lookups.push_back({{kTokenTenant, names.emplace_back(make_token_name(hash))}});
  constexpr std::size_t kBatchSize = 512;
  for (std::span rest(lookups); !rest.empty();
       rest = rest.subspan(std::min(rest.size(), kBatchSize)))
    RACKPOOL_TRY(look_up_values(session, rest.first(std::min(rest.size(), kBatchSize))));
  std::vector<std::string> revoked_names;
  for (const Lookup& lookup : lookups) {
    if (has_error(lookup.result, ErrorCode::not_found)) revoked_names.emplace_back(lookup.key.name);
  }
  return revoked_names;
}

// Revocations come first, to make room. The markers of the export's valid tokens come last, since
// they would make those look revoked.
Status import_tokens(Session& session, const TokenValues& values, const TokenReporter& report) {
  // Otherwise a token or a list that `values` lacks may only be lost.
  const bool is_complete = !values.contains(kIncompleteExportName);
  std::vector<TokenHash> valid_hashes;
  for (const auto& [name, value] : values) {
    if (name.size() != kMaxTenantBytes + sizeof(TokenHash)) continue;
    const TokenHash hash = decode_hashes(name.substr(kMaxTenantBytes))[0];
    const auto token = values.find(make_token_name(hash));
    if (token != values.end() ? token->second.has_value() : !is_complete) {
      if (is_complete && name[0] == kMarkerFiller) valid_hashes.push_back(hash);
      continue;
    }
    RACKPOOL_TRY(mark_hashes(session, {&hash, 1}));
    const Status status = session.erase({kTokenTenant, make_token_name(hash)});
    if (!has_error(status, ErrorCode::not_found)) RACKPOOL_TRY(status);
    if (status) report("", hash, /*is_revoked=*/true);
  }
  Status status;
  for (const auto& [name, value] : values) {
    if (!value || !is_valid_tenant(name)) continue;
    Status list_status = import_list(session, name, *value, values, report);
    if (!has_error(list_status, ErrorCode::full)) RACKPOOL_TRY(list_status);
    if (!list_status && status) {
      status = make_error(ErrorCode::full, fmt::format("cannot restore a token of tenant {:?}: {}",
                                                       name, list_status.error().message));
    }
  }
  RACKPOOL_TRY(status);
  return mark_hashes(session, valid_hashes);
}

}  // namespace rackpool::gateway
