#include "metadata/etcd_member.h"

namespace keylease::metadata {
namespace {

constexpr std::chrono::seconds kPageTimeout{4};

}  // namespace

etcd::TxnRequest MakeGuardedTransaction(std::string key, std::string expected) {
  etcd::TxnRequest request;
  etcd::Compare& guard = *request.add_compare();
  guard.set_key(std::move(key));
  if (expected.empty()) {
    guard.set_version(0);
  } else {
    guard.set_target(etcd::Compare::VALUE);
    guard.set_value(std::move(expected));
  }
  return request;
}

void AddPut(std::string key, std::string value, etcd::TxnRequest& request) {
  etcd::PutRequest& put = *request.add_success()->mutable_request_put();
  put.set_key(std::move(key));
  put.set_value(std::move(value));
}

Task<absl::StatusOr<std::string>> EtcdMember::ReadValue(std::string key, Duration timeout) {
  etcd::RangeRequest request;
  request.set_key(std::move(key));
  KL_CO_ASSIGN_OR_RETURN(const auto response, co_await ReadRange(std::move(request), timeout));
  co_return response.kvs().empty() ? std::string() : response.kvs(0).value();
}

Task<absl::StatusOr<StoredShard>> EtcdMember::ReadShard(std::string shard_name) {
  ShardReader reader(shard_name);
  while (!reader.IsComplete()) {
    KL_CO_RETURN_IF_ERROR(
        reader.AddPage(co_await ReadRange(reader.GetNextRequest(), kPageTimeout)));
  }
  co_return reader.TakeShard();
}

}  // namespace keylease::metadata
