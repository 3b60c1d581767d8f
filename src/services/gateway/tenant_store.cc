#include "services/gateway/tenant_store.h"

#include "core/base/errors.h"
#include "core/node/access.h"

namespace rackpool::gateway {

tl::unexpected<Error> make_conflict_error() {
  return make_error(ErrorCode::timeout, "other clients kept changing the keys");
}

tl::unexpected<Error> make_share_error() {
  return make_error(ErrorCode::full, "the tenant is at its share of gateway.max_buffer_size");
}

// The session may be that of an earlier incarnation.
template <typename Read>
std::invoke_result_t<Read, Session&> TenantStore::read_with_session(const Read& read) {
  if (session_) {
    auto result = read(*session_);
    if (!has_error(result, ErrorCode::fenced)) return result;
    session_.reset();
  }
  RACKPOOL_ASSIGN(session, node_.open_session(Duration()));
  detail::Access::enable_placeholders(session);
  return read(session_.emplace(std::move(session)));
}

Result<std::vector<TokenHash>> TenantStore::read_tokens(std::string_view tenant) {
  return read_with_session([&](Session& session) { return load_tokens(session, tenant); });
}

Result<std::vector<bool>> TenantStore::find_wrong_passwords(
    std::span<const Credentials> credentials) {
  return read_with_session(
      [&](Session& session) { return gateway::find_wrong_passwords(session, credentials); });
}

Result<std::vector<TokenHash>> TenantStore::find_tokens(std::string_view tenant,
                                                        TimePoint receive_time) {
  constexpr std::size_t kMaxReadCount = 256;
  if (receive_time == TimePoint::max()) return read_tokens(tenant);
  const TimePoint now = std::chrono::steady_clock::now();
  const auto read = token_reads_.find(tenant);
  if (read != token_reads_.end() &&
      read->second.start_time > std::max(receive_time, now - kTokenCacheDuration))
    return read->second.tokens;
  RACKPOOL_ASSIGN(tokens, read_tokens(tenant));
  if (token_reads_.size() == kMaxReadCount) token_reads_.clear();
  token_reads_.insert_or_assign(std::string(tenant), TokenRead{now, tokens});
  return std::move(tokens);
}

void TenantStore::refresh_tokens(TimePoint now) {
  if (!needs_refresh(now)) return;
  Result<std::vector<TokenHash>> tokens = read_tokens(tenant_->name);
  if (tokens) refresh_time_ = now + kTokenCacheDuration / 2;
  if (tokens && (!tokens_ || *tokens != *tokens_)) ++token_serial_;
  tokens_ = std::move(tokens);
}

bool TenantStore::is_revoked(Client& client) const {
  if (!tokens_ || client.token_serial == token_serial_) return false;
  if (std::ranges::find(*tokens_, client.token) == tokens_->end()) return true;
  client.token_serial = token_serial_;
  return false;
}

Result<Session*> TenantStore::get_session() {
  if (!tokens_) return tl::unexpected(tokens_.error());
  if (!session_) return make_error(ErrorCode::fenced, "the node has not rejoined the rack yet");
  return &*session_;
}

void TenantStore::record_failure(const Error& error) {
  ++directory_.get_counters().failed_command_count;
  if (error.code == ErrorCode::fenced || error.code == ErrorCode::outcome_unknown ||
      error.code == ErrorCode::unavailable)
    expire_tokens();
}

}  // namespace rackpool::gateway
