// MULTI, EXEC, DISCARD, WATCH and UNWATCH.

#include "services/gateway/command.h"
#include "services/gateway/watches.h"

namespace rackpool::gateway {
namespace {

void execute_multi(Call& call) {
  if (call.client.queue) return call.reply.add_error("ERR MULTI calls can not be nested");
  call.client.queue.emplace();
  call.reply.add_ok();
}

void execute_discard(Call& call) {
  if (!call.client.queue) return call.reply.add_error("ERR DISCARD without MULTI");
  call.client.queue.reset();
  release_watches(call.client, call.store);
  call.reply.add_ok();
}

void execute_queue(Call& call, const CommandQueue& queue) {
  // A renewal would conflict with the transaction, which ends the watches anyway.
  stop_renewals(call.client);
  const auto begin_replies = [&](Call& run) {
    const bool has_change = has_watch_changed(run.client, *run.transaction);
    has_change ? run.reply.add_null_array() : run.reply.begin_array(queue.command_count);
    return !has_change;
  };
  const Status status = execute_atomically(call.client, call.store,
                                           to_text(queue.requests.get_bytes()), begin_replies);
  if (!status) call.fail_with_error(status.error());
}

void execute_exec(Call& call) {
  if (!call.client.queue) return call.reply.add_error("ERR EXEC without MULTI");
  if (call.client.queue->is_aborted) {
    call.reply.add_error("EXECABORT Transaction discarded because of previous errors.");
  } else {
    execute_queue(call, *call.client.queue);
  }
  call.client.queue.reset();
  release_watches(call.client, call.store);
}

void execute_watch(Call& call) {
  Client& client = call.client;
  if (client.queue) return call.reply.add_error("ERR WATCH inside MULTI is not allowed");
  const Status status = add_watches(client, call.store, call.arguments.subspan(1));
  status ? call.reply.add_ok() : call.fail_with_error(status.error());
}

// After MULTI it has no effect, since EXEC checks the watches first.
void execute_unwatch(Call& call) {
  if (!call.client.queue) release_watches(call.client, call.store);
  call.reply.add_ok();
}

using enum Command::Kind;
constexpr auto kCommands = std::to_array<Command>({
    {"multi", 1, control, execute_multi},
    {"exec", 1, control, execute_exec},
    {"discard", 1, control, execute_discard},
    {"watch", -2, control, execute_watch},
    {"unwatch", 1, query, execute_unwatch},
});

}  // namespace

std::span<const Command> list_transaction_commands() { return kCommands; }

}  // namespace rackpool::gateway
