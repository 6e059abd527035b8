// The pages of an audit listing of several tenants.
#include <fmt/format.h>

#include "build_paths.h"
#include "client/audit_reader.h"
#include "operator/operator_session.h"
#include "tests/cluster/test_tenant.h"

namespace keylease::test {
namespace {

class AuditPagingTest : public testing::Test {
 protected:
  // Returns "TENANT SEQUENCE" for each event of this page and all later ones.
  std::vector<std::string> ListFrom(std::string page_token, size_t page_size) const {
    std::vector<std::string> events;
    do {
      const client::AuditPage page = ReadPage(page_token, page_size);
      for (const auto& entry : page.events) events.push_back(FormatEvent(entry));
      page_token = page.next_page_token;
    } while (!page_token.empty());
    return events;
  }

  client::AuditPage ReadPage(const std::string& page_token, size_t page_size) const {
    const OperatorSession session =
        OperatorSession::Open(cluster_.GetDirectory().GetPath()).value();
    return client::ListAuditEvents(*session.gateways, {.tenant_ids = {"north", "south"},
                                                       .page_token = page_token,
                                                       .max_event_count = page_size})
        .value();
  }

  static std::string FormatEvent(const client::TenantAuditEvent& entry) {
    return fmt::format("{} {}", entry.tenant_id, entry.event.sequence());
  }

  void RestartCoordinators(int clock_skew_s) const {
    const std::vector<std::string> coordinators = ListNodeNames(cluster_, Role::kCoordinator);
    ThrowIfError(cluster_.GetProcesses().KillNodes(coordinators));
    setenv("LD_PRELOAD", KEYLEASE_PROGRAM_DIRECTORY "/libkeylease_clock_skew.so", 1);
    setenv("KEYLEASE_CLOCK_SKEW_S", std::to_string(clock_skew_s).c_str(), 1);
    const absl::Status status = cluster_.GetProcesses().StartNodes(coordinators);
    unsetenv("LD_PRELOAD");
    ThrowIfError(status);
    ThrowIfError(cluster_.GetClient().GetShard().status());
  }

  const TestCluster cluster_;
  TestTenant north_{cluster_, "north"};
};

// The skew has the effect of an event that is committed while the other tenant is being read.
TEST_F(AuditPagingTest, ALaterPageHasAnEventThatIsOlderThanTheEndOfAnEarlierOne) {
  RestartCoordinators(900);
  cluster_.CreateTenant("south");
  const client::AuditPage first_page = ReadPage("", ListFrom("", 0).size() - 1);
  ASSERT_EQ(first_page.events.back().tenant_id, "south");
  RestartCoordinators(0);
  ASSERT_EQ(north_.SubmitAndVerify(north_.EncryptRecords(1)), absl::OkStatus());

  std::vector<std::string> events = ListFrom(first_page.next_page_token, 1);
  for (const auto& entry : first_page.events) events.push_back(FormatEvent(entry));
  EXPECT_THAT(events, testing::UnorderedElementsAreArray(ListFrom("", 0)));
}

TEST_F(AuditPagingTest, ATokenKeepsTheStartTimeForEveryTenant) {
  cluster_.CreateTenant("south");
  const client::AuditPage all = ReadPage("", 0);
  const auto first = std::ranges::find(all.events, "south", &client::TenantAuditEvent::tenant_id);
  const OperatorSession session = OperatorSession::Open(cluster_.GetDirectory().GetPath()).value();
  const client::AuditPage page =
      client::ListAuditEvents(*session.gateways, {.tenant_ids = {"north", "south"},
                                                  .since_unix_ms = first->event.unix_ms(),
                                                  .max_event_count = 1})
          .value();
  EXPECT_THAT(ListFrom(page.next_page_token, 0), testing::Each(testing::StartsWith("south")));
}

TEST_F(AuditPagingTest, ATokenWithOnePositionForAllTenantsContinuesThere) {
  cluster_.CreateTenant("south");
  const std::vector<std::string> events = ListFrom("", 0);
  const client::TenantAuditEvent last = ReadPage("", 2).events.back();
  EXPECT_THAT(ListFrom(fmt::format("{}-{}", last.event.sequence(), last.tenant_id), 1),
              testing::ElementsAreArray(events.begin() + 2, events.end()));
}

}  // namespace
}  // namespace keylease::test
