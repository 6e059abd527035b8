keylease_add_library(scheduler keylease_plan absl::node_hash_map)
