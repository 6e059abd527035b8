#include "worker/memory/victim_cache.h"

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "ckks/ring/memory_pool.h"

namespace keylease::worker {
namespace {

using Kind = VictimCache::Kind;

TEST(VictimCacheTest, KeysDisplaceTheOldestEntries) {
  WorkerOptions options;
  options.key_budget_bytes = 100;
  options.idle_block_bytes = ckks::kDefaultMaxIdleBytes;
  VictimCache cache(options);
  const auto value = std::make_shared<int>(7);
  for (const char* id : {"a", "b", "c", "d"}) cache.Add(id, value, 30, Kind::kConstants);
  cache.Add("oversized", value, 101, Kind::kConstants);
  EXPECT_EQ(cache.Find("a"), nullptr);
  EXPECT_EQ(value.use_count(), 1 + 3);

  cache.SetKeyUsage(40, 0);
  EXPECT_EQ(cache.Find("b"), nullptr);
  EXPECT_EQ(std::any_cast<std::shared_ptr<int>>(cache.Remove("c")), value);
  EXPECT_FALSE(cache.Remove("c").has_value());
  EXPECT_NE(cache.Find("d"), nullptr);

  cache.SetKeyUsage(100, 0);
  EXPECT_EQ(value.use_count(), 1);
}

TEST(VictimCacheTest, PlansAndTablesDisplaceTheEntriesInTheirShare) {
  WorkerOptions options;
  options.catalog_share_bytes = 100;
  options.idle_block_bytes = ckks::kDefaultMaxIdleBytes;
  VictimCache cache(options);
  const auto value = std::make_shared<int>(7);
  for (const char* id : {"a", "b", "c"}) cache.Add(id, value, 30, Kind::kConstants);
  EXPECT_EQ(value.use_count(), 1 + 3);
  cache.SetCatalogUsage(50);
  EXPECT_EQ(value.use_count(), 1 + 1);
  cache.SetCatalogUsage(500);
  EXPECT_EQ(value.use_count(), 1);
}

TEST(VictimCacheTest, SmallChecksOutlastAFullKeyBudgetUpToTheReserve) {
  constexpr uint64_t kCheckBytes = ckks::kDefaultMaxIdleBytes / 8;
  WorkerOptions options;
  options.key_budget_bytes = 8 * kCheckBytes;
  options.idle_block_bytes = ckks::kDefaultMaxIdleBytes;
  VictimCache cache(options);
  const auto value = std::make_shared<int>(7);
  for (const char* id : {"a", "b", "c", "d", "e"}) cache.Add(id, value, kCheckBytes, Kind::kCheck);
  cache.Add("large", value, kCheckBytes + 1, Kind::kCheck);
  cache.Add("constants", value, 1, Kind::kConstants);
  EXPECT_EQ(value.use_count(), 1 + 7);

  cache.SetKeyUsage(options.key_budget_bytes, 0);
  EXPECT_EQ(value.use_count(), 1 + 4);
  for (const char* id : {"b", "c", "d", "e"}) EXPECT_TRUE(cache.Remove(id).has_value());
}

TEST(VictimCacheTest, ChecksInTheReserveDisplaceIdleBlocks) {
  constexpr uint64_t kCheckBytes = uint64_t{8} << 20;
  constexpr size_t kBlockBytes = size_t{1} << 17;
  WorkerOptions options;
  options.idle_block_bytes = 8 * kCheckBytes;
  VictimCache cache(options);
  ckks::SetMaxIdleBytes(0);
  ckks::SetMaxIdleBytes(options.idle_block_bytes);
  std::vector<ckks::Block> blocks;
  while (blocks.size() * kBlockBytes < 6 * kCheckBytes) blocks.emplace_back(kBlockBytes);
  blocks.clear();
  EXPECT_GE(ckks::GetMemoryPoolUsage().idle_bytes, 6 * kCheckBytes);
  for (const char* id : {"a", "b", "c"}) cache.Add(id, 0, kCheckBytes, Kind::kCheck);
  EXPECT_LE(ckks::GetMemoryPoolUsage().idle_bytes, 5 * kCheckBytes);
  ckks::SetMaxIdleBytes(ckks::kDefaultMaxIdleBytes);
}

}  // namespace
}  // namespace keylease::worker
