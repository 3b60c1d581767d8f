#include "core/pool/migration/released_users.h"

#include <fcntl.h>

#include <algorithm>
#include <fstream>

#include "core/base/hash.h"

namespace rackpool::migration {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxHostCount = 2048;
constexpr std::uint64_t kMaxPortCount = 2048;
// Positions after ReleasedLayout::native_position. Commit 6075d56 has only the first.
constexpr std::uint64_t kSingleClaimPosition = 4096 + 128;
constexpr std::uint64_t kDeparturesPosition = (256 << 10) + 8 * (kMaxHostCount + kMaxPortCount);
constexpr std::uint64_t kHostRecordsPosition = kDeparturesPosition + 8 * kMaxPortCount;

struct HostRecord {
  std::uint64_t candidate;
  // 1 if the record is in use. The records are allocated in order.
  std::uint64_t gate;
  HostIdentity host;
  std::uint64_t inode;
  // The complement of `host.boot` once the host has been fenced.
  std::uint64_t off_mark;
  // Not zero from the start of a pool process, until that stops or the next word is its complement.
  std::uint64_t claim;
  std::uint64_t claim_end_mark;
  std::array<char, 64> name;
  std::array<std::uint64_t, 16> unused;
};
static_assert(sizeof(HostRecord) == 256);

std::string read_first_line(const fs::path& path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

// A node that is cut off holds no lock on the pool file, only one in its rack directory. The nodes
// of a TCP rack never use the file.
bool has_running_node(const fs::path& rack_directory) {
  std::error_code error;
  // A node that migrates the pool would release its own lock by closing that file.
  if (std::string_view(program_invocation_short_name) == "rackpool-node" ||
      fs::exists(rack_directory / "pool.address", error)) {
    return false;
  }
  for (fs::directory_iterator entry(rack_directory / "nodes", error), end; entry != end;
       entry.increment(error)) {
    if (entry->path().filename() == "pool-process") continue;
    const auto file = ProcessLocalDescriptor::open(entry->path() / "process.lock", O_RDONLY);
    struct flock lock = {.l_type = F_WRLCK};
    if (file && ::fcntl(file.get(), F_GETLK, &lock) == 0 && lock.l_type != F_UNLCK) return true;
  }
  return false;
}

class HostChecker {
 public:
  HostChecker(const ReleasedPool& pool, const HostIdentity& self, std::vector<HostRecord> records)
      : pool_(pool), layout_(pool.get_layout()), self_(self), records_(std::move(records)) {
    records_.erase(std::ranges::find_if(records_, [](auto& record) { return record.gate != 1; }),
                   records_.end());
  }

  [[nodiscard]] Status check_pool_processes() const {
    RACKPOOL_ASSIGN(holder, pool_.get_storage().read_object<HostIdentity>(layout_.native_position +
                                                                          kSingleClaimPosition));
    // Later releases store all-ones there.
    if (holder.boot != 0 && ~holder.boot != 0 && !have_processes_ended(holder))
      return make_host_error(holder.machine, "a pool process");
    for (const HostRecord& record : records_) {
      if (record.claim != 0 && record.claim_end_mark != ~record.claim &&
          !have_processes_ended(record.host)) {
        return make_host_error(record.host.machine, "a pool process");
      }
    }
    return {};
  }

  // A node that leaves while no pool process serves stores its incarnation as its departure.
  [[nodiscard]] Status check_nodes() const {
    RACKPOOL_ASSIGN(departures,
                    pool_.get_storage().read_array<ReleasedPort>(
                        layout_.native_position + kDeparturesPosition, layout_.header.port_count));
    for (std::size_t id = 0; id < departures.size(); ++id) {
      const ReleasedPortLine& line = pool_.get_port_lines()[id];
      const bool is_released =
          line.port.state == ReleasedPort::revoked && !line.port.is_quarantined;
      if (!is_released && departures[id].attach_count != line.port.attach_count &&
          !have_processes_ended({line.host_machine, line.host_boot})) {
        return make_host_error(line.host_machine, concatenate("node ", id));
      }
    }
    return {};
  }

  // A plane has a word for each segment, with a bit for each of 64 nodes. A node's host word is its
  // machine with the lowest bit set.
  [[nodiscard]] Status check_pins() const {
    const std::uint64_t plane_word_count = (layout_.header.segment_count + 7) / 8 * 8;
    for (std::uint64_t plane = 0; plane < layout_.parameters.pin_plane_count; ++plane) {
      RACKPOOL_ASSIGN(hosts, pool_.read_array(layout_.pin_hosts_offset + plane * 64 * 8, 64));
      RACKPOOL_ASSIGN(words,
                      pool_.read_array(layout_.pin_planes_offset + plane * plane_word_count * 8,
                                       plane_word_count));
      std::uint64_t node_bits = 0;
      for (const std::uint64_t word : words) node_bits |= word;
      for (std::size_t bit = 0; bit < hosts.size(); ++bit) {
        if ((node_bits >> bit & 1) != 0 && hosts[bit] != 0 && !have_mappings_ended(hosts[bit]))
          return make_host_error(hosts[bit], "zero-copy containers");
      }
    }
    return {};
  }

 private:
  [[nodiscard]] const HostRecord* find_record(std::uint64_t machine) const {
    const auto record = std::ranges::find(records_, machine | 1,
                                          [](auto& other) { return other.host.machine | 1; });
    return record == records_.end() ? nullptr : &*record;
  }

  // This host's processes would hold a file lock. A later boot of a machine reuses its record.
  [[nodiscard]] bool have_processes_ended(const HostIdentity& host) const {
    if (host.boot == self_.boot || host.machine == self_.machine) return true;
    const auto is_fenced_or_rebooted = [&](const HostRecord& record) {
      return record.host.boot == host.boot ? record.off_mark == ~host.boot
                                           : record.host.machine == host.machine;
    };
    const auto record = std::ranges::find(records_, host.boot, [](auto& r) { return r.host.boot; });
    return record != records_.end() ? is_fenced_or_rebooted(*record)
                                    : std::ranges::any_of(records_, is_fenced_or_rebooted);
  }

  // A container's mappings outlast every process of RackPool.
  [[nodiscard]] bool have_mappings_ended(std::uint64_t machine) const {
    const HostRecord* const record = find_record(machine);
    return record != nullptr &&
           (record->off_mark == ~record->host.boot ||
            (record->host.machine == self_.machine && record->host.boot != self_.boot));
  }

  [[nodiscard]] tl::unexpected<Error> make_host_error(std::uint64_t machine,
                                                      std::string_view user) const {
    std::string host = "another host";
    if (const HostRecord* const record = find_record(machine)) {
      host = "host " + std::string(record->name.begin(), std::ranges::find(record->name, '\0'));
      std::ranges::replace_if(host, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
    }
    return make_error(ErrorCode::conflict,
                      concatenate(user, " of the previous release may still use it on ", host,
                                  ". With that release, run 'rackpool down' there, or power the "
                                  "host off and run 'rackpool fence' for it"));
  }

  const ReleasedPool& pool_;
  const ReleasedLayout& layout_;
  const HostIdentity self_;
  std::vector<HostRecord> records_;
};

}  // namespace

HostIdentity identify_this_host() {
  const std::string boot_id = read_first_line("/proc/sys/kernel/random/boot_id");
  const std::string token = read_first_line("/var/lib/rackpool-host/token");
  std::string name = read_first_line("/run/rackpool-host/name-" + boot_id);
  if (name.empty()) name = read_first_line("/proc/sys/kernel/hostname");
  return {hash_text((token.empty() ? boot_id : token) + name, 0), hash_text(boot_id, 0)};
}

// Each node and pool process of a release locks bytes of this range.
Status exclude_local_users(const Storage& storage) {
  struct flock range = {.l_type = F_WRLCK, .l_len = (off_t{1} << 40) + (off_t{1} << 33)};
  if (!has_running_node(storage.get_path().parent_path()) &&
      ::fcntl(storage.get_descriptor(), F_OFD_SETLK, &range) == 0) {
    return {};
  }
  return make_error(ErrorCode::conflict,
                    "a node, application or pool process of the previous release still uses it. "
                    "Stop them all, for example with 'rackpool down --keep-pool'");
}

Status check_hosts_have_stopped(const ReleasedPool& pool, const HostIdentity& self) {
  RACKPOOL_ASSIGN(records,
                  pool.get_storage().read_array<HostRecord>(
                      pool.get_layout().native_position + kHostRecordsPosition, kMaxHostCount));
  const HostChecker checker(pool, self, std::move(records));
  RACKPOOL_TRY(checker.check_pool_processes());
  RACKPOOL_TRY(checker.check_nodes());
  return checker.check_pins();
}

}  // namespace rackpool::migration
