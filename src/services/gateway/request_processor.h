// Executes the requests in clients' input queues, and appends the replies to their output queues.
// It does no I/O.
//
// It works in rounds. In each, a client contributes its next run of GETs or SETs to a batch, or
// executes one other command. A round's batches are complete before the next round begins, so a
// client's commands take effect in order. Another client's command may delay a batch, so the tokens
// are checked again before it executes.
#pragma once

#include "services/gateway/command.h"
#include "services/gateway/read_batch.h"
#include "services/gateway/write_batch.h"

namespace rackpool::gateway {

// One thread uses it at a time. After an exception it is unusable.
class RequestProcessor {
 public:
  explicit RequestProcessor(TenantStore& store) : store_(store), reads_(store), writes_(store) {}

  // A client that has authenticated as another tenant than the store's needs another processor.
  [[nodiscard]] bool can_continue(const Client& client) const {
    return client.has_request && !client.is_closing && !client.is_paused() &&
           client.tenant.get() == &store_.get_tenant();
  }
  // Runs rounds until no client can continue, one has ended after `deadline`, or the tenant's
  // buffers exceed its share. The store's tokens must have been refreshed, and no client may be
  // revoked.
  // It ends within a round once the tokens need a refresh or have changed, the share is exceeded,
  // or unauthenticated clients have reached `deadline`. It then returns the client whose step was
  // next.
  Client* process_requests(std::span<Client* const> clients, TimePoint deadline);

 private:
  // Finds the wrong passwords among the next requests of `pending_clients_`, in shared round trips.
  // Those requests then need none of their own.
  void screen_authentications();
  void run_step(Client& client);
  // Both start with the parsed request, and return false if that does not belong in the batch.
  bool collect_reads(Client& client, std::string_view input);
  bool collect_writes(Client& client, std::string_view input);
  // Returns nullopt unless the parsed request is an unconditional SET, and zero if it has no time.
  std::optional<Duration> parse_time_to_live();
  // Parses the request at `position` of `input`. Returns whether it is a complete array.
  bool parse_next_array(std::string_view input, std::size_t position);
  // Refreshes the tokens if necessary. Returns whether they are those of the start of the call.
  bool confirm_tokens();
  void execute_batches();
  [[nodiscard]] bool should_end_round(TimePoint deadline) const;
  void refuse_oversized_request(Client& client);

  void execute_request(Client& client, std::string_view input);
  // Returns the error with which the request is refused, if any.
  [[nodiscard]] static std::string check_request(const Client& client, const Command* command,
                                                 Arguments arguments);
  static void queue_request(Client& client, CommandQueue& queue, Arguments arguments);
  void execute_value_command(Call& call, const Command& command, std::string_view input);

  TenantStore& store_;
  // Null while the pool is unusable, in which case every command is executed alone, and fails.
  Session* session_ = nullptr;
  std::uint64_t token_serial_ = 0;
  RequestParser parser_;
  ReadBatch reads_;
  WriteBatch writes_;
  std::vector<Client*> pending_clients_;
  std::uint64_t command_count_ = 0;
};

}  // namespace rackpool::gateway
