// Keeps the in-sync records of the store groups (store/replica/in_sync_member.h) in etcd.
#pragma once

#include "keylease/v1/in_sync.pb.h"
#include "metadata/etcd_member.h"
#include "net/frames/message.h"

namespace keylease::metadata {

inline constexpr char kInSyncRoot[] = "/keylease/in-sync/";

// Takes an InSyncRequest, and returns an InSyncResponse. After an error, the change may still
// apply.
Task<net::Message> HandleInSyncRequest(Runtime& runtime, EtcdMember& member, net::Message message);
net::Message MakeInSyncResponse(const absl::StatusOr<v1::InSyncRecord>& record);

// For a sole voter, whose log may lack an exclusion.
Task<absl::Status> DeleteInSyncRecords(EtcdMember& member);

}  // namespace keylease::metadata
