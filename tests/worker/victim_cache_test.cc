#include "worker/memory/victim_cache.h"

#include <gtest/gtest.h>

#include <memory>

#include "ckks/ring/memory_pool.h"

namespace keylease::worker {
namespace {

TEST(VictimCacheTest, KeysDisplaceTheOldestEntries) {
  WorkerOptions options;
  options.key_budget_bytes = 100;
  options.idle_block_bytes = ckks::kDefaultMaxIdleBytes;
  options.max_task_workspace_bytes = options.key_budget_bytes;
  VictimCache cache(options);
  const auto value = std::make_shared<int>(7);
  for (const char* id : {"a", "b", "c", "d"}) cache.Add(id, value, 30);
  cache.Add("oversized", value, 101);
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

}  // namespace
}  // namespace keylease::worker
