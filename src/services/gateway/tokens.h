// The passwords of the gateway's tenants. The pool holds only their hashes, in values of
// kTokenTenant: a list for each tenant, an empty value for each valid token, and an empty marker
// for each token that the pool has ever had. A revocation erases the second, so it needs no space,
// and the marker keeps an import from restoring the token.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "rackpool/session.h"

namespace rackpool::gateway {

// No token can be created for it, and no command-line argument or Kubernetes name can spell it.
inline constexpr std::string_view kTokenTenant{"\0tokens", 7};
// A gateway trusts the hashes that it has read for this long, from the start of that read.
inline constexpr Duration kTokenCacheDuration = std::chrono::milliseconds(250);
inline constexpr std::size_t kMaxTokenCount = 100;

// A password has 256 random bits, so one round of SHA-256 suffices.
using TokenHash = std::array<unsigned char, 32>;

[[nodiscard]] TokenHash hash_password(std::string_view password);
// Returns 12 hexadecimal digits, which name the token and are no secret.
[[nodiscard]] std::string format_token_id(const TokenHash& hash);

// Returns the oldest first, and none for a name that no tenant can have.
[[nodiscard]] Result<std::vector<TokenHash>> load_tokens(Session& session, std::string_view tenant);

struct Credentials {
  std::string_view tenant;
  std::string_view password;
};
// Returns for each of `credentials` whether its tenant's list lacks the password. Any other
// password may be wrong too. All share their round trips.
[[nodiscard]] Result<std::vector<bool>> find_wrong_passwords(
    Session& session, std::span<const Credentials> credentials);

// Returns the password. The tenant's other tokens stay valid.
[[nodiscard]] Result<std::string> create_token(Session& session, std::string_view tenant);
// Revokes the token with `id`, or else all of the tenant's. On return, no gateway begins a
// further request of their connections. Fails with `not_found` if there is no such token.
[[nodiscard]] Status revoke_tokens(Session& session, std::string_view tenant,
                                   const std::optional<std::string>& id);

// An export that has skipped damaged values erases this key of kTokenTenant, which no pool has. It
// also erases the key of each token that it knows to be revoked.
inline constexpr std::string_view kIncompleteExportName = kTokenTenant;
// Adds the tokens that a value of kTokenTenant names, whether valid or not, to `hashes`.
void collect_token_hashes(std::string_view name, Bytes value, std::set<TokenHash>& hashes);
// Returns the key names of those of `hashes` that are revoked, omitting any that it cannot read.
[[nodiscard]] Result<std::vector<std::string>> find_revoked_tokens(
    Session& session, const std::set<TokenHash>& hashes);

// The values of kTokenTenant in an export, by key. nullopt stands for one that the export erases.
using TokenValues = std::map<std::string, std::optional<std::string>, std::less<>>;
using TokenReporter =
    std::function<void(std::string_view tenant, const TokenHash& hash, bool is_revoked)>;
// Adds the valid tokens of `values`, except those that this pool has revoked, and revokes those
// that `values` erases, or of which a complete export has only the marker. It keeps the pool's
// other tokens. Calls `report` for each that it restores or skips, and with an empty `tenant` for
// each that it revokes.
[[nodiscard]] Status import_tokens(Session& session, const TokenValues& values,
                                   const TokenReporter& report);

}  // namespace rackpool::gateway
