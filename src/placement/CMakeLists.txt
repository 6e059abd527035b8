keylease_add_library(placement keylease_common absl::node_hash_map)
