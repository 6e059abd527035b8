// The key-value calls of one etcd member. EtcdClient implements them, and so does a simulation's
// model.
#pragma once

#include <memory>
#include <vector>

#include "metadata/stored_cell.h"
#include "runtime/runtime.h"

namespace keylease::metadata {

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

  // An absent key gives an empty value.
  Task<absl::StatusOr<std::string>> ReadValue(std::string key, Duration timeout);
  Task<absl::StatusOr<StoredCell>> ReadCell(std::string cell_name);
};

using EtcdMembers = std::vector<std::shared_ptr<EtcdMember>>;

}  // namespace keylease::metadata
