// A shard's access to the leader's session.
#pragma once

#include <cstdint>
#include <vector>

#include "absl/status/status.h"
#include "metadata/mutation.h"
#include "runtime/task.h"

namespace keylease::coordinator {

// Not thread-safe.
class MetadataLink {
 public:
  virtual ~MetadataLink() = default;

  // These six are the methods of metadata::ShardSession.
  virtual uint64_t GetEpoch() const = 0;
  virtual void Commit(std::vector<metadata::Mutation> mutations) = 0;
  virtual void OpenCommit(metadata::CommitSealer seal) = 0;
  virtual Task<void> WaitUntilDurable() = 0;
  virtual bool IsLinkCongested() const = 0;
  virtual void Close(absl::Status reason) = 0;

  // The shard time is at least 1. A term continues it from the last committed value with a
  // monotonic clock, so between two readings it never advances by more than the real time, whatever
  // the coordinators' wall clocks show.
  virtual uint64_t GetShardTimeMs() const = 0;

  // Finishes once the stores have shown that etcd is not older than they are, which is usually
  // before the term starts. Whatever deletes results or replaces a record's copy waits for this.
  virtual Task<void> WaitUntilCompared() = 0;
  // Returns UNAVAILABLE until then. Every change that a reconciliation cannot merge checks this.
  virtual absl::Status CheckCompared() const = 0;

  // Commits the shard record with a later shard time, and returns its revision within the term.
  virtual uint64_t CommitShardTime() = 0;
  // Finishes once the stores have that revision. A takeover then detects an etcd that lacks any
  // commit before it.
  virtual Task<void> WaitUntilShardCopied(uint64_t revision) = 0;
};

}  // namespace keylease::coordinator
