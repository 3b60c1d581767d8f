#include "core/fabric/transport/tcp/tcp_fabric.h"

#include "core/base/errors.h"
#include "core/fabric/cache/emulated_port.h"
#include "core/fabric/pool_file/pool_file.h"
#include "core/fabric/transport/tcp/tcp_link.h"

namespace rackpool::tcp {
namespace {

// For everything that has no lease to take a timeout from.
constexpr Duration kInspectionTimeout = std::chrono::seconds(5);

struct OpenConnection {
  std::unique_ptr<Connection> connection;
  OpenResponse response;
};

Result<OpenConnection> open_connection(const std::shared_ptr<Dialer>& dialer,
                                       SpareConnection& spare, const OpenRequest& request,
                                       Duration timeout) {
  std::unique_ptr<Connection> connection = spare.exchange(nullptr);
  if (!connection || connection->has_peer_closed())
    connection = std::make_unique<Connection>(dialer);
  connection->set_deadline(add_saturating(get_system_runtime().get_time(), timeout));
  RACKPOOL_ASSIGN(response, connection->open(request));
  return OpenConnection{std::move(connection), response};
}

class TcpFabric final : public EmulatedFabric {
 public:
  TcpFabric(std::shared_ptr<Dialer> dialer, std::shared_ptr<SpareConnection> spare,
            const Geometry& geometry)
      : dialer_(std::move(dialer)), spare_(std::move(spare)), geometry_(geometry) {}

  [[nodiscard]] const Geometry& get_geometry() const override { return geometry_; }

  [[nodiscard]] Result<std::unique_ptr<Link>> attach(const AttachOptions& options) override {
    RACKPOOL_ASSIGN(first_record_word, options.make_first_record_word());
    const OpenRequest request{.role = OpenRequest::Role::attach,
                              .pool_id = geometry_.pool_id,
                              .incarnation = options.predecessor,
                              .first_record_word = first_record_word,
                              .node_id = options.node_id};
    const Duration timeout =
        options.link_timeout > Duration::zero() ? options.link_timeout : kInspectionTimeout;
    RACKPOOL_ASSIGN(opened, open_connection(dialer_, *spare_, request, timeout));
    const OpenRequest join_request{.role = OpenRequest::Role::join,
                                   .pool_id = geometry_.pool_id,
                                   .incarnation = opened.response.incarnation};
    return std::make_unique<TcpLink>(dialer_, std::move(opened.connection), join_request,
                                     opened.response, options);
  }

  [[nodiscard]] Result<std::unique_ptr<Link>> open_inspection_link() override {
    const OpenRequest request{.pool_id = geometry_.pool_id};
    RACKPOOL_ASSIGN(opened, open_connection(dialer_, *spare_, request, kInspectionTimeout));
    return std::make_unique<TcpLink>(dialer_, std::move(opened.connection), request,
                                     opened.response,
                                     AttachOptions{.link_timeout = kInspectionTimeout}, spare_);
  }

  [[nodiscard]] Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) override {
    RACKPOOL_ASSIGN(opened, open_connection(dialer_, *spare_, {.pool_id = geometry_.pool_id},
                                            kInspectionTimeout));
    const FaultRequest request{node_id, static_cast<std::uint32_t>(fault), amount.count()};
    RACKPOOL_TRY(
        opened.connection->exchange_frame(FrameType::inject_fault, get_wire_bytes(request), {}));
    spare_->exchange(std::move(opened.connection));
    return {};
  }

 private:
  std::shared_ptr<Dialer> dialer_;
  std::shared_ptr<SpareConnection> spare_;
  Geometry geometry_;
};

}  // namespace
}  // namespace rackpool::tcp

namespace rackpool {

Result<std::shared_ptr<Fabric>> open_tcp_fabric(
    const std::string& address, const std::filesystem::path& credentials_directory) {
  RACKPOOL_ASSIGN(dialer, tcp::create_dialer(address, credentials_directory));
  auto spare = std::make_shared<tcp::SpareConnection>();
  RACKPOOL_ASSIGN(opened, tcp::open_connection(dialer, *spare, {}, tcp::kInspectionTimeout));
  RACKPOOL_TRY(validate_geometry(opened.response.geometry));
  spare->exchange(std::move(opened.connection));
  return std::make_shared<tcp::TcpFabric>(std::move(dialer), std::move(spare),
                                          opened.response.geometry);
}

}  // namespace rackpool
