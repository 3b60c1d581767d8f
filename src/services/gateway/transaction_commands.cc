// MULTI, EXEC, DISCARD, WATCH and UNWATCH.

#include "services/gateway/command.h"

namespace rackpool::gateway {
namespace {

// Estimates a node of WatchedKeys.
constexpr std::size_t kWatchOverheadBytes = 96;

void execute_multi(Call& call) {
  if (call.client.queue) return call.reply.add_error("ERR MULTI calls can not be nested");
  call.client.queue.emplace();
  call.reply.add_ok();
}

void execute_discard(Call& call) {
  if (!call.client.queue) return call.reply.add_error("ERR DISCARD without MULTI");
  call.client.queue.reset();
  call.client.clear_watches();
  call.reply.add_ok();
}

void execute_queue(Call& call, const CommandQueue& queue) {
  const auto begin_replies = [&](Call& run) {
    bool has_change = false;
    for (const auto& [key, version] : run.client.watched_keys)
      has_change |= run.transaction->find_version(key) != version;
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
  call.client.clear_watches();
}

void execute_watch(Call& call) {
  Client& client = call.client;
  if (client.queue) return call.reply.add_error("ERR WATCH inside MULTI is not allowed");
  const Arguments keys = call.arguments.subspan(1);
  std::vector<Version> versions(keys.size());
  Transaction transaction(call.store);
  const Status status = transaction.run_commands([&] {
    std::ranges::transform(keys, versions.begin(),
                           [&](std::string_view key) { return transaction.find_version(key); });
  });
  if (!status) return call.fail_with_error(status.error());
  for (std::size_t index = 0; index < keys.size(); ++index) {
    if (client.watched_keys.try_emplace(std::string(keys[index]), versions[index]).second)
      client.watched_bytes += keys[index].size() + kWatchOverheadBytes;
  }
  call.reply.add_ok();
}

// After MULTI it has no effect, since EXEC checks the watches first.
void execute_unwatch(Call& call) {
  if (!call.client.queue) call.client.clear_watches();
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
