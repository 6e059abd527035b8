// The responses to gateways, and the rule that none leaves before the state it shows is durable.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/shard/batch_log.h"
#include "coordinator/shard/shard_context.h"
#include "keylease/v1/coordinator.pb.h"

namespace keylease::coordinator {

// Returns the next frame to a gateway. It exists while that gateway is attached.
using GatewayLink = std::function<v1::CoordinatorToGateway&()>;

// The obligation to answer one request. If it is destroyed first, as when the shard stops for a
// move, the request gets UNAVAILABLE.
class Reply {
 public:
  Reply(std::weak_ptr<const GatewayLink> link, uint64_t request_id)
      : link_(std::move(link)), request_id_(request_id) {}
  Reply(Reply&&) noexcept = default;
  Reply& operator=(Reply&& other) noexcept {
    std::swap(link_, other.link_);
    std::swap(request_id_, other.request_id_);
    return *this;
  }
  ~Reply();

  // False after the response, and once the gateway has detached.
  bool IsOpen() const { return !link_.expired(); }
  const std::weak_ptr<const GatewayLink>& GetLink() const { return link_; }
  // Adds the response to the gateway's next frame, for the caller to fill. Null unless IsOpen.
  v1::TenantResponse* AddResponse();
  void SendResponse(v1::TenantResponse response);
  void SendError(const absl::Status& error);

 private:
  std::weak_ptr<const GatewayLink> link_;
  uint64_t request_id_;
};

// Entries wait for the batch that is open when they are added. So one task serves a whole commit.
class ResponseQueue {
 public:
  ResponseQueue(const ShardContext& context, BatchLog& log) : context_(context), log_(log) {}

  // `serialized_job` is the response's only field, and may be empty.
  void SendWhenDurable(Reply reply, std::string serialized_job = {});
  // A retryable error promises nothing, so it does not wait.
  void SendError(Reply reply, absl::Status error);
  // Callbacks run in order, before the responses of their batch.
  void RunWhenDurable(Callback callback);

 private:
  struct Response {
    Reply reply;
    absl::Status error;
    std::string serialized_job;
  };
  struct Batch {
    uint64_t index = 0;
    std::vector<Callback> callbacks;
    std::vector<Response> responses;
  };

  Batch& JoinBatch();
  Task<void> ReleaseOldestBatch();

  const ShardContext& context_;
  BatchLog& log_;
  std::deque<Batch> batches_;
  TaskGroup tasks_;
};

}  // namespace keylease::coordinator
