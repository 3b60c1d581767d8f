// One record for each host of a native pool. It needs only loads and stores, so it works while no
// pool process serves.
//
// Invariants:
// 1. A host stores its boot in its record before any of its processes attaches or claims.
// 2. A mark is the complement of the boot or claim that has ended. That stays true for ever, so a
//    mark that a paused process stores late can hide a newer one, but never states anything false.
// 3. Only the heartbeats are writable for longer than one store.
#pragma once

#include <bit>
#include <string>
#include <vector>

#include "core/fabric/transport/native/host.h"

namespace rackpool::native {

inline constexpr Duration kMaxHeartbeatInterval = std::chrono::milliseconds(250);

struct alignas(kLineBytes) HostRecord {
  // Lamport's splitter, which gives the record to at most one of the processes that contend for it.
  std::uint64_t candidate;
  std::uint64_t gate;
  // The host writes `id` and `name`. A later boot of its machine reuses the record.
  HostId id;
  // Written by whoever has fenced the host.
  std::uint64_t off_mark;
  // A random token, written by the process that holds the host's kServerLock.
  std::uint64_t claim;
  // Written by whoever knows that this process has ended.
  std::uint64_t claim_end_mark;
  std::array<char, kLineBytes> name;
  // The `get_name_hash` of the host that it may be powering off, written by the holder of its
  // kFencerLock.
  std::uint64_t fence_target;
  // Changed by whoever has failed to power the host off.
  std::uint64_t failure_nonce;
  // Not zero while `name` is a container's, or partly written. No fence agent gets such a name.
  std::uint64_t is_name_provisional;
  // The host's last heartbeat, written by whoever saw it fall silent while the rack kept running.
  std::uint64_t failed_heartbeat;
  // Host::get_hardware_id, written by the host's services.
  std::uint64_t hardware_id;
  // Any process of the host writes these three; see outage_meter.h.
  std::uint64_t outage_report;
  std::uint64_t outage_start_time;
  std::uint64_t outage_start_check;

  [[nodiscard]] bool is_off() const { return off_mark == ~id.boot; }
  [[nodiscard]] bool has_claim() const {
    return claim != 0 && claim_end_mark != ~claim && !is_off();
  }
  [[nodiscard]] std::uint64_t get_name_hash() const {
    return hash_bytes(std::as_bytes(std::span(name)));
  }
  // Percent-encodes the bytes that a terminal or a fence agent would interpret.
  [[nodiscard]] std::string get_name() const;
  // Ignores case, as DNS, `pool.fence_host_map` and many fence agents do.
  [[nodiscard]] bool has_name(const std::string& encoded_name) const;
};
static_assert(sizeof(HostRecord) <= NativeLayout::kHostRecordBytes);

struct HostEntry : HostRecord {
  std::size_t index;
  // Changes while any process of the host uses the pool.
  std::uint64_t heartbeat;
};

// An incarnation's own statement that it has closed its mapping and flushed its lines.
struct Departure {
  std::uint64_t incarnation : kIncarnationBits;
  // Whether the node has left the rack, as opposed to having lost its link.
  std::uint64_t has_left : 64 - kIncarnationBits;
};

// Returns the record of the boot `id`, or else that of a later boot of its machine, or null.
[[nodiscard]] const HostEntry* find_host(std::span<const HostEntry> hosts, const HostId& id);

// Thread-safe. A store is lost if the kernel refuses it, or if this host has lost the device.
class HostTable {
 public:
  HostTable(const Host& host, Mapping& mapping, const NativeLayout& layout)
      : host_(host), mapping_(mapping), layout_(layout) {}

  [[nodiscard]] std::vector<HostEntry> load_hosts() const;
  // `position` is a byte offset in the pool's file.
  [[nodiscard]] std::uint64_t load_word(std::uint64_t position) const;
  // Whether the boot of `host` has stored a heartbeat since `host` was loaded.
  [[nodiscard]] bool has_new_heartbeat(const HostEntry& host) const;
  // Returns whether it stores one within the next two heartbeat intervals.
  [[nodiscard]] bool wait_for_heartbeat(const HostEntry& host) const;
  // Fails with `conflict` if one of `hosts` stores a heartbeat. It skips the records for which this
  // host has better evidence: its own file locks and mounts.
  [[nodiscard]] Status check_hosts_are_silent(std::span<const HostEntry> hosts) const;
  // Returns the index of this host's record, which it creates if necessary. Only RackPool's
  // services pin, so their identity replaces that of an application.
  [[nodiscard]] Result<std::size_t> register_host(bool is_service);
  // Gives every record of this boot the host's current name, unless this process has a container's.
  void update_name(std::span<const HostEntry> hosts);
  // Does nothing before `register_host`.
  void store_heartbeat(std::span<const HostEntry> hosts, bool is_rejoining = false) const;
  void store_field(std::size_t index, std::uint64_t HostRecord::* field, std::uint64_t value);
  // `words` lie in one page, which is otherwise read-only.
  void store_protected_words(std::uint64_t position, std::span<const std::uint64_t> words);
  // States that the boot of `host`, as loaded before the host was powered off, has ended.
  void mark_off(const HostEntry& host);

  // By node: 1 plus the index of the host of its latest incarnation, or 0.
  [[nodiscard]] std::vector<std::uint64_t> load_node_hosts() const {
    return load_node_words<std::uint64_t>(layout_.node_hosts);
  }
  void store_node_host(NodeId node_id, std::size_t index) {
    store_node_word(layout_.node_hosts, node_id, index + 1);
  }
  [[nodiscard]] std::vector<Departure> load_departures() const {
    return load_node_words<Departure>(layout_.departures);
  }
  void store_departure(Departure departure) {
    store_node_word(layout_.departures, get_node_id(Incarnation{departure.incarnation}),
                    std::bit_cast<std::uint64_t>(departure));
  }

  // Changes while a standby waits for the claim.
  [[nodiscard]] std::uint64_t load_standby_heartbeat() const;
  void store_standby_heartbeat() const;

 private:
  [[nodiscard]] Result<std::size_t> allocate_record();
  void store_identity(std::size_t index);
  void store_name(std::size_t index);
  template <typename Word>
  [[nodiscard]] std::vector<Word> load_node_words(std::uint64_t position) const {
    std::vector<Word> words(round_up(host_.get_geometry().port_count, kWordsPerLine));
    const MutableBytes bytes = std::as_writable_bytes(std::span(words));
    invalidate_range(mapping_.file_memory + position, bytes.size());
    load_cached_lines(mapping_.file_memory + position, bytes);
    return words;
  }
  void store_node_word(std::uint64_t position, NodeId node_id, std::uint64_t word);
  void store_random_word(std::uint64_t position) const;

  const Host& host_;
  Mapping& mapping_;
  const NativeLayout& layout_;
  std::atomic<bool> is_registered_{false};
  // Held while a page is writable for a store.
  Mutex mutex_;
};

}  // namespace rackpool::native
