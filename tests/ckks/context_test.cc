#include <thread>

#include "ckks/evaluator/slot_transform.h"
#include "ckks/kernels/limb_kernels.h"
#include "tests/ckks/test_scheme.h"

namespace keylease::ckks::test {
namespace {

TEST(ContextTest, FreesACustomContextWithItsLastPointer) {
  const Parameters parameters = Parameters::FromBitSizes(4096, {41, 42, 43}).value();
  const size_t live_bytes = GetLiveContextBytes();
  const size_t allocated_bytes = GetMemoryPoolUsage().allocated_bytes;
  std::shared_ptr<const Context> context = Context::Get(parameters);
  EXPECT_EQ(GetLiveContextBytes(), live_bytes + GetContextBytes(parameters));
  EXPECT_LE(GetMemoryPoolUsage().allocated_bytes, allocated_bytes + GetContextBytes(parameters));
  context.reset();
  EXPECT_EQ(GetLiveContextBytes(), live_bytes);
  EXPECT_EQ(GetMemoryPoolUsage().allocated_bytes, allocated_bytes);
}

TEST(ContextTest, KeepsABuiltInContext) {
  const std::weak_ptr<const Context> context = Context::FromName("model-256").value();
  EXPECT_FALSE(context.expired());
}

TEST(ContextTest, RepairsAFlippedBitInAnyTable) {
  const Parameters parameters = Parameters::FromBitSizes(512, {45, 50, 60}).value();
  for (const InstructionSet instruction_set : GetSupportedInstructionSets()) {
    const Context context(parameters, instruction_set);
    std::vector<const Block*> blocks = context.GetSlotTransform().ListBlocks();
    for (const size_t index : parameters.GetPool()) {
      for (const Block* block : context.GetKernels(index).ListBlocks()) blocks.push_back(block);
    }
    for (const Block* block : blocks) {
      if (block->GetByteCount() == 0) continue;
      const uint64_t count = context.GetRepairCount();
      EXPECT_EQ(context.VerifyTables(parameters.GetPool()), count);
      uint8_t& byte = block->GetData<uint8_t>()[block->GetByteCount() - 3];
      const uint8_t original = std::exchange(byte, byte ^ 1);
      EXPECT_GT(context.VerifyTables(parameters.GetPool()), count);
      EXPECT_EQ(byte, original);
    }
  }
}

TEST(ContextTest, ConcurrentCallersShareOneContext) {
  const Parameters parameters = Parameters::FromBitSizes(8192, {44, 45, 46}).value();
  std::vector<std::shared_ptr<const Context>> contexts(8);
  {
    std::vector<std::jthread> threads;
    threads.reserve(contexts.size());
    for (auto& context : contexts)
      threads.emplace_back([&] { context = Context::Get(parameters); });
  }
  for (const auto& context : contexts) EXPECT_EQ(context, contexts.front());
}

}  // namespace
}  // namespace keylease::ckks::test
