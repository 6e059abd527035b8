keylease_add_library(runtime keylease_base OpenSSL::SSL)
target_link_libraries(keylease_runtime PRIVATE ${IPSEC_MB_LIBRARY})
