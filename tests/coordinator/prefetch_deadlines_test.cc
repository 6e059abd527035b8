#include "coordinator/prefetch_deadlines.h"

#include <gtest/gtest.h>

namespace keylease::coordinator {
namespace {

using scheduler::kGenerationPrefetchTimeout;
using scheduler::TimePoint;
using std::chrono::seconds;

v1::GenerationIdentity MakeIdentity(const std::string& secret_key_id) {
  v1::GenerationIdentity identity;
  identity.set_tenant("north");
  identity.set_generation(2);
  identity.set_secret_key_id(secret_key_id);
  return identity;
}

TEST(PrefetchDeadlinesTest, AlternatingCommitsOfTwoUploadsKeepTheirDeadlines) {
  PrefetchDeadlines deadlines;
  for (seconds elapsed(0); elapsed < 2 * kGenerationPrefetchTimeout; elapsed += seconds(3)) {
    EXPECT_EQ(deadlines.GetOrCreateDeadline(MakeIdentity("first"), TimePoint(elapsed)),
              TimePoint(kGenerationPrefetchTimeout));
    EXPECT_EQ(
        deadlines.GetOrCreateDeadline(MakeIdentity("second"), TimePoint(elapsed + seconds(1))),
        TimePoint(kGenerationPrefetchTimeout + seconds(1)));
  }
}

TEST(PrefetchDeadlinesTest, ForgetsADeadlineAfterTheRetention) {
  PrefetchDeadlines deadlines;
  const TimePoint deadline = deadlines.GetOrCreateDeadline(MakeIdentity("first"), TimePoint());
  const TimePoint expiry_time = deadline + PrefetchDeadlines::kRetention;
  EXPECT_EQ(deadlines.GetOrCreateDeadline(MakeIdentity("first"), expiry_time), deadline);
  EXPECT_GT(deadlines.GetOrCreateDeadline(MakeIdentity("first"), expiry_time + seconds(1)),
            expiry_time);
}

}  // namespace
}  // namespace keylease::coordinator
