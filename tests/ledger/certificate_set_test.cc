#include "ledger/certificate_set.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <map>
#include <random>
#include <set>

#include "net/pki.h"

namespace keylease::ledger {
namespace {

CertificateState GetState(const std::string& serial, const v1::CertificateSet& set) {
  return GetCertificateState(serial, set.certificates(), set.revoked_serials());
}

void ListSerial(const std::string& serial, v1::CertificateSet& set) {
  v1::ListedCertificate certificate;
  certificate.set_serial(ParseSerial(serial));
  ListCertificate(certificate, set);
}

void RevokeEntry(const std::string& entry, v1::CertificateSet& set) {
  v1::CertificateSet revocation;
  revocation.add_revoked_serials(entry);
  MergeCertificates(revocation, set);
}

// Keeps the whole history, from which validity follows without any rule for merging.
struct Model {
  // By serial number, the bulk revocations that its issuer knew.
  std::map<std::string, std::set<std::string>> known_revocations_by_serial;
  std::set<std::string> bulk_revocations;
  std::set<std::string> revoked_serials;

  bool IsValid(const std::string& serial) const {
    const auto entry = known_revocations_by_serial.find(serial);
    return entry != known_revocations_by_serial.end() && entry->second == bulk_revocations &&
           !revoked_serials.contains(serial);
  }
  void Merge(Model other) {
    known_revocations_by_serial.merge(other.known_revocations_by_serial);
    bulk_revocations.merge(other.bulk_revocations);
    revoked_serials.merge(other.revoked_serials);
  }
};

TEST(CertificateSetTest, ACertificateSurvivesExactlyTheRevocationsThatItsIssuerKnew) {
  constexpr size_t kCopyCount = 4;
  size_t valid_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    std::array<v1::CertificateSet, kCopyCount> sets;
    std::array<Model, kCopyCount> models;
    std::vector<std::string> serials;
    for (int step = 0; step < 60; ++step) {
      const size_t index = random() % kCopyCount;
      const size_t other_index = random() % kCopyCount;
      const std::string number = FormatSerial(random() | kRandomSerialBit);
      const uint64_t choice = serials.empty() ? 0 : random() % 12;
      if (choice < 4) {
        ListSerial(serials.emplace_back(number), sets[index]);
        models[index].known_revocations_by_serial[number] = models[index].bulk_revocations;
      } else if (choice == 4) {
        const std::string& serial = serials[random() % serials.size()];
        RevokeEntry(serial, sets[index]);
        models[index].revoked_serials.insert(serial);
      } else if (choice == 5) {
        RevokeEntry(std::string(kBulkRevocationPrefix) + number, sets[index]);
        models[index].bulk_revocations.insert(number);
      } else if (choice == 6) {
        // A restore replaces the copy with another one.
        sets[index] = sets[other_index];
        models[index] = models[other_index];
      } else {
        const v1::CertificateSet source = sets[other_index];
        MergeCertificates(source, sets[index]);
        ASSERT_FALSE(MergeCertificates(source, sets[index]));
        models[index].Merge(models[other_index]);
      }
      for (const std::string& serial : serials) {
        const bool is_valid = GetState(serial, sets[index]) == CertificateState::kValid;
        ASSERT_EQ(is_valid, models[index].IsValid(serial)) << "seed " << seed << ", step " << step;
        valid_count += is_valid ? 1 : 0;
      }
    }
  }
  EXPECT_GT(valid_count, 10'000);
}

TEST(CertificateSetTest, OnlyACertificateOfAnEarlierReleaseIsValidWithoutAListing) {
  v1::CertificateSet set;
  EXPECT_EQ(GetState(GenerateSerial(), set), CertificateState::kUnlisted);
  for (const char* serial : {"1fedcba987654321", "5a36b0c5e0312345"}) {
    EXPECT_EQ(GetState(serial, set), CertificateState::kValid);
  }
  RevokeEntry(GenerateBulkRevocation(), set);
  for (const char* serial : {"1fedcba987654321", "7fffffffffffffff"}) {
    EXPECT_EQ(GetState(serial, set), CertificateState::kRevoked);
  }
}

// Release b65e0cf8 wrote these entries and serial numbers, for `tenant revoke --all` between two
// certificates.
TEST(CertificateSetTest, TheBoundAndTheEpochOfAnEarlierReleaseStillApply) {
  const std::string earlier_serial = "5a2fd250f1c864bd";
  const std::string later_serial = "5a2fd250fa40354c";
  for (const char* entry : {"before-1799543394141", "epoch-1799543394141-0"}) {
    v1::CertificateSet set;
    RevokeEntry(entry, set);
    // An old cluster directory lists it.
    ListSerial(earlier_serial, set);
    EXPECT_EQ(GetState(earlier_serial, set), CertificateState::kRevoked) << entry;
    EXPECT_EQ(GetState(later_serial, set), CertificateState::kValid) << entry;
  }
}

}  // namespace
}  // namespace keylease::ledger
