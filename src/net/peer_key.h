// NodeStatus.configured_peer_names has each peer's key beside its name, because a name can return
// with another address or group. Release 0.5.0 reports and compares only the names.
#pragma once

#include <fmt/format.h>

#include <string>

#include "keylease/v1/node.pb.h"

namespace keylease {

inline std::string FormatPeerKey(const v1::NodeDescription& peer) {
  return fmt::format("{} {} {} {}", peer.name(), peer.address(), peer.store_group(), peer.cell());
}

// No name has a space.
inline bool IsPeerKey(const std::string& text) { return text.find(' ') != std::string::npos; }

}  // namespace keylease
