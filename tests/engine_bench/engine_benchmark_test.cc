#include "bench/engine/engine_benchmark.h"

#include <gtest/gtest.h>

#include "base/status.h"

namespace keylease::bench {
namespace {

TEST(EngineBenchmarkTest, VerifiesEveryOperationAndReportsTheDocumentedFields) {
  const auto report = RunEngineBenchmark({.parameters = "model-256", .round_count = 1});
  ASSERT_EQ(report.status(), absl::OkStatus());
  for (const char* name : {"rotate_top_level_s", "matrix_64_top_level_s"}) {
    EXPECT_GT(report->at(name), 0);
    EXPECT_EQ(report->at("libraries").front().at(name).at("median"), report->at(name));
  }
  EXPECT_EQ(report->at("libraries").size(), 2);
  // Six digits and two divisions, on 16 data primes and 3 special primes.
  EXPECT_EQ(report->at("roofline").at("rotate_top_level_s").at("ntt_count"), 8 * 19);
}

TEST(EngineBenchmarkTest, RefusesInvalidOptions) {
  for (const EngineBenchmarkOptions& options :
       {EngineBenchmarkOptions{.parameters = "tiny"},
        EngineBenchmarkOptions{.parameters = "pool-4096"},
        EngineBenchmarkOptions{.parameters = "small", .round_count = 0}}) {
    EXPECT_TRUE(HasErrorCode(RunEngineBenchmark(options).status(), ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace keylease::bench
