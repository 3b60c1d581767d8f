#include "services/gateway/request_processor.h"

#include <fmt/format.h>

#include <deque>

#include "services/gateway/watches.h"

namespace rackpool::gateway {
namespace {

using State = RequestParser::State;
using Kind = Command::Kind;
using std::chrono::steady_clock;

constexpr std::size_t kMaxMergedCounterCount = 64;
// Each takes a buffer of 3,200 bytes.
constexpr std::size_t kMaxScreenedCount = 1024;
// The requests of a screening have this long to execute, so that they outweigh its round trips.
constexpr Duration kScreenedDuration = std::chrono::milliseconds(5);

// `name` has three lower-case letters.
[[gnu::always_inline]] inline bool has_short_name(Arguments arguments, std::string_view name) {
  const std::string_view word = arguments[0];
  return word.size() == 3 && (word[0] | 0x20) == name[0] && (word[1] | 0x20) == name[1] &&
         (word[2] | 0x20) == name[2];
}

void refuse_request(Client& client, std::string_view error) {
  client.make_reply_writer().add_error(error);
  if (client.queue) client.queue = CommandQueue{.is_aborted = true};
}

// As in Redis, a refused EXEC ends the transaction.
void abort_exec(Client& client, TenantStore& store, std::string_view error) {
  if (error.starts_with("ERR ")) error.remove_prefix(4);
  client.make_reply_writer().add_error(
      fmt::format("EXECABORT Transaction discarded because of: {}", error));
  client.queue.reset();
  release_watches(client, store);
}

}  // namespace

[[gnu::always_inline]] inline bool RequestProcessor::parse_next_array(std::string_view input,
                                                                      std::size_t position) {
  input.remove_prefix(position);
  return input.starts_with('*') && parser_.parse_request(input, kTenantLimits) == State::complete &&
         !parser_.get_arguments().empty();
}

bool RequestProcessor::collect_reads(Client& client, std::string_view input) {
  std::size_t position = 0;
  do {
    const Arguments arguments = parser_.get_arguments();
    if (arguments.size() != 2 || !has_short_name(arguments, "get")) break;
    position += parser_.get_consumed_bytes();
    reads_.add_read(client, arguments[1], position);
  } while (!reads_.is_full() && parse_next_array(input, position));
  return position != 0;
}

// Any unusual time takes the general path, which has the exact errors.
std::optional<Duration> RequestProcessor::parse_time_to_live() {
  const Arguments arguments = parser_.get_arguments();
  if (!has_short_name(arguments, "set")) return std::nullopt;
  if (arguments.size() == 3) return Duration::zero();
  if (arguments.size() != 5) return std::nullopt;
  const bool is_in_seconds = is_keyword(arguments[3], "ex");
  const std::int64_t time = parse_decimal(arguments[4]).value_or(0);
  if ((!is_in_seconds && !is_keyword(arguments[3], "px")) || time <= 0 || time > INT32_MAX)
    return std::nullopt;
  return std::chrono::milliseconds(time) * (is_in_seconds ? 1000 : 1);
}

bool RequestProcessor::collect_writes(Client& client, std::string_view input) {
  std::size_t position = 0;
  do {
    const std::optional<Duration> time_to_live = parse_time_to_live();
    if (!time_to_live) break;
    const Arguments arguments = parser_.get_arguments();
    position += parser_.get_consumed_bytes();
    writes_.add_write(client, arguments[1], arguments[2], *time_to_live, position);
  } while (writes_.can_extend_run() && parse_next_array(input, position));
  return position != 0;
}

bool RequestProcessor::confirm_tokens() {
  store_.refresh_tokens(steady_clock::now());
  session_ = store_.get_session().value_or(nullptr);
  return session_ != nullptr && store_.get_token_serial() == token_serial_;
}

// The reads come first, since only writes wait for space.
void RequestProcessor::execute_batches() {
  if (!reads_.is_empty() && confirm_tokens()) command_count_ += reads_.execute_reads(*session_);
  if (!writes_.is_empty() && confirm_tokens()) command_count_ += writes_.execute_writes(*session_);
  reads_.clear_reads();
  writes_.clear_writes();
}

std::string RequestProcessor::check_request(const Client& client, const Command* command,
                                            Arguments arguments) {
  if (command == nullptr) return format_unknown_command_error(arguments);
  if (!command->accepts_count(arguments.size())) return format_arity_error(command->name);
  if (!client.is_authenticated() && command->kind != Kind::handshake)
    return "NOAUTH Authentication required.";
  if (client.queue && command->name != "quit" &&
      (command->kind == Kind::connection || command->kind == Kind::handshake))
    return "ERR Command not allowed inside a transaction";
  return {};
}

void RequestProcessor::queue_request(Client& client, CommandQueue& queue, Arguments arguments) {
  if (!queue.is_aborted) encode_request(arguments, queue.requests);
  if (queue.requests.get_size() > kTenantLimits.max_request_bytes) {
    return refuse_request(client, fmt::format("ERR the transaction exceeds {} bytes",
                                              kTenantLimits.max_request_bytes));
  }
  ++queue.command_count;
  client.make_reply_writer().add_status("QUEUED");
}

void RequestProcessor::execute_value_command(Call& call, const Command& command,
                                             std::string_view input) {
  const std::size_t first_bytes = parser_.get_consumed_bytes();
  const bool is_erase = command.name == "del" || command.name == "unlink";
  if (is_erase &&
      (call.arguments.size() == 2 || call.arguments.size() > 1 + kMaxAtomicWriteCount)) {
    erase_keys_separately(call);
    return call.client.take_requests(1, first_bytes);
  }
  std::size_t count = 1;
  std::size_t position = first_bytes;
  ByteQueue encoded;
  if (parser_.is_inline()) {
    encode_request(call.arguments, encoded);
  } else if (command.kind == Kind::counter) {
    for (const std::string_view key = call.arguments[1];
         count < kMaxMergedCounterCount && parse_next_array(input, position); ++count) {
      const Arguments next = parser_.get_arguments();
      const Command* const next_command = find_command(next[0]);
      if (next_command == nullptr || next_command->kind != Kind::counter ||
          !next_command->accepts_count(next.size()) || next[1] != key)
        break;
      position += parser_.get_consumed_bytes();
    }
  }
  const Status status = execute_atomically(
      call.client, store_,
      encoded.get_size() != 0 ? to_text(encoded.get_bytes()) : input.substr(0, position));
  if (is_erase && (has_error(status, ErrorCode::full) || has_error(status, ErrorCode::corrupt))) {
    erase_keys_separately(call);
  } else if (!status) {
    for (std::size_t index = 0; index < count; ++index) call.fail_with_error(status.error());
  }
  command_count_ += count - 1;
  call.client.take_requests(count, position);
}

void RequestProcessor::execute_request(Client& client, std::string_view input) {
  ++command_count_;
  Call call{parser_.get_arguments(), client, store_, client.make_reply_writer()};
  const Command* const command = find_command(call.arguments[0]);
  if (const std::string error = check_request(client, command, call.arguments); !error.empty()) {
    command != nullptr && command->name == "exec" ? abort_exec(client, store_, error)
                                                  : refuse_request(client, error);
  } else if (client.queue && command->kind != Kind::control && command->kind != Kind::handshake) {
    queue_request(client, *client.queue, call.arguments);
  } else if (command->kind == Kind::value || command->kind == Kind::counter) {
    return execute_value_command(call, *command, input);
  } else {
    // An authentication may replace the session.
    if (command->kind == Kind::handshake) execute_batches();
    command->execute(call);
    if (command->kind == Kind::handshake) session_ = store_.get_session().value_or(nullptr);
  }
  client.take_requests(1, parser_.get_consumed_bytes());
}

// A request whose name has not arrived may be a WATCH.
void RequestProcessor::refuse_oversized_request(Client& client) {
  const Arguments arguments = parser_.get_arguments();
  client.has_failed_watch |= arguments.empty() || is_keyword(arguments[0], "watch");
  refuse_request(client, parser_.get_error());
  client.remainder = parser_.get_remainder();
}

void RequestProcessor::run_step(Client& client) {
  const std::string_view input = to_text(client.input.get_bytes());
  const bool is_discarding = !client.remainder.is_empty();
  const RequestLimits& limits = client.is_authenticated() ? kTenantLimits : kUnauthenticatedLimits;
  const State state = is_discarding ? parser_.discard_remainder(input, client.remainder)
                                    : parser_.parse_request(input, limits);
  if (state == State::complete && !is_discarding && !parser_.get_arguments().empty()) [[likely]] {
    const bool may_batch = !std::exchange(client.reads_singly, false) && session_ != nullptr &&
                           !client.queue && !parser_.is_inline();
    if (!may_batch || !(collect_reads(client, input) || collect_writes(client, input)))
      return execute_request(client, input);
    if (reads_.is_full() || writes_.is_full()) execute_batches();
    return;
  }
  if (state == State::malformed || (state == State::oversized && !client.is_authenticated())) {
    ++store_.get_directory().get_counters().dropped_connection_count;
    return client.close_with_error(parser_.get_error());
  }
  if (state == State::oversized) refuse_oversized_request(client);
  if (const std::size_t bytes = parser_.get_consumed_bytes(); bytes != 0)
    client.take_requests(1, bytes);
  if (state == State::incomplete) client.has_request = false;
}

void RequestProcessor::screen_authentications() {
  std::vector<Client*> clients;
  // The arguments of an inline request are valid only until the next is parsed.
  std::deque<std::string> copies;
  std::vector<Credentials> credentials;
  for (Client* client : pending_clients_) {
    if (clients.size() == kMaxScreenedCount) break;
    if (client->screened_request_count == client->request_count || !client->remainder.is_empty() ||
        parser_.parse_request(to_text(client->input.get_bytes()), kUnauthenticatedLimits) !=
            State::complete ||
        parser_.get_arguments().empty())
      continue;
    const std::optional<Credentials> found = find_credentials(parser_.get_arguments());
    if (!found) continue;
    clients.push_back(client);
    credentials.push_back(
        {copies.emplace_back(found->tenant), copies.emplace_back(found->password)});
  }
  if (clients.size() < 2) return;
  const std::vector<bool> results =
      store_.find_wrong_passwords(credentials).value_or(std::vector<bool>(clients.size()));
  for (std::size_t index = 0; index < clients.size(); ++index) {
    clients[index]->screened_request_count = clients[index]->request_count;
    clients[index]->has_wrong_password = results[index];
  }
}

// All tenants' new connections share the loop of the unauthenticated ones.
bool RequestProcessor::should_end_round(TimePoint deadline) const {
  const Tenant& tenant = store_.get_tenant();
  if (tenant.buffer_bytes.is_exceeded() || store_.get_token_serial() != token_serial_) return true;
  const TimePoint now = steady_clock::now();
  return tenant.name.empty() ? now >= deadline : session_ != nullptr && store_.needs_refresh(now);
}

Client* RequestProcessor::process_requests(std::span<Client* const> clients, TimePoint deadline) {
  session_ = store_.get_session().value_or(nullptr);
  token_serial_ = store_.get_token_serial();
  pending_clients_.assign(clients.begin(), clients.end());
  Client* next_client = nullptr;
  bool has_run_step = false;
  const bool is_unauthenticated = store_.get_tenant().name.empty();
  for (bool is_first_round = true; next_client == nullptr; is_first_round = false) {
    std::erase_if(pending_clients_,
                  [this](const Client* client) { return !can_continue(*client); });
    if (pending_clients_.empty() || (!is_first_round && steady_clock::now() >= deadline)) break;
    if (is_unauthenticated) {
      screen_authentications();
      if (is_first_round) deadline = std::max(deadline, steady_clock::now() + kScreenedDuration);
    }
    for (Client* client : pending_clients_) {
      if (std::exchange(has_run_step, true) && should_end_round(deadline)) {
        next_client = client;
        break;
      }
      run_step(*client);
      client->update_buffer_charge();
    }
    execute_batches();
    if (Client* const client = writes_.take_unanswered_client()) next_client = client;
  }
  if (command_count_ != 0)
    store_.get_directory().get_counters().command_count += std::exchange(command_count_, 0);
  return next_client;
}

}  // namespace rackpool::gateway
