// RocksDB 7.8 can hang after a failed atomic flush (journal/decisions/dependencies.md).
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "store/disk/rocksdb_database.h"
#include "tests/support/test_authority.h"

namespace keylease::store {
namespace {

TEST(FailedFlushTest, TheIndexRefusesWritesClosesAndKeepsItsRows) {
  constexpr int kMaxFileNumber = 200;
  constexpr int kMaxRowCount = 200;
  const test::TemporaryDirectory root;
  const auto get_table_path = [&](int number) {
    return root.GetPath() / fmt::format("{:06}.sst", number);
  };
  std::unique_ptr<Database> database = OpenRocksDatabase(root.GetPath()).value();
  for (int number = 0; number < kMaxFileNumber; ++number) {
    // The content keeps RocksDB from removing the directory.
    std::filesystem::create_directories(get_table_path(number) / "obstacle");
  }
  // Every sixteenth row starts a flush, without waiting for the previous one.
  const auto write_row = [&](int index) {
    const Mutation row{Table::kObjects, std::to_string(index), std::string(1 << 20, 'v')};
    return database->Write({&row, 1}, /*must_sync=*/false);
  };
  int row_count = 0;
  while (row_count < kMaxRowCount && write_row(row_count).ok()) ++row_count;
  EXPECT_FALSE(database->PurgeDeletedObjects("tenants/").ok());
  EXPECT_FALSE(write_row(row_count).ok());
  database.reset();

  for (int number = 0; number < kMaxFileNumber; ++number) {
    std::filesystem::remove_all(get_table_path(number));
  }
  database = OpenRocksDatabase(root.GetPath()).value();
  ASSERT_GT(row_count, 0);
  for (int index = 0; index < row_count; ++index) {
    EXPECT_TRUE(database->Get(Table::kObjects, std::to_string(index)).value().has_value());
  }
}

}  // namespace
}  // namespace keylease::store
