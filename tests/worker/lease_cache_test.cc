#include "worker/memory/lease_cache.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>
#include <rapidcheck/gtest.h>

#include <array>
#include <map>

namespace keylease::worker {
namespace {

using TimePoint = LeaseCache::TimePoint;

constexpr std::array<uint64_t, 4> kPrefixBytes = {2, 6, 12, 20};

LeaseCache::Request MakeRequest(absl::string_view id, size_t depth) {
  return {id, std::span(kPrefixBytes).first(depth)};
}

std::optional<LeaseCache::Reservation> Reserve(
    LeaseCache& cache, const std::vector<LeaseCache::Request>& requests, int64_t time_s = 0,
    LeaseCache::Purpose purpose = LeaseCache::Purpose::kUse) {
  return cache.Reserve(requests, 0, purpose, TimePoint(std::chrono::seconds(time_s)));
}

void UseEntry(LeaseCache& cache, const std::string& id, size_t depth, int64_t time_s = 0) {
  cache.Release(Reserve(cache, {MakeRequest(id, depth)}, time_s).value().lease_id);
}

// Uses an expandable entry until a lease is expanded, and returns that lease.
std::optional<LeaseCache::LeaseId> ExpandEntry(LeaseCache& cache, const std::string& id,
                                               size_t depth, int64_t time_s = 0) {
  LeaseCache::Request request = MakeRequest(id, depth);
  request.is_expandable = true;
  for (uint32_t count = 0; count < LeaseCache::kMinExpansionUseCount; ++count) {
    const LeaseCache::LeaseId lease_id = Reserve(cache, {request}, time_s).value().lease_id;
    if (cache.ExpandLease(lease_id, TimePoint(std::chrono::seconds(time_s)))) return lease_id;
    cache.Release(lease_id);
  }
  return std::nullopt;
}

TEST(LeaseCacheTest, ReservesAllOrNothing) {
  LeaseCache cache(45);
  UseEntry(cache, "cached", 2);
  ASSERT_TRUE(Reserve(cache, {MakeRequest("leased", 4)}));
  EXPECT_FALSE(Reserve(cache, {MakeRequest("first", 4), MakeRequest("second", 2)}));
  EXPECT_EQ(cache.GetChargedBytes(), 26);
  EXPECT_EQ(cache.GetDepth("cached"), 2);
  EXPECT_EQ(cache.GetDepth("first"), 0);
}

TEST(LeaseCacheTest, ChargesASharedPrefixOnce) {
  LeaseCache cache(20);
  const auto deep = Reserve(cache, {MakeRequest("key", 4)});
  ASSERT_TRUE(Reserve(cache, {MakeRequest("key", 2)}));
  cache.Release(deep.value().lease_id);
  EXPECT_EQ(cache.GetLeasedBytes(), 6);
  EXPECT_EQ(cache.Trim("key", 0), 2);
}

TEST(LeaseCacheTest, EvictsTheLeastRecentlyUsedEntry) {
  LeaseCache cache(40);
  for (int count = 0; count < 5; ++count) UseEntry(cache, "frequent", 4);
  UseEntry(cache, "recent", 4);
  UseEntry(cache, "new", 1);
  EXPECT_EQ(cache.GetDepth("frequent"), 0);
  EXPECT_EQ(cache.GetChargedBytes(), 22);
}

TEST(LeaseCacheTest, EvictsADemotedEntryFirstAlthoughAPeerReadsIt) {
  LeaseCache cache(40);
  UseEntry(cache, "cold", 4);
  for (int count = 0; count < 5; ++count) UseEntry(cache, "demoted", 4);
  cache.Demote("demoted");
  cache.Release(
      Reserve(cache, {MakeRequest("demoted", 4)}, 0, LeaseCache::Purpose::kPin)->lease_id);
  UseEntry(cache, "new", 4);
  EXPECT_EQ(cache.GetDepth("demoted"), 0);
  EXPECT_EQ(cache.GetDepth("cold"), 4);
}

TEST(LeaseCacheTest, EvictsAnExpansionBeforeAnySegment) {
  LeaseCache cache(60);
  UseEntry(cache, "cold", 4);
  cache.Release(ExpandEntry(cache, "hot", 4).value());
  EXPECT_EQ(cache.GetChargedBytes(), 60);
  UseEntry(cache, "new", 4);
  EXPECT_EQ(cache.GetDepth("cold"), 4);
  EXPECT_EQ(cache.GetDepth("hot"), 4);
  EXPECT_EQ(cache.GetPeakBytes(), 60);
}

TEST(LeaseCacheTest, AnExpansionEvictsOnlyIdleSegments) {
  const int64_t idle_s = LeaseCache::kIdleTimeout.count();
  LeaseCache cache(50);
  UseEntry(cache, "cold", 4);
  UseEntry(cache, "cold", 2, 5);
  EXPECT_FALSE(ExpandEntry(cache, "hot", 4, idle_s - 2));
  EXPECT_EQ(cache.GetDepth("cold"), 4);
  EXPECT_TRUE(ExpandEntry(cache, "hot", 4, idle_s));
  EXPECT_EQ(cache.GetDepth("cold"), 2);
  EXPECT_EQ(cache.GetLeasedBytes(), 40);
}

TEST(LeaseCacheTest, AFailedReservationSuspendsExpansionsSoThatItsRetrySucceeds) {
  LeaseCache cache(45);
  const LeaseCache::LeaseId lease_id = ExpandEntry(cache, "hot", 4).value();
  EXPECT_FALSE(Reserve(cache, {MakeRequest("new", 3)}));
  EXPECT_FALSE(ExpandEntry(cache, "hot", 4));
  cache.Release(lease_id);
  UseEntry(cache, "new", 3);
  EXPECT_EQ(cache.GetDepth("hot"), 4);
  cache.Trim("new", 0);
  EXPECT_TRUE(ExpandEntry(cache, "hot", 4, LeaseCache::kPressureDuration.count()));
}

RC_GTEST_PROP(LeaseCacheTest, StaysWithinBudgetAndKeepsLeasedSegments, ()) {
  const uint64_t budget_bytes = *rc::gen::inRange<uint64_t>(1, 100);
  LeaseCache cache(budget_bytes);
  const auto generate_below = [](size_t end) {
    return *rc::gen::resize(100, rc::gen::inRange<size_t>(0, end));
  };
  struct Lease {
    LeaseCache::Request request;
    uint64_t scratch_bytes = 0;
    bool is_expanded = false;
  };
  // What a caller that follows the reservations would hold.
  std::map<std::string, size_t> depths;
  std::map<std::string, size_t> expansion_depths;
  std::map<LeaseCache::LeaseId, Lease> leases;
  const auto apply_evictions = [&](const std::vector<LeaseCache::Eviction>& evictions) {
    for (const LeaseCache::Eviction& eviction : evictions) {
      depths[eviction.id] = eviction.depth;
      expansion_depths[eviction.id] = eviction.expansion_depth;
    }
  };
  TimePoint now;
  for (int step = 0; step < 200; ++step) {
    now += std::chrono::seconds(generate_below(20));
    const size_t index = generate_below(generate_below(8) + 1);
    LeaseCache::Request request =
        MakeRequest(absl::string_view("01234567").substr(index, 1), generate_below(4) + 1);
    request.is_expandable = index % 3 != 2;
    const size_t depth = request.prefix_bytes.size();
    const uint64_t scratch_bytes = generate_below(4);
    if (!leases.empty() && generate_below(3) != 0) {
      cache.Release(leases.extract(std::next(leases.begin(), generate_below(leases.size()))).key());
    } else if (const auto reservation =
                   cache.Reserve({&request, 1}, scratch_bytes, LeaseCache::Purpose::kUse, now)) {
      apply_evictions(reservation->evictions);
      depths[std::string(request.id)] = std::max(depths[std::string(request.id)], depth);
      const auto evictions = cache.ExpandLease(reservation->lease_id, now);
      if (evictions) apply_evictions(*evictions);
      const bool is_expanded = evictions && request.is_expandable;
      if (is_expanded)
        expansion_depths[std::string(request.id)] =
            std::max(expansion_depths[std::string(request.id)], depth);
      leases[reservation->lease_id] = {request, scratch_bytes, is_expanded};
    }
    uint64_t held_bytes = 0;
    for (const auto* held : {&depths, &expansion_depths}) {
      for (const auto& entry : *held) {
        held_bytes += entry.second == 0 ? 0 : kPrefixBytes[entry.second - 1];
      }
    }
    for (const auto& [id, lease] : leases) {
      const size_t leased_depth = lease.request.prefix_bytes.size();
      RC_ASSERT(depths[std::string(lease.request.id)] >= leased_depth);
      RC_ASSERT(!lease.is_expanded ||
                expansion_depths[std::string(lease.request.id)] >= leased_depth);
      held_bytes += lease.scratch_bytes;
    }
    RC_ASSERT(held_bytes == cache.GetChargedBytes());
    RC_ASSERT(cache.GetPeakBytes() <= budget_bytes);
  }
  for (const auto& lease : leases) cache.Release(lease.first);
  RC_ASSERT(cache.GetLeasedBytes() == 0U);
}

}  // namespace
}  // namespace keylease::worker
