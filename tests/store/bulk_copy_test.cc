// What lets backups and refills avoid one request per object.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/digest.h"
#include "store/client/range_digest.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

TEST(RangeDigestTest, DependsOnlyOnTheObjectsAndTheDeletedNamesOfTheRange) {
  const auto compute_digest = [](RangeListing listing) {
    return ComputeRangeDigest("c", "p", std::move(listing));
  };
  const std::string digest = compute_digest({{{"g", "1"}, {"h", "2"}}, {{"c", "f"}, {"m", "p"}}});
  EXPECT_EQ(digest, compute_digest({{{"h", "2"}, {"g", "1"}},
                                    {{"m", "x"}, {"a", "d"}, {"d", "f"}, {"n", "o"}, {"y", "z"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}, {"h", "3"}}, {{"c", "f"}, {"m", "p"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}}, {{"c", "f"}, {"m", "p"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}}, {{"h", "2"}, {"c", "f"}, {"m", "p"}}}));
  EXPECT_NE(digest, compute_digest({{{"g", "1"}, {"h", "2"}}, {{"c", "e"}, {"m", "p"}}}));
}

TEST(BulkCopyTest, AnEmptyStoreCopiesSmallObjectsThatEachPeerHasPartlyCorrupt) {
  constexpr size_t kObjectCount = 120;
  TestGroup group(kNoBackgroundRepair);
  group.StartAllNodes();
  std::vector<std::string> contents;
  for (size_t index = 0; index < kObjectCount; ++index) {
    // Some are too large for a scan, and the others fill two batches.
    contents.push_back(GenerateRandomBytes(index % 10 == 5 ? 20'000 : 14'000 - index));
    for (const size_t slot : {0, 1}) {
      std::string content = contents.back();
      if (index % 20 == slot) content[0] ^= 1;
      ASSERT_EQ(group.PutAtReplica(slot, fmt::format("{:03}", index), content,
                                   ComputeDigest(contents.back())),
                absl::OkStatus());
    }
  }
  group.StopNode(2);
  std::filesystem::remove_all(group.GetDataDirectory(2));
  group.StartAllNodes();
  for (size_t index = 0; index < kObjectCount; ++index) {
    EXPECT_TRUE(test::WaitUntil([&] {
      return group.ReplicaHas(2, fmt::format("{:03}", index), contents[index]);
    })) << index;
  }
}

}  // namespace
}  // namespace keylease::store
