// One thread's access to one tenant's values, which ends when its tokens cannot be verified.
#pragma once

#include <functional>

#include "core/base/runtime.h"
#include "rackpool/node.h"
#include "services/gateway/client.h"

namespace rackpool::gateway {

// A command stops repeating after this time, and fails with `timeout`.
inline constexpr Duration kRetryTimeout = std::chrono::seconds(5);

[[nodiscard]] tl::unexpected<Error> make_conflict_error();
[[nodiscard]] tl::unexpected<Error> make_share_error();

// One thread uses it at a time. No call waits for a rejoin.
class TenantStore {
 public:
  TenantStore(Node& node, TenantDirectory& directory, std::shared_ptr<Tenant> tenant)
      : node_(node), directory_(directory), tenant_(std::move(tenant)) {}

  [[nodiscard]] Node& get_node() const { return node_; }
  [[nodiscard]] Tenant& get_tenant() const { return *tenant_; }
  [[nodiscard]] TenantDirectory& get_directory() const { return directory_; }
  // The only source of a client's keys.
  [[nodiscard]] Key make_key(std::string_view name) const { return {tenant_->name, name}; }

  // Call it after receiving requests, with a later `now`, and before executing them.
  void refresh_tokens(TimePoint now);
  // Until then, they stay valid for half of kTokenCacheDuration, in which a batch can commit.
  [[nodiscard]] bool needs_refresh(TimePoint now) const {
    return now >= refresh_time_ && !tenant_->name.empty();
  }
  // Makes the next refresh read the tokens, which may lack a new one.
  void expire_tokens() { refresh_time_ = {}; }
  // It rises with each change of the tokens.
  [[nodiscard]] std::uint64_t get_token_serial() const { return token_serial_; }
  // False while the tokens cannot be read, since `get_session` then fails.
  [[nodiscard]] bool is_revoked(Client& client) const;
  // Returns the tokens that `tenant` has had at a recent time after `receive_time`. One read thus
  // serves all requests that have arrived before it.
  [[nodiscard]] Result<std::vector<TokenHash>> find_tokens(std::string_view tenant,
                                                           TimePoint receive_time);
  // As in tokens.h.
  [[nodiscard]] Result<std::vector<bool>> find_wrong_passwords(
      std::span<const Credentials> credentials);

  // Fails if the last refresh has failed.
  [[nodiscard]] Result<Session*> get_session();
  // Counts a command that the pool has failed, and prepares a new session after a fence.
  void record_failure(const Error& error);

  // DEL calls the second before each of its batches, so that a test can delay it.
  void set_progress_handler(std::function<void()> handler) {
    progress_handler_ = std::move(handler);
  }
  void report_progress() const { progress_handler_(); }

 private:
  struct TokenRead {
    TimePoint start_time;
    std::vector<TokenHash> tokens;
  };

  // Returns the result of `read`, which gets a session of the current incarnation.
  template <typename Read>
  std::invoke_result_t<Read, Session&> read_with_session(const Read& read);
  [[nodiscard]] Result<std::vector<TokenHash>> read_tokens(std::string_view tenant);

  Node& node_;
  TenantDirectory& directory_;
  std::shared_ptr<Tenant> tenant_;
  std::optional<Session> session_;
  Result<std::vector<TokenHash>> tokens_ = make_error(ErrorCode::unavailable);
  std::uint64_t token_serial_ = 0;
  TimePoint refresh_time_{};
  // The latest of `find_tokens`, by tenant.
  std::map<std::string, TokenRead, std::less<>> token_reads_;
  std::function<void()> progress_handler_ = [] {};
};

}  // namespace rackpool::gateway
