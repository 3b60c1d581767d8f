#include "rack_clients.h"

#include <future>

#include "core/base/errors.h"
#include "rackpool/page_cache.h"

namespace rackpool::tcp_benchmark {
namespace {

constexpr std::string_view kTenant = "tenant";

PageSource make_page_source(const Settings& settings) {
  return {
      {kTenant, "content"}, settings.content_bytes, [](std::uint64_t offset, MutableBytes output) {
        fill_content(offset, output);
        return Status{};
      }};
}

class PutBatch {
 public:
  PutBatch(std::size_t size, std::size_t value_bytes)
      : keys_(size), values_(size * value_bytes), writes_(size) {}

  template <typename Generator>
  std::size_t put_values(Session& session, Generator generate_key_index) {
    const std::size_t value_bytes = values_.size() / writes_.size();
    for (std::size_t index = 0; index < writes_.size(); ++index) {
      const std::uint64_t key_index = generate_key_index();
      const MutableBytes value = std::span(values_).subspan(index * value_bytes, value_bytes);
      keys_[index] = make_key(key_index);
      fill_content(key_index * value_bytes, value);
      writes_[index].key = {kTenant, {keys_[index].data(), kKeyBytes}};
      writes_[index].value = value;
    }
    get_or_throw(session.put_batch(writes_));
    return writes_.size();
  }

 private:
  std::vector<std::array<char, kKeyBytes>> keys_;
  std::vector<std::byte> values_;
  std::vector<Write> writes_;
};

}  // namespace

void RackClients::join_nodes(const PoolLocation& location, std::uint32_t first_node,
                             std::size_t node_count) {
  for (std::uint32_t index = 0; index < node_count; ++index) {
    nodes_.push_back(
        get_or_throw(Node::join({.location = location, .node_id = NodeId{first_node + index}})));
  }
}

void RackClients::load_data() {
  std::vector<std::future<void>> loads;
  loads.reserve(nodes_.size());
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    loads.push_back(std::async(std::launch::async, &RackClients::load_share, this, index));
  }
  for (auto& load : loads) load.get();
}

void RackClients::load_share(std::size_t node_index) {
  Session session = get_or_throw(nodes_[node_index].open_session());
  constexpr std::size_t kLoadBatchSize = 256;
  PutBatch batch(kLoadBatchSize, settings_.value_bytes);
  for (std::uint64_t index = node_index; index < settings_.key_count;)
    batch.put_values(
        session, [&] { return std::exchange(index, index + nodes_.size()) % settings_.key_count; });
  constexpr std::size_t kLoadBytes = std::size_t{1} << 20;
  std::vector<std::byte> buffer(kLoadBytes);
  const std::uint64_t read_count = settings_.content_bytes / kLoadBytes;
  for (std::uint64_t index = read_count * node_index / nodes_.size();
       index < read_count * (node_index + 1) / nodes_.size(); ++index) {
    get_or_throw(
        page_cache::read(session, make_page_source(settings_), index * kLoadBytes, buffer));
  }
}

Step RackClients::make_batch_step(std::size_t node_index, Operation operation,
                                  std::size_t batch_size) {
  return operation == Operation::get ? make_lookup_step(node_index, batch_size)
                                     : make_put_step(node_index, batch_size);
}

Step RackClients::make_put_step(std::size_t node_index, std::size_t batch_size) {
  return [session = std::make_shared<Session>(get_or_throw(nodes_[node_index].open_session())),
          key_count = settings_.key_count,
          batch = PutBatch(batch_size, settings_.value_bytes)](std::mt19937_64& generator) mutable {
    return batch.put_values(*session, [&] { return generator() % key_count; });
  };
}

Step RackClients::make_lookup_step(std::size_t node_index, std::size_t batch_size) {
  struct Request {
    std::uint64_t key_index;
    std::array<char, kKeyBytes> key;
  };
  return [session = std::make_shared<Session>(get_or_throw(nodes_[node_index].open_session())),
          key_count = settings_.key_count, value_bytes = settings_.value_bytes,
          values = std::vector<std::byte>(batch_size * settings_.value_bytes),
          requests = std::vector<Request>(batch_size),
          lookups = std::vector<Lookup>(batch_size)](std::mt19937_64& generator) mutable {
    for (std::size_t index = 0; index < requests.size(); ++index) {
      Request& request = requests[index];
      request.key_index = generator() % key_count;
      request.key = make_key(request.key_index);
      lookups[index].key = {kTenant, {request.key.data(), kKeyBytes}};
      lookups[index].output = std::span(values).subspan(index * value_bytes, value_bytes);
    }
    get_or_throw(session->get_batch(lookups));
    for (std::size_t index = 0; index < requests.size(); ++index) {
      if (!lookups[index].result) get_or_throw(lookups[index].result);
      check_content(requests[index].key_index * value_bytes, lookups[index].output);
    }
    return requests.size();
  };
}

Step RackClients::make_read_step(std::size_t node_index) {
  return [session = std::make_shared<Session>(get_or_throw(nodes_[node_index].open_session())),
          source = make_page_source(settings_),
          output =
              std::vector<std::byte>(settings_.read_bytes)](std::mt19937_64& generator) mutable {
    const std::uint64_t offset = generator() % (source.size / output.size()) * output.size();
    if (get_or_throw(page_cache::read(*session, source, offset, output)).waited_for_load) {
      throw std::runtime_error(concatenate("the page at offset ", offset, " was not in the pool"));
    }
    check_content(offset, output);
    return output.size();
  };
}

}  // namespace rackpool::tcp_benchmark
