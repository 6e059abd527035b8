#include "coordinator/shard/response_queue.h"

#include "base/status.h"

namespace keylease::coordinator {

Reply::~Reply() {
  if (!IsOpen()) return;
  SendError(MakeError(ErrorCode::kUnavailable, "the tenant's shard is reloading its records"));
}

v1::TenantResponse* Reply::AddResponse() {
  const std::shared_ptr<const GatewayLink> link = std::exchange(link_, {}).lock();
  if (link == nullptr) return nullptr;
  v1::TenantResponse* const response = (*link)().add_responses();
  response->set_id(request_id_);
  return response;
}

void Reply::SendResponse(v1::TenantResponse response) {
  response.set_id(request_id_);
  if (v1::TenantResponse* const added = AddResponse()) *added = std::move(response);
}

void Reply::SendError(const absl::Status& error) {
  if (v1::TenantResponse* const response = AddResponse()) {
    *response->mutable_error() = ToErrorProto(error);
  }
}

ResponseQueue::Batch& ResponseQueue::JoinBatch() {
  const uint64_t index = log_.JoinBatch();
  if (!batches_.empty() && batches_.back().index == index) {
    log_.CountWaiter();
  } else {
    batches_.push_back({index});
    tasks_.Spawn(ReleaseOldestBatch());
  }
  return batches_.back();
}

void ResponseQueue::SendWhenDurable(Reply reply, std::string serialized_job) {
  JoinBatch().responses.push_back({std::move(reply), {}, std::move(serialized_job)});
}

void ResponseQueue::SendError(Reply reply, absl::Status error) {
  if (IsRetryable(error)) return reply.SendError(error);
  JoinBatch().responses.push_back({std::move(reply), std::move(error)});
}

void ResponseQueue::RunWhenDurable(Callback callback) {
  JoinBatch().callbacks.push_back(std::move(callback));
}

// The transaction that ends this wait has sealed the batch first, and waits end in order.
Task<void> ResponseQueue::ReleaseOldestBatch() {
  co_await context_.session.WaitUntilDurable();
  Batch batch = std::move(batches_.front());
  batches_.pop_front();
  for (Callback& callback : batch.callbacks) callback();
  for (auto& [reply, error, serialized_job] : batch.responses) {
    if (!error.ok()) reply.SendError(error);
    v1::TenantResponse* const response = reply.AddResponse();
    if (response == nullptr) continue;
    if (!serialized_job.empty()) response->set_serialized_job(std::move(serialized_job));
  }
}

}  // namespace keylease::coordinator
