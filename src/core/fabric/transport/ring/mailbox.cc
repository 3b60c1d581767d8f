#include "core/fabric/transport/ring/mailbox.h"

namespace rackpool::ring {

Mailbox::Mailbox(const Device& device, RingOptions options)
    : device_(device), options_(std::move(options)) {}

bool Mailbox::execute_request(const Request& request) {
  return is_valid_request(request) &&
         execute_in_ring(is_lease_thread() && request.writes.empty() ? lease_ring_ : data_ring_,
                         request);
}

bool Mailbox::revoke_incarnations(std::span<const Incarnation> incarnations) {
  std::vector<WordOperation> operations;
  for (const Incarnation incarnation : incarnations)
    operations.push_back({.kind = kRevokeKind, .operand = to_integer(incarnation)});
  // The executor refuses whatever follows this incarnation's own revocation.
  std::ranges::partition(operations, [this](const WordOperation& operation) {
    return operation.operand != to_integer(options_.incarnation);
  });
  return execute_in_ring(lease_ring_, {.operations = operations});
}

bool Mailbox::detach_incarnation(Incarnation incarnation) {
  WordOperation operation{.kind = kDetachKind, .operand = to_integer(incarnation)};
  return execute_in_ring(lease_ring_, {.operations = {&operation, 1}});
}

// A Command would truncate a larger offset or kind to a valid one.
bool Mailbox::is_valid_request(const Request& request) const {
  const auto is_valid_write = [this](const LineWrite& write) {
    return device_.is_line_range(write.offset, write.bytes.size());
  };
  const auto is_valid_operation = [this](const WordOperation& operation) {
    return device_.is_word(operation.offset) &&
           operation.kind <= WordOperation::Kind::chained_compare_exchange;
  };
  return std::ranges::all_of(request.writes, is_valid_write) &&
         std::ranges::all_of(request.operations, is_valid_operation);
}

bool Mailbox::execute_in_ring(RequestRing& ring, const Request& request) {
  ++thread_round_trip_count;
  const std::optional<RequestRing::Ticket> ticket = ring.submit_request(request);
  return ticket && ring.wait_for_completion(*ticket);
}

void post_host_request(std::byte* file_memory, const RingLayout& layout, const MemoryModel& model,
                       Runtime& runtime, HostRequest request) {
  request.nonce = runtime.get_random();
  store_line(model, file_memory + layout.get_host_request(request.nonce % kHostRequestLineCount),
             encode_message(request));
  model.fence_stores();
  if (model.is_coherent()) Doorbells(file_memory, layout).wake_executor();
}

}  // namespace rackpool::ring
