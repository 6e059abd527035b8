keylease_add_library(net keylease_runtime keylease_grpc_services OpenSSL::SSL)
target_link_libraries(keylease_net PRIVATE ${IPSEC_MB_LIBRARY})
