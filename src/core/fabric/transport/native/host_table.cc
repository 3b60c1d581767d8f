#include "core/fabric/transport/native/host_table.h"

#include <strings.h>

#include "core/base/backoff.h"
#include "core/base/errors.h"

namespace rackpool::native {
namespace {

// A running host stores a heartbeat within this time. Simulated hosts have far shorter timeouts.
#ifdef RACKPOOL_SIMULATION
constexpr Duration kHeartbeatTimeout = std::chrono::microseconds(100);
#else
constexpr Duration kHeartbeatTimeout = 2 * kMaxHeartbeatInterval;
#endif

constexpr const char* kLostRecordMessage = "this host's record did not reach the pool";

std::array<char, kLineBytes> encode_name(const std::string& name) {
  std::array<char, kLineBytes> characters{};
  name.copy(characters.data(), characters.size());
  return characters;
}

}  // namespace

// An agent splits a name at commas, and removes quotation marks and spaces around it.
std::string HostRecord::get_name() const {
  constexpr std::string_view kDigits = "0123456789ABCDEF";
  const std::string_view bytes(name.data(), strnlen(name.data(), name.size()));
  std::string text;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const auto byte = static_cast<unsigned char>(bytes[index]);
    const bool is_outer_space = byte == ' ' && (index == 0 || index + 1 == bytes.size());
    if (byte < ' ' || byte > '~' || byte == ',' || byte == '"' || byte == '%' || is_outer_space) {
      text += {'%', kDigits[byte / 16], kDigits[byte % 16]};
    } else {
      text += bytes[index];
    }
  }
  return text;
}

bool HostRecord::has_name(const std::string& encoded_name) const {
  return ::strcasecmp(get_name().c_str(), encoded_name.c_str()) == 0;
}

const HostEntry* find_host(std::span<const HostEntry> hosts, const HostId& id) {
  for (const auto part : {&HostId::boot, &HostId::machine}) {
    for (const HostEntry& host : hosts) {
      if (host.id.*part == id.*part) return &host;
    }
  }
  return nullptr;
}

std::vector<HostEntry> HostTable::load_hosts() const {
  std::vector<HostEntry> hosts;
  for (std::size_t index = 0; index < NativeLayout::kMaxHostCount; ++index) {
    const std::byte* const address = mapping_.file_memory + layout_.get_host_record(index);
    const std::byte* const heartbeat =
        mapping_.file_memory + layout_.heartbeats + index * kWordBytes;
    HostRecord record{};
    invalidate_lines([&] {
      if (!RACKPOOL_MUTANT(trust_cached_host_record)) flush_range(address, sizeof record);
      if (!RACKPOOL_MUTANT(trust_cached_heartbeat)) flush_range(heartbeat, kWordBytes);
    });
    load_cached_lines(address, std::as_writable_bytes(std::span(&record, 1)));
    if (record.gate != 1) break;
    if (record.id.boot != 0) hosts.push_back({record, index, load_cached_word(heartbeat)});
  }
  return hosts;
}

// The boot is loaded after the heartbeat, because the machine's next boot reuses the record.
bool HostTable::has_new_heartbeat(const HostEntry& host) const {
  return load_word(layout_.heartbeats + host.index * kWordBytes) != host.heartbeat &&
         load_word(layout_.get_host_record(host.index) + offsetof(HostRecord, id.boot)) ==
             host.id.boot;
}

bool HostTable::wait_for_heartbeat(const HostEntry& host) const {
  const HostEntry current{host, host.index,
                          load_word(layout_.heartbeats + host.index * kWordBytes)};
  host_.get_runtime().sleep_for(kHeartbeatTimeout);
  return has_new_heartbeat(current);
}

Status HostTable::check_hosts_are_silent(std::span<const HostEntry> hosts) const {
  for (const HostEntry& host : hosts) {
    if (host.id.boot == host_.get_id().boot && host_.get_id().can_confirm(host.id)) continue;
    if (!wait_for_heartbeat(host)) continue;
    return make_error(ErrorCode::conflict,
                      concatenate("host ", host.get_name(),
                                  " is still running. Run this command there, or power it off"));
  }
  return {};
}

