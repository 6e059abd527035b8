// One flipped bit in the files of RocksDB.
//
// KEYLEASE_FLIP_STRIDE=1 tries every bit instead of a sample.
#include <fmt/format.h>

#include "store/disk/local_store.h"
#include "store/disk/posix_disk.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kCommitCount = 6;

std::unique_ptr<LocalStore> OpenStore(const fs::path& path, uint64_t incarnation,
                                      bool is_index_corrupt = false) {
  auto store =
      LocalStore::Open(DataDirectory(CreatePosixDisk(), path), 0, incarnation, is_index_corrupt);
  EXPECT_EQ(store.status(), absl::OkStatus());
  return store.ok() ? *std::move(store) : nullptr;
}

std::string GetContent(uint64_t number) { return std::string(3000, static_cast<char>(number)); }

// Commit n adds an object and a tombstone and sets a cursor to n. Each Open flushes the earlier
// commits, so the last two are only in the write-ahead log.
void WriteCommits(const fs::path& path) {
  std::unique_ptr<LocalStore> store;
  for (uint64_t number = 1; number <= kCommitCount; ++number) {
    if (number % 2 == 1) {
      store = nullptr;
      store = OpenStore(path, number << 32);
    }
    ObjectWrite write{.content = Buffer(GetContent(number))};
    write.object.set_name(fmt::format("object/{}", number));
    write.object.set_size(write.content->GetSize());
    write.object.set_digest(ComputeDigest(write.content->GetView()));
    PeerCursor cursor;
    cursor.position.set_sequence(number);
    std::vector<Change> changes = {write, MakeRange(fmt::format("deleted/{}", number)), cursor};
    ASSERT_THAT(store->Commit(changes), testing::Each(absl::OkStatus()));
  }
}

// The index may have lost rows, but none that its cursor tells the replica not to fetch again.
absl::Status CheckCommits(const LocalStore& store) {
  const ObjectIndex& index = store.GetIndex();
  KL_RETURN_IF_ERROR(index.VerifyChecksums());
  KL_ASSIGN_OR_RETURN(const v1::LogPosition cursor, index.GetPeerCursor(0));
  for (uint64_t number = 1; number <= kCommitCount; ++number) {
    KL_ASSIGN_OR_RETURN(const NameState object, index.FindName(fmt::format("object/{}", number)));
    KL_ASSIGN_OR_RETURN(const NameState deleted, index.FindName(fmt::format("deleted/{}", number)));
    EXPECT_FALSE(object.is_deleted);
    EXPECT_TRUE(number > cursor.sequence() || (object.entry && deleted.is_deleted)) << number;
    EXPECT_TRUE(!object.entry || store.VerifyContent(*object.entry).ok());
  }
  return absl::OkStatus();
}

class IndexCorruptionTest : public testing::Test {
 protected:
  void SetUp() override {
    WriteCommits(intact_);
    for (const char* name : {"reserve", "startup-reserve"}) fs::resize_file(intact_ / name, 0);
    files_ = {fs::directory_iterator(intact_ / "index"), {}};
  }

  void CheckFlippedBit(const fs::path& file, uint64_t bit_index) {
    SCOPED_TRACE(fmt::format("bit {} of {}", bit_index, file.filename().string()));
    const fs::path damaged = root_.GetPath() / "damaged";
    fs::remove_all(damaged);
    fs::copy(intact_, damaged, fs::copy_options::recursive);
    FlipBit(damaged / "index" / file.filename(), bit_index);
    std::unique_ptr<LocalStore> store = OpenStore(damaged, 1);
    if (store && HasErrorCode(CheckCommits(*store), ErrorCode::kDataLoss)) {
      store = nullptr;
      store = OpenStore(damaged, 2, /*is_index_corrupt=*/true);
    }
    if (store) EXPECT_EQ(CheckCommits(*store), absl::OkStatus());
  }

  const test::TemporaryDirectory root_;
  const fs::path intact_ = root_.GetPath() / "intact";
  std::set<fs::path> files_;
};

