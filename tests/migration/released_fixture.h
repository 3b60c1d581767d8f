// A private copy of one pool of the archives in fixtures/, and the checks of its contents.
#pragma once

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>

#include "core/base/errors.h"
#include "core/rack_fixture.h"
#include "migration/fixture_contents.h"
#include "rackpool/page_cache.h"

namespace rackpool::migration {

inline std::string read_file(const std::filesystem::path& path) {
  std::string bytes(std::filesystem::file_size(path), '\0');
  std::ifstream(path).read(bytes.data(), std::ssize(bytes));
  return bytes;
}

class ReleasedFixture : public test::RackFixture {
 protected:
  static constexpr std::size_t kBootIdPosition = 2048;
  static constexpr std::size_t kBootIdBytes = 40;

  explicit ReleasedFixture(std::string name) : name_(std::move(name)) {
    const bool is_format_2 = name_ == "default" || name_ == "few_ports" || name_ == "sparse";
    const std::string command =
        concatenate("tar -xf '" FIXTURE_DIRECTORY "/format-", is_format_2 ? 2 : 3,
                    ".tar.xz' --no-same-owner -C ", directory_, " ", name_);
    EXPECT_EQ(std::system(command.c_str()), 0);
    ::setenv("RACKPOOL_STATE_DIRECTORY", directory_.c_str(), 1);
    released_bytes_ = read_file(directory_ / name_ / "pool");
    // Most racks were killed, on a boot whose files in /dev/shm are gone. Without a boot id, their
    // pools pass for ones that this boot has used.
    set_boot_id("");
  }
  ~ReleasedFixture() override {
    stop_pool_process();
    ::unsetenv("RACKPOOL_STATE_DIRECTORY");
  }

  void set_boot_id(std::string boot_id) {
    boot_id.resize(kBootIdBytes);
    write_pool(released_bytes_.replace(kBootIdPosition, kBootIdBytes, boot_id));
  }
  // Each copy is in a new rack directory, as if no pool had been there.
  void write_pool(const std::string& bytes) {
    stop_pool_process();
    for (const auto& entry : std::filesystem::directory_iterator(directory_)) {
      if (!entry.is_directory()) std::filesystem::remove(entry);
    }
    std::filesystem::remove_all(directory_ / concatenate("rackpool-generations-", ::geteuid()));
    std::ofstream(path_) << bytes;
    std::filesystem::permissions(
        path_, std::filesystem::perms::owner_read | std::filesystem::perms::owner_write);
  }
  void expect_unchanged_file() { EXPECT_TRUE(read_file(path_) == released_bytes_); }

  // A native pool gets its pool process first.
  Node join_migrated_pool() {
    if (name_.starts_with("native") && server_pid_ == 0) {
      std::array<const char*, 4> arguments{POOL_PROGRAM, "--pool-file", path_.c_str(), nullptr};
      EXPECT_EQ(::posix_spawn(&server_pid_, POOL_PROGRAM, nullptr, nullptr,
                              const_cast<char**>(arguments.data()), environ),
                0);
    }
    return join_node(1);
  }

  [[nodiscard]] bool is_full_pool() const {
    return name_.starts_with("stuck") || name_.starts_with("pages");
  }

  static bool has_page(Session& session, Key key, const std::string& expected) {
    std::string page(expected.size(), '\0');
    const bool is_found =
        page_cache::read_page(session, key, 0, test::to_mutable_bytes(page)).has_value();
    EXPECT_TRUE(!is_found || page == expected) << "page " << key.name;
    return is_found;
  }

  void expect_values_and_pages(Session& session) const {
    if (is_full_pool()) return expect_full_pool(session);
    for (int index = 0; index < kKeyCount; ++index) {
      const Result<std::string> value = session.get_string({get_tenant(index), get_name(index)});
      if (const std::optional<std::string> expected = get_final_value(index)) {
        ASSERT_TRUE(get_or_throw(value) == *expected) << "key " << index;
      } else {
        ASSERT_THAT(value, FailsWith(ErrorCode::not_found));
      }
    }
    for (int index = 0; index < kPageCount; ++index)
      ASSERT_TRUE(has_page(session, {"a", std::to_string(index)}, make_page(index))) << index;
    EXPECT_THAT(session.get_string({"a", "interrupted"}), FailsWith(ErrorCode::not_found));
    if (!exists(directory_ / name_ / "group")) return;
    for (int index = 0; index < kGroupKeyCount; ++index) {
      EXPECT_EQ(get_or_throw(session.get_string({"group", std::to_string(index)})),
                read_file(directory_ / name_ / "group"));
    }
  }

  void expect_versions_and_tokens(Session& session) const {
    if (is_full_pool()) return;
    Version version;
    get_or_throw(
        session.get({"a", "version of key 0"}, std::as_writable_bytes(std::span(&version, 1))));
    EXPECT_EQ(get_or_throw(session.get({get_tenant(0), get_name(0)}, {})).version, version);
    // Node 1 wrote that version too, so its incarnation must have risen.
    EXPECT_GT(get_or_throw(session.put({"a", "interrupted"}, {}, kAbsent)).writer, version.writer);
    get_or_throw(session.erase({"a", "interrupted"}));
    // The fixture's last node died while it held this lock.
    EXPECT_GT(get_or_throw(session.acquire_lock({"a", "lock"}, std::chrono::seconds(10)))
                  .get_fencing_token(),
              kNodeCount * kAcquisitionCount);
  }

  void expect_migrated_pool() {
    Node node = join_migrated_pool();
    Session session = get_or_throw(node.open_session());
    expect_values_and_pages(session);
    expect_versions_and_tokens(session);
    const CheckReport report = get_or_throw(open_inspector().check());
    EXPECT_THAT(report.problems, testing::IsEmpty());
    EXPECT_EQ(report.tentative_count, 0);
    EXPECT_EQ(node.get_counters().damage_count, 0);
  }

  const std::string name_;
  const std::filesystem::path path_ = directory_ / "pool";
  std::string released_bytes_;

 private:
  void expect_full_pool(Session& session) const {
    const bool has_pages = name_.starts_with("pages");
    for (int index = 0; index < kFullValueCount / (has_pages ? 2 : 1); ++index) {
      const std::string name = std::to_string(index);
      ASSERT_TRUE(get_or_throw(session.get_string({"full", name})) == make_full_value(index));
      if (!has_pages || index >= kFullPageCount) continue;
      ASSERT_TRUE(has_page(session, {"full", name}, make_full_value(index))) << index;
    }
  }

  void stop_pool_process() {
    if (server_pid_ == 0) return;
    ::kill(server_pid_, SIGTERM);
    ::waitpid(std::exchange(server_pid_, 0), nullptr, 0);
  }

  pid_t server_pid_ = 0;
};

}  // namespace rackpool::migration
