// What an object holds, according to its name (tenancy/object_names.h).
#pragma once

#include <string_view>

namespace keylease::store {

enum class ObjectKind {
  kInput,
  kResult,
  kKey,
  // A manifest or one of its entries.
  kManifest,
  kCircuit,
  kPlan,
  kJobRecord,
  // A study's message or payload.
  kStudy,
  kOther,
};

// `name` may also be a prefix that ends after the component which determines the kind.
ObjectKind GetObjectKind(std::string_view name);

// Payloads are written once, usually read once soon afterwards, and deleted early.
inline bool IsPayload(ObjectKind kind) {
  return kind == ObjectKind::kInput || kind == ObjectKind::kResult;
}

// Whether such objects may be in any group. All others have groups in which readers look.
inline bool IsRelocatable(ObjectKind kind) { return IsPayload(kind) || kind == ObjectKind::kKey; }

// Whether such objects may use the disk space that a store refuses to the others.
inline bool MayUseReserve(ObjectKind kind) {
  return !IsRelocatable(kind) && kind != ObjectKind::kStudy;
}

// Whether several callers may write different content under one name. Every other name has its
// content's digest, is unique to one attempt, or is written only from committed metadata.
inline bool HasSeveralWriters(ObjectKind kind) {
  return kind == ObjectKind::kManifest || kind == ObjectKind::kStudy;
}

}  // namespace keylease::store
