#include "gateway/limits/tenant_limits.h"

#include <gtest/gtest.h>

#include "net/pki.h"
#include "tests/simulation/simulator/simulator.h"

namespace keylease::gateway {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;

class TenantLimitsTest : public testing::Test {
 protected:
  TenantLimitsTest() { UpdateSettings(/*lists_later_caller=*/false); }

  void UpdateSettings(bool lists_later_caller) {
    v1::CoordinatorToGateway message;
    auto& settings = (*message.mutable_tenants())["north"];
    settings.add_revoked_serials(revoked_caller_.serial);
    if (lists_later_caller)
      settings.add_certificates()->set_serial(ParseSerial(later_caller_.serial));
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

  const Identity revoked_caller_ = MakeCaller(GenerateSerial());
  const Identity later_caller_ = MakeCaller(GenerateSerial());
  absl::Status verdict_ = MakeRevokedCertificateError("north", "serial");
  int check_count_ = 0;
  absl::Status call_status_;
  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.AddNode("gateway", Role::kGateway);
  TenantLimits limits_{runtime_, std::bind_front(&TenantLimitsTest::CheckAtCoordinator, this)};
  TaskGroup tasks_;
};

TEST_F(TenantLimitsTest, StaleSettingsDoNotRefuseALaterCertificate) {
  for (const absl::Status& verdict : {MakeError(ErrorCode::kUnavailable, "no coordinator"), {}}) {
    verdict_ = verdict;
    tasks_.Spawn(RunOpenCall(later_caller_));
    simulator_.RunFor(seconds(5));
    EXPECT_EQ(call_status_, absl::OkStatus());
    EXPECT_EQ(limits_.CheckCertificate(later_caller_), absl::OkStatus());
  }
  EXPECT_FALSE(limits_.CheckCertificate(revoked_caller_).ok());
}

TEST_F(TenantLimitsTest, AGatewayRefusesAnUnlistedCertificate) {
  const Identity caller = MakeCaller(GenerateSerial());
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

TEST_F(TenantLimitsTest, ALaterListingOverridesARefusal) {
  for (const milliseconds delay : {milliseconds(5), milliseconds(50)}) {
    UpdateSettings(/*lists_later_caller=*/false);
    tasks_.Spawn(limits_.ConfirmRevocation(later_caller_));
    simulator_.RunFor(delay);
    UpdateSettings(/*lists_later_caller=*/true);
    simulator_.RunFor(seconds(1));
    EXPECT_EQ(limits_.CheckCertificate(later_caller_), absl::OkStatus());
  }
  EXPECT_EQ(check_count_, 2);
}

TEST_F(TenantLimitsTest, AListedCertificateNeedsNoRequest) {
  UpdateSettings(/*lists_later_caller=*/true);
  tasks_.Spawn(RunOpenCall(later_caller_));
  simulator_.RunFor(seconds(5));
  EXPECT_EQ(call_status_, absl::OkStatus());
  EXPECT_EQ(check_count_, 0);
}

}  // namespace
}  // namespace keylease::gateway
