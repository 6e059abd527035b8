#include "ledger/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/digest.h"
#include "base/file_io.h"
#include "base/status.h"
#include "migration/ledger_conversion.h"
#include "net/pki.h"
#include "tests/support/test_authority.h"

namespace keylease::ledger {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

v1::Ledger::Tenant MakeRetention(uint64_t revision, uint64_t retention_s) {
  v1::Ledger::Tenant tenant;
  tenant.set_retention_revision(revision);
  tenant.set_retention_s(retention_s);
  return tenant;
}

TEST(LedgerTest, TheLaterRetentionPeriodAppliesAndTheLongerOfOneRevision) {
  v1::Ledger::Tenant tenant = MakeRetention(2, 50);
  EXPECT_FALSE(MergeTenantFacts(MakeRetention(1, 90), tenant));
  EXPECT_TRUE(MergeTenantFacts(MakeRetention(2, 40), tenant));
  EXPECT_EQ(tenant.retention_s(), 50);
  EXPECT_FALSE(MergeTenantFacts(MakeRetention(2, 45), tenant));
  EXPECT_TRUE(MergeTenantFacts(MakeRetention(2, 0), tenant));
  EXPECT_EQ(tenant.retention_s(), 0);
  EXPECT_EQ(GetShortestPeriods(tenant).retention_s(), 40);
  EXPECT_TRUE(MergeTenantFacts(MakeRetention(3, 10), tenant));
  EXPECT_EQ(tenant.retention_s(), 10);
  EXPECT_EQ(GetShortestPeriods(tenant).retention_s(), 10);
}

TEST(LedgerTest, PeriodsAndTargetsMergeAlikeInEveryOrder) {
  std::array copies = {MakeRetention(1, 5), MakeRetention(2, 0), MakeRetention(2, 40),
                       MakeRetention(2, 50)};
  for (size_t id = 0; id < 2000; ++id) {
    copies[id % copies.size()].add_published_target_ids(std::to_string(id));
    v1::StudyClosure& closure = *copies[id % copies.size()].add_study_closures();
    closure.set_study_digest(std::to_string(id % 700));
    closure.set_unix_ms(id % 50);
  }
  std::array order = {0, 1, 2, 3};
  std::set<std::string> results;
  do {
    std::array<v1::Ledger::Tenant, 2> halves;
    for (size_t index = 0; index < order.size(); ++index) {
      MergeTenantFacts(copies[order[index]], halves[index / 2]);
    }
    MergeTenantFacts(halves[0], halves[1]);
    EXPECT_FALSE(MergeTenantFacts(halves[0], halves[1]));
    results.insert(halves[1].SerializeAsString());
  } while (std::ranges::next_permutation(order).found);
  EXPECT_EQ(results.size(), 1);
}

TEST(LedgerTest, AnOlderCopyUndoesNothing) {
  v1::Ledger older;
  (*older.mutable_tenants())["north"].set_generation(1);
  (*older.mutable_withdrawals())["risk-1-5"].set_digest("digest");
  v1::Ledger newer = older;
  (*newer.mutable_tenants())["north"].set_generation(2);
  (*newer.mutable_tenants())["north"].set_is_deleted(true);
  (*newer.mutable_withdrawals())["risk-1-5"].set_is_republished(true);
  EXPECT_FALSE(MergeLedger(older, newer));
  EXPECT_TRUE(MergeLedger(newer, older));
  for (const v1::Ledger& ledger : {older, newer}) {
    EXPECT_EQ(ledger.tenants().at("north").generation(), 2);
    EXPECT_TRUE(ledger.tenants().at("north").is_deleted());
    EXPECT_TRUE(ledger.withdrawals().at("risk-1-5").is_republished());
  }
}

TEST(LedgerTest, ACorruptFileIsRefused) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.GetPath() / "ledger";
  v1::Ledger ledger;
  (*ledger.mutable_tenants())["north"].set_is_deleted(true);
  ASSERT_EQ(WriteLedgerFile(path, ledger), absl::OkStatus());
  EXPECT_TRUE(ReadLedgerFile(path).value().tenants().at("north").is_deleted());
  std::string bytes = ReadFile(path).value();
  bytes[bytes.find("north")] ^= 1;
  ASSERT_EQ(WriteFileAtomically(path, bytes), absl::OkStatus());
  EXPECT_TRUE(HasErrorCode(ReadLedgerFile(path).status(), ErrorCode::kDataLoss));
}

