#include "mount/mount_server.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <condition_variable>
#include <thread>

#include "base/errors.h"
#include "base/units.h"
#include "mount/fuse_mount.h"
#include "mount/mount_layout.h"
#include "mount/tree_record.h"

namespace rackpool::mount {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr auto kMaintenanceInterval = std::chrono::seconds(1);
// The time that `run_container` has to lock a tree's record after the attach.
constexpr auto kContainerStartTimeout = std::chrono::seconds(5);

}  // namespace

class MountServer::State {
 public:
  State(image::Store& store, MountOptions options) : store_(store), options_(std::move(options)) {}

  Status resume() {
    const std::scoped_lock lock(mutex_);
    std::error_code error;
    if (!fs::exists(options_.directory / kRecordsName, error)) return {};
    for (const auto& entry : fs::directory_iterator(options_.directory / kRecordsName, error)) {
      if (const Status status = restore_tree(entry.path()); !status) {
        spdlog::warn("dropping tree {}: {}", entry.path().string(), status.error().describe());
        TreeRecord(entry.path()).remove();
      }
    }
    return start_serving();
  }

  Result<fs::path> attach(const TreeKey& key, Holder holder) {
    // Outside the lock, because merging a chain can take long.
    RACKPOOL_ASSIGN(chain, store_.open_chain(key.tenant, key.chain_id));
    const std::scoped_lock lock(mutex_);
    RACKPOOL_TRY(start_serving());
    if (!attachments_.contains(key)) RACKPOOL_TRY(create_tree(key, std::move(chain)));
    Attachment& attachment = attachments_.at(key);
    if (holder == Holder::container) {
      attachment.container_attach_time = Clock::now();
      attachment.expiry_time =
          Clock::now() + std::max<Duration>(options_.idle_timeout, kContainerStartTimeout);
    } else {
      RACKPOOL_TRY(attachment.record.add_holder(holder));
    }
    return options_.directory / kMountPointName / attachment.tree->get_name();
  }

  Status detach(const TreeKey& key, Holder holder) {
    const std::scoped_lock lock(mutex_);
    const auto entry = attachments_.find(key);
    if (entry == attachments_.end()) return {};
    Attachment& attachment = entry->second;
    if (holder == Holder::container) {
      attachment.expiry_time = attachment.container_attach_time + kContainerStartTimeout;
    } else {
      RACKPOOL_TRY(attachment.record.remove_holder(holder));
    }
    if (close_tree_if_unused(attachment)) attachments_.erase(entry);
    return {};
  }

  MountCounters get_counters() const {
    const std::scoped_lock lock(mutex_);
    return {attachments_.size(), file_system_.read_bytes, file_system_.deferred_read_count,
            file_system_.failed_read_count};
  }

 private:
  struct Attachment {
    std::shared_ptr<const Tree> tree;
    TreeRecord record;
    Clock::time_point container_attach_time;
    // When the hold of Holder::container ends.
    Clock::time_point expiry_time;
  };

  Status start_serving() {
    if (!maintenance_thread_.joinable()) {
      for (const fs::path& path : {options_.directory, options_.directory / kRecordsName}) {
        if (::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) {
          return make_system_error(concatenate("create ", path));
        }
      }
      maintenance_thread_ = std::jthread(std::bind_front(&State::run_maintenance, this));
    }
    return mount_.ensure_serving();
  }

  Status restore_tree(const fs::path& record_path) {
    RACKPOOL_ASSIGN(first_inode_number,
                    parse_integer<std::uint64_t>(record_path.filename().native()));
    RACKPOOL_ASSIGN(key, TreeRecord(record_path).read_key());
    if (first_inode_number <= FUSE_ROOT_ID || attachments_.contains(key)) {
      return make_error(ErrorCode::corrupt, "its name is not valid, or its chain has another tree");
    }
    RACKPOOL_ASSIGN(chain, store_.open_chain(key.tenant, key.chain_id));
    Attachment& attachment = insert_tree(key, first_inode_number, std::move(chain));
    attachment.container_attach_time = Clock::now();
    attachment.expiry_time = Clock::now() + kContainerStartTimeout;
    return {};
  }

