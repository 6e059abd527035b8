// Reads a shard's records at the start of a term, and repairs them after a loss of metadata.
#pragma once

#include "coordinator/shard/records.h"
#include "keylease/v1/node.pb.h"
#include "metadata/shard_session.h"
#include "store/client/object_store.h"

namespace keylease::coordinator {

// After an override or a restore, etcd may be older than the stores. Acting on its records would
// delete results and keys that were acknowledged since. So the stores' newer state is adopted
// first: the copies of record_backup.h, the archive, and the results of jobs that are open in etcd.
//
// Returns the records once every change to them is durable. If the stores show that the session's
// epoch has been used before, it fails and raises `min_epoch` for the next campaign.
Task<absl::StatusOr<PartitionedRecords>> TakeOverShard(Runtime& runtime,
                                                       const v1::NodeConfig& config,
                                                       metadata::ShardSession& session,
                                                       store::ObjectStore& stores,
                                                       uint64_t& min_epoch);

// Runs PartitionRecords off the loop, whose heartbeats it would delay.
Task<absl::StatusOr<PartitionedRecords>> PartitionOnPool(Runtime& runtime,
                                                         metadata::Snapshot snapshot);

}  // namespace keylease::coordinator
