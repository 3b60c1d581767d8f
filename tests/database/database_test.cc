#include "services/support/database.h"

#include <fstream>

#include "services/support/files.h"
#include "support/result_matchers.h"
#include "support/temporary_directory.h"

namespace rackpool {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr const char* kSchema[] = {"CREATE TABLE items (id INTEGER PRIMARY KEY, value BLOB)",
                                   "CREATE INDEX items_by_value ON items (value)"};

class DatabaseTest : public ::testing::Test {
 protected:
  std::string read_all_files() const {
    std::string bytes;
    for (const fs::directory_entry& file : fs::directory_iterator(directory_.get_path()))
      bytes += *daemon::read_file(file);
    return bytes;
  }

  Status insert_item(int id, std::string_view value) {
    return database_->execute("INSERT INTO items VALUES (?, ?)", {id, value});
  }

  TemporaryDirectory directory_;
  const fs::path path_ = directory_.get_path() / "records.db";
  std::unique_ptr<Database> database_ = *Database::open(path_, std::span(kSchema).first(1));
};

TEST_F(DatabaseTest, RowsSurviveReopeningAndASchemaUpgrade) {
  const std::string value("\xff\0binary", 8);
  ASSERT_THAT(insert_item(7, value), IsOk());
  ASSERT_THAT(database_->sync_commits(), IsOk());
  database_.reset();
  database_ = *Database::open(path_, kSchema);
  const auto rows = *database_->query_rows("SELECT * FROM items INDEXED BY items_by_value");
  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows[0][0].integer, 7);
  EXPECT_EQ(rows[0][1].bytes, value);
  database_.reset();
  EXPECT_THAT(Database::open(path_, std::span(kSchema).first(1)),
              FailsWith(ErrorCode::invalid_argument, "schema version 2"));
}

TEST_F(DatabaseTest, AFailedTransactionChangesNothing) {
  const auto insert_twice = [&]() -> Status {
    RACKPOOL_TRY(insert_item(1, ""));
    return insert_item(1, "");
  };
  EXPECT_THAT(database_->run_transaction(insert_twice), FailsWith(ErrorCode::conflict));
  EXPECT_TRUE(database_->query_rows("SELECT * FROM items")->empty());
}

TEST_F(DatabaseTest, APurgeErasesDeletedRowsFromEveryFile) {
  ASSERT_THAT(insert_item(1, "password" + std::string(20000, 'x') + "password"), IsOk());
  ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
  ASSERT_THAT(insert_item(2, "password"), IsOk());
  ASSERT_THAT(database_->execute("DELETE FROM items WHERE id > 0"), IsOk());
  ASSERT_THAT(read_all_files(), HasSubstr("password"));
  ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
  EXPECT_THAT(read_all_files(), Not(HasSubstr("password")));
}

