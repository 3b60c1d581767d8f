#include <gtest/gtest.h>

#include "core/fabric/cache/emulated_port.h"
#include "core/fabric/transport/file/file_fabric.h"
#include "core/node/access.h"
#include "core/node/member.h"
#include "support/wait_until.h"

#include "core/rack_fixture.h"

namespace rackpool::test {
namespace {

// Its first release fails, as that of a TCP link does while a round trip holds a connection.
class BusyLink final : public Link {
 public:
  BusyLink(std::unique_ptr<Link> link, std::atomic<int>& release_count)
      : link_(std::move(link)), release_count_(release_count) {}

  [[nodiscard]] Incarnation get_incarnation() const override { return link_->get_incarnation(); }
  void execute(std::span<WordOperation> operations) override { link_->execute(operations); }
  void read_lines(std::span<const LineRead> reads) override { link_->read_lines(reads); }
  void write_lines(std::span<const LineWrite> writes) override { link_->write_lines(writes); }
  void revoke(std::span<const Incarnation> incarnations) override { link_->revoke(incarnations); }
  void detach() override { link_->detach(); }
  void register_thread() override { link_->register_thread(); }
  bool try_release_mappings() override { return ++release_count_ > 1; }

 private:
  std::unique_ptr<Link> link_;
  std::atomic<int>& release_count_;
};

class BusyLinkFabric final : public EmulatedFabric {
 public:
  explicit BusyLinkFabric(std::shared_ptr<Fabric> fabric) : fabric_(std::move(fabric)) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return fabric_->get_geometry(); }
  Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    return std::make_unique<BusyLink>(get_or_throw(fabric_->attach(options)), release_count_);
  }
  Result<std::unique_ptr<Link>> open_inspection_link() override {
    return fabric_->open_inspection_link();
  }
  Status inject_fault(NodeId /*node_id*/, LinkFault /*fault*/, Duration /*amount*/) override {
    return {};
  }
  [[nodiscard]] int get_release_count() const { return release_count_; }

 private:
  std::shared_ptr<Fabric> fabric_;
  std::atomic<int> release_count_ = 0;
};

using LinkReleaseTest = RackFixture;

TEST_F(LinkReleaseTest, FailedReleaseIsRepeatedAfterTheRejoin) {
  ASSERT_THAT(create_pool(directory_ / "pool", {.pool_bytes = 64 * kMebibyte}), IsOk());
  const auto fabric = std::make_shared<BusyLinkFabric>(
      get_or_throw(open_file_fabric(get_or_throw(PoolFile::open(directory_ / "pool")))));
  Node node = get_or_throw(detail::Access::join([&] { return std::shared_ptr<Fabric>(fabric); },
                                                get_system_runtime(), {}));
  const std::shared_ptr<Member> member = detail::Access::get_member(node);
  member->port.detach();
  EXPECT_TRUE(wait_until([&] { return fabric->get_release_count() > 1; }));
}

}  // namespace
}  // namespace rackpool::test
