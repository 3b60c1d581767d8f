// Authentication, and the other commands that clients send when they connect.

#include <fmt/format.h>

#include "services/gateway/command.h"
#include "services/gateway/watches.h"

namespace rackpool::gateway {
namespace {

// Clients choose their commands by it.
constexpr std::string_view kRedisVersion = "7.0.0";
constexpr std::string_view kDefaultTenant = "default";
constexpr std::size_t kMaxClientNameBytes = 1024;

// After a failure it has replied, and the client keeps its previous tenant.
bool authenticate_client(Call& call, const Credentials& credentials) {
  const auto& [tenant_name, password] = credentials;
  Client& client = call.client;
  const Result<std::vector<TokenHash>> tokens =
      client.has_wrong_password && client.screened_request_count == client.request_count
          ? std::vector<TokenHash>()
          : call.store.find_tokens(tenant_name, client.receive_time);
  if (!tokens) {
    call.fail_with_error(tokens.error());
    return false;
  }
  TenantDirectory& directory = call.store.get_directory();
  const TokenHash hash = hash_password(password);
  if (std::ranges::find(*tokens, hash) == tokens->end()) {
    ++directory.get_counters().failed_authentication_count;
    call.reply.add_error("WRONGPASS invalid username-password pair or user is disabled.");
    return false;
  }
  if (tenant_name != client.tenant->name) {
    std::shared_ptr<Tenant> tenant = directory.get_tenant(tenant_name);
    Charge charge(tenant->connections);
    if (!charge.try_set_amount(1)) {
      ++directory.get_counters().refused_connection_count;
      client.close_with_error("ERR max number of clients reached");
      return false;
    }
    client.connection_charge = std::move(charge);
    client.buffer_charge = Charge(tenant->buffer_bytes);
    client.tenant = std::move(tenant);
    cancel_watches(client, call.store);
  }
  client.token = hash;
  call.store.expire_tokens();
  client.token_serial = 0;
  return true;
}

void execute_auth(Call& call) {
  const std::optional<Credentials> credentials = find_credentials(call.arguments);
  if (!credentials) return call.reply.add_error(kSyntaxError);
  if (authenticate_client(call, *credentials)) call.reply.add_ok();
}

// Replies with an error unless `name` is valid.
bool check_client_name(Call& call, std::string_view name) {
  if (name.size() > kMaxClientNameBytes) {
    call.reply.add_error(fmt::format("ERR the name exceeds {} bytes", kMaxClientNameBytes));
    return false;
  }
  if (std::ranges::all_of(name, [](char byte) { return byte >= '!' && byte <= '~'; })) return true;
  call.reply.add_error("ERR Client names cannot contain spaces, newlines or special characters.");
  return false;
}

void add_hello_reply(Client& client) {
  ReplyWriter reply = client.make_reply_writer();
  reply.begin_map(7);
  for (const auto* text : {"server", "redis", "version"}) reply.add_bulk(text);
  reply.add_bulk(kRedisVersion);
  reply.add_bulk("proto");
  reply.add_integer(client.protocol_version);
  reply.add_bulk("id");
  reply.add_integer(static_cast<std::int64_t>(client.id));
  for (const auto* text : {"mode", "standalone", "role", "master", "modules"}) reply.add_bulk(text);
  reply.begin_array(0);
}

// HELLO [version [AUTH tenant password] [SETNAME name]]
void execute_hello(Call& call) {
  const Arguments arguments = call.arguments;
  const std::optional<std::int64_t> version =
      arguments.size() > 1 ? parse_decimal(arguments[1]) : call.client.protocol_version;
  if (!version)
    return call.reply.add_error("ERR Protocol version is not an integer or out of range");
  if (*version != 2 && *version != 3)
    return call.reply.add_error("NOPROTO unsupported protocol version");
  std::optional<std::string_view> name;
  for (std::size_t index = 2; index < arguments.size(); ++index) {
    if (is_keyword(arguments[index], "auth") && index + 2 < arguments.size()) {
      index += 2;
    } else if (is_keyword(arguments[index], "setname") && index + 1 < arguments.size()) {
      name = arguments[++index];
      if (!check_client_name(call, *name)) return;
    } else {
      return call.reply.add_error(
          fmt::format("ERR Syntax error in HELLO option '{}'", arguments[index].substr(0, 128)));
    }
  }
  if (const auto credentials = find_credentials(arguments);
      credentials && !authenticate_client(call, *credentials))
    return;
  if (!call.client.is_authenticated()) {
    return call.reply.add_error(
        "NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO "
        "AUTH <user> <pass> option can be used to authenticate the client and select the RESP "
        "protocol version at the same time");
  }
  if (name) call.client.name = *name;
  call.client.protocol_version = static_cast<int>(*version);
  add_hello_reply(call.client);
}

void execute_quit(Call& call) {
  call.reply.add_ok();
  call.client.is_closing = true;
}

void execute_ping(Call& call) {
  if (call.arguments.size() > 2) return call.reply.add_error(format_arity_error("ping"));
  call.arguments.size() == 2 ? call.reply.add_bulk(call.arguments[1])
                             : call.reply.add_status("PONG");
}

void execute_echo(Call& call) { call.reply.add_bulk(call.arguments[1]); }

void execute_select(Call& call) {
  const std::optional<std::int64_t> index = parse_decimal(call.arguments[1]);
  if (!index) return call.reply.add_error(kIntegerError);
  *index == 0 ? call.reply.add_ok() : call.reply.add_error("ERR DB index is out of range");
}

void refuse_subcommand(Call& call, std::string_view command_name) {
  call.reply.add_error(
      fmt::format("ERR unknown subcommand or wrong number of arguments for '{}|{}'", command_name,
                  call.arguments[1].substr(0, 128)));
}

void execute_client(Call& call) {
  const auto is_subcommand = [&](std::string_view name, std::size_t argument_count) {
    return is_keyword(call.arguments[1], name) && call.arguments.size() == argument_count + 2;
  };
  Client& client = call.client;
  if (is_subcommand("id", 0)) return call.reply.add_integer(static_cast<std::int64_t>(client.id));
  if (is_subcommand("getname", 0))
    return client.name.empty() ? call.reply.add_null() : call.reply.add_bulk(client.name);
  if (is_subcommand("setinfo", 2)) return call.reply.add_ok();
  if (!is_subcommand("setname", 1)) return refuse_subcommand(call, "client");
  if (!check_client_name(call, call.arguments[2])) return;
  client.name = call.arguments[2];
  call.reply.add_ok();
}

// redis-cli asks for the documentation, for its hints.
void execute_command(Call& call) {
  if (call.arguments.size() == 1) return call.reply.begin_array(0);
  if (is_keyword(call.arguments[1], "docs")) return call.reply.begin_map(0);
  refuse_subcommand(call, "command");
}

// redis-benchmark asks for these two settings.
void execute_config(Call& call) {
  if (call.arguments.size() < 3 || !is_keyword(call.arguments[1], "get"))
    return refuse_subcommand(call, "config");
  std::vector<std::pair<std::string_view, std::string_view>> settings{{"save", ""},
                                                                      {"appendonly", "no"}};
  std::erase_if(settings, [&](const auto& setting) {
    return std::ranges::none_of(call.arguments.subspan(2), [&](std::string_view argument) {
      return is_keyword(argument, setting.first);
    });
  });
  call.reply.begin_map(settings.size());
  for (const auto& [name, value] : settings) {
    call.reply.add_bulk(name);
    call.reply.add_bulk(value);
  }
}

// It says nothing about other tenants.
void execute_info(Call& call) {
  struct Section {
    std::string_view name;
    std::string text;
  };
  const std::array<Section, 5> sections{{
      {"server", fmt::format("# Server\r\nredis_version:{}\r\nredis_mode:standalone\r\n"
                             "rackpool_version:" RACKPOOL_VERSION "\r\n",
                             kRedisVersion)},
      {"clients", fmt::format("# Clients\r\nconnected_clients:{}\r\n",
                              call.client.tenant->connections.used.load())},
      {"persistence", "# Persistence\r\nloading:0\r\n"},
      {"replication", "# Replication\r\nrole:master\r\nconnected_slaves:0\r\n"},
      {"cluster", "# Cluster\r\ncluster_enabled:0\r\n"},
  }};
  std::string text;
  for (const Section& section : sections) {
    const auto selects_section = [&](std::string_view word) {
      return is_keyword(word, section.name) || is_keyword(word, "all") ||
             is_keyword(word, "default") || is_keyword(word, "everything");
    };
    if (call.arguments.size() == 1 ||
        std::ranges::any_of(call.arguments.subspan(1), selects_section))
      text += (text.empty() ? "" : "\r\n") + section.text;
  }
  call.reply.add_bulk(text);
}

using enum Command::Kind;
constexpr auto kCommands = std::to_array<Command>({
    {"ping", -1, query, execute_ping},
    {"auth", -2, handshake, execute_auth},
    {"hello", -1, handshake, execute_hello},
    {"quit", -1, handshake, execute_quit},
    {"echo", 2, query, execute_echo},
    {"select", 2, query, execute_select},
    {"client", -2, connection, execute_client},
    {"command", -1, connection, execute_command},
    {"config", -2, connection, execute_config},
    {"info", -1, connection, execute_info},
});

}  // namespace

std::optional<Credentials> find_credentials(Arguments arguments) {
  if (is_keyword(arguments[0], "auth")) {
    if (arguments.size() != 2 && arguments.size() != 3) return std::nullopt;
    return Credentials{arguments.size() == 3 ? arguments[1] : kDefaultTenant, arguments.back()};
  }
  if (!is_keyword(arguments[0], "hello")) return std::nullopt;
  std::optional<Credentials> credentials;
  // The only other option, SETNAME, has one argument.
  for (std::size_t index = 2; index + 2 < arguments.size(); index += 2) {
    if (!is_keyword(arguments[index], "auth")) continue;
    credentials = {arguments[index + 1], arguments[index + 2]};
    ++index;
  }
  return credentials;
}

std::span<const Command> list_connection_commands() { return kCommands; }

}  // namespace rackpool::gateway
