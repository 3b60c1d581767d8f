#include "simulator/devices/sharded_pool.h"

namespace rackpool::simulation {

using shard::ReplicaOrigin;
using shard::ReplicaStatus;

namespace {

shard::ReplicaWords& get_replica_words(std::array<std::uint64_t, 2>& words) {
  return reinterpret_cast<shard::ReplicaWords&>(words);
}

}  // namespace

class ShardedPool::Mapper final : public shard::MemberMapper {
 public:
  explicit Mapper(ShardedPool& pool) : pool_(pool) {}

  std::optional<shard::MemberMapping> map_member(ShardId shard, const ReplicaChain&,
                                                 const ChainMember& member) override {
    DeviceState& state = pool_.get_state(member.device);
    if (!state.images.contains(shard)) return std::nullopt;
    Image& image = **images_.insert(state.images[shard]).first;
    return shard::MemberMapping{pool_.find_memory(member.device, shard),
                                &get_replica_words(image.published_words), state.words.get()};
  }

 private:
  ShardedPool& pool_;
  std::set<std::shared_ptr<Image>> images_;
};

std::unique_ptr<shard::MemberMapper> ShardedPool::create_mapper() {
  return options_.is_mapped ? std::make_unique<Mapper>(*this) : nullptr;
}

class ShardedPool::Memory final : public shard::ReplicaMemory {
 public:
  Memory(std::shared_ptr<Image> image, DeviceState& state, ShardId shard)
      : image_(std::move(image)), state_(state), overwrite_count_(state.overwrite_count) {
    if (state.words) publisher = {get_replica_words(image_->published_words), *state.words, shard};
  }
  // The device reuses the memory of a replica that has ended.
  ~Memory() override {
    if (!state_.words || state_.is_being_killed) return;
    std::ranges::fill(image_->words, 0);
    image_->replica = ReplicaId::none;
  }

  std::byte* get_address() override { return reinterpret_cast<std::byte*>(image_->words.data()); }
  [[nodiscard]] bool is_intact() const override {
    return ReplicaMemory::is_intact() && overwrite_count_ == state_.overwrite_count;
  }
  bool record_progress(std::uint64_t term, std::uint64_t record_number) override {
    image_->progress = {term, record_number};
    return true;
  }

