// Finds damage in the database of a running etcd member.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "metadata/etcd_client.h"

namespace keylease::metadata {

// The checksums of stored_cell.h decide without a majority, so they also work while two members
// have the same damage. The comparison of etcd's own hashes covers the rest of the database.
// Not thread-safe.
class MemberCheck {
 public:
  MemberCheck(EtcdClient member, std::vector<std::string> cell_names)
      : member_(std::move(member)), cell_names_(std::move(cell_names)) {}

  // `peers` are the other members that have a quorum. Returns DATA_LOSS if the member's database is
  // damaged, and another error if that could not be decided.
  absl::Status Run(const std::vector<EtcdClient>& peers);

 private:
  absl::Status CheckCell(const std::string& cell_name, const std::vector<EtcdClient>& peers) const;
  // Whether both peers have one hash of the database, and this member has another.
  bool IsHashInMinority(const std::vector<EtcdClient>& peers) const;

  const EtcdClient member_;
  const std::vector<std::string> cell_names_;
  int minority_count_ = 0;
};

}  // namespace keylease::metadata