  Status create_tree(const TreeKey& key, image::Chain chain) {
    const std::uint64_t first_inode_number =
        mount_.get_channel()->get_journal().allocate_inode_numbers(
            end_inode_number_, chain.get_tree().get_inode_count());
    RACKPOOL_TRY(get_record(first_inode_number).write_key(key));
    insert_tree(key, first_inode_number, std::move(chain));
    return {};
  }

  Attachment& insert_tree(const TreeKey& key, std::uint64_t first_inode_number,
                          image::Chain chain) {
    auto tree =
        std::make_shared<const Tree>(Tree{first_inode_number, key.tenant, std::move(chain)});
    end_inode_number_ = std::max(end_inode_number_, tree->get_end_inode_number());
    file_system_.trees.insert_tree(tree);
    return attachments_.emplace(key, Attachment{std::move(tree), get_record(first_inode_number)})
        .first->second;
  }

  TreeRecord get_record(std::uint64_t first_inode_number) const {
    return TreeRecord(options_.directory / kRecordsName / std::to_string(first_inode_number));
  }

  // Returns whether it closed the tree.
  bool close_tree_if_unused(Attachment& attachment) {
    if (attachment.record.has_container()) {
      attachment.expiry_time =
          std::max(attachment.expiry_time, Clock::now() + options_.idle_timeout);
      return false;
    }
    if (Clock::now() < attachment.expiry_time || attachment.record.has_holder()) return false;
    attachment.record.remove();
    file_system_.trees.erase_tree(*attachment.tree);
    if (FuseChannel* channel = mount_.get_channel()) {
      // After a failure the name stays cached, and its files fail with ESTALE.
      std::ignore = invalidate_root_entry(options_.keeper_program, channel->get_descriptors(),
                                          attachment.tree->get_name());
    }
    return true;
  }

  void run_maintenance(const std::stop_token& stop_token) {
    std::condition_variable_any stop_requested;
    std::unique_lock lock(mutex_);
    while (!stop_requested.wait_for(lock, stop_token, kMaintenanceInterval,
                                    [&] { return stop_token.stop_requested(); })) {
      if (const Status status = mount_.ensure_keeper(); !status) {
        spdlog::error("the FUSE mount has no keeper: {}", status.error().describe());
      }
      for (auto entry = attachments_.begin(); entry != attachments_.end();) {
        entry = close_tree_if_unused(entry->second) ? attachments_.erase(entry) : std::next(entry);
      }
    }
  }

  image::Store& store_;
  const MountOptions options_;
  FileSystem file_system_{{options_.keeper_program, options_.directory / kMountPointName}};

  // Guards the members below. No FUSE handler takes it.
  mutable std::mutex mutex_;
  FuseMount mount_{options_, file_system_};
  std::map<TreeKey, Attachment> attachments_;
  // Above the numbers of every tree that this server has had.
  std::uint64_t end_inode_number_ = FUSE_ROOT_ID + 1;
  std::jthread maintenance_thread_;
};

Result<std::unique_ptr<MountServer>> MountServer::open(image::Store& store, MountOptions options) {
  if (options.keeper_program.empty()) {
    std::error_code error;
    options.keeper_program =
        fs::read_symlink("/proc/self/exe", error).replace_filename("rackpool-mount-keeper");
  }
  auto state = std::make_unique<State>(store, std::move(options));
  RACKPOOL_TRY(state->resume());
  return std::unique_ptr<MountServer>(new MountServer(std::move(state)));
}

MountServer::MountServer(std::unique_ptr<State> state) : state_(std::move(state)) {}

MountServer::~MountServer() = default;

Result<fs::path> MountServer::attach(std::string_view tenant, const image::Digest& chain_id,
                                     Holder holder) {
  return state_->attach({std::string(tenant), chain_id}, holder);
}

Status MountServer::detach(std::string_view tenant, const image::Digest& chain_id, Holder holder) {
  return state_->detach({std::string(tenant), chain_id}, holder);
}

MountCounters MountServer::get_counters() const { return state_->get_counters(); }

}  // namespace rackpool::mount
