#include "services/image/storage/pool_access.h"

#include <thread>

#include "core/fabric/port.h"
#include "core/node/access.h"
#include "image/store_fixture.h"

namespace rackpool::image::testing {
namespace {

using namespace std::chrono_literals;

// Null unless the calling thread's link is congested. Receives the sum of that thread's pauses.
thread_local Duration* total_pause = nullptr;

// Pauses for as long as a saturated TCP link does.
class CongestedLink final : public Link {
 public:
  explicit CongestedLink(std::unique_ptr<Link> link) : link_(std::move(link)) {}

  void wait_for_admission(Duration timeout) override {
    if (total_pause == nullptr) return;
    const Duration pause = std::clamp<Duration>(timeout, 0s, 4s);
    *total_pause += pause;
    std::this_thread::sleep_for(pause);
  }

  [[nodiscard]] Incarnation get_incarnation() const override { return link_->get_incarnation(); }
  void execute(std::span<WordOperation> operations) override { link_->execute(operations); }
  void read_lines(std::span<const LineRead> reads) override { link_->read_lines(reads); }
  void write_lines(std::span<const LineWrite> writes) override { link_->write_lines(writes); }
  void revoke(std::span<const Incarnation> incarnations) override { link_->revoke(incarnations); }
  void detach() override { link_->detach(); }
  void register_thread() override { link_->register_thread(); }

 private:
  const std::unique_ptr<Link> link_;
};

class CongestedFabric final : public Fabric {
 public:
  explicit CongestedFabric(std::shared_ptr<Fabric> fabric) : fabric_(std::move(fabric)) {}

  [[nodiscard]] std::unique_ptr<Port> create_port(std::unique_ptr<Link> link, Runtime& runtime,
                                                  CacheMode cache_mode,
                                                  std::size_t cache_bytes) const override {
    return fabric_->create_port(std::make_unique<CongestedLink>(std::move(link)), runtime,
                                cache_mode, cache_bytes);
  }

  [[nodiscard]] const Geometry& get_geometry() const override { return fabric_->get_geometry(); }
  Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    return fabric_->attach(options);
  }
  Result<std::unique_ptr<Link>> open_inspection_link() override {
    return fabric_->open_inspection_link();
  }
  Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    return fabric_->inject_fault(node_id, fault, amount);
  }

 private:
  const std::shared_ptr<Fabric> fabric_;
};

using PoolAccessTest = StoreFixture;

TEST_F(PoolAccessTest, LookupsOnACongestedLinkDoNotDelayATakeover) {
  start_rack(1, 64 << 20);
  Session holder = nodes_[0].open_session().value();
  const auto lock = page_cache::acquire_load_lock(holder, make_shared_key("layer"), {}).value();
  const auto open_congested_fabric = [&]() -> Result<std::shared_ptr<Fabric>> {
    return std::make_shared<CongestedFabric>(open_fabric({directory_}).value());
  };
  Node waiter =
      rackpool::detail::Access::join(open_congested_fabric, get_system_runtime(), {}).value();
  PoolAccess pool(waiter, {});
  const auto probe_two_pages = [&] {
    return pool.probe_page(make_shared_key("proof"), 0, {}).and_then([&](bool) {
      return pool.probe_page(make_shared_key("origin"), 0, {});
    });
  };
  constexpr Duration kStallTimeout = 400ms;
  Duration pause{};
  total_pause = &pause;
  EXPECT_THAT(pool.run_single_flight({.name = "layer",
                                      .is_loaded = probe_two_pages,
                                      .load = [](const auto&) { return Status{}; },
                                      .stall_timeout = kStallTimeout,
                                      .has_partial_results = true}),
              IsOk());
  total_pause = nullptr;
  EXPECT_LT(pause / 1ms, 4000);
}

}  // namespace
}  // namespace rackpool::image::testing