// Processes of one host that register at the same time may create a record each.
Result<std::size_t> HostTable::register_host(bool is_service) {
  const HostId id = host_.get_id();
  // The records are loaded again after this wait, in which another process may reuse them.
  for (const HostEntry& host : load_hosts()) {
    const bool is_earlier_boot = host.id.machine == id.machine && host.id.boot != id.boot;
    if (!is_earlier_boot || host.is_off()) continue;
    if (wait_for_heartbeat(host)) {
      return make_error(ErrorCode::invalid_argument,
                        "another running host has this host's name and the same "
                        "/var/lib/rackpool-host/token. Rename this host and delete that file");
    }
    // The silent boot may be a frozen machine from whose disk this one was cloned.
    if (host.hardware_id == 0 || host.hardware_id == host_.get_hardware_id()) continue;
    if (host_.get_hardware_id() == 0 && !is_service) {
      return make_error(ErrorCode::unavailable,
                        "this host has restarted, and its node or pool process must start first");
    }
    return make_error(
        ErrorCode::unavailable,
        concatenate("a machine with another /sys/class/dmi/id/product_uuid has used this host's "
                    "name and /var/lib/rackpool-host/token. If that machine is off, run 'rackpool "
                    "fence --host ",
                    host.get_name(),
                    "' on a running host. Otherwise rename this host and delete that token"));
  }
  std::optional<std::size_t> own_index;
  for (const HostEntry& host : load_hosts()) {
    // An operator has fenced this boot while none of its processes ran.
    if (host.off_mark == ~id.boot) store_field(host.index, &HostRecord::off_mark, 0);
    if (!id.can_confirm(host.id)) continue;
    own_index = own_index.value_or(host.index);
    if (host.id.boot != id.boot) {
      store_name(host.index);
      store_identity(host.index);
      // The containers of that boot may have left records with other identities.
      mark_off(host);
    } else if (is_service && host.id != id) {
      store_identity(host.index);
    }
  }
  RACKPOOL_ASSIGN(index, own_index ? Result<std::size_t>(*own_index) : allocate_record());
  const std::vector<HostEntry> hosts = load_hosts();
  if (const HostEntry* host = find_host(hosts, id);
      !host || host->id.boot != id.boot || host->is_off())
    return make_error(ErrorCode::unavailable, kLostRecordMessage);
  if (is_service) update_name(hosts);
  for (const HostEntry& host : hosts) {
    if (is_service && host.id == id && host.hardware_id != host_.get_hardware_id())
      store_field(host.index, &HostRecord::hardware_id, host_.get_hardware_id());
  }
  is_registered_.store(true);
  return index;
}

// A record is wasted if its gate closes while the last candidate gives up. As in Fischer's mutex, a
// contender therefore waits for the others' stores, and only the last one closes the gate. The
// splitter's exclusion does not depend on that delay.
Result<std::size_t> HostTable::allocate_record() {
  constexpr Duration kCandidateDelay = std::chrono::microseconds(500);
  Runtime& runtime = host_.get_runtime();
  Backoff backoff(runtime, 4 * kCandidateDelay, NativeLayout::kMaxHostCount * kCandidateDelay);
  for (std::size_t index = 0; index < NativeLayout::kMaxHostCount; ++index) {
    const std::uint64_t record = layout_.get_host_record(index);
    const auto is_gate_open = [&] { return load_word(record + offsetof(HostRecord, gate)) == 0; };
    const auto load_candidate = [&] { return load_word(record + offsetof(HostRecord, candidate)); };
    for (std::uint64_t previous = load_candidate(); is_gate_open(); previous = load_candidate()) {
      const std::uint64_t nonce = runtime.get_random();
      store_field(index, &HostRecord::candidate, nonce);
      runtime.sleep_for(kCandidateDelay);
      const std::uint64_t candidate = load_candidate();
      if (candidate == previous) return make_error(ErrorCode::unavailable, kLostRecordMessage);
      if (candidate == nonce && is_gate_open()) {
        if (RACKPOOL_MUTANT(skip_record_recheck)) runtime.sleep_for(4 * kCandidateDelay);
        store_field(index, &HostRecord::gate, 1);
        if (load_candidate() == nonce || RACKPOOL_MUTANT(skip_record_recheck)) {
          store_name(index);
          store_identity(index);
          return index;
        }
      }
      backoff.sleep();
      for (const HostEntry& host : load_hosts()) {
        if (host.id == host_.get_id()) return host.index;
      }
    }
  }
  return make_error(ErrorCode::full, concatenate("the pool has no record left for this host: ",
                                                 NativeLayout::kMaxHostCount, " have used it"));
}

