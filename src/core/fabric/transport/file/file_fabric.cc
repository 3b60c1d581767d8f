#include "core/fabric/transport/file/file_fabric.h"

#include <unistd.h>

#include "core/base/errors.h"
#include "core/fabric/cache/emulated_port.h"
#include "core/fabric/transport/file/file_link.h"

namespace rackpool {
namespace {

using ring::HostRequest;

class FileFabric final : public EmulatedFabric {
 public:
  explicit FileFabric(std::shared_ptr<FilePool> pool)
      : pool_(std::move(pool)), mapping_(*pool_->get_mapping()), device_(mapping_.get_device()) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return device_.get_geometry(); }

  [[nodiscard]] Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    RACKPOOL_TRY(device_.check_node_id(options.node_id));
    // Cut-off nodes retry often, and each close of the file scans the locks of all nodes.
    if (const Status status = load_faults(options.node_id).check_attachable(options.node_id);
        mapping_.is_intact()) {
      RACKPOOL_TRY(status);
    }
    Result<std::unique_ptr<Link>> link = attach_next_incarnation(options);
    if (!link) pool_->wait_for_executor_exit();
    return link;
  }

  [[nodiscard]] Result<std::unique_ptr<Link>> open_inspection_link() override {
    RACKPOOL_TRY(pool_->reopen_file());
    return create_file_inspection_link(pool_->get_mapping());
  }

  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    RACKPOOL_TRY(device_.check_node_id(node_id));
    FaultState faults = load_faults(node_id);
    RACKPOOL_TRY(mapping_.check_intact());
    RACKPOOL_TRY(faults.apply_fault(fault, amount));
    if (faults.word == load_faults(node_id).word) return {};
    const Status status = pool_->begin_requests().and_then(
        [&](const PoolFile& /*locked_file*/) { return set_faults(node_id, faults); });
    pool_->wait_for_executor_exit();
    return status;
  }

 private:
  [[nodiscard]] Result<std::unique_ptr<Link>> attach_next_incarnation(
      const AttachOptions& options) {
    const NodeId node_id = options.node_id;
    // First, because an executor that starts may repair the port word.
    RACKPOOL_ASSIGN(file, pool_->begin_requests());
    RACKPOOL_ASSIGN(incarnation, device_.get_next_incarnation(node_id));
    if (!file.try_lock_incarnation(incarnation) ||
        device_.get_next_incarnation(node_id).value_or(Incarnation::none) != incarnation ||
        is_port_held(options)) {
      return make_port_conflict_error(node_id);
    }
    RACKPOOL_ASSIGN(mapping, map_pool_for_link(*pool_, node_id));
    if (const PortWord port = device_.load_port(node_id); !port.is_free()) {
      RACKPOOL_TRY(pool_->send_request(
          {HostRequest::Kind::release, node_id, port.incarnation},
          [&](const PortLine& line) { return line.get_port().has_revoked(port.incarnation); }));
    }
    if (load_faults(node_id).has_inherited_delay(node_id, options.predecessor, options.node_count))
      RACKPOOL_TRY(inject_fault(node_id, LinkFault::delay, {}));

    RACKPOOL_ASSIGN(first_record_word, options.make_first_record_word());
    const HostId process{.machine = static_cast<std::uint64_t>(getpid())};
    const auto is_answered = [&](const PortLine& line) {
      return line.get_port().incarnation >= incarnation ||
             !FaultState{line.faults}.check_attachable(node_id);
    };
    RACKPOOL_ASSIGN(line, pool_->send_request({HostRequest::Kind::attach, node_id, incarnation,
                                               first_record_word, process},
                                              is_answered));
    if (line.get_port().incarnation < incarnation)
      RACKPOOL_TRY(FaultState{line.faults}.check_attachable(node_id));
    file.unlock_incarnation(kRequesterLock);
    return create_file_link(pool_, std::move(file), std::move(mapping), incarnation,
                            options.link_timeout);
  }

  [[nodiscard]] FaultState load_faults(NodeId node_id) const {
    return {mapping_.load_port_line(node_id).faults};
  }

  [[nodiscard]] Status set_faults(NodeId node_id, FaultState faults) const {
    RACKPOOL_TRY(pool_->send_request(
        {HostRequest::Kind::set_faults, node_id, Incarnation::none, faults.word},
        [&](const PortLine& line) { return line.faults == faults.word; }));
    return {};
  }

  [[nodiscard]] bool is_port_held(const AttachOptions& options) const {
    const PortWord port = device_.load_port(options.node_id);
    return port.state == PortState::attached && port.incarnation != options.predecessor &&
           pool_->get_file().is_incarnation_locked(port.incarnation);
  }

  std::shared_ptr<FilePool> pool_;
  const PoolMapping& mapping_;
  const Device& device_;
};

}  // namespace

Result<std::unique_ptr<Port>> open_file_inspection_port(const PoolFile& file) {
  constexpr std::size_t kCacheBytes = std::size_t{64} << 10;
  RACKPOOL_ASSIGN(mapping, PoolMapping::create(file, PoolMapping::Access::read_only));
  return std::make_unique<EmulatedPort>(create_file_inspection_link(std::move(mapping)),
                                        file.get_geometry(), get_system_runtime(), CacheMode::fast,
                                        kCacheBytes);
}

Result<std::shared_ptr<Fabric>> open_file_fabric(PoolFile file) {
  RACKPOOL_ASSIGN(pool, FilePool::open(std::move(file)));
  return std::make_shared<FileFabric>(std::move(pool));
}

}  // namespace rackpool
