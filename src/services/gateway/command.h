// The commands that the gateway implements.
#pragma once

#include "services/gateway/transaction.h"

namespace rackpool::gateway {

inline constexpr std::string_view kSyntaxError = "ERR syntax error";
inline constexpr std::string_view kIntegerError = "ERR value is not an integer or out of range";

// One execution of a command, which adds exactly one reply.
struct Call {
  Arguments arguments;
  Client& client;
  TenantStore& store;
  ReplyWriter reply;
  // Set for a command of the kinds `value` and `counter`.
  Transaction* transaction = nullptr;

  // Replies with an error of the pool.
  void fail_with_error(const Error& error) {
    store.record_failure(error);
    reply.add_error(error);
  }
};

struct Command {
  enum class Kind {
    // These two access keys only through the transaction, and so may run several times. Consecutive
    // `counter` commands on one key share a transaction.
    value,
    counter,
    // It has no effect.
    query,
    // It is refused after MULTI.
    connection,
    // The same, and it needs no authentication.
    handshake,
    // It is executed at once also after MULTI.
    control,
  };

  // In lower case.
  std::string_view name;
  // As in Redis: the number of arguments with the name, or the negated minimum.
  int arity;
  Kind kind;
  void (*execute)(Call&);

  [[nodiscard]] bool accepts_count(std::size_t argument_count) const {
    return arity < 0 ? std::cmp_greater_equal(argument_count, -arity)
                     : std::cmp_equal(argument_count, arity);
  }
};

[[nodiscard]] std::span<const Command> list_value_commands();
[[nodiscard]] std::span<const Command> list_connection_commands();
[[nodiscard]] std::span<const Command> list_transaction_commands();
// Returns those with which `arguments` would authenticate, if they are an AUTH or a HELLO.
[[nodiscard]] std::optional<Credentials> find_credentials(Arguments arguments);
void execute_scan(Call& call);
// Executes a DEL without atomicity. Unlike a transaction, it works in a full pool and on damaged
// values.
void erase_keys_separately(Call& call);

// Returns null for an unknown name.
[[nodiscard]] const Command* find_command(std::string_view name);
// Executes `requests`, which are valid arrays of commands that may follow MULTI, at
// one instant. After an error, it has added no reply. `begin_replies` precedes each run, and may
// cancel it.
[[nodiscard]] Status execute_atomically(Client& client, TenantStore& store,
                                        std::string_view requests,
                                        const std::function<bool(Call&)>& begin_replies = {});
// Returns them sorted.
[[nodiscard]] std::vector<std::string_view> list_distinct_keys(Arguments keys);
// Appends `arguments` as an array of bulk strings.
void encode_request(Arguments arguments, ByteQueue& output);

// `keyword` is in lower case.
[[nodiscard]] inline bool is_keyword(std::string_view argument, std::string_view keyword) {
  return std::ranges::equal(argument, keyword, [](char character, char expected) {
    return (character >= 'A' && character <= 'Z' ? character | 0x20 : character) == expected;
  });
}
[[nodiscard]] std::string format_unknown_command_error(Arguments arguments);
[[nodiscard]] std::string format_arity_error(std::string_view command_name);

}  // namespace rackpool::gateway