class ConversionTest : public testing::Test {
 protected:
  void WriteText(const std::string& name, const std::string& text = "") const {
    const std::filesystem::path path = directory_.GetPath() / name;
    std::filesystem::create_directories(path.parent_path());
    ASSERT_EQ(WriteFileAtomically(path, text), absl::OkStatus());
  }

  void WriteCertificate(const std::string& name, const CertificateRequest& request) const {
    WriteText(name, IssueCertificate(authority_.GetIdentityPem(), request).value().certificate);
  }

  void WriteTenantCertificate(const std::string& tenant_id, const std::string& serial) const {
    WriteCertificate("tenants/" + tenant_id + "/" + serial + ".pem",
                     {.role = Role::kTenant,
                      .name = tenant_id,
                      .tenant_role = TenantRole::kSubmit,
                      .serial = serial});
  }

  static std::vector<uint64_t> ListSerials(const v1::CertificateSet& set) {
    std::vector<uint64_t> serials;
    for (const auto& certificate : set.certificates()) serials.push_back(certificate.serial());
    return serials;
  }

  v1::Ledger ConvertDirectory() const {
    return migration::ConvertClusterDirectory(directory_.GetPath(), "first").value();
  }

  const test::TemporaryDirectory directory_;
  const Credential authority_ = CreateAuthority().value();
};

TEST_F(ConversionTest, KeepsEveryFactOfATenant) {
  WriteText("tenants/north/deleted");
  WriteText("tenants/north~2/before-7.inherited");
  WriteText("tenants/north~2/deleted");
  for (const char* serial : {"a1", "a2"}) WriteTenantCertificate("north~10", serial);
  WriteText("tenants/north~10/a1.revoked");
  WriteText("tenants/north~10/a2.undelivered");
  WriteText("tenants/north~10/a3.undelivered");
  WriteText("tenants/north~10/retention.json", R"({"retention_s": 9, "audit_retention_s": 8})");
  WriteText("tenants/mistyped/before-5.inherited");

  const v1::Ledger ledger = ConvertDirectory();
  EXPECT_EQ(ledger.tenants().size(), 3);
  EXPECT_TRUE(ledger.tenants().at("north").is_deleted());
  const v1::Ledger::Tenant& tenant = ledger.tenants().at("north~10");
  EXPECT_FALSE(tenant.is_deleted());
  EXPECT_TRUE(tenant.has_submit_certificate());
  EXPECT_EQ(tenant.retention_s(), 9);
  EXPECT_EQ(tenant.audit_retention_s(), 8);
  EXPECT_THAT(ListSerials(tenant.certificate_set()), ElementsAre(0xa2));
  EXPECT_THAT(tenant.certificate_set().revoked_serials(), ElementsAre("a1", "a3", "before-7"));
}

TEST_F(ConversionTest, ListsNoTenantCertificateOfThisRelease) {
  WriteTenantCertificate("north", GenerateSerial());
  EXPECT_THAT(ConvertDirectory().tenants(), IsEmpty());
}

TEST_F(ConversionTest, KeepsTheWithdrawalsAndTheCertificatesOfNodes) {
  const std::string digest = ComputeDigest("model");
  WriteText("withdrawn-models/risk-1-5");
  WriteText("withdrawn-models/" + EncodeHex(digest), "5 6\n");
  WriteText("nodes/worker-0/authority.pem", authority_.certificate);
  WriteCertificate("nodes/worker-0/identity.pem",
                   {.role = Role::kWorker, .name = "worker-0", .serial = "b3"});
  WriteCertificate("authority/issued/worker-0/b2.pem",
                   {.role = Role::kWorker, .name = "worker-0", .serial = "b2"});
  WriteText("authority/issued/worker-0/b1.presented");

  const v1::Ledger ledger = ConvertDirectory();
  EXPECT_TRUE(ledger.withdrawals().contains("risk-1-5"));
  EXPECT_EQ(ledger.withdrawals().at(EncodeHex(digest)).digest(), digest);
  EXPECT_EQ(ledger.withdrawals().at(EncodeHex(digest)).withdrawn_unix_ms(), 6);
  EXPECT_THAT(ListSerials(ledger.nodes_by_authority().at("first").nodes().at("worker-0")),
              ElementsAre(0xb1, 0xb2, 0xb3));
}

}  // namespace
}  // namespace keylease::ledger