// The boot comes last, because it makes the record valid.
void HostTable::store_identity(std::size_t index) {
  const HostId id = host_.get_id();
  const std::uint64_t record = layout_.get_host_record(index);
  store_protected_words(record + offsetof(HostRecord, id.machine), {&id.machine, 1});
  store_protected_words(record + offsetof(HostRecord, id.inode), {&id.inode, 1});
  store_protected_words(record + offsetof(HostRecord, id.boot), {&id.boot, 1});
}

void HostTable::store_name(std::size_t index) {
  store_field(index, &HostRecord::is_name_provisional, 1);
  store_protected_words(
      layout_.get_host_record(index) + offsetof(HostRecord, name),
      std::bit_cast<std::array<std::uint64_t, kWordsPerLine>>(encode_name(host_.get_name())));
  store_field(index, &HostRecord::is_name_provisional, host_.has_container_name() ? 1 : 0);
}

void HostTable::update_name(std::span<const HostEntry> hosts) {
  for (const HostEntry& host : hosts) {
    if (host.id.boot != host_.get_id().boot) continue;
    const bool is_current =
        host.is_name_provisional == 0 && host.name == encode_name(host_.get_name());
    if (!is_current && !host_.has_container_name()) store_name(host.index);
  }
}

void HostTable::store_heartbeat(std::span<const HostEntry> hosts, bool is_rejoining) const {
  if (!is_registered_.load() && !is_rejoining) return;
  for (const HostEntry& host : hosts) {
    if (host.id.boot == host_.get_id().boot)
      store_random_word(layout_.heartbeats + host.index * kWordBytes);
  }
}

void HostTable::store_field(std::size_t index, std::uint64_t HostRecord::* field,
                            std::uint64_t value) {
  static constexpr HostRecord kRecord{};
  const auto offset = reinterpret_cast<const std::byte*>(&(kRecord.*field)) -
                      reinterpret_cast<const std::byte*>(&kRecord);
  store_protected_words(layout_.get_host_record(index) + offset, {&value, 1});
}

// The claim gets a mark of its own, so that it stays ended when the machine boots again.
void HostTable::mark_off(const HostEntry& host) {
  for (const HostEntry& record : load_hosts()) {
    if (record.id.boot != host.id.boot) continue;
    store_field(record.index, &HostRecord::off_mark, ~host.id.boot);
  }
  store_field(host.index, &HostRecord::claim_end_mark, ~host.claim);
}

void HostTable::store_node_word(std::uint64_t position, NodeId node_id, std::uint64_t word) {
  position += to_integer(node_id) * kWordBytes;
  if (load_word(position) != word) store_protected_words(position, {&word, 1});
}

std::uint64_t HostTable::load_standby_heartbeat() const {
  return load_word(layout_.standby_heartbeat);
}

void HostTable::store_standby_heartbeat() const { store_random_word(layout_.standby_heartbeat); }

std::uint64_t HostTable::load_word(std::uint64_t position) const {
  if (!RACKPOOL_MUTANT(trust_cached_host_word))
    invalidate_range(mapping_.file_memory + position, kWordBytes);
  return load_cached_word(mapping_.file_memory + position);
}

void HostTable::store_random_word(std::uint64_t position) const {
  stream_word(mapping_.file_memory + position, host_.get_runtime().get_random());
  fence_stores();
}

void HostTable::store_protected_words(std::uint64_t position,
                                      std::span<const std::uint64_t> words) {
  constexpr std::uint64_t kPageBytes = NativeLayout::kPageBytes;
  const std::uint64_t page = position / kPageBytes * kPageBytes;
  const std::scoped_lock lock(mutex_);
  // The memory may hold another pool by now.
  if (load_word(offsetof(PoolHeader, geometry.pool_id)) != host_.get_geometry().pool_id ||
      !mapping_.set_writable(page, kPageBytes, true)) {
    return;
  }
  for (std::size_t index = 0; index < words.size(); ++index) {
    stream_word(mapping_.file_memory + position + index * kWordBytes, words[index]);
  }
  fence_stores();
  std::ignore = mapping_.set_writable(page, kPageBytes, false);
}

}  // namespace rackpool::native
