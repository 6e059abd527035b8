#include "client/connection/gateway_addresses.h"

#include <gtest/gtest.h>

#include <atomic>

#include "absl/synchronization/notification.h"
#include "tests/support/wait_until.h"

namespace keylease::client {
namespace {

struct NameServer {
  std::atomic<bool> is_down = false;
  absl::Notification is_repaired;
};

TEST(GatewayAddressesTest, UsesTheLastAddressesOnlyWhileANameServerIsDown) {
  const auto server = std::make_shared<NameServer>();
  GatewayAddresses addresses([server](const std::string& address) {
    if (server->is_down && address == "a:1") server->is_repaired.WaitForNotification();
    return std::vector<std::string>{"192.0.2.1:1", "192.0.2.2:1"};
  });
  EXPECT_EQ(addresses.FindFallbackTarget("b:1"), std::nullopt);
  server->is_down = true;
  addresses.StartLookup("b:1");
  addresses.StartLookup("a:1");
  EXPECT_TRUE(test::WaitUntil(
      [&] { return addresses.FindFallbackTarget("b:1") == "ipv4:192.0.2.1:1,192.0.2.2:1"; }));
  EXPECT_EQ(addresses.FindFallbackTarget("a:1"), std::nullopt);

  server->is_repaired.Notify();
  EXPECT_TRUE(test::WaitUntil([&] {
    for (const std::string address : {"a:1", "b:1"}) addresses.StartLookup(address);
    return !addresses.FindFallbackTarget("b:1");
  }));
}

// A thread for every gateway at every new connection kept a slow process slow.
TEST(GatewayAddressesTest, DoesNotRefreshARecentAddress) {
  const auto lookup_count = std::make_shared<std::atomic<int>>();
  GatewayAddresses addresses([lookup_count](const std::string& /*address*/) {
    ++*lookup_count;
    return std::vector<std::string>{"192.0.2.1:1"};
  });
  int refresh_count = 0;
  ASSERT_TRUE(test::WaitUntil([&] {
    addresses.RefreshIfStale("a:1");
    return *lookup_count > 0 && ++refresh_count == 100;
  }));
  // On a busy machine, a lookup can count as timed out.
  EXPECT_LE(*lookup_count, 10);
}

}  // namespace
}  // namespace keylease::client
