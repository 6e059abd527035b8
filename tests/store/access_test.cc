// What each role may do, and which nodes count toward a quorum.
#include "tenancy/object_names.h"
#include "tests/store_fakes/test_group.h"

namespace keylease::store {
namespace {

using std::chrono::milliseconds;

// Returns the allowed operations as letters: write, read, list, delete.
std::string ListAllowedOperations(Role role, const std::string& prefix) {
  std::map<char, v1::StoreRequest> requests;
  requests['w'].mutable_write()->add_changes()->mutable_put()->set_name(prefix + "name");
  requests['r'].mutable_read()->set_name(prefix + "name");
  *requests['l'].mutable_scan()->mutable_range() = MakeRange(prefix, GetPrefixEnd(prefix));
  *requests['d'].mutable_write()->add_changes()->mutable_delete_range() =
      MakeRange(prefix + "name");
  std::string letters;
  for (const char letter : {'w', 'r', 'l', 'd'}) {
    if (CheckAccess({role, "node"}, requests[letter]).ok()) letters += letter;
  }
  return letters;
}

TEST(AccessPolicyTest, AllowsEachRoleOnlyWhatItsJobNeeds) {
  // The prefix, and the operations of gateways, workers and coordinators.
  const std::vector<std::array<std::string, 4>> cases = {
      {GetInputPrefix("tenant", "1", "job"), "wl", "r", "ld"},
      {GetResultPrefix("tenant", "job"), "rl", "w", "ld"},
      {GetKeyName("results", "secret", ""), "wl", "r", "ld"},
      {GetManifestName("tenant", "secret", ""), "wrl", "rl", "rld"},
      {GetManifestEntryPrefix("tenant", "secret"), "wrl", "rl", "rld"},
      {GetPlanName("tenant", ""), "wrl", "rl", "rld"},
      {GetCircuitName("tenant", ""), "wrl", "", "rld"},
      {GetJobRecordPrefix("tenant"), "", "", "wrld"},
      {"tenants/", "", "", "wrld"},
      {"", "", "", "wrld"}};
  for (const auto& [prefix, gateway, worker, coordinator] : cases) {
    SCOPED_TRACE(prefix);
    EXPECT_EQ(ListAllowedOperations(Role::kGateway, prefix), gateway);
    EXPECT_EQ(ListAllowedOperations(Role::kWorker, prefix), worker);
    EXPECT_EQ(ListAllowedOperations(Role::kCoordinator, prefix), coordinator);
    EXPECT_EQ(ListAllowedOperations(Role::kStore, prefix), "rl");
    EXPECT_EQ(ListAllowedOperations(Role::kOperator, prefix), "rl");
    EXPECT_EQ(ListAllowedOperations(Role::kTenant, prefix), "");
    EXPECT_EQ(ListAllowedOperations(Role::kMetadata, prefix), "");
  }
}

TEST(AccessPolicyTest, AScanReachesNothingBeyondItsPermission) {
  v1::StoreRequest request;
  *request.mutable_scan()->mutable_range() = MakeRange(GetPlanName("tenant", ""), "tenants/z");
  EXPECT_FALSE(CheckAccess({Role::kWorker, "node"}, request).ok());
  EXPECT_TRUE(CheckAccess({Role::kCoordinator, "node"}, request).ok());
  request.mutable_scan()->set_include_content(true);
  EXPECT_FALSE(CheckAccess({Role::kCoordinator, "node"}, request).ok());
}

TEST(AccessPolicyTest, AListingMayContinueAfterAnyOfItsNames) {
  for (const std::string& prefix :
       {GetInputPrefix("tenant", "1", "job"), GetResultPrefix("tenant", "job"),
        GetManifestEntryPrefix("tenant", "secret"), GetCircuitName("tenant", ""),
        GetTenantPrefix("tenant") + "studies/"}) {
    for (const char* name : {"a", "a/", "a/b", "a/b/c"}) {
      v1::StoreRequest request;
      *request.mutable_scan()->mutable_range() = MakeRange(prefix + name, GetPrefixEnd(prefix));
      EXPECT_EQ(CheckAccess({Role::kGateway, "node"}, request), absl::OkStatus());
    }
  }
}

TEST(AccessPolicyTest, OnlyStoresReadBatches) {
  v1::StoreRequest request;
  request.mutable_read_batch()->add_objects()->set_name(GetKeyName("tenant", "secret", ""));
  EXPECT_TRUE(CheckAccess({Role::kStore, "node"}, request).ok());
  for (const Role role : {Role::kGateway, Role::kWorker, Role::kCoordinator, Role::kTenant}) {
    EXPECT_FALSE(CheckAccess({role, "node"}, request).ok());
  }
}

TEST(AccessTest, StoresEnforceThePolicy) {
  TestGroup group({});
  group.StartAllNodes();
  const std::string name = GetResultPrefix("tenant", "job") + "0";
  const auto connect = [&](Role role) { return group.CreateClient(milliseconds(60'000), role); };
  const v1::ObjectReference result = connect(Role::kWorker)->Put(0, name, "result").value();
  for (const Role role : {Role::kWorker, Role::kGateway, Role::kStore, Role::kOperator}) {
    EXPECT_EQ(GetOutcome(connect(role)->DeleteRange(0, "a", "z")), "PERMISSION_DENIED");
  }
  // This store is not a member of the group.
  EXPECT_EQ(GetOutcome(connect(Role::kStore)->Get(result)), "PERMISSION_DENIED");
  EXPECT_EQ(connect(Role::kGateway)->Get(result).value(), "result");
  EXPECT_EQ(GetOutcome(connect(Role::kCoordinator)->Delete(0, name)), "OK");
}

TEST(AccessTest, OneStoreAtTwoAddressesIsNoQuorum) {
  TestGroup group(kNoBackgroundRepair);
  group.StartAllNodes();
  group.StopNode(0);
  group.StopNode(1);
  v1::StoreGroup description = GetStoreGroups(group.GetConfig(0)).front();
  description.set_addresses(1, description.addresses(2));
  BlockingStore client(group.GetAuthority().IssueFiles(Role::kGateway, "node"),
                       {milliseconds(500)});
  client.SetGroups({description});
  EXPECT_EQ(GetOutcome(client.Put(0, "name", "content")), "UNAVAILABLE");
  EXPECT_EQ(GetOutcome(client.Stat(0, "other")), "UNAVAILABLE");
}

}  // namespace
}  // namespace keylease::store
