// The records of a shard, and changes to them.
#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

namespace keylease::metadata {

// Limits of one commit. A larger commit is a programming error and ends the session.
inline constexpr size_t kMaxCommitMutationCount = 8192;
inline constexpr size_t kMaxCommitBytes = size_t{8} << 20;

// A put or a delete of one record. `key` is relative to the shard's prefix.
struct Mutation {
  static Mutation Put(std::string key, std::string value) {
    return {std::move(key), std::move(value)};
  }
  static Mutation Delete(std::string key) { return {std::move(key), std::nullopt}; }

  std::string key;
  std::optional<std::string> value;  // Empty for a delete.
};

// The content of a commit that was opened before it was known.
struct SealedCommit {
  std::vector<Mutation> mutations;
  // The responses that wait for it, besides the callers of WaitUntilDurable.
  size_t waiter_count = 0;
};
using CommitSealer = std::function<SealedCommit()>;

// Every record of a shard, by key relative to the shard's prefix.
using Snapshot = std::map<std::string, std::string>;

// The final value of each etcd key that one transaction writes, relative to the shard's prefix. No
// value means a delete.
using WriteSet = std::map<std::string, std::optional<std::string>>;

}  // namespace keylease::metadata
