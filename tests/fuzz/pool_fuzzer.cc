// Damages a small pool file, and then inspects, joins, reads and writes it through the public API.
// Every call may fail, but none may crash, hang or return a wrong byte.
//
// The damage covers the file's header and the pool's memory. It excludes the table of thread ids,
// which is the host's state: a revocation would signal whatever process a damaged entry names.
#include <cstring>
#include <fstream>

#include "core/base/errors.h"
#include "core/fabric/pool_file/pool_file.h"
#include "rackpool/node.h"
#include "rackpool/page_cache.h"
#include "rackpool/pool.h"

namespace rackpool {
namespace {

using namespace std::chrono_literals;

constexpr int kKeyCount = 12;
constexpr int kMaxDamageCount = 16;

std::string make_value(int index, char first_letter) {
  std::string value(index * index * 41, '\0');
  for (std::size_t offset = 0; offset < value.size(); ++offset) {
    value[offset] = static_cast<char>(first_letter + (index + offset) % 23);
  }
  return value;
}

// The undamaged pool.
struct Template {
  Template() {
    std::filesystem::create_directory(directory);
    // Each input is a new instance, with a generation record of its own.
    setenv("RACKPOOL_STATE_DIRECTORY", directory.c_str(), 1);
    RACKPOOL_ASSERT(create_pool(directory / "pool", {.pool_bytes = 256 << 10,
                                                     .node_count = 2,
                                                     .application_count = 1,
                                                     .index_capacity = 64,
                                                     .lock_capacity = 16,
                                                     .segment_bytes = 32 << 10,
                                                     .tick_interval = 200us}));
    write_objects();
    bytes = concatenate(std::ifstream(directory / "pool").rdbuf());
    const Geometry geometry = PoolFile::open(directory / "pool")->get_geometry();
    const PoolFileLayout layout(geometry);
    // The checksum of a clean file would refuse all damage to the control words.
    const Superblock superblock = Superblock{.pool_id = geometry.pool_id}.with_checksum();
    for (const std::uint64_t position : {std::uint64_t{0}, layout.trailer})
      std::memcpy(&bytes[position + kSuperblockOffset], &superblock, sizeof superblock);
    const auto add_words = [&](std::size_t first, std::size_t end) {
      for (std::size_t offset = first; offset < end; offset += kWordBytes) {
        all_words.push_back(offset);
        const std::string_view word(&bytes[offset], kWordBytes);
        // Values consist of letters, so this selects headers and control words.
        if (word.find('\0') != word.npos && word.find_first_not_of('\0') != word.npos) {
          control_words.push_back(offset);
        }
      }
    };
    add_words(0, sizeof(PoolHeader));
    add_words(layout.address_space, layout.trailer);
  }
  ~Template() { std::filesystem::remove_all(directory); }

  void write_objects() const {
    Node node = Node::join({.location = {directory}, .node_id = NodeId{0}}).value();
    Session session = node.open_session().value();
    for (int index = 0; index < kKeyCount; ++index) {
      const std::string name = std::to_string(index);
      session.put({"tenant", name}, to_bytes(make_value(index, 'a'))).value();
      page_cache::insert_page(session, {"tenant", name}, to_bytes(make_value(index, 'A'))).value();
    }
  }

  const std::filesystem::path directory = concatenate("/dev/shm/pool-fuzzer-", getpid());
  std::string bytes;
  // Offsets in `bytes`.
  std::vector<std::size_t> all_words;
  std::vector<std::size_t> control_words;
};

// The input is a sequence of these.
struct Damage {
  enum Kind : std::uint16_t { copy, flip_bit, add, overwrite, kind_count };
  std::uint16_t kind;
  std::uint16_t is_control_word;
  std::uint32_t word_index;
  std::uint64_t operand;
};

std::string damage_bytes(const Template& pool, Bytes input) {
  std::string bytes = pool.bytes;
  for (int count = 0; count < kMaxDamageCount && input.size() >= sizeof(Damage); ++count) {
    Damage damage{};
    std::memcpy(&damage, input.data(), sizeof damage);
    input = input.subspan(sizeof damage);
    const auto& words = damage.is_control_word % 2 == 0 ? pool.all_words : pool.control_words;
    const auto get_word = [&](std::uint64_t index) { return &bytes[words[index % words.size()]]; };
    const int kind = damage.kind % Damage::kind_count;
    std::uint64_t word = 0;
    std::memcpy(&word, get_word(kind == Damage::copy ? damage.operand : damage.word_index),
                sizeof word);
    if (kind == Damage::flip_bit) word ^= std::uint64_t{1} << (damage.operand % 64);
    if (kind == Damage::add) word += static_cast<std::int8_t>(damage.operand);
    if (kind == Damage::overwrite) word = damage.operand;
    std::memcpy(get_word(damage.word_index), &word, sizeof word);
  }
  return bytes;
}

void read_objects(Session& session) {
  for (int index = 0; index < kKeyCount; ++index) {
    const std::string name = std::to_string(index);
    const auto value = session.get_string({"tenant", name});
    RACKPOOL_ASSERT(!value || *value == make_value(index, 'a'));
    std::string page(8 << 10, '\0');
    const auto size = page_cache::read_page(session, {"tenant", name}, 0,
                                            std::as_writable_bytes(std::span(page)));
    RACKPOOL_ASSERT(!size || page.substr(0, *size) == make_value(index, 'A'));
  }
}

void use_pool(const PoolLocation& location) {
  if (auto inspector = Inspector::open(location)) {
    static_cast<void>(inspector->get_status());
    static_cast<void>(inspector->check());
  }
  auto node = Node::join({.location = location, .node_id = NodeId{1}});
  if (!node) return;
  auto session = node->open_session(10ms);
  if (!session) return;
  read_objects(*session);
  static_cast<void>(session->erase({"tenant", "1"}));
  static_cast<void>(session->put({"tenant", "2"}, to_bytes(make_value(2, 'a'))));
  static_cast<void>(session->acquire_lock({"tenant", "lock"}, 1ms));
  read_objects(*session);
}

}  // namespace
}  // namespace rackpool

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const rackpool::Template pool;
  const rackpool::Bytes input = std::as_bytes(std::span(data, size));
  std::filesystem::remove(pool.directory / "pool");
  std::ofstream(pool.directory / "pool") << rackpool::damage_bytes(pool, input);
  rackpool::use_pool({pool.directory});
  return 0;
}
