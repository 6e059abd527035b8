#include "store/disk/range_digest_cache.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "store/client/protocol.h"
#include "store/client/range_digest.h"
#include "store/disk/index_batch.h"
#include "tests/store_fakes/simulated_disk.h"

namespace keylease::store {
namespace {

TEST(RangeDigestCacheTest, ComputesAgainOnlyAfterAChangeInTheRange) {
  RangeDigestCache cache;
  int computation_count = 0;
  const auto get_digest = [&] {
    return cache.GetDigest(MakeRange("b", "d"), [&] { return std::to_string(++computation_count); })
        .value();
  };
  EXPECT_EQ(get_digest(), "1");
  v1::LogEntry changes;
  for (const char* name : {"a", "d"}) changes.add_objects()->set_name(name);
  *changes.add_tombstones() = MakeRange("a", "b");
  *changes.add_tombstones() = MakeRange("d", "e");
  cache.Invalidate(changes);
  EXPECT_EQ(get_digest(), "1");
  changes.add_objects()->set_name("b");
  cache.Invalidate(changes);
  EXPECT_EQ(get_digest(), "2");
}

TEST(RangeDigestCacheTest, DiscardsADigestWhoseRangeChangedDuringItsComputation) {
  RangeDigestCache cache;
  const v1::NameRange range = MakeRange("b", "d");
  const auto compute_during_change = [&] {
    v1::LogEntry changes;
    changes.add_objects()->set_name("c");
    cache.Invalidate(changes);
    return std::string("stale");
  };
  EXPECT_EQ(cache.GetDigest(range, compute_during_change).value(), "stale");
  EXPECT_EQ(cache.GetDigest(range, [] { return std::string("current"); }).value(), "current");
}

std::string GenerateName() {
  return std::string(1, *rc::gen::resize(100, rc::gen::inRange('a', 'i')));
}

v1::NameRange GenerateRange() {
  const std::string first = GenerateName();
  const std::string second = GenerateName();
  return MakeRange(std::min(first, second), std::max(first, second) + "~");
}

TEST(RangeDigestCacheTest, EveryCommitInvalidatesTheDigestsThatItChanges) {
  EXPECT_TRUE(rc::check([] {
    SimulatedDisk disk(1);
    const auto index = ObjectIndex::Open(disk, "/index", 1).value();
    const std::array ranges = {MakeRange("a", "c"), MakeRange("c", "f"), GenerateRange()};
    for (int step = 0; step < 20; ++step) {
      IndexBatch batch(*index);
      if (*rc::gen::resize(100, rc::gen::inRange(0, 8)) == 0) {
        RC_ASSERT(batch.DeleteRange(GenerateRange()).ok());
      } else {
        v1::ObjectEntry entry;
        entry.set_digest(GenerateName());
        batch.PutObject(GenerateName(), entry, ConflictPolicy::kReplaceExisting).IgnoreError();
      }
      RC_ASSERT(batch.Commit().ok());
      const v1::NameRange& range = ranges[*rc::gen::resize(100, rc::gen::inRange(0, 3))];
      const auto compute = [&] {
        const IndexPage page = index->Scan(range, kMaxListLimit).value();
        RangeListing listing;
        for (const auto& [name, entry] : page.objects) {
          listing.objects.emplace_back(name, entry.digest());
        }
        for (const v1::NameRange& tombstone : page.tombstones) {
          listing.tombstones.emplace_back(tombstone.begin(), tombstone.end());
        }
        return ComputeRangeDigest(range.begin(), range.end(), std::move(listing));
      };
      RC_ASSERT(index->GetRangeDigestCache().GetDigest(range, compute).value() == compute());
    }
  }));
}

}  // namespace
}  // namespace keylease::store
