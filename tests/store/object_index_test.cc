#include "store/disk/object_index.h"

#include <fmt/format.h>
#include <rapidcheck.h>

#include <map>
#include <set>

#include "store/disk/index_batch.h"
#include "store/disk/posix_disk.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

constexpr int kNameCount = 16;

// Applies random changes to an index and to a model of one prefix and one segment.
class IndexChecker {
 public:
  IndexChecker(ObjectIndex& index, uint64_t segment) : index_(index), segment_(segment) {}

  void CommitRandomBatch() {
    IndexBatch batch(index_);
    for (int count = DrawIndex(); count >= 0; --count) {
      *rc::gen::element(true, true, false) ? PutObject(batch) : DeleteRange(batch);
    }
    RC_ASSERT(batch.Commit().ok());
    for (const Extent& extent : batch.GetReleasedExtents()) {
      RC_ASSERT(unreleased_offsets_.erase(extent.offset) == 1U);
    }
  }

  void CheckContents() const {
    const IndexPage page = index_.Scan(MakeRange(GetName(0), GetName(kNameCount)), 100).value();
    std::map<std::string, uint64_t> offsets_by_name;
    std::set<uint64_t> object_offsets;
    for (const auto& [name, entry] : page.objects) {
      offsets_by_name[name] = entry.offset();
      object_offsets.insert(entry.offset());
    }
    RC_ASSERT(offsets_by_name == offsets_by_name_);
    RC_ASSERT(object_offsets == unreleased_offsets_);
    RC_ASSERT(index_.ListExtents(segment_, SIZE_MAX)->size() == object_offsets.size());
    for (size_t index = 1; index < page.tombstones.size(); ++index) {
      RC_ASSERT(page.tombstones[index - 1].end() < page.tombstones[index].begin());
    }
    for (int index = 0; index < kNameCount; ++index) {
      RC_ASSERT(index_.FindName(GetName(index))->is_deleted == deleted_indexes_.contains(index));
    }
  }

 private:
  static int DrawIndex() { return *rc::gen::resize(100, rc::gen::inRange(0, kNameCount)); }
  std::string GetName(int index) const { return fmt::format("{}/{:02}", segment_, index); }

  void PutObject(IndexBatch& batch) {
    const int index = DrawIndex();
    v1::ObjectEntry entry;
    entry.set_digest("digest");
    entry.set_segment(segment_);
    entry.set_offset(next_offset_++);
    const absl::Status status =
        batch.PutObject(GetName(index), entry, ConflictPolicy::kKeepExisting);
    RC_ASSERT(GetOutcome(status) == (deleted_indexes_.contains(index) ? "DELETED" : "OK"));
    if (!status.ok()) return;
    offsets_by_name_[GetName(index)] = entry.offset();
    unreleased_offsets_.insert(entry.offset());
  }

  void DeleteRange(IndexBatch& batch) {
    const int begin = DrawIndex();
    const int length = *rc::gen::element(0, 1, 3);
    const std::string name = GetName(begin);
    RC_ASSERT(
        batch.DeleteRange(length == 0 ? MakeRange(name) : MakeRange(name, GetName(begin + length)))
            .ok());
    for (int index = begin; index < begin + std::max(length, 1); ++index) {
      deleted_indexes_.insert(index);
      offsets_by_name_.erase(GetName(index));
    }
  }

  ObjectIndex& index_;
  const uint64_t segment_;
  uint64_t next_offset_ = 0;
  std::map<std::string, uint64_t> offsets_by_name_;
  std::set<int> deleted_indexes_;
  std::set<uint64_t> unreleased_offsets_;
};

TEST(ObjectIndexTest, BatchesKeepTombstonesDisjointAndReleaseEachExtentOnce) {
  const test::TemporaryDirectory directory;
  const auto index = ObjectIndex::Open(*CreatePosixDisk(), directory.GetPath(), 1).value();
  uint64_t segment = 0;
  EXPECT_TRUE(rc::check([&] {
    IndexChecker checker(*index, ++segment);
    for (int batch_index = 0; batch_index < 4; ++batch_index) {
      checker.CommitRandomBatch();
      checker.CheckContents();
    }
  }));
}

TEST(ObjectIndexTest, LogDoesNotContinueFromAnEntryOfAnotherIncarnation) {
  const test::TemporaryDirectory directory;
  const auto index = ObjectIndex::Open(*CreatePosixDisk(), directory.GetPath(), 1).value();
  v1::ReadLogRequest request;
  *request.mutable_after() = index->GetLogHead();
  IndexBatch batch(*index);
  ASSERT_EQ(batch.DeleteRange(MakeRange("name")), absl::OkStatus());
  ASSERT_EQ(batch.Commit(), absl::OkStatus());
  request.set_last_sequence(index->GetLogHead().sequence());
  EXPECT_EQ(index->ReadLog(request).value().tombstones_size(), 1);
  request.mutable_after()->set_incarnation(2);
  EXPECT_EQ(GetOutcome(index->ReadLog(request)), "FAILED_PRECONDITION");
}

TEST(ObjectIndexTest, TrimmingKeepsTheLogEntriesThatAPeerNeeds) {
  const test::TemporaryDirectory directory;
  const auto index = ObjectIndex::Open(*CreatePosixDisk(), directory.GetPath(), 1).value();
  const auto read_log = [&](const v1::LogPosition& position) {
    v1::ReadLogRequest request;
    *request.mutable_after() = position;
    return GetOutcome(index->ReadLog(request));
  };
  // Each entry has 1 MB of digests, which do not compress.
  std::vector<v1::LogPosition> positions;
  for (int entry_index = 0; entry_index < 100; ++entry_index) {
    positions.push_back(index->GetLogHead());
    ASSERT_EQ(index->TrimLog(positions.front().sequence()), absl::OkStatus());
    IndexBatch batch(*index);
    v1::ObjectEntry entry;
    entry.set_digest(GenerateRandomBytes(1'000'000));
    ASSERT_EQ(batch.PutObject("name", entry, ConflictPolicy::kReplaceExisting), absl::OkStatus());
    ASSERT_EQ(batch.Commit(), absl::OkStatus());
  }
  EXPECT_EQ(read_log(positions.front()), "OK");

  ASSERT_EQ(index->TrimLog(positions.back().sequence()), absl::OkStatus());
  EXPECT_TRUE(
      test::WaitUntil([&] { return read_log(positions.front()) == "FAILED_PRECONDITION"; }));
  EXPECT_EQ(read_log(positions.back()), "OK");
}

}  // namespace
}  // namespace keylease::store
