#include "gateway/limits/tenant_limits.h"

#include <gtest/gtest.h>

#include "net/serial_bound.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class TenantLimitsTest : public testing::Test {
 protected:
  TenantLimitsTest() { BeginEpoch(1000); }

  // Applies the settings of a `tenant revoke --all` at `bound_unix_ms`.
  void BeginEpoch(uint64_t bound_unix_ms) {
    v1::CoordinatorToGateway message;
    auto& settings = (*message.mutable_tenants())["north"];
    settings.add_revoked_serials(FormatRevocationBound(bound_unix_ms));
    settings.add_revoked_serials(FormatRevocationEpoch(bound_unix_ms, 0));
    limits_.Update(message);
  }

  static Identity MakeCaller(std::string serial) {
    return {.role = Role::kTenant, .name = "north", .serial = std::move(serial)};
  }

  Task<void> RunOpenCall(Identity caller) {
    call_status_ = co_await limits_.WaitUntilRefused(caller);
  }

  Task<absl::Status> CheckAtCoordinator(Identity /*caller*/) {
    ++check_count_;
    const absl::Status verdict = verdict_;
    co_await runtime_.Sleep(milliseconds(10));
    co_return verdict;
  }

  const Identity later_caller_ =
      MakeCaller(FormatTimedSerial(3000, 0, FormatRevocationEpoch(2000, 0)));
  absl::Status verdict_ = MakeRevokedCertificateError("north", "serial");
  int check_count_ = 0;
  absl::Status call_status_;
  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  TenantLimits limits_{runtime_, std::bind_front(&TenantLimitsTest::CheckAtCoordinator, this)};
  TaskGroup tasks_;
};

TEST_F(TenantLimitsTest, StaleSettingsDoNotRefuseACertificateOfALaterEpoch) {
  for (const absl::Status& verdict : {MakeError(ErrorCode::kUnavailable, "no coordinator"), {}}) {
    verdict_ = verdict;
    tasks_.Spawn(RunOpenCall(later_caller_));
    simulator_.RunFor(seconds(5));
    EXPECT_EQ(call_status_, absl::OkStatus());
    EXPECT_EQ(limits_.CheckCertificate(later_caller_), absl::OkStatus());
  }
  EXPECT_FALSE(limits_.CheckCertificate(MakeCaller(FormatTimedSerial(500, 0))).ok());
}

TEST_F(TenantLimitsTest, AGatewayRefusesACertificateThatOnlyTheEpochRevokes) {
  const Identity caller = MakeCaller(FormatTimedSerial(3000, 0));
  const absl::Status refusal =
      std::exchange(verdict_, MakeError(ErrorCode::kUnavailable, "no coordinator"));
  tasks_.Spawn(RunOpenCall(caller));
  simulator_.RunFor(seconds(5));
  EXPECT_EQ(call_status_, absl::OkStatus());
  verdict_ = refusal;
  simulator_.RunFor(seconds(2));
  EXPECT_TRUE(HasErrorCode(call_status_, ErrorCode::kPermissionDenied));
  EXPECT_TRUE(HasErrorCode(limits_.CheckCertificate(caller), ErrorCode::kPermissionDenied));
}

TEST_F(TenantLimitsTest, ALaterEpochOverridesARefusal) {
  for (const milliseconds delay : {milliseconds(5), milliseconds(50)}) {
    BeginEpoch(1000);
    tasks_.Spawn(limits_.ConfirmRevocation(later_caller_));
    simulator_.RunFor(delay);
    BeginEpoch(2000);
    simulator_.RunFor(seconds(1));
    EXPECT_EQ(limits_.CheckCertificate(later_caller_), absl::OkStatus());
  }
  EXPECT_EQ(check_count_, 2);
}

TEST_F(TenantLimitsTest, ACertificateOfTheEpochNeedsNoRequest) {
  BeginEpoch(2000);
  tasks_.Spawn(RunOpenCall(later_caller_));
  simulator_.RunFor(seconds(5));
  EXPECT_EQ(call_status_, absl::OkStatus());
  EXPECT_EQ(check_count_, 0);
}

}  // namespace
}  // namespace keylease::gateway
