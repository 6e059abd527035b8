#include "gateway/limits/tenant_limits.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "net/serial_bound.h"
#include "runtime/asio/asio_runtime.h"
#include "runtime/blocking.h"

namespace keylease::gateway {
namespace {

// With the settings of a `tenant revoke --all` at 1,000 ms.
Task<absl::Status> CheckSerial(Runtime& runtime, std::string serial) {
  TenantLimits limits(runtime);
  v1::CoordinatorToGateway message;
  auto& settings = (*message.mutable_tenants())["north"];
  settings.add_revoked_serials(FormatRevocationBound(1000));
  settings.add_revoked_serials(FormatRevocationEpoch(1000, 0));
  limits.Update(message);
  co_return limits.CheckCertificate({.role = Role::kTenant, .name = "north", .serial = serial});
}

TEST(TenantLimitsTest, StaleSettingsDoNotRefuseACertificateOfALaterEpoch) {
  const auto runtime = AsioRuntime::Create({});
  const std::string serial = FormatTimedSerial(3000, 0, FormatRevocationEpoch(2000, 1));
  EXPECT_EQ(RunOnLoop(*runtime, CheckSerial(*runtime, serial)), absl::OkStatus());
  EXPECT_FALSE(RunOnLoop(*runtime, CheckSerial(*runtime, FormatTimedSerial(500, 0))).ok());
}

TEST(TenantLimitsTest, KnownIssueAGatewayRefusesACertificateThatOnlyTheEpochRevokes) {
  const auto runtime = AsioRuntime::Create({});
  const bool is_accepted =
      RunOnLoop(*runtime, CheckSerial(*runtime, FormatTimedSerial(3000, 0))).ok();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_accepted), "is_accepted");
}

}  // namespace
}  // namespace keylease::gateway
