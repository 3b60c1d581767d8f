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

}  // namespace
}  // namespace rackpool