TEST_F(IndexCorruptionTest, FlippedBitNeverStopsTheStoreOrHidesAChange) {
  const char* stride_text = std::getenv("KEYLEASE_FLIP_STRIDE");
  const uint64_t stride = stride_text != nullptr ? std::stoull(stride_text) : 2003;
  for (const fs::path& file : files_) {
    // RocksDB never reads these.
    if (file.filename().string().starts_with("OPTIONS")) continue;
    const uint64_t bit_count = 8 * fs::file_size(file);
    for (uint64_t index = 0; index < bit_count; index += stride) {
      CheckFlippedBit(file, bit_count - 1 - index);
    }
  }
}

TEST(MemoryCorruptionTest, AFlippedBitInAWriteBufferIsCorruption) {
  const test::TemporaryDirectory root;
  for (const Table table : {Table::kTombstones, Table::kLog}) {
    const auto database =
        CreatePosixDisk()
            ->OpenDatabase(root.GetPath() / std::to_string(static_cast<int>(table)))
            .value();
    const std::vector<Mutation> mutations = {{table, "tenants/north0", "tenants/north/"}};
    ASSERT_EQ(database->Write(mutations, /*must_sync=*/true), absl::OkStatus());
    const auto row = database->CreateIterator(table, "");
    row->Seek("");
    // The value is in the write buffer itself.
    const_cast<char&>(row->GetValue().front()) ^= 0x10;
    const auto later_row = database->CreateIterator(table, "");
    later_row->Seek("");
    EXPECT_FALSE(later_row->IsValid());
    EXPECT_EQ(GetOutcome(later_row->GetStatus()), "DATA_LOSS");
  }
}

TEST(MemoryCorruptionTest, AFlippedBitInABlockOfAFileReachesNoLaterReadOrCompaction) {
  const test::TemporaryDirectory root;
  const auto database = CreatePosixDisk()->OpenDatabase(root.GetPath() / "index").value();
  for (const Table table : {Table::kObjects, Table::kTombstones}) {
    const std::vector<Mutation> mutations = {{table, "tenants/north0", "tenants/north/"}};
    ASSERT_EQ(database->Write(mutations, /*must_sync=*/true), absl::OkStatus());
  }
  // A purge writes the buffers to files, and compacts those that have its prefix.
  ASSERT_EQ(database->PurgeDeletedObjects("tenants/south/"), absl::OkStatus());
  for (const Table table : {Table::kObjects, Table::kTombstones}) {
    const auto row = database->CreateIterator(table, "");
    row->Seek("");
    const_cast<char&>(row->GetValue().front()) ^= 0x10;
  }
  ASSERT_EQ(database->PurgeDeletedObjects("tenants/"), absl::OkStatus());
  for (const Table table : {Table::kObjects, Table::kTombstones}) {
    EXPECT_EQ(database->Get(table, "tenants/north0").value(), "tenants/north/");
  }
}

TEST_F(IndexCorruptionTest, ATombstoneWithAFlippedBitDeletesNothing) {
  v1::NameRange tombstone = MakeTombstone("object/2", "object/3");
  tombstone.mutable_begin()->front() ^= 1;
  const std::unique_ptr<LocalStore> store = OpenStore(intact_, 1);
  std::vector<Change> changes = {tombstone};
  EXPECT_EQ(GetOutcome(store->Commit(changes).front()), "DATA_LOSS");
  EXPECT_EQ(CheckCommits(*store), absl::OkStatus());
}

TEST_F(IndexCorruptionTest, ManifestRecordWithAnEnlargedSizeIsNoTornWrite) {
  const fs::path file = *std::ranges::find_if(files_, [](const fs::path& path) {
    return path.filename().string().starts_with("MANIFEST");
  });
  const std::string bytes = ReadFile(file).value();
  // Bytes 4 and 5 of a record's 7 header bytes are its size.
  for (size_t offset = 0; offset < bytes.size();
       offset += 7 + static_cast<uint8_t>(bytes[offset + 4]) + 256 * bytes[offset + 5]) {
    CheckFlippedBit(file, 8 * (offset + 5) + 5);
  }
}

}  // namespace
}  // namespace keylease::store
