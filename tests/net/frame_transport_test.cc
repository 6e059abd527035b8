#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/socket.h>

#include <filesystem>
#include <latch>
#include <list>
#include <thread>

#include "net/frames/frame_channel.h"
#include "net/frames/frame_server.h"
#include "net/frames/socket.h"
#include "runtime/await.h"
#include "tests/support/test_authority.h"
#include "tests/support/wait_until.h"

namespace keylease::net {
namespace {

using testing::HasSubstr;

constexpr size_t kMaxHandshakeCount = 16;

// The server returns each request's header and payload. The header "streamed" selects SendStreamed.
class FrameTransportTest : public testing::Test {
 protected:
  FrameTransportTest() { StartServer(); }

  std::shared_ptr<TlsCredentials> IssueCredentials(Role role) const {
    return TlsCredentials::Load(authority_.IssueFiles(role, "node")).value();
  }

  void StartServer() {
    const auto echo = [](const std::shared_ptr<FrameConnection>& connection, Frame request) {
      const auto payload = std::make_shared<std::string>(std::move(request.payload));
      if (request.header != "streamed") {
        return connection->Send(request.call_id, request.header, payload);
      }
      connection->SendStreamed(request.call_id, request.header,
                               {payload->size(), [payload](size_t offset, std::span<char> piece) {
                                  payload->copy(piece.data(), piece.size(), offset);
                                }});
    };
    server_ = std::make_unique<FrameServer>(
        ListenOnAddress(address_).value(),
        FrameServer::Options{
            IssueCredentials(Role::kStore), {Role::kWorker}, echo, {}, kMaxHandshakeCount});
  }

  static absl::StatusOr<Frame> Call(FrameChannel& channel, std::string_view header,
                                    const std::string& payload = "") {
    return AwaitResult<absl::StatusOr<Frame>>([&](const auto& done) {
      const absl::Status status =
          channel.Call(header, std::make_shared<std::string>(payload), payload.size(), done);
      if (!status.ok()) done(status);
    });
  }

  const test::TestAuthority authority_;
  const std::string address_ = test::PickLoopbackAddress();
  std::unique_ptr<FrameServer> server_;
  FrameChannel channel_{IssueCredentials(Role::kWorker), address_, Role::kStore};
};

size_t CountThreads() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/task"), {});
}

TEST_F(FrameTransportTest, SilentConnectionsOccupyALimitedNumberOfThreads) {
  const size_t initial_count = CountThreads();
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < 100) sockets.push_back(StartConnecting(address_).value());
  ASSERT_TRUE(
      test::WaitUntil([&] { return CountThreads() >= initial_count + kMaxHandshakeCount / 2; }));
  EXPECT_FALSE(
      test::WaitUntil([&] { return CountThreads() > initial_count + 2 * kMaxHandshakeCount; },
                      std::chrono::seconds(1)));
  sockets.clear();
  EXPECT_EQ(Call(channel_, "header").status(), absl::OkStatus());
}

// Returns the previous size.
size_t SetDefaultStackSize(size_t byte_count) {
  pthread_attr_t attributes;
  pthread_getattr_default_np(&attributes);
  size_t previous_count = 0;
  pthread_attr_getstacksize(&attributes, &previous_count);
  pthread_attr_setstacksize(&attributes, byte_count);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
  return previous_count;
}

TEST_F(FrameTransportTest, RefusesConnectionsWhileNoThreadCanStart) {
  // No address space holds such a stack.
  const size_t stack_size = SetDefaultStackSize(size_t{1} << 60);
  EXPECT_THAT(Call(channel_, "header").status().ToString(), HasSubstr("cannot start a thread"));
  const FileDescriptor socket = StartConnecting(address_).value();
  char byte = 0;
  EXPECT_TRUE(test::WaitUntil([&] { return recv(socket.Get(), &byte, 1, MSG_DONTWAIT) == 0; }));
  SetDefaultStackSize(stack_size);
  EXPECT_EQ(Call(channel_, "header").status(), absl::OkStatus());
}

TEST_F(FrameTransportTest, EstablishedConnectionsAreNotCountedAsHandshakes) {
  const std::shared_ptr<TlsCredentials> credentials = IssueCredentials(Role::kWorker);
  std::list<FrameChannel> channels;
  while (channels.size() < 2 * kMaxHandshakeCount) {
    ASSERT_EQ(Call(channels.emplace_back(credentials, address_, Role::kStore), "header").status(),
              absl::OkStatus());
  }
}

