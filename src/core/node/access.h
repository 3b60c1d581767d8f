// Entry points for the page cache, the simulator, fault injection and the benchmarks. They are not
// part of the public library.
#pragma once

#include <functional>
#include <memory>

#include "core/base/runtime.h"
#include "core/fabric/link.h"
#include "core/layout/layout.h"
#include "core/membership/node_claims.h"
#include "core/node/tuning.h"
#include "rackpool/node.h"
#include "rackpool/page_cache.h"
#include "rackpool/pool.h"

namespace rackpool {

struct Member;

// Connects to the pool. It is called again for each rejoin.
using FabricFactory = std::function<Result<std::shared_ptr<Fabric>>()>;

// Checks a value for JoinOptions::cache_bytes. The error calls it `name`.
[[nodiscard]] Status validate_cache_bytes(std::string_view name, std::uint64_t cache_bytes);

// Returns the current options of a pool. It needs no pool process.
[[nodiscard]] Result<PoolOptions> load_pool_options(const std::filesystem::path& pool_file);
// Returns those that it was created with. It may have grown since, or a migration changed its size.
[[nodiscard]] Result<PoolOptions> load_initial_pool_options(const std::filesystem::path& pool_file);

struct detail::Access {
  // As the public `create_pool`, with a format that only tests and benchmarks choose.
  [[nodiscard]] static Status create_pool(const std::filesystem::path& path,
                                          const PoolOptions& options, const FormatTuning& tuning);
  // `runtime` must outlive the node and all its sessions and locks.
  [[nodiscard]] static Result<Node> join(FabricFactory open_pool, Runtime& runtime,
                                         const JoinOptions& options, const Tuning& tuning = {});
  // The two steps of Node::join. The node behaves as a fenced one until `start_node` has succeeded,
  // which may be repeated after a failure. `leave` must not run concurrently with it.
  [[nodiscard]] static Result<Node> create_node(const JoinOptions& options,
                                                const NodeClaim& claim = {});
  [[nodiscard]] static Status start_node(Node& node);
  [[nodiscard]] static Result<Inspector> open_inspector(std::shared_ptr<Fabric> fabric,
                                                        Runtime& runtime = get_system_runtime());
  // Both map `pool_file`, whatever address its rack directory has.
  [[nodiscard]] static Result<Node> join_pool_file(const std::filesystem::path& pool_file);
  [[nodiscard]] static Result<Inspector> inspect_pool_file(const std::filesystem::path& pool_file);
  // Returns the ids of the pool's nodes, and then those of its applications.
  [[nodiscard]] static Result<std::vector<NodeId>> list_node_ids(Inspector& inspector);
  // Whether a node has ever attached as `node_id`, which is below the pool's number of ids.
  [[nodiscard]] static Result<bool> is_node_id_used(Inspector& inspector, NodeId node_id);
  // Returns null while the node has no incarnation. It makes no round trip.
  [[nodiscard]] static std::shared_ptr<Member> get_member(Node& node);
  // Does nothing while the node has no incarnation.
  static void inject_wild_stores(Node& node, std::uint64_t seed, std::uint32_t count,
                                 const std::function<void(PoolOffset)>& before_line_store = {});

  // See core/base/placeholder.h. Afterwards, a put of `session` publishes a placeholder if
  // its expiry has kPlaceholderBit, and a write that expects kAbsent conflicts with one.
  static void enable_placeholders(Session& session);

  // Exempts all sessions of this session's incarnation from the tenants' quotas. A backup that was
  // within them must be restored whole, although they are only estimated.
  static void begin_import(Session& session);
  // Waits as `open_session` does.
  [[nodiscard]] static Result<PoolOptions> get_pool_options(Node& node);
  // Returns how much of a segment a value of up to kMaxValueBytes occupies.
  [[nodiscard]] static std::uint64_t compute_block_bytes(Key key, std::size_t value_size,
                                                         bool has_expiry = false);
  // Both convert by this host's wall clock, and never to an earlier instant. A Unix time is in
  // milliseconds. The first keeps `never` as 0, and the second returns nullopt for a past time.
  // `expiry` comes from a read of `session`.
  [[nodiscard]] static std::uint64_t convert_to_unix_time(Session& session, ExpiryTime expiry);
  [[nodiscard]] static Result<std::optional<ExpiryTime>> convert_to_expiry(Session& session,
                                                                           std::uint64_t unix_time);
  using KeyVisitor = std::function<void(Key)>;
  // If the index could overflow, chooses the bucket of each key that `visit_keys` passes to its
  // argument; see core/index/insert_plan.h. It must precede the node's first write.
  [[nodiscard]] static Status plan_import(
      Node& node, std::uint64_t max_key_count,
      const std::function<Status(const KeyVisitor&)>& visit_keys);

  // Empties each index slot that is malformed, or that references a value with a damaged header or
  // key. Their keys then read as absent instead of corrupt. It is safe beside other nodes' writes.
  // Returns the number of those slots. No read section of `session` may be open.
  [[nodiscard]] static Result<std::uint64_t> erase_damaged_slots(Session& session);

  // Call it after `session` has acquired the lock `name`, outside a read section. It waits for the
  // extension of any holder that the pool has no record of, because the pool has lost memory or has
  // replaced another one. Fails with `timeout` on a stop request.
  [[nodiscard]] static Status wait_for_orphaned_extensions(Session& session, Key name,
                                                           const std::stop_token& stop_token);

  [[nodiscard]] static SessionState& get_state(Session& session) { return *session.state_; }
  // Whether the session's accesses are now plain loads and stores.
  [[nodiscard]] static bool is_direct(Session& session);
  [[nodiscard]] static Session make_session(std::unique_ptr<SessionState> state);
  [[nodiscard]] static LoadLock make_load_lock(std::unique_ptr<LoadLockState> state);
};

}  // namespace rackpool
