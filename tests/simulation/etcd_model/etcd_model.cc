#include "tests/simulation/etcd_model/etcd_model.h"

#include "metadata/in_sync_service.h"
#include "metadata/stored_shard.h"

namespace keylease::simulation {
namespace {

namespace etcd = metadata::etcd;

constexpr std::chrono::milliseconds kTypicalDelay{1};
constexpr uint64_t kMaxFaultDelayMs = 5000;

}  // namespace

class EtcdModel::Member final : public metadata::EtcdMember {
 public:
  Member(EtcdModel& model, Runtime& runtime, std::string client_name, size_t index)
      : model_(model), runtime_(runtime), client_name_(std::move(client_name)), index_(index) {}

  Task<absl::StatusOr<etcd::RangeResponse>> ReadRange(etcd::RangeRequest request,
                                                      Duration timeout) override {
    auto response = co_await Call<etcd::RangeResponse>(std::move(request), timeout);
    // The leader record is a shard's first key.
    if (response.ok() && model_.damaged_index_ == index_ && response->kvs_size() > 1) {
      response->mutable_kvs()->DeleteSubrange(1, 1);
    }
    co_return response;
  }

  Task<absl::StatusOr<etcd::TxnResponse>> RunTransaction(etcd::TxnRequest request,
                                                         Duration timeout) override {
    return Call<etcd::TxnResponse>(std::move(request), timeout);
  }

 private:
  template <typename Response, typename Request>
  Task<absl::StatusOr<Response>> Call(Request request, Duration timeout) {
    Future<absl::StatusOr<Response>> response(runtime_);
    if (model_.cut_off_index_ != index_) {
      model_.requests_.Spawn(
          model_.ServeRequest<Response>(client_name_, std::move(request), response.GetPromise()));
    }
    co_return co_await WithTimeout(runtime_, timeout, AwaitFuture(std::move(response)));
  }

  EtcdModel& model_;
  Runtime& runtime_;
  const std::string client_name_;
  const size_t index_;
};

EtcdModel::EtcdModel(Simulator& simulator, const std::string& node_name)
    : simulator_(simulator), runtime_(simulator.AddNode(node_name, Role::kMetadata)) {}

metadata::EtcdMembers EtcdModel::Connect(Runtime& runtime, const std::string& client_name) {
  metadata::EtcdMembers members;
  while (members.size() < metadata::kMinMemberCount) {
    members.push_back(std::make_shared<Member>(*this, runtime, client_name, members.size()));
  }
  return members;
}

void EtcdModel::SetReachable(const std::string& client_name, bool is_reachable) {
  if (is_reachable) {
    unreachable_clients_.erase(client_name);
  } else {
    unreachable_clients_.insert(client_name);
  }
}

void EtcdModel::ReplaceRecoveryMarker() {
  keys_[metadata::kRecoveryMarkerKey] = runtime_.GenerateRandomBytes(16);
  std::erase_if(keys_,
                [](const auto& entry) { return entry.first.starts_with(metadata::kInSyncRoot); });
}

template <typename Response, typename Request>
Task<void> EtcdModel::ServeRequest(std::string client_name, Request request,
                                   Promise<absl::StatusOr<Response>> promise) {
  const auto is_faulty = [this] { return simulator_.DrawInteger(100) < fault_percent_; };
  if (unreachable_clients_.contains(client_name)) co_return;
  co_await runtime_.Sleep(is_faulty()
                              ? std::chrono::milliseconds(simulator_.DrawInteger(kMaxFaultDelayMs))
                              : simulator_.DrawDelay(kTypicalDelay));
  if (latencies_.contains(client_name)) co_await runtime_.Sleep(latencies_.at(client_name));
  if (!has_quorum_) co_return;
  Response response = Apply(request);
  if (latencies_.contains(client_name)) co_await runtime_.Sleep(latencies_.at(client_name));
  co_await runtime_.Sleep(simulator_.DrawDelay(kTypicalDelay));
  if (!is_faulty() && !unreachable_clients_.contains(client_name)) {
    promise.SetValue(std::move(response));
  }
}

// The model has no old revisions, so it returns a range in one page.
etcd::RangeResponse EtcdModel::Apply(const etcd::RangeRequest& request) const {
  const std::string end = request.range_end().empty() ? request.key() + '\0' : request.range_end();
  etcd::RangeResponse response;
  for (auto entry = keys_.lower_bound(request.key()); entry != keys_.end() && entry->first < end;
       ++entry) {
    etcd::KeyValue& key_value = *response.add_kvs();
    key_value.set_key(entry->first);
    key_value.set_value(entry->second);
  }
  return response;
}

etcd::TxnResponse EtcdModel::Apply(const etcd::TxnRequest& request) {
  ++transaction_count_;
  etcd::TxnResponse response;
  response.set_succeeded(std::ranges::all_of(request.compare(), [&](const etcd::Compare& compare) {
    const auto entry = keys_.find(compare.key());
    if (compare.target() == etcd::Compare::VERSION) return entry == keys_.end();
    return entry != keys_.end() && entry->second == compare.value();
  }));
  for (const etcd::RequestOp& operation :
       response.succeeded() ? request.success() : request.failure()) {
    etcd::ResponseOp& result = *response.add_responses();
    if (operation.has_request_range()) {
      *result.mutable_response_range() = Apply(operation.request_range());
    } else if (operation.has_request_put()) {
      keys_[operation.request_put().key()] = operation.request_put().value();
    } else {
      keys_.erase(operation.request_delete_range().key());
    }
  }
  return response;
}

}  // namespace keylease::simulation
