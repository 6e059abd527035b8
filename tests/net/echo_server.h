// A frame server and its client for tests, on any runtime.
#pragma once

#include "net/frames/channel.h"
#include "net/frames/server.h"
#include "runtime/combinators.h"

namespace keylease::net {

// Returns the request. The header "hold" gets no response, and "streamed" a streamed payload.
inline Task<Message> Echo(Runtime& runtime, Message request) {
  if (request.header == "hold") co_await WaitUntilCancelled();
  if (request.header != "streamed") co_return request;
  const auto read_piece = [&runtime, payload = request.payload](size_t offset, size_t max_size) {
    return ReturnAfter<absl::StatusOr<Buffer>>(runtime, {}, payload.GetSlice(offset, max_size));
  };
  co_return Message{request.header, {}, {request.payload.GetSize(), read_piece}};
}

inline Server::Options MakeEchoOptions(Runtime& runtime, int& request_count) {
  return {.allowed_roles = {Role::kWorker},
          .handle_request =
              [&](const Identity& /*peer*/, Message request) {
                ++request_count;
                return Echo(runtime, std::move(request));
              },
          .get_status =
              [] {
                v1::NodeStatus status;
                status.set_name("echo");
                return status;
              }};
}

inline Task<void> RunEchoServer(Runtime& runtime, std::string address, int& request_count) {
  const Server server(runtime, runtime.Listen(address).value(),
                      MakeEchoOptions(runtime, request_count));
  co_await WaitUntilCancelled();
}

inline Task<absl::Status> CheckEcho(Channel& channel, std::string header, Buffer payload) {
  KL_CO_ASSIGN_OR_RETURN(const Message response, co_await channel.Call({header, payload}));
  if (response.header == header && response.payload.GetView() == payload.GetView()) {
    co_return absl::OkStatus();
  }
  co_return MakeError(ErrorCode::kDataLoss, "the response differs from the request");
}

inline Task<absl::Status> EchoEverySize(Runtime& runtime, Channel& channel) {
  const Buffer random(runtime.GenerateRandomBytes(size_t{3} << 20));
  std::vector<Task<absl::Status>> calls;
  for (size_t size = 0; size < random.GetSize(); size = size * 3 / 2 + 1) {
    for (const char* header : {"", "plain", "streamed"}) {
      calls.push_back(CheckEcho(channel, header, random.GetSlice(calls.size(), size)));
    }
  }
  return WhenAllSucceed(runtime, std::move(calls));
}

}  // namespace keylease::net
