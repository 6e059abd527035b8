#include "ckks/ring/memory_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

namespace keylease::ckks {
namespace {

bool IsResident(const uint8_t* address) {
  const uintptr_t page = reinterpret_cast<uintptr_t>(address) & -sysconf(_SC_PAGESIZE);
  unsigned char state = 0;
  return mincore(reinterpret_cast<void*>(page), 1, &state) == 0 && (state & 1) != 0;
}

TEST(MemoryPoolTest, EvictedKeysStayIdleUntilOtherKeysTakeTheirBudget) {
  constexpr size_t kBlockBytes = 1 << 20;
  constexpr size_t kBudgetBytes = 32 * kBlockBytes;
  const auto allocate_keys = [](size_t count, size_t byte_count) {
    std::vector<Block> blocks(count);
    for (Block& block : blocks) block = Block(byte_count, BlockUse::kKey);
    return blocks;
  };
  SetMaxIdleBytes(0);
  SetMaxIdleBytes(4 * kBlockBytes, kBudgetBytes);
  allocate_keys(32, kBlockBytes);
  EXPECT_GE(GetMemoryPoolUsage().idle_bytes, kBudgetBytes);
  {
    const std::vector<Block> replacement = allocate_keys(8, kBlockBytes);
    EXPECT_GE(GetMemoryPoolUsage().idle_bytes, 24 * kBlockBytes);
    const std::vector<Block> other_size = allocate_keys(48, kBlockBytes / 2);
    EXPECT_LE(GetMemoryPoolUsage().idle_bytes, 4 * kBlockBytes);
  }
  SetMaxIdleBytes(kDefaultMaxIdleBytes);
}

TEST(MemoryPoolTest, IdleBlocksBeyondTheLimitLeaveTheResidentSet) {
  constexpr size_t kBlockBytes = 200'000;
  std::vector<Block> blocks(200);
  std::vector<const uint8_t*> centers;
  for (Block& block : blocks) {
    block = Block(kBlockBytes);
    std::fill_n(block.GetData<uint8_t>(), kBlockBytes, 7);
    centers.push_back(block.GetData<uint8_t>() + kBlockBytes / 2);
  }
  // The first slabs become empty, and the others keep every third block.
  const auto is_kept = [](size_t index) { return index >= 100 && index % 3 == 0; };
  SetMaxIdleBytes(0);
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!is_kept(index)) blocks[index] = Block();
  }
  EXPECT_EQ(GetMemoryPoolUsage().idle_bytes, 0);
  for (size_t index = 0; index < blocks.size(); ++index) {
    ASSERT_EQ(IsResident(centers[index]), is_kept(index)) << index;
  }
  SetMaxIdleBytes(kDefaultMaxIdleBytes);

  std::vector<Block> reused(200);
  for (Block& block : reused) {
    block = Block(kBlockBytes);
    std::fill_n(block.GetData<uint8_t>(), kBlockBytes, 9);
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (!is_kept(index)) continue;
    const uint8_t* bytes = blocks[index].GetData<uint8_t>();
    EXPECT_EQ(std::count(bytes, bytes + kBlockBytes, 7), kBlockBytes);
  }
}

TEST(MemoryPoolTest, ReusesTheMostRecentlyFreedBlock) {
  const void* address = Block(4096).GetData();
  EXPECT_EQ(Block(4096).GetData(), address);
}

}  // namespace
}  // namespace keylease::ckks