TEST_F(FrameTransportTest, MatchesConcurrentResponsesOfEverySize) {
  const std::string bytes = GenerateRandomBytes(17 << 20);
  const auto call_with_every_size = [&](const std::string& header, size_t offset) {
    for (const size_t size : {0, 1, 8192, 8193, 16384, 245'760, 262'145, 3'000'000, 16 << 20}) {
      const std::string payload = bytes.substr(offset, size);
      const Frame response = Call(channel_, header, payload).value();
      EXPECT_EQ(response.header, header);
      EXPECT_TRUE(response.payload == payload) << size;
    }
  };
  std::array<std::jthread, 6> threads;
  for (size_t offset = 0; offset < threads.size(); ++offset) {
    threads[offset] = std::jthread(call_with_every_size, offset % 2 == 0 ? "streamed" : "", offset);
  }
}

TEST_F(FrameTransportTest, ClosesAnIdleConnectionForLargeCallsAndOpensItAgain) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  FrameChannel channel(IssueCredentials(Role::kWorker), {address_, Role::kStore, "node"},
                       std::chrono::milliseconds(1));
  ASSERT_EQ(Call(channel, "small").status(), absl::OkStatus());
  const auto initial_count = count_descriptors();
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(Call(channel, "large", std::string(1 << 20, 'x')).status(), absl::OkStatus());
    EXPECT_TRUE(test::WaitUntil([&] { return count_descriptors() == initial_count; }));
  }
}

TEST_F(FrameTransportTest, BacklogAgeExcludesTheAllowedDelay) {
  server_.reset();
  const FileDescriptor silent_listener = ListenOnAddress(address_).value();
  const auto ignore = [](const absl::StatusOr<Frame>& /*response*/) {};
  ASSERT_EQ(channel_.Call("", nullptr, 1, ignore, std::chrono::hours(1)), absl::OkStatus());
  EXPECT_EQ(channel_.GetBacklog().oldest_call_age, Clock::duration());
  ASSERT_EQ(channel_.Call("", nullptr, 1 << 20, ignore), absl::OkStatus());
  EXPECT_GT(channel_.GetBacklog().oldest_call_age, Clock::duration());
}

TEST_F(FrameTransportTest, AnswersABurstThatExceedsEveryBuffer) {
  constexpr int kCallCount = 5000;
  const auto payload = std::make_shared<std::string>(GenerateRandomBytes(20'000));
  std::latch remaining(kCallCount);
  for (int index = 0; index < kCallCount; ++index) {
    const std::string header = std::to_string(index);
    ASSERT_TRUE(channel_
                    .Call(header, payload, payload->size(),
                          [&, header](const absl::StatusOr<Frame>& response) {
                            EXPECT_TRUE(response.ok() && response->header == header);
                            remaining.count_down();
                          })
                    .ok());
  }
  remaining.wait();
}

TEST_F(FrameTransportTest, ClosesAConnectionWhoseHeaderExceedsTheLimit) {
  EXPECT_FALSE(Call(channel_, std::string(kMaxHeaderSize + 1, 'h')).ok());
}

TEST_F(FrameTransportTest, RefusesAClientOfAnotherRole) {
  FrameChannel channel(IssueCredentials(Role::kTenant), address_, Role::kStore);
  EXPECT_FALSE(Call(channel, "request").ok());
}

TEST_F(FrameTransportTest, RefusesAServerOfAnotherRole) {
  FrameChannel channel(IssueCredentials(Role::kWorker), address_, Role::kGateway);
  EXPECT_THAT(Call(channel, "request").status().ToString(), HasSubstr("reached store node"));
}

TEST_F(FrameTransportTest, RefusesAnotherNodeOfTheRole) {
  FrameChannel channel(IssueCredentials(Role::kWorker), {address_, Role::kStore, "other"});
  EXPECT_THAT(Call(channel, "request").status().ToString(), HasSubstr("expected store other"));
}

TEST_F(FrameTransportTest, ReconnectsToARestartedServer) {
  ASSERT_TRUE(Call(channel_, "first").ok());
  server_ = nullptr;
  EXPECT_THAT(Call(channel_, "second").status().ToString(), HasSubstr(address_));
  StartServer();
  EXPECT_TRUE(test::WaitUntil([&] { return Call(channel_, "third").ok(); }));
}

}  // namespace
}  // namespace keylease::net
