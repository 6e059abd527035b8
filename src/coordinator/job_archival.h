// The store operations that archive one finished job.
#pragma once

#include <cstdint>

#include "keylease/v1/job.pb.h"
#include "store/client/store_client.h"

namespace keylease::coordinator {

// Deletes the objects in `job.inputs()` and those of losing attempts, and writes the record to
// `home_group`. For a deleted job, it deletes the results and the record instead. Idempotent.
// `job` must be durable in etcd. `done` may run on any thread.
void ArchiveJob(store::StoreClient& stores, uint32_t home_group, v1::JobRecord job,
                store::StoreClient::StatusCallback done);

}  // namespace keylease::coordinator
