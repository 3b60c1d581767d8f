// What a back end implements. Only Port calls a Link.
#pragma once

#include <memory>
#include <span>

#include "fabric/geometry.h"
#include "rackpool/pool.h"
#include "rackpool/result.h"

namespace rackpool {

// One uncached operation on an aligned word. A denied operation is dropped and detaches the port.
struct WordOperation {
  enum class Kind : std::uint8_t {
    load,
    // On the node's own record only.
    store,
    // On control words only.
    fetch_add,
    // On control words, and on permission words. A permission changes only if `expected` names no
    // owner, this incarnation or a revoked one, and `operand` names no owner or this incarnation.
    compare_exchange,
  };
  Kind kind = Kind::load;
  PoolOffset offset{};
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
  // Set by the call: the word's previous value, or kAllOnes if the port is detached.
  std::uint64_t result = 0;
};

// Whole lines: `offset` and the size of `bytes` are multiples of kLineBytes.
struct LineRead {
  PoolOffset offset;
  MutableBytes bytes;
};
struct LineWrite {
  PoolOffset offset;
  Bytes bytes;
};

// One incarnation's link to the pool. Each call is one round trip, and is complete on return.
// Once the link is detached, reads return all-ones and writes are dropped. Thread-safe.
class Link {
 public:
  virtual ~Link() = default;

  // Incarnation::none for an inspection link.
  [[nodiscard]] virtual Incarnation get_incarnation() const = 0;
  // Executes `operations` in order. Each one is atomic; the batch is not.
  virtual void execute(std::span<WordOperation> operations) = 0;
  // Reads from any part of the address space. Each aligned word is read atomically.
  virtual void read_lines(std::span<const LineRead> reads) = 0;
  virtual void write_lines(std::span<const LineWrite> writes) = 0;
  // Returns when no operation of `incarnations` can reach the pool again, unless this link is
  // detached. A link may revoke its own incarnation.
  virtual void revoke(std::span<const Incarnation> incarnations) = 0;
  // Latches the detachment without waiting for the pool, and releases blocked callers.
  virtual void detach() = 0;
};

struct AttachOptions {
  NodeId node_id{};
  // The record is zeroed, and its first word set to this, before the port reads as attached.
  std::uint64_t first_record_word = 0;
  // An operation that has waited this long for a stalled or silent link detaches the port.
  Duration link_timeout{};
  // This node's previous incarnation, if any. Attach revokes it first.
  Incarnation predecessor = Incarnation::none;
};

// A pool, whose header has been validated. Thread-safe. Its links may outlive it.
class Fabric {
 public:
  virtual ~Fabric() = default;

  [[nodiscard]] virtual const Geometry& get_geometry() const = 0;
  // Attaches a new incarnation. A previous one that is detached, or whose process or connection is
  // gone, is revoked first. Fails with `conflict` while another incarnation holds the port, and
  // with `unavailable` while the link is cut or stalled.
  [[nodiscard]] virtual Result<std::unique_ptr<Link>> attach(const AttachOptions& options) = 0;
  // Returns a link that can only read, has no port and is not subject to injected faults.
  [[nodiscard]] virtual Result<std::unique_ptr<Link>> open_inspection_link() = 0;
  [[nodiscard]] virtual Status inject_fault(NodeId node_id, LinkFault fault, Duration amount) = 0;
};

// Creates a zero-filled pool file with `geometry`.
[[nodiscard]] Status create_pool_file(const std::filesystem::path& path, const Geometry& geometry);

// Connects to the pool at `location` through the back end that serves it.
[[nodiscard]] Result<std::shared_ptr<Fabric>> open_fabric(const PoolLocation& location);

}  // namespace rackpool
