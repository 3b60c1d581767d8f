// Makes one incarnation's changes to the mapped file, so that the node's stray stores cannot.
#pragma once

#include <memory>
#include <span>

#include "core/fabric/pool_file/pool_mapping.h"

namespace rackpool {

// Thread-safe. Each call is complete on return, and checks what Device checks. If the writer fails,
// it replaces its mapping, so the port reads as detached.
class PoolWriter {
 public:
  virtual ~PoolWriter() = default;

  // The mapping for the node's loads.
  [[nodiscard]] virtual PoolMapping& get_mapping() const = 0;
  // Whether the node's threads may write through the Device of that mapping themselves.
  [[nodiscard]] virtual bool is_in_process() const = 0;

  // Takes over the port's thread table. The previous incarnation must have been revoked.
  [[nodiscard]] virtual Status prepare_attach() = 0;
  [[nodiscard]] virtual Status attach(std::uint64_t first_record_word) = 0;
  virtual void register_thread() = 0;
  // Called before the first lease thread starts. Throws if it cannot start a thread.
  virtual void reserve_lease_channel() {}

  virtual void execute(std::span<WordOperation> operations) = 0;
  virtual void write_lines(std::span<const LineWrite> writes) = 0;
  virtual void record_progress() = 0;

  // These two do nothing once the own port is no longer attached.
  virtual void detach(Incarnation incarnation) = 0;
  virtual void begin_revocations(std::span<const Incarnation> incarnations) = 0;
  virtual void finish_revocations(std::span<const Incarnation> incarnations) = 0;

  // Ends all writes, and then does PoolMapping::release_file.
  virtual void release_file() = 0;
};

}  // namespace rackpool
