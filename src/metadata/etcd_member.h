// A coordinator's calls to one etcd member. A simulation replaces this with a model.
#pragma once

#include <memory>
#include <vector>

#include "etcd/api.pb.h"
#include "keylease/v1/node.pb.h"
#include "runtime/runtime.h"

namespace keylease::metadata {

namespace etcd = etcdserverpb;

// Each method makes one attempt. After an error or a cancellation, a transaction may still be
// applied at any later time.
class EtcdMember {
 public:
  virtual ~EtcdMember() = default;

  // Linearizable.
  virtual Task<absl::StatusOr<etcd::RangeResponse>> ReadRange(etcd::RangeRequest request,
                                                              Duration timeout) = 0;
  virtual Task<absl::StatusOr<etcd::TxnResponse>> RunTransaction(etcd::TxnRequest request,
                                                                 Duration timeout) = 0;
};

using EtcdMembers = std::vector<std::shared_ptr<EtcdMember>>;

// Returns gRPC clients of the metadata nodes among the peers of `config`.
absl::StatusOr<EtcdMembers> ConnectToEtcd(Runtime& runtime, const v1::NodeConfig& config);

}  // namespace keylease::metadata