 private:
  std::shared_ptr<Image> image_;
  DeviceState& state_;
  std::uint64_t overwrite_count_;
};

ShardedPool::ShardedPool(Scheduler& scheduler, SimulatedPool& pool, Recorder& recorder,
                         ShardMap map, const ShardedPoolOptions& options, std::uint64_t seed)
    : scheduler_(scheduler),
      pool_(pool),
      recorder_(recorder),
      options_(options),
      random_(seed),
      map_(std::move(map)),
      states_(map_.device_count),
      checker_(scheduler, pool, recorder,
               [this](DeviceId id) { return find_memory(id, kRootShard); }),
      network_(scheduler, map_.device_count, options.network, random_.draw_bits(), checker_) {
  pool.set_back_end(*this);
  for (DeviceState& state : states_) {
    if (options.is_mapped) state.words = std::make_unique<shard::DeviceWords>();
  }
  for (std::uint32_t id = 0; id < map_.device_count; ++id)
    network_.start_device(DeviceId{id}, map_);
  for (std::uint32_t index = 0; index < map_.get_shard_count(); ++index) {
    const ShardId shard{index};
    const std::shared_ptr<Image> image = create_image();
    for (const PoolRange& range : map_.list_ranges(shard)) {
      std::memcpy(&image->words[to_integer(range.offset) / kWordBytes],
                  pool.get_device().get_address(range.offset), range.size);
    }
    const DeviceId id = map_.get_preferred_devices(shard)[0];
    RACKPOOL_ASSERT(map_.place_head(shard, add_replica(id, shard, ReplicaOrigin::initial, image)));
  }
  network_.schedule_action({}, [this] { run_controller(); });
}

std::shared_ptr<ShardedPool::Image> ShardedPool::create_image() const {
  auto image = std::make_shared<Image>();
  image->words.resize(to_integer(map_.geometry.get_end_offset()) / kWordBytes);
  return image;
}

ChainMember ShardedPool::add_replica(DeviceId id, ShardId shard, ReplicaOrigin origin,
                                     const std::shared_ptr<Image>& image) {
  const ReplicaId replica{random_.draw_bits() | 1};
  if (!network_.get_device(id).server->add_replica(
          shard, replica, origin, std::make_unique<Memory>(image, get_state(id), shard))) {
    return {};
  }
  (origin == ReplicaOrigin::restored ? image->offered_replica : image->replica) = replica;
  get_state(id).images[shard] = image;
  get_state(id).initial_revert_counts[replica] = get_state(id).revert_count;
  return {id, replica};
}

const std::byte* ShardedPool::find_memory(DeviceId id, ShardId shard) {
  const auto found = get_state(id).images.find(shard);
  if (found == get_state(id).images.end()) return nullptr;
  return reinterpret_cast<const std::byte*>(found->second->words.data());
}

bool ShardedPool::is_reachable(DeviceId id) {
  const DeviceNetwork::SimulatedDevice& device = network_.get_device(id);
  return device.server && !device.is_paused && !device.cut.blocks_input &&
         !device.cut.blocks_output;
}

std::optional<ReplicaStatus> ShardedPool::find_status(const ChainMember& member) {
  const shard::ShardServer* const server = network_.get_device(member.device).server.get();
  if (server == nullptr || !member.exists()) return std::nullopt;
  DeviceState& state = get_state(member.device);
  if (state.initial_revert_counts[member.replica] != state.revert_count) return std::nullopt;
  for (const ReplicaStatus& status : server->list_replicas()) {
    if (status.replica == member.replica) return status;
  }
  return std::nullopt;
}

bool ShardedPool::is_serving() {
  return std::ranges::all_of(map_.chains, [this](const ReplicaChain& chain) {
    return std::ranges::all_of(chain.list_members(), [&](const ChainMember& member) {
      return !member.exists() || (is_reachable(member.device) &&
                                  find_status(member).value_or(ReplicaStatus{}).term == chain.term);
    });
  });
}

bool ShardedPool::is_settled() {
  for (std::uint32_t id = 0; id < map_.device_count; ++id) {
    if (!is_reachable(DeviceId{id}) ||
        network_.get_device(DeviceId{id}).server->get_map()->version != map_.version)
      return false;
  }
  return map_.is_redundant() && is_serving();
}

bool ShardedPool::is_expendable(DeviceId id) {
  return std::ranges::all_of(map_.chains, [&](const ReplicaChain& chain) {
    if (chain.head.device == id) return chain.is_tail_complete && find_status(chain.tail);
    return !chain.is_tail_complete || chain.tail.device != id || find_status(chain.head);
  });
}

// A record is committed exactly when the last member of a chain has it.
void ShardedPool::check_replicas() {
  for (std::uint32_t index = 0; index < map_.get_shard_count(); ++index) {
    const ReplicaChain& chain = map_.chains[index];
    const ChainMember& member = chain.tail.exists() ? chain.tail : chain.head;
    const std::optional<ReplicaStatus> status = find_status(member);
    if (!chain.is_lost && !chain.joiner.exists() && chain.is_complete_member(member.replica) &&
        status && status->term == chain.term) {
      checker_.check_replica(map_, ShardId{index}, find_memory(member.device, ShardId{index}));
    }
  }
}

Duration ShardedPool::draw_map_delay() {
  if (random_.draw_percent(50)) return random_.draw_duration(options_.max_map_delay);
  return random_.draw_logarithmic(options_.network.latency, options_.max_map_delay);
}

// Devices see the maps late, in any order, and not while they are cut off from the others.
void ShardedPool::publish_map() {
  if (std::exchange(published_version_, map_.version) == map_.version) return;
  const auto map = std::make_shared<ShardMap>(ShardMap::decode(map_.encode()).value());
  for (std::uint32_t index = 0; index < map_.get_shard_count(); ++index) {
    RACKPOOL_TRACE(recorder_, "map ", map_.version, ": ", map_.describe_shard(ShardId{index}),
                   " in term ", map_.chains[index].term,
                   map_.chains[index].is_tail_complete ? ", redundant" : "");
  }
  check_replicas();
  for (std::uint32_t id = 0; id < map_.device_count; ++id) {
    DeviceNetwork::SimulatedDevice& device = network_.get_device(DeviceId{id});
    network_.schedule_action(
        draw_map_delay(),
        [&device, map] {
          if (device.server) device.server->adopt_map(*map);
        },
        [&device] {
          return device.is_paused || (device.cut.blocks_input && device.cut.affects_devices);
        });
  }
}

void ShardedPool::set_paused(DeviceId id, bool is_paused) {
  network_.get_device(id).is_paused = is_paused;
  network_.release_messages();
}

void ShardedPool::set_cut(DeviceId id, const Cut& cut) {
  network_.get_device(id).cut = cut;
  network_.release_messages();
}

void ShardedPool::kill_device(DeviceId id, bool is_silent) {
  get_state(id).is_being_killed = true;
  network_.kill_device(id, is_silent);
  get_state(id).is_being_killed = false;
}

void ShardedPool::restart_device(DeviceId id) {
  network_.start_device(id, map_);
  for (const auto& [shard, image] : std::exchange(get_state(id).images, {})) {
    if (map_.get_chain(shard).is_complete_member(image->replica))
      add_replica(id, shard, ReplicaOrigin::restored, image);
  }
}

void ShardedPool::save_memory(DeviceId id) {
  DeviceState& state = get_state(id);
  state.saved_images.clear();
  for (const auto& [shard, image] : state.images) state.saved_images[shard] = *image;
}

void ShardedPool::revert_memory(DeviceId id) {
  DeviceState& state = get_state(id);
  ++state.revert_count;
  if (state.words && network_.get_device(id).server && random_.draw_percent(50)) {
    ++state.overwrite_count;
  } else if (state.words) {
    ++state.words->reset_count;
    for (shard::DeviceWords::Shard& shard : state.words->shards) shard.change_count = 0;
  }
  // Nodes keep their mappings.
  for (const auto& [shard, image] : state.images) {
    const auto saved = state.saved_images.find(shard);
    const bool is_saved = saved != state.saved_images.end();
    std::ranges::fill(image->words, 0);
    if (is_saved) std::ranges::copy(saved->second.words, image->words.begin());
    image->published_words = is_saved ? saved->second.published_words : Image().published_words;
    image->replica = ReplicaId::none;
  }
  if (network_.get_device(id).server) return;
  state.images.clear();
  for (auto& [shard, image] : std::exchange(state.saved_images, {}))
    state.images[shard] = std::make_shared<Image>(std::move(image));
}

void ShardedPool::suspect_device(DeviceId id) {
  for (std::uint32_t index = 0; index < map_.get_shard_count(); ++index) {
    const ReplicaChain chain = map_.chains[index];
    for (const ChainMember& member : chain.list_members()) {
      if (member.device == id) remove_member(ShardId{index}, member);
    }
  }
  publish_map();
}

void ShardedPool::run_controller() {
  for (std::uint32_t index = 0; index < map_.device_count; ++index) {
    const DeviceNetwork::SimulatedDevice& device = network_.get_device(DeviceId{index});
    if (is_reachable(DeviceId{index})) states_[index].last_reachable_time = scheduler_.get_time();
    if (device.server && !device.is_paused) device.server->handle_tick();
  }
  for (std::uint32_t index = 0; index < map_.get_shard_count(); ++index) {
    remove_failed_members(ShardId{index});
    restore_shard(ShardId{index});
    if (random_.draw_percent(30)) repair_shard(ShardId{index});
    finish_move(ShardId{index});
  }
  publish_map();
  network_.schedule_action(shard::ShardServer::kTickInterval, [this] { run_controller(); });
}

// A survivor without its replica would make the failover safe, but final.
void ShardedPool::remove_member(ShardId shard, const ChainMember& member) {
  const ReplicaChain chain = map_.get_chain(shard);
  const ChainMember& survivor = member == chain.head ? chain.tail : chain.head;
  if (!is_reachable(survivor.device) || !find_status(survivor) ||
      !map_.remove_member(shard, member.replica)) {
    return;
  }
  if (chain.joiner.exists()) RACKPOOL_COUNT_CASE("devices.move_abandoned");
  if (member == chain.head) {
    RACKPOOL_COUNT_CASE("devices.head_removed");
  } else if (chain.is_tail_complete) {
    RACKPOOL_COUNT_CASE("devices.tail_removed");
  } else {
    RACKPOOL_COUNT_CASE("devices.copy_abandoned");
  }
}

void ShardedPool::remove_failed_members(ShardId shard) {
  const ReplicaChain chain = map_.get_chain(shard);
  for (const ChainMember& member : chain.list_members()) {
    const Duration silence = scheduler_.get_time() - get_state(member.device).last_reachable_time;
    if (is_reachable(member.device) ? !find_status(member) : silence >= options_.detection_time)
      remove_member(shard, member);
  }
}

void ShardedPool::restore_shard(ShardId shard) {
  const ReplicaChain chain = map_.get_chain(shard);
  if (chain.is_lost) return;
  ChainMember previous;
  Image* latest_image = nullptr;
  for (const ChainMember& member : {chain.tail, chain.head}) {
    if (!chain.is_complete_member(member.replica)) continue;
    if (!is_reachable(member.device) || find_status(member)) return;
    const auto& images = get_state(member.device).images;
    const auto found = images.find(shard);
    if (found != images.end() && found->second->replica == member.replica &&
        (latest_image == nullptr || latest_image->progress < found->second->progress)) {
      previous = member;
      latest_image = found->second.get();
    }
  }
  if (latest_image == nullptr) {
    if (map_.mark_lost(shard)) RACKPOOL_COUNT_CASE("devices.shard_lost");
    return;
  }
  RACKPOOL_COUNT_CASE("devices.shard_restored");
  if (on_restore) on_restore();
  checker_.commit_records(shard, latest_image->progress.first, latest_image->progress.second);
  latest_image->replica = latest_image->offered_replica;
  RACKPOOL_ASSERT(
      map_.restore_head(shard, previous.replica, {previous.device, latest_image->replica}));
}

void ShardedPool::repair_shard(ShardId shard) {
  const ReplicaChain chain = map_.get_chain(shard);
  if (chain.is_lost || chain.is_tail_complete) return;
  if (!chain.tail.exists()) {
    const DeviceId id{static_cast<std::uint32_t>(random_.draw_below(map_.device_count))};
    if (id == chain.head.device || !is_reachable(id)) return;
    const ChainMember tail = add_replica(id, shard, ReplicaOrigin::empty, create_image());
    if (tail.exists()) RACKPOOL_ASSERT(map_.add_tail(shard, tail));
    return;
  }
  const std::optional<ReplicaStatus> status =
      find_status(random_.draw_percent(50) ? chain.head : chain.tail);
  if (!status || !status->is_copy_complete) return;
  network_.schedule_action(draw_map_delay(), [this, shard, term = status->term] {
    if (map_.complete_tail(shard, term)) RACKPOOL_COUNT_CASE("devices.copy_completed");
    publish_map();
  });
}

void ShardedPool::move_replica(DeviceId id) {
  const ShardId shard{static_cast<std::uint32_t>(random_.draw_below(map_.get_shard_count()))};
  const ReplicaChain chain = map_.get_chain(shard);
  if (!chain.is_redundant() || chain.joiner.exists() || chain.has_member_on(id) ||
      !is_reachable(id))
    return;
  const ChainMember joiner = add_replica(id, shard, ReplicaOrigin::empty, create_image());
  const ChainMember& leaving = random_.draw_percent(50) ? chain.head : chain.tail;
  if (joiner.exists()) RACKPOOL_ASSERT(map_.begin_move(shard, leaving.replica, joiner));
  publish_map();
}

void ShardedPool::finish_move(ShardId shard) {
  const std::optional<ReplicaStatus> status = find_status(map_.get_chain(shard).joiner);
  if (!status || !status->is_copy_complete) return;
  network_.schedule_action(draw_map_delay(), [this, shard, term = status->term] {
    // As in `remove_member`, the new members should have their replicas.
    const ReplicaChain chain = map_.get_chain(shard);
    if (!find_status(chain.joiner) || !find_status(chain.replaces_head ? chain.tail : chain.head) ||
        !map_.finish_move(shard, term)) {
      return;
    }
    if (chain.replaces_head) RACKPOOL_COUNT_CASE("devices.head_moved");
    if (!chain.replaces_head) RACKPOOL_COUNT_CASE("devices.tail_moved");
    publish_map();
  });
}

}  // namespace rackpool::simulation
