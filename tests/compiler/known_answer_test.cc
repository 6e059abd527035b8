// Which chunks have a record index for a known answer.
#include "tests/compiler/compiler_fixture.h"

namespace keylease::compiler::test {
namespace {

// Its plans have `capacity` record indices per ciphertext.
Circuit MakeCircuit(size_t capacity) {
  return MakeChain(GetParameters().GetSlotCount() / capacity, -1, 1, {MakePolynomial({0, 1, 1})},
                   {{"merge_jobs", false}});
}

bool HasKnownAnswerInEveryChunk(const Circuit& circuit, uint64_t record_count) {
  const v1::Plan plan = Compile(circuit, GetParameters(), {.record_count = record_count}).value();
  return plan::GetChunkRecordCount(plan, record_count, 0) < plan::GetRecordCapacity(plan);
}

TEST(KnownAnswers, AreInEveryChunkUnlessTheBatchFillsOneExactly) {
  for (const size_t capacity : {8, 32, 128}) {
    for (const uint64_t record_count : {size_t{1}, capacity - 1, capacity + 1, 4 * capacity}) {
      EXPECT_TRUE(HasKnownAnswerInEveryChunk(MakeCircuit(capacity), record_count))
          << capacity << " " << record_count;
    }
  }
}

// Each of these should have one. See journal/bugs/compiler/chunks-without-known-answers.md.
TEST(KnownAnswers, KnownIssueAFullChunkAndANonlinearStatisticHaveNone) {
  EXPECT_FALSE(HasKnownAnswerInEveryChunk(MakeCircuit(32), 32));
  EXPECT_FALSE(HasKnownAnswerInEveryChunk(MakeCircuit(4), 100));
  const Circuit statistic = MakeChain(
      1, -1, 1, {MakeNode("sum_records"), MakePolynomial({0, 1, 1})}, {{"max_records", 20}});
  EXPECT_THAT(Compile(statistic, GetParameters(), {.record_count = 10})->outputs(0).known_answer(),
              testing::IsEmpty());
}

}  // namespace
}  // namespace keylease::compiler::test
