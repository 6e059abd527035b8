// Listed and revoked certificates across takeovers, moves and old metadata.
#include <map>

#include "ledger/certificate_set.h"
#include "net/serial.h"
#include "tests/coordinator/simulated_shard.h"

namespace keylease::coordinator {
namespace {

class CertificateHistoryTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr uint32_t kShardCount = 2;

  std::string DrawSerial() {
    return FormatSerial(kRandomSerialBit | (shard_.simulator.DrawInteger(1 << 30) << 8) |
                        is_valid_by_serial_.size());
  }

  v1::TenantRecord UpdateTenant(v1::UpdateTenantRequest request) {
    request.set_name(kTenant);
    return shard_.CallOperator(&Term::UpdateTenant, request).value();
  }

  void ChangeCertificates() {
    v1::UpdateTenantRequest request;
    const std::string serial = DrawSerial();
    const uint64_t choice = is_valid_by_serial_.empty() ? 0 : shard_.simulator.DrawInteger(6);
    if (choice < 3) {
      request.mutable_issued_certificate()->set_serial(ParseSerial(serial));
      is_valid_by_serial_[serial] = true;
    } else if (choice == 3) {
      auto& [revoked_serial, is_valid] = *std::next(
          is_valid_by_serial_.begin(),
          static_cast<ptrdiff_t>(shard_.simulator.DrawInteger(is_valid_by_serial_.size())));
      request.mutable_certificate_set()->add_revoked_serials(revoked_serial);
      is_valid = false;
    } else if (choice == 4) {
      request.mutable_certificate_set()->add_revoked_serials(std::string(kBulkRevocationPrefix) +
                                                             serial);
      for (auto& [listed_serial, is_valid] : is_valid_by_serial_) is_valid = false;
    } else {
      // An old cluster directory sends its copy.
      *request.mutable_certificate_set() = copies_[shard_.simulator.DrawInteger(copies_.size())];
    }
    copies_.push_back(ledger::CopyCertificates(UpdateTenant(request)));
  }

  absl::Status CallWith(const std::string& serial) {
    v1::TenantRequest request;
    request.set_certificate_serial(serial);
    request.mutable_read_tenant();
    return shard_.Call(kTenant, request).status();
  }

  SimulatedShard shard_{GetParam(), kShardCount};
  std::map<std::string, bool> is_valid_by_serial_;
  std::vector<v1::CertificateSet> copies_;
};

TEST_P(CertificateHistoryTest, ExactlyTheListedAndUnrevokedCertificatesAreAccepted) {
  for (int round = 0; round < 6; ++round) {
    const auto old_metadata = shard_.etcd.GetKeys();
    for (int count = 0; count < 4; ++count) ChangeCertificates();
    const uint64_t fault = shard_.simulator.DrawInteger(3);
    if (fault == 0) shard_.MoveTenant(kTenant, shard_.simulator.DrawInteger(kShardCount));
    if (fault == 1) shard_.RestartCoordinators();
    if (fault == 2) {
      // The stores get their copies within seconds.
      shard_.simulator.RunFor(std::chrono::seconds(30));
      for (const std::string& name : shard_.ListCoordinators()) shard_.simulator.CrashNode(name);
      shard_.simulator.RunFor(std::chrono::seconds(1));
      shard_.etcd.Restore(old_metadata);
      for (const std::string& name : shard_.ListCoordinators()) shard_.StartNode(name);
      shard_.simulator.RunFor(std::chrono::seconds(30));
    }
    for (const auto& [serial, is_valid] : is_valid_by_serial_) {
      const absl::Status status = CallWith(serial);
      ASSERT_TRUE(is_valid ? status.ok() : HasErrorCode(status, ErrorCode::kPermissionDenied))
          << "round " << round << ", " << serial << ": " << status;
    }
    EXPECT_TRUE(HasErrorCode(CallWith(DrawSerial()), ErrorCode::kPermissionDenied));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, CertificateHistoryTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace keylease::coordinator
