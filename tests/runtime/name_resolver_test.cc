#include "runtime/asio/name_resolver.h"

#include <gtest/gtest.h>

#include <semaphore>

#include "base/status.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"
#include "runtime/combinators.h"

namespace keylease {
namespace {

// Each lookup blocks until the test has called SetResponse.
class NameResolverTest : public testing::Test {
 protected:
  ~NameResolverTest() override {
    responses_.release();
    resolver_.Stop();
    CallOnLoop(*runtime_, [] {});
  }

  void SetResponse(absl::StatusOr<std::string> response) {
    response_ = std::move(response);
    responses_.release();
  }
  absl::StatusOr<std::string> Resolve(Duration timeout = std::chrono::minutes(1)) {
    return RunOnLoop(*runtime_, WithTimeout(*runtime_, timeout, resolver_.ResolveAddress("a:1")));
  }

  absl::StatusOr<std::string> response_;
  std::counting_semaphore<> responses_{0};
  const std::unique_ptr<AsioRuntime> runtime_ = AsioRuntime::Create({});
  NameResolver resolver_{*runtime_, [this](const std::string& /*address*/) {
                           responses_.acquire();
                           return response_;
                         }};
};

TEST_F(NameResolverTest, UsesTheLastAddressWhileNoNameServerResponds) {
  SetResponse("192.0.2.1:1");
  EXPECT_EQ(Resolve().value(), "192.0.2.1:1");
  EXPECT_EQ(Resolve().value(), "192.0.2.1:1");
  SetResponse(MakeError(ErrorCode::kUnavailable, "no response"));
  EXPECT_EQ(Resolve().value(), "192.0.2.1:1");
}

TEST_F(NameResolverTest, FollowsAHostNameToItsNewAddress) {
  SetResponse("192.0.2.1:1");
  EXPECT_EQ(Resolve().value(), "192.0.2.1:1");
  SetResponse("192.0.2.2:1");
  // A call may return before a lookup on a busy machine does.
  while (Resolve().value() != "192.0.2.2:1") std::this_thread::yield();
}

TEST_F(NameResolverTest, ALookupOutlastsTheTimeoutOfItsCaller) {
  EXPECT_FALSE(Resolve(std::chrono::milliseconds(1)).ok());
  SetResponse("192.0.2.1:1");
  EXPECT_EQ(Resolve().value(), "192.0.2.1:1");
}

TEST_F(NameResolverTest, ReportsANameThatHasNeverResolved) {
  SetResponse(MakeError(ErrorCode::kUnavailable, "unknown name"));
  EXPECT_EQ(Resolve().status().message(), "unknown name");
}

}  // namespace
}  // namespace keylease
