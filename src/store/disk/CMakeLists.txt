find_library(ROCKSDB_LIBRARY rocksdb REQUIRED)
keylease_add_library(store_disk keylease_store_client ${ROCKSDB_LIBRARY})
