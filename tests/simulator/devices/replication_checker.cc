#include "simulator/devices/replication_checker.h"

#include "core/fabric/executor/exchange_chain.h"
#include "core/pool/executor_clock_setup.h"
#include "simulator/engine/hooks.h"

namespace rackpool::simulation {

using shard::RequestType;

ReplicationChecker::ReplicationChecker(Scheduler& scheduler, SimulatedPool& pool,
                                       Recorder& recorder, RootFinder find_root)
    : scheduler_(scheduler),
      pool_(pool),
      recorder_(recorder),
      find_root_(std::move(find_root)),
      time_line_(create_executor_clock(pool.get_executor_runtime(), pool.get_geometry())
                     .get_line_offset()) {
  pool.add_observer(*this);
}

std::vector<PortWord> ReplicationChecker::load_root_ports(DeviceId device) const {
  std::vector<PortWord> ports;
  const std::byte* const memory = find_root_(device);
  for (std::size_t id = 0; memory != nullptr && id < pool_.get_geometry().port_count; ++id) {
    std::uint64_t word = 0;
    std::memcpy(&word, memory + id * kLineBytes, kWordBytes);
    ports.push_back(PortWord::decode(word));
  }
  return ports;
}

void ReplicationChecker::begin_request(DeviceId device, Bytes request, Task& sender) {
  const auto header = shard::WireReader(request).read_value<shard::RequestHeader>();
  if (header.type < RequestType::execute) return;
  // SimulatedPool::apply_line_write forgets the lines at a wild store. The tail still has them, and
  // may serve any later write.
  if (header.type == RequestType::write_lines) {
    scheduler_.run_as_task(sender, [&] {
      if (pool_.is_store_wild()) wild_incarnations_.insert(header.issuer);
    });
    set_mutant_enabled("forget_written_lines", wild_incarnations_.contains(header.issuer));
  }
  current_ = {{request.begin(), request.end()}, &sender, device};
  if (header.shard == kRootShard && header.type >= RequestType::attach)
    current_->ports = load_root_ports(device);
}

void ReplicationChecker::handle_event(std::string_view name, const EventArguments& arguments) {
  const ShardId shard{static_cast<std::uint32_t>(arguments[0])};
  if (name == "shard_change_executed") {
    current_.value().is_executed = true;
  } else if (name == "shard_record_created" && current_) {
    Effect effect = *std::exchange(current_, std::nullopt);
    const std::vector<PortWord> previous_ports = std::exchange(effect.ports, {});
    const std::vector<PortWord> ports =
        previous_ports.empty() ? previous_ports : load_root_ports(effect.device);
    for (std::size_t id = 0; id < ports.size(); ++id) {
      if (ports[id].encode() != previous_ports[id].encode()) effect.ports.push_back(ports[id]);
    }
    uncommitted_[{shard, arguments[1]}].emplace(arguments[2],
                                                std::make_shared<Effect>(std::move(effect)));
  } else if (name == "shard_records_inherited") {
    inherited_position_ = {arguments[1], arguments[2]};
  } else if (name == "shard_term_began") {
    for (const auto& [number, effect] : uncommitted_[{shard, inherited_position_.term}]) {
      if (number <= inherited_position_.number)
        uncommitted_[{shard, arguments[1]}].emplace(0, effect);
    }
  } else if (name == "shard_records_committed") {
    commit_records(shard, arguments[1], arguments[2]);
  }
}

void ReplicationChecker::commit_records(ShardId shard, std::uint64_t term,
                                        std::uint64_t record_number) {
  auto& effects = uncommitted_[{shard, term}];
  while (!effects.empty() && effects.begin()->first <= record_number) {
    const std::shared_ptr<Effect> effect = std::move(effects.extract(effects.begin()).mapped());
    if (!std::exchange(effect->is_committed, true))
      scheduler_.run_as_task(*effect->sender, [&] { apply_effect(*effect); });
  }
}

void ReplicationChecker::apply_effect(const Effect& effect) {
  const shard::Request request = shard::Request::parse(effect.request).value();
  const Incarnation issuer = request.header.issuer;
  for (const PortWord& port : effect.ports) apply_port_change(request, port);
  if (!effect.is_executed || issuer == Incarnation::none) return;
  if (pool_.device_.load_port(get_node_id(issuer)).has_revoked(issuer)) {
    recorder_.report_violation("replication", "shard ", to_integer(request.header.shard),
                               " executed a change of the revoked ", format_incarnation(issuer));
  }
  if (!applied_changes_.emplace(issuer, +request.header.sequence).second) {
    recorder_.report_violation("replication", "shard ", to_integer(request.header.shard),
                               " executed a change of ", format_incarnation(issuer), " twice");
  }
  ExchangeChain chain;
  shard::WireReader data(request.data);
  // A denial ends the request.
  pool_.is_request_denied_ = false;
  for (std::size_t index = 0;
       index < request.header.entry_count && pool_.is_request_denied_ == false; ++index) {
    if (request.header.type == RequestType::execute) {
      WordOperation operation = request.get_entry<shard::ShardOperation>(index).decode();
      chain.execute_operation(
          operation, [&](WordOperation& plain) { pool_.apply_word_operation(issuer, plain); });
    } else {
      const auto range = request.get_entry<PoolRange>(index);
      for (std::uint64_t done = 0; done < range.size; done += kLineBytes) {
        pool_.apply_line_write(issuer, range.offset + done,
                               data.read_bytes(std::min(kLineBytes, range.size - done)));
      }
    }
  }
  pool_.is_request_denied_.reset();
}

// The other shards serve a port that is `revoking`, so the observers do not see that state.
void ReplicationChecker::apply_port_change(const shard::Request& request, const PortWord& port) {
  const Incarnation incarnation = port.incarnation;
  if (port.state == PortState::attached) {
    const auto entry = request.get_entry<shard::AttachRequest>(0);
    if (pool_.executor_.attach(get_node_id(incarnation), entry.first_record_word) != incarnation) {
      recorder_.report_violation("replication", "the root attached ",
                                 format_incarnation(incarnation), " out of sequence");
    }
  } else if (port.state == PortState::revoking) {
    revokers_[incarnation] = request.header.issuer;
    pool_.executor_.begin_revocation(incarnation);
  } else if (port.state == PortState::revoked) {
    pool_.finish_revocation(incarnation, revokers_[incarnation]);
    detached_incarnations_.insert(incarnation);
  }
}

void ReplicationChecker::report_attachment(Incarnation incarnation) {
  if (!detached_incarnations_.contains(incarnation))
    pool_.notify_port_change(incarnation, PortState::attached, Incarnation::none);
}

void ReplicationChecker::report_detachment(Incarnation incarnation) {
  if (!detached_incarnations_.insert(incarnation).second) return;
  const auto revoker = revokers_.find(incarnation);
  pool_.notify_port_change(incarnation, PortState::detached,
                           revoker != revokers_.end() ? revoker->second : incarnation);
}

void ReplicationChecker::handle_word_change(Incarnation, const WordOperation& operation,
                                            std::uint64_t previous, std::uint64_t) {
  history_.push_back({operation.offset, previous});
}

std::size_t ReplicationChecker::check_load(Incarnation issuer, PoolOffset offset,
                                           std::uint64_t word, std::size_t first_position) {
  const Device& device = pool_.get_device();
  const Geometry& geometry = device.get_geometry();
  if (is_in_time_line(offset)) return first_position;
  const bool is_permission =
      offset >= geometry.get_permission_offset({}) && offset < geometry.get_record_offset({});
  const bool is_level_word = device.find_segment(offset) && pool_.holds_words(offset);
  if (!is_permission && !is_level_word && !device.is_control_word(offset)) return first_position;
  // The word held each change's `previous` since the change before that one.
  std::size_t position = first_position;
  bool is_found = false;
  for (std::size_t index = position; index < history_.size() && !is_found; ++index) {
    if (history_[index].offset != offset) continue;
    is_found = history_[index].previous == word;
    if (!is_found) position = index + 1;
  }
  if (!is_found && device.get_word(offset).load() != word) {
    recorder_.report_violation("replication", format_incarnation(issuer), " received ",
                               format_hex(word), " for ", pool_.describe_offset(offset),
                               ", which is stale, uncommitted or out of order");
  }
  if (word == 0) return position;
  for (PoolObserver* observer : pool_.observers_) observer->handle_word_load(issuer, offset, word);
  return position;
}

void ReplicationChecker::check_replica(const ShardMap& map, ShardId shard,
                                       const std::byte* memory) {
  RACKPOOL_COUNT_CASE("replication.compared_replica");
  const PoolOffset first = map.geometry.get_permission_offset({});
  for (const PoolRange& range : map.list_ranges(shard)) {
    for (PoolOffset line = std::max(range.offset, first); line < range.offset + range.size;
         line = line + kLineBytes) {
      if (is_in_time_line(line) ||
          std::memcmp(memory + to_integer(line), pool_.device_.get_address(line), kLineBytes) == 0)
        continue;
      // A head zeroes segments that are free or have a single copy, and may then copy them.
      // BlockChecker receives the event, and reports a line that needs two copies.
      const Bytes bytes(memory + to_integer(line), kLineBytes);
      if (const auto segment = pool_.device_.find_segment(line);
          segment && map.marks.exist() && std::ranges::count(bytes, std::byte{}) == kLineBytes) {
        const Device& device = pool_.device_;
        const bool is_marked = map.marks.is_marked(
            Permission::decode(device.get_word(map.geometry.get_permission_offset(*segment))),
            device.get_word(map.marks.get_word_offset(*segment)));
        RACKPOOL_EVENT(replica_line_zeroed, to_integer(line), is_marked);
        continue;
      }
      recorder_.report_violation("replication", "a complete member of ", map.describe_shard(shard),
                                 " differs at ", pool_.describe_offset(line));
    }
  }
}

}  // namespace rackpool::simulation