TEST_F(DatabaseTest, OnlyTheOwnerCanReadTheFilesAndOnlyOneInstanceOpensThem) {
  for (const fs::directory_entry& file : fs::directory_iterator(directory_.get_path()))
    EXPECT_EQ(file.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << file;
  EXPECT_THAT(Database::open(path_, kSchema), FailsWith(ErrorCode::io_error, "locked"));
}

TEST_F(DatabaseTest, ADamagedFileIsReportedAndKept) {
  database_.reset();
  fs::resize_file(path_, 0);
  const std::string log_bytes = read_all_files();
  EXPECT_THAT(Database::open(path_, kSchema), FailsWith(ErrorCode::corrupt, path_.native()));
  EXPECT_EQ(read_all_files(), log_bytes);

  fs::remove(path_.native() + "-wal");
  const std::string garbage(8192, 'x');
  std::ofstream(path_) << garbage;
  EXPECT_THAT(Database::open(path_, kSchema), FailsWith(ErrorCode::corrupt, path_.native()));
  EXPECT_EQ(read_all_files(), garbage);
}

TEST_F(DatabaseTest, DamageInAnyFrameOfTheLogLosesNoDurableCommitSilently) {
  for (int id = 0; id < 3; ++id) ASSERT_THAT(insert_item(id, "value"), IsOk());
  ASSERT_THAT(database_->sync_commits(), IsOk());
  database_.reset();
  const std::string log_path = path_.native() + "-wal";
  const std::string log_bytes = *daemon::read_file(log_path);
  for (std::size_t offset = 16; offset < log_bytes.size(); offset += 2000) {
    std::string damaged_bytes = log_bytes;
    damaged_bytes[offset] ^= 1;
    ASSERT_THAT(daemon::write_private_file(log_path, damaged_bytes), IsOk());
    EXPECT_THAT(Database::open(path_, kSchema), FailsWith(ErrorCode::corrupt, "has lost commits"));
    EXPECT_EQ(*daemon::read_file(log_path), damaged_bytes);
  }
  ASSERT_THAT(daemon::write_private_file(log_path, log_bytes), IsOk());
  database_ = *Database::open(path_, kSchema);
  EXPECT_EQ(database_->query_rows("SELECT * FROM items")->size(), 3);
}

TEST_F(DatabaseTest, ADeletedDatabaseIsReportedUntilItsCommitCountIsDeleted) {
  ASSERT_THAT(database_->sync_commits(), IsOk());
  database_.reset();
  for (const char* suffix : {"-wal", ""}) {
    fs::remove(path_.native() + suffix);
    EXPECT_THAT(Database::open(path_, kSchema), FailsWith(ErrorCode::corrupt, "db-commits"));
  }
  fs::remove(path_.native() + "-commits");
  EXPECT_THAT(Database::open(path_, kSchema), IsOk());
}

TEST_F(DatabaseTest, APowerLossMayDiscardTheCommitsAfterTheLastSynchronisation) {
  ASSERT_THAT(insert_item(1, "durable"), IsOk());
  ASSERT_THAT(database_->sync_commits(), IsOk());
  const std::uintmax_t durable_bytes = fs::file_size(path_.native() + "-wal");
  ASSERT_THAT(insert_item(2, "torn"), IsOk());
  database_.reset();
  fs::resize_file(path_.native() + "-wal", durable_bytes + 100);
  database_ = *Database::open(path_, kSchema);
  EXPECT_EQ(database_->query_rows("SELECT * FROM items")->size(), 1);
}

TEST_F(DatabaseTest, ADamagedCommitCountIsReportedAndWrittenAgain) {
  ASSERT_THAT(database_->sync_commits(), IsOk());
  database_.reset();
  std::ofstream(path_.native() + "-commits") << "damaged!";
  database_ = *Database::open(path_, kSchema);
  EXPECT_THAT(database_->check_integrity(), FailsWith(ErrorCode::corrupt, "db-commits"));
  ASSERT_THAT(database_->sync_commits(), IsOk());
  database_.reset();
  fs::remove(path_.native() + "-wal");
  EXPECT_THAT(Database::open(path_, kSchema), FailsWith(ErrorCode::corrupt, "has lost commits"));
}

TEST_F(DatabaseTest, ARevertedPageIsReportedUntilTheCommitCountIsDeleted) {
  ASSERT_THAT(insert_item(1, "old"), IsOk());
  ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
  const std::string old_page = daemon::read_file(path_)->substr(4096, 4096);
  for (const char* value : {"new", "newer"}) {
    ASSERT_THAT(database_->execute("UPDATE items SET value = ?", {value}), IsOk());
    ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
  }
  database_.reset();
  std::fstream(path_, std::ios::in | std::ios::out).seekp(4096) << old_page;
  const auto schema = std::span(kSchema).first(1);
  EXPECT_THAT(Database::open(path_, schema), FailsWith(ErrorCode::corrupt, "page 2"));
  fs::remove(path_.native() + "-commits");
  EXPECT_THAT(Database::open(path_, schema), IsOk());
}

TEST_F(DatabaseTest, APageMayReturnToAnEarlierVersionAcrossAnInterruptedCheckpoint) {
  const auto schema = std::span(kSchema).first(1);
  const auto set_value = [&](const char* value) {
    ASSERT_THAT(database_->execute("REPLACE INTO items VALUES (1, ?)", {value}), IsOk());
    ASSERT_THAT(database_->sync_commits(), IsOk());
  };
  const auto read_files = [&] {
    std::array<std::string, 3> files;
    for (std::size_t index = 0; const char* suffix : {"", "-wal", "-commits"})
      files[index++] = *daemon::read_file(path_.native() + suffix);
    return files;
  };
  for (const char* value : {"a", "b"}) {
    set_value(value);
    ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
  }
  set_value("a");
  const auto before = read_files();
  ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
  const auto after = read_files();
  const std::string without_first_page = before[0].substr(0, 4096) + after[0].substr(4096);
  for (const auto& [file, log, count] :
       {before, after, std::array{without_first_page, before[1], before[2]},
        std::array{after[0], before[1], before[2]}, std::array{after[0], after[1], before[2]}}) {
    database_.reset();
    std::ofstream(path_) << file;
    std::ofstream(path_.native() + "-wal") << log;
    std::ofstream(path_.native() + "-commits") << count;
    database_ = Database::open(path_, schema).value();
    EXPECT_EQ(database_->query_rows("SELECT value FROM items")->at(0).at(0).bytes, "a");
    ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
    database_.reset();
    EXPECT_THAT(Database::open(path_, schema), IsOk());
  }
}

TEST_F(DatabaseTest, TheCommitCountWrapsAround) {
  for (const char* count : {"2147483646", "-2"}) {
    ASSERT_THAT(database_->query_rows(std::string("PRAGMA application_id = ") + count), IsOk());
    for (int index = 0; index < 4; ++index) {
      database_.reset();
      if (index == 0) fs::remove(path_.native() + "-commits");
      database_ = *Database::open(path_, kSchema);
      ASSERT_THAT(database_->execute("INSERT INTO items VALUES (NULL, '')"), IsOk());
      ASSERT_THAT(database_->sync_commits(), IsOk());
    }
  }
  EXPECT_EQ(database_->query_rows("PRAGMA application_id")->at(0).at(0).integer, 2);
}

TEST_F(DatabaseTest, TheIntegrityCheckReportsARowThatAPageOmits) {
  for (int id = 0; id < 2; ++id) ASSERT_THAT(insert_item(id, "value"), IsOk());
  ASSERT_THAT(database_->purge_deleted_rows(), IsOk());
  EXPECT_THAT(database_->check_integrity(), IsOk());
  database_.reset();
  // The low byte of the second page's cell count.
  std::fstream(path_).seekp(4096 + 4).put(1);
  database_ = *Database::open(path_, std::span(kSchema).first(1));
  ASSERT_EQ(database_->query_rows("SELECT * FROM items")->size(), 1);
  EXPECT_THAT(database_->check_integrity(), FailsWith(ErrorCode::corrupt, path_.native()));
}

}  // namespace
}  // namespace rackpool
