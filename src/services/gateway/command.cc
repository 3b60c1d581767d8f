#include "services/gateway/command.h"

#include <fmt/format.h>

namespace rackpool::gateway {

const Command* find_command(std::string_view name) {
  for (const auto& commands :
       {list_value_commands(), list_connection_commands(), list_transaction_commands()}) {
    for (const Command& command : commands) {
      if (is_keyword(name, command.name)) return &command;
    }
  }
  return nullptr;
}

Status execute_atomically(Client& client, TenantStore& store, std::string_view requests,
                          const std::function<bool(Call&)>& begin_replies) {
  // The encoding of an inline request may exceed what a client could send.
  constexpr RequestLimits kNoLimits{SIZE_MAX, SIZE_MAX, SIZE_MAX};
  const std::size_t output_bytes = client.output.get_size();
  RequestParser parser;
  Transaction transaction(store);
  Call call{{}, client, store, client.make_reply_writer(), &transaction};
  Status status = transaction.run_commands([&] {
    client.output.truncate(output_bytes);
    if (begin_replies && !begin_replies(call)) return;
    for (std::string_view rest = requests;
         parser.parse_request(rest, kNoLimits) == RequestParser::State::complete;
         rest.remove_prefix(parser.get_consumed_bytes())) {
      call.arguments = parser.get_arguments();
      find_command(call.arguments[0])->execute(call);
      if (!transaction.finish_command(client.output.get_size() - output_bytes)) return;
    }
  });
  if (!status) client.output.truncate(output_bytes);
  return status;
}

std::vector<std::string_view> list_distinct_keys(Arguments keys) {
  std::vector<std::string_view> distinct_keys(keys.begin(), keys.end());
  std::ranges::sort(distinct_keys);
  distinct_keys.erase(std::ranges::unique(distinct_keys).begin(), distinct_keys.end());
  return distinct_keys;
}

void encode_request(Arguments arguments, ByteQueue& output) {
  ReplyWriter writer(output, 2);
  writer.begin_array(arguments.size());
  for (const std::string_view argument : arguments) writer.add_bulk(argument);
}

std::string format_unknown_command_error(Arguments arguments) {
  constexpr std::size_t kMaxQuotedBytes = 128;
  const auto truncate_text = [](std::string_view text, std::size_t size) {
    return text.substr(0, std::min(text.find('\0'), size));
  };
  std::string quoted;
  for (const std::string_view argument : arguments.subspan(1)) {
    if (quoted.size() >= kMaxQuotedBytes) break;
    quoted += fmt::format("'{}' ", truncate_text(argument, kMaxQuotedBytes - quoted.size()));
  }
  return fmt::format("ERR unknown command '{}', with args beginning with: {}",
                     truncate_text(arguments[0], kMaxQuotedBytes), quoted);
}

std::string format_arity_error(std::string_view command_name) {
  return fmt::format("ERR wrong number of arguments for '{}' command", command_name);
}

}  // namespace rackpool::gateway
