find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
keylease_add_library(store keylease_common ${ROCKSDB_LIBRARY})
