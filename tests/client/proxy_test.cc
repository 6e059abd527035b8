#include "client/connection/proxy.h"

#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/client/test_support.h"

namespace keylease::client {
namespace {

class ProxyTest : public testing::Test {
 protected:
  ProxyTest() { ClearVariables(); }
  ~ProxyTest() override { ClearVariables(); }

  static void ClearVariables() {
    for (const char* name : {"https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"}) unsetenv(name);
  }
};

TEST_F(ProxyTest, TheEnvironmentAppliesToAllButLoopbackAndExcludedHosts) {
  EXPECT_EQ(SelectProxy("edge.example.org:7400", "").value(), "");
  setenv("HTTPS_PROXY", "proxy.example.org:3128", 1);
  setenv("no_proxy", ".internal.example.org, Near.example.org", 1);
  for (const char* address :
       {"edge.example.org:7400", "linear.example.org:1", "127.example.org:1"}) {
    EXPECT_EQ(SelectProxy(address, "").value(), "http://proxy.example.org:3128") << address;
  }
  for (const char* address : {"127.3.2.1:1", "localhost:1", "[::1]:1", "a.internal.example.org:1",
                              "internal.example.org:1", "near.example.org:1"}) {
    EXPECT_EQ(SelectProxy(address, "").value(), "") << address;
  }
  setenv("no_proxy", "2001:db8::7", 1);
  EXPECT_EQ(SelectProxy("[2001:db8::7]:7400", "").value(), "");
  setenv("no_proxy", "*", 1);
  EXPECT_EQ(SelectProxy("edge.example.org:7400", "").value(), "");
}

TEST_F(ProxyTest, AConfiguredProxyAppliesToLoopbackToo) {
  EXPECT_EQ(SelectProxy("127.0.0.1:7400", "http://proxy:1").value(), "http://proxy:1");
  EXPECT_THAT(SelectProxy("127.0.0.1:7400", "socks5://user:password@proxy:1"),
              FailsWith(ErrorCode::kInvalidArgument, "scheme socks5, but"));
}

TEST_F(ProxyTest, AMalformedAddressIsRefusedWithoutItsPassword) {
  for (const char* proxy :
       {"http://", "http://jo:secret@", "http://jo:secret", "proxy:1 ", "proxy:1#a b"}) {
    const absl::StatusOr<std::string> result = SelectProxy("127.0.0.1:7400", proxy);
    EXPECT_THAT(result, FailsWith(ErrorCode::kInvalidArgument, "HOST:PORT")) << proxy;
    EXPECT_EQ(result.status().message().find("secret"), std::string::npos);
  }
}

}  // namespace
}  // namespace keylease::client
