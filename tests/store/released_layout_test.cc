// Data directories as release 0.1.0 wrote them.
#include <endian.h>
#include <fmt/format.h>
#include <rocksdb/db.h>

#include <fstream>

#include "base/digest.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

constexpr uint64_t kSegment = 0x1234;
constexpr uint64_t kSegmentOffset = 4096;
constexpr int kDeletedJobCount = 5000;

std::string EncodeNumber(uint64_t number) {
  const uint64_t big_endian = htobe64(number);
  return {reinterpret_cast<const char*>(&big_endian), sizeof(big_endian)};
}

std::string GetDeletedName(int index) { return fmt::format("jobs/{:05}", index); }

// Writes the layout without the product's classes: uncompressed tables, and a write-ahead log that
// holds the last object.
class ReleasedDirectoryWriter {
 public:
  explicit ReleasedDirectoryWriter(const std::filesystem::path& directory) : directory_(directory) {
    std::filesystem::create_directories(directory / "segments");
    std::ofstream(directory / "replica.json") << R"({"format_version": 1, "group": 0})";
    rocksdb::Options options;
    options.create_if_missing = true;
    options.create_missing_column_families = true;
    options.atomic_flush = true;
    options.track_and_verify_wals_in_manifest = true;
    options.compression = rocksdb::kNoCompression;
    options.level_compaction_dynamic_level_bytes = true;
    rocksdb::ColumnFamilyOptions log_options = options;
    log_options.compaction_style = rocksdb::kCompactionStyleFIFO;
    log_options.level_compaction_dynamic_level_bytes = false;
    rocksdb::DB* database = nullptr;
    EXPECT_TRUE(rocksdb::DB::Open(options, directory / "index",
                                  {{"default", options},
                                   {"tombstones", options},
                                   {"extents", options},
                                   {"log", log_options},
                                   {"cursors", options}},
                                  &tables_, &database)
                    .ok());
    database_.reset(database);
  }
  ~ReleasedDirectoryWriter() {
    for (rocksdb::ColumnFamilyHandle* table : tables_) delete table;
  }

  void AddObject(const std::string& name, const std::string& content) {
    v1::ObjectEntry entry;
    entry.set_size(content.size());
    entry.set_digest(ComputeDigest(content));
    if (content.size() <= 2048) {
      entry.set_inline_content(content);
    } else {
      entry.set_segment(kSegment);
      entry.set_offset(kSegmentOffset);
      std::ofstream(directory_ / "segments" / fmt::format("{:016x}.segment", kSegment))
          << std::string(kSegmentOffset, '\0') << content;
      Put(kExtents, EncodeNumber(kSegment) + EncodeNumber(kSegmentOffset),
          EncodeNumber(content.size()));
    }
    Put(kObjects, name, entry.SerializeAsString());
    v1::LogEntry log_entry;
    v1::StoredObject& object = *log_entry.add_objects();
    object.set_name(name);
    object.set_size(entry.size());
    object.set_digest(entry.digest());
    AppendToLog(log_entry);
  }

  void AddTombstone(const std::string& name) {
    Put(kTombstones, name + '\0', name);
    v1::LogEntry log_entry;
    *log_entry.add_tombstones() = MakeRange(name);
    AppendToLog(log_entry);
  }

  void Flush() { EXPECT_TRUE(database_->Flush({}, tables_).ok()); }

 private:
  enum Table { kObjects, kTombstones, kExtents, kLog };

  void Put(Table table, const std::string& key, const std::string& value) {
    EXPECT_TRUE(database_->Put({}, tables_[table], key, value).ok());
  }
  void AppendToLog(v1::LogEntry& entry) {
    entry.set_incarnation(7);
    Put(kLog, EncodeNumber(++last_sequence_), entry.SerializeAsString());
  }

  const std::filesystem::path directory_;
  std::unique_ptr<rocksdb::DB> database_;
  std::vector<rocksdb::ColumnFamilyHandle*> tables_;
  uint64_t last_sequence_ = 0;
};

class ReleasedLayoutTest : public testing::Test {
 protected:
  void WriteDirectory(size_t slot, bool has_deletions) {
    std::filesystem::remove_all(group_.GetDataDirectory(slot));
    ReleasedDirectoryWriter writer(group_.GetDataDirectory(slot));
    writer.AddObject("results/kept", result_);
    for (int index = 0; index < kDeletedJobCount; ++index) {
      const std::string name = GetDeletedName(index);
      has_deletions ? writer.AddTombstone(name) : writer.AddObject(name, "deleted record");
    }
    writer.Flush();
    writer.AddObject("jobs/kept", "record");
  }

  void ExpectOnlyKeptObjects() {
    EXPECT_EQ(client_.List(0, {}).value().size(), 2);
    for (size_t slot = 0; slot < kReplicaCount; ++slot) {
      EXPECT_TRUE(group_.ReplicaHas(slot, "results/kept", result_));
      EXPECT_TRUE(group_.ReplicaHas(slot, "jobs/kept", "record"));
      for (const int index : {0, kDeletedJobCount - 1}) {
        EXPECT_EQ(GetOutcome(group_.PutAtReplica(slot, GetDeletedName(index), "late")), "DELETED");
      }
    }
  }

  TestGroup group_{kNoBackgroundRepair};
  BlockingStore& client_ = group_.GetClient();
  const std::string result_ = GenerateRandomBytes(50'000);
};

TEST_F(ReleasedLayoutTest, OpensWholeAndMergesItsTombstones) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) WriteDirectory(slot, /*has_deletions=*/true);
  group_.StartAllNodes();
  ExpectOnlyKeptObjects();
  const auto scan_jobs = [&] { return client_.Scan(0, "jobs/", "jobs0", 10); };
  // One page cannot hold all the tombstones until they are merged.
  EXPECT_LT(scan_jobs().value().end, "jobs/kept");
  ASSERT_EQ(client_.DeleteRange(0, "jobs/", "jobs/kept"), absl::OkStatus());
  EXPECT_TRUE(test::WaitUntil([&] { return scan_jobs().value().end == "jobs0"; }));
  ExpectOnlyKeptObjects();
}

TEST_F(ReleasedLayoutTest, ADiskFromBeforeTheDeletionsRestoresNothingAfterAMerge) {
  for (size_t slot = 0; slot < kReplicaCount; ++slot) WriteDirectory(slot, /*has_deletions=*/true);
  group_.StartAllNodes();
  group_.StopNode(2);
  ASSERT_EQ(client_.DeleteRange(0, "jobs/", "jobs/kept"), absl::OkStatus());
  WriteDirectory(2, /*has_deletions=*/false);
  group_.StopNode(0);
  group_.StartAllNodes();
  ExpectOnlyKeptObjects();
}

}  // namespace
}  // namespace keylease::store
